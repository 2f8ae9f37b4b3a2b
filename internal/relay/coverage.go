package relay

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
)

// minDefaultGapLimit replaces a smaller default of max_source_gap in the comparison with a round's gap, so that a daemon
// that stops for the least default, 2 s, has time to start. See journal/coverage.md.
const minDefaultGapLimit = 2250 * time.Millisecond

// SourceCountName is the state file with the most sources that have run at once. Deleting it resets that number,
// also while the relay runs.
const SourceCountName = "source-count"

type overlapRecord struct {
	sourceCount int
	// isSaved tells a file that the operator has deleted from one that could not be written.
	isSaved bool
}

func (r *Relay) computeRequiredSourceCount() int {
	if r.options.SourceMode == BatchMode {
		return 1
	}
	return max(r.options.SourceCount, r.overlap.sourceCount, 1)
}

// learnOverlap remembers how many running sources share ticks for longer than the allowance. Sources that follow each
// other can share ticks too, after a backward clock step, but do not run at once.
func (r *Relay) learnOverlap(now time.Time) {
	if r.options.SourceMode == BatchMode || len(r.rounds) == 0 || len(r.sessions) <= r.computeRequiredSourceCount() {
		return
	}
	sharedUntil := now.UnixMilli()
	for _, source := range r.sources.Known {
		if source.isLive() {
			sharedUntil = min(sharedUntil, (source.Cursor+1)*1000)
		}
	}
	latestStart := sharedUntil - r.rounds[len(r.rounds)-1].getAllowance().Milliseconds()
	count := r.sources.countSources(func(source *sourceState) bool { return source.isLive() && source.StartedAt < latestStart })
	if count > r.computeRequiredSourceCount() {
		r.env.Logger.Warn("rounds now need more sources than source_count", "source_count", count)
		r.overlap = overlapRecord{count, r.recordStorageOutcome(r.env.Store.Write(SourceCountName, codec.Encode(count)))}
	}
}

// checkOverlapReset notices the deletion of the file. Sources that still run at once are then counted anew.
func (r *Relay) checkOverlapReset() {
	if r.overlap.isSaved {
		if _, err := r.env.Store.Read(SourceCountName); errors.Is(err, fs.ErrNotExist) {
			r.env.Logger.Info("the number of sources has been reset to source_count")
			r.overlap = overlapRecord{}
		}
	}
}

// computeGap returns the time of a round, up to now, in which fewer sources ran than it needs. A source that has not
// said goodbye counts as running: the round waits for its ticks in any case.
func (r *Relay) computeGap(round *roundState, now time.Time) (gap time.Duration) {
	if r.options.SourceMode == BatchMode {
		return 0
	}
	type edge struct {
		time   int64
		change int
	}
	from, until := int64(round.ID)*1000, min(now.UnixMilli(), round.Times.End*1000)
	edges := []edge{{time: until}}
	for _, source := range r.sources.Known {
		end := until
		if source.HasSaidGoodbye {
			end = min(end, source.EndedAt, (source.Cursor+1)*1000)
		} else if source.computeLastTick() < int64(round.ID) && source.session == nil {
			continue
		}
		if source.StartedAt < end && !source.IsBatch {
			edges = append(edges, edge{source.StartedAt, 1}, edge{end, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.time, b.time) })
	missingCount := r.computeRequiredSourceCount()
	for _, next := range edges {
		if missingCount > 0 && next.time > from {
			gap += time.Duration(next.time-from) * time.Millisecond
		}
		from, missingCount = max(from, next.time), missingCount-next.change
	}
	if round.Measurement.Schedule.MaxSourceGap == 0 {
		gap -= max(minDefaultGapLimit-round.getAllowance(), 0)
	}
	return max(gap, 0)
}

// explainMissingTicks says why a round cannot be reported unless an absent source still delivers past ticks, or returns "".
func (r *Relay) explainMissingTicks(round *roundState, now time.Time) string {
	for _, source := range r.sources.Known {
		// A source that disconnected before the round began is taken to have ended then.
		if source.session == nil && !source.HasSaidGoodbye && round.overlaps(source.Cursor+1, source.computeLastTick()) {
			return fmt.Sprintf("a source disconnected without a goodbye, and its ticks after %s are missing", formatTick(source.Cursor))
		}
	}
	if r.computeSpareAllowance(round, now) < 0 {
		return fmt.Sprintf("gaps between sources and clock errors exceed max_source_gap (%s); %s", round.getAllowance(), r.adviseOnSources())
	}
	return ""
}

// explainPendingTicks is explainMissingTicks for a round that has ended, which also needs the ticks of the connected sources.
func (r *Relay) explainPendingTicks(round *roundState, now time.Time) string {
	for _, source := range r.sources.Known {
		if source.isRunning() && source.Cursor < round.Times.End-1 {
			return fmt.Sprintf("a source has not yet sent its ticks after %s", formatTick(source.Cursor))
		}
	}
	return r.explainMissingTicks(round, now)
}

// adviseOnSources says what an operator can do about gaps.
func (r *Relay) adviseOnSources() string {
	switch count := r.computeRequiredSourceCount(); {
	case count > max(r.options.SourceCount, 1):
		return fmt.Sprintf("%d sources have run at once, so keep as many connected, or run `kalcount reset-sources --config FILE` if there are fewer now", count)
	case count > 1:
		return fmt.Sprintf("keep %d sources connected to the event socket, or lower source_count", count)
	}
	return "keep the relay daemon connected to the event socket or, to feed this relay by hand, set source_mode = \"batch\" in its config.toml"
}

func (r *Relay) hasWaitingSource(round *roundState) bool {
	return slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.source != nil && round.overlaps(s.acknowledged+1, s.source.Cursor) })
}

// checkBlockedSources gives up a round whose missing ticks have kept a connected source waiting for its answer. Until a
// source needs that answer, the absent one may still return.
func (r *Relay) checkBlockedSources(round *roundState, alarm *node.Alarm) {
	switch reason := r.explainMissingTicks(round, alarm.Now); {
	case reason == "" || !r.hasWaitingSource(round):
		round.blockedAt = time.Time{}
	case round.blockedAt.Before(r.interruptedAt) || round.blockedAt.After(alarm.Now):
		round.blockedAt = alarm.Now
	case alarm.PollDeadline(round.blockedAt.Add(2 * round.computeReconnectDelay())):
		r.giveUp(round, countsIncomplete, "%s", reason)
	}
}
