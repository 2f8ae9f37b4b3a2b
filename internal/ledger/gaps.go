package ledger

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	gapsName = "gaps"
	// maxGapCount and maxOutageCount bound the file. Older gaps, and older outages of one gap, lose their reason.
	maxGapCount, maxOutageCount = 1000, 32
)

// Outage is a run of rounds without a descriptor, in each of which the same collectors were down at some time.
type Outage struct {
	// Start and End are the Unix times at which the first of the rounds would have started, and the last ended.
	Start int64 `cbor:"start"`
	End   int64 `cbor:"end"`
	downCollectors
}

// downCollectors names the collectors that were down at some time of a period.
type downCollectors struct {
	// Unanswered names those that failed their polls.
	Unanswered []string `cbor:"unanswered"`
	// Stopped is the name of this collector, if it was not running.
	Stopped string `cbor:"stopped,omitempty"`
}

// mergeWith returns the collectors that either d or other names.
func (d downCollectors) mergeWith(other downCollectors) downCollectors {
	names := slices.Concat(d.Unanswered, other.Unanswered)
	slices.Sort(names)
	return downCollectors{slices.Compact(names), cmp.Or(d.Stopped, other.Stopped)}
}

// FormatReason returns "" if no collector was down.
func (d downCollectors) FormatReason() string {
	var facts []string
	if d.Stopped != "" {
		facts = append(facts, d.Stopped+" was not running")
	}
	if len(d.Unanswered) > 0 {
		facts = append(facts, strings.Join(d.Unanswered, ", ")+" did not answer this collector")
	}
	return strings.Join(facts, " and ")
}

// gap is this node's own, unsigned record of a period for which it knew no round.
type gap struct {
	// After is the last round before the period.
	After protocol.RoundID `cbor:"after"`
	downCollectors
	// Outages is in ascending order, and replaced at each change. Its last element ends with the last round in which this node ran.
	Outages []Outage `cbor:"outages,omitempty"`
}

// addOutage records added, which starts no earlier than the last round of Outages. It reports whether that is news.
func (g *gap) addOutage(added Outage, roundSeconds int64) (hasChanged bool) {
	outages := slices.Clone(g.Outages)
	appendOutage := func(next Outage) {
		if last := len(outages) - 1; last >= 0 && outages[last].End == next.Start && outages[last].FormatReason() == next.FormatReason() {
			outages[last].End = next.End
		} else if next.Start < next.End {
			outages = append(outages, next)
		}
	}
	if index := len(outages) - 1; index >= 0 && outages[index].End > added.Start {
		last := outages[index]
		shared := Outage{added.Start, added.Start + roundSeconds, last.mergeWith(added.downCollectors)}
		if added.End == last.End && shared.FormatReason() == last.FormatReason() {
			return false
		}
		outages = outages[:index]
		appendOutage(Outage{last.Start, shared.Start, last.downCollectors})
		appendOutage(shared)
		added.Start = shared.End
	}
	appendOutage(added)
	g.Outages = outages[max(len(outages)-maxOutageCount, 0):]
	g.downCollectors = g.mergeWith(added.downCollectors)
	return true
}

// activity holds the uptimes of this node's latest step, and of the first one after its latest pause.
type activity struct{ lastStep, resumedAt time.Duration }

// recordStep returns for how long the node has run without a pause. A running node steps at least once per poll.
func (a *activity) recordStep(uptime time.Duration, timing Timing) time.Duration {
	if a.lastStep > 0 && uptime-a.lastStep > 2*(timing.SyncInterval+timing.SyncTimeout) {
		a.resumedAt = uptime
	}
	a.lastStep = uptime
	return uptime - a.resumedAt
}

// updateGaps records, for each round that is missing after the last known one, the collectors that are down in it. That
// includes this collector in the rounds before the start of its only node, or before the end of that node's pause.
func (l *Ledger) updateGaps(confirmed clock.Confirmed) {
	runningTime := l.activity.recordStep(l.env.GetUptime(), l.computeTiming())
	now, isKnown := confirmed.GetTime()
	if !isKnown || len(l.entries) == 0 || now.Before(l.entries[len(l.entries)-1].Times.GetEndTime()) {
		return
	}
	last := l.entries[len(l.entries)-1].Times
	if len(l.gaps) == 0 || l.gaps[len(l.gaps)-1].After != last.ID {
		l.gaps = slices.DeleteFunc(l.gaps, func(recorded gap) bool { return l.isGapFilled(recorded.After) })
		l.gaps = append(l.gaps[max(len(l.gaps)+1-maxGapCount, 0):], gap{After: last.ID})
	}
	current := &l.gaps[len(l.gaps)-1]
	roundSeconds := max(last.End-int64(last.ID), 1)
	findRoundStart := func(instant time.Time) int64 { return instant.Unix() - (instant.Unix()-last.End)%roundSeconds }
	recordedStart := last.End
	if len(current.Outages) > 0 {
		recordedStart = current.Outages[len(current.Outages)-1].End - roundSeconds
	}
	startTime := now.Add(-runningTime)
	present := Outage{Start: findRoundStart(now), End: findRoundStart(now) + roundSeconds}
	hasChanged := false
	for _, collector := range l.GetGenerations().FindByRoundStart(now.Unix()).ListCollectors() {
		if collector.PublicKey != l.key {
			if _, isDown := l.listFailingNodes(collector.PublicKey, last.GetEndTime()); isDown {
				present.Unanswered = append(present.Unanswered, collector.Name)
			}
			continue
		}
		hasJustStarted := startTime.After(time.Unix(recordedStart, 0))
		if hasJustStarted && len(l.peersByCollector[collector.PublicKey]) == 0 {
			stop := Outage{recordedStart, findRoundStart(startTime) + roundSeconds, downCollectors{Stopped: collector.Name}}
			hasChanged = current.addOutage(stop, roundSeconds)
		}
	}
	slices.Sort(present.Unanswered)
	// A clock that was set back records nothing until it has caught up.
	if present.Start >= recordedStart && current.addOutage(present, roundSeconds) || hasChanged {
		l.hasUnsavedGaps = true
	}
}

// saveGapsIfDue writes the file without mutex, which the caller holds, so that a slow disk delays no poll and no reader.
func (l *Ledger) saveGapsIfDue() {
	if !l.hasUnsavedGaps || l.isSavingGaps {
		return
	}
	l.hasUnsavedGaps, l.isSavingGaps = false, true
	gaps := slices.Clone(l.gaps)
	l.env.Go(func() {
		l.env.SaveOrExit(gapsName, gaps)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isSavingGaps = false
	})
}

// isGapFilled reports whether catch-up has supplied the round that directly follows the one with the given ID.
func (l *Ledger) isGapFilled(after protocol.RoundID) bool {
	index, isFound := searchEntries(l.entries, after)
	return isFound && index+1 < len(l.entries) && int64(l.entries[index+1].ID) <= l.entries[index].Times.End
}

// addGapReasons sets GapReason and GapOutages in rounds, which has one element per entry.
func (l *Ledger) addGapReasons(rounds []RoundInfo) {
	for _, recorded := range l.gaps {
		index, isFound := searchEntries(l.entries, recorded.After)
		if reason := recorded.FormatReason(); isFound && reason != "" && !l.isGapFilled(recorded.After) {
			rounds[index].GapReason = reason + " at some time in this gap"
			rounds[index].GapOutages = &recorded.Outages
		}
	}
}
