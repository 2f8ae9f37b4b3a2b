package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
	"github.com/kalvane/kalcount/internal/stream"
)

// Each event adds 1 to a base-4 digit of its own in the first statistic, so a total says how often it holds each event.
// The digits are reused after eventSlotCount events, which is more than a round's.
const (
	eventBinCount  = 24
	digitsPerBin   = 24
	eventSlotCount = eventBinCount * digitsPerBin
)

// locateEvent returns the bin of the event with the given index, and the position of its digit's lower bit.
func locateEvent(index int) (bin, shift int) {
	return 1 + index%eventSlotCount/digitsPerBin, 2 * (index % digitsPerBin)
}

func (s *simulator) reportWrongTotal(format string, arguments ...any) {
	if s.violation == "" {
		s.statistics["wrong totals"]++
	}
	s.reportViolation("exact", format, arguments...)
}

// hasDateOf reports whether the event's frame is dated in the round, or its batch may have committed to it.
func (r *observedRound) hasDateOf(event *handledEvent) bool {
	if event.daemon.batch != nil {
		return event.daemon.batch.mayCountIn(r) && !event.isReverted
	}
	return event.frame != nil && int64(r.ID) <= event.frame.second && event.frame.second < r.Times.End
}

// hasReliableDate is false if a clock step may have put the event's frame in another round than that of its date. A step
// moves a cut by at most max_source_gap.
func (e *handledEvent) hasReliableDate() bool {
	h := e.daemon.host
	maxDistance := h.simulator.schedule.GetMaxSourceGap() + 2*maxClockSkew
	isNearStep := slices.ContainsFunc(h.clockStepTimes, func(stepTime time.Duration) bool { return (e.at - stepTime).Abs() <= maxDistance })
	return e.frame == nil || !e.isClockWrong && !isNearStep
}

func (r *observedRound) containsTime(instant time.Duration) bool {
	start, end, _ := r.getTimes()
	return start <= instant && instant < end
}

// selectEvents returns the index of the event that each digit stands for in the round: the one that is filed under the
// round, or else the closest.
func (s *simulator) selectEvents(round *observedRound) (indexes []int) {
	start, end, _ := round.getTimes()
	computeDistance := func(event *handledEvent) time.Duration {
		if round.hasDateOf(event) && event.hasReliableDate() {
			return 0
		}
		return (event.at - (start+end)/2).Abs()
	}
	for index, event := range s.events {
		if index < eventSlotCount {
			indexes = append(indexes, index)
		} else if slot := index % eventSlotCount; computeDistance(event) < computeDistance(s.events[indexes[slot]]) {
			indexes[slot] = index
		}
	}
	return indexes
}

// checkTotals checks invariants 1 and 2. It takes the counted events out of the total without noise, and nothing may remain.
func (s *simulator) checkTotals(round *observedRound) {
	total := s.subtractNoise(round)
	layout := round.ComputeSumLayout()
	counters := total.GetCounters()
	hasher := sketch.NewHasher(round.Sketches[0], round.Measurement.Distincts[0].GetSketchShape())
	for _, index := range s.selectEvents(round) {
		event := s.events[index]
		bin, shift := locateEvent(index)
		count := counters[layout.FirstCounters[0]+bin] >> shift & 3
		if count == 0 {
			continue
		}
		relay := event.daemon.host.identity
		if count > 1 || event.countedIn != nil || round.getInclusion(relay) != protocol.Included || event.hasReliableDate() && !round.hasDateOf(event) {
			s.reportWrongTotal("%s has the event of %s at %s %d times; inclusion %s, counted before: %v", round, relay.name, event.at, count, round.getInclusion(relay), event.countedIn)
			return
		}
		event.countedIn = round
		counters[layout.FirstCounters[0]+bin] -= 1 << shift
		if s.profile.hasInterval {
			s.subtractTimedEvent(round, counters[layout.FirstCounters[timedStatisticIndex]:], index)
		}
		roles := round.roster.Relays[round.roster.Indexes[relay.key.Public()]].Roles
		for statisticIndex, statistic := range round.Measurement.Statistics {
			if statistic.Role != roster.Common && roles.Has(statistic.Role) && !round.result.Totals.IsWithheld(statistic.Role) {
				counters[layout.FirstCounters[statisticIndex]+1] -= 1 << shift
			}
		}
		if bitIndex, isSampled := hasher.Locate([]byte(event.client), 0); isSampled && roles.Has(roster.Guard) {
			total.GetSketch()[bitIndex/64] &^= 1 << (bitIndex % 64)
		}
	}
	// The last statistic is rejected_events.
	counters[layout.FirstCounters[len(layout.FirstCounters)-1]] = 0
	isNonzero := func(word uint64) bool { return word != 0 }
	if slices.ContainsFunc(counters, isNonzero) || slices.ContainsFunc(total.GetSketch(), isNonzero) {
		s.reportWrongTotal("%s has a count or a sketch bit that no event explains", round)
	}
	for _, digest := range round.result.Proposal.ListEnrollments() {
		layers := s.observations.enrollments[digest].Layers
		s.checkRelayTotal(round, s.observations.layers[layers[len(layers)-1]].process)
	}
}

// checkRelayTotal compares a total with every event that a daemon of an included relay has handled, on any machine.
// The seconds of the round with a missing event, and those outside it with a counted one, are each within max_source_gap.
// reporter is the process that added the last layer to the included vector.
func (s *simulator) checkRelayTotal(round *observedRound, reporter *process) {
	missing, foreign := map[time.Duration]bool{}, map[time.Duration]bool{}
	for _, event := range s.events {
		isCounted := event.countedIn == round
		switch {
		case event.daemon.host.identity != reporter.identity:
		case !isCounted && s.isRequired(round, reporter, event):
			s.reportWrongTotal("%s lacks the event of %s at %s, which max_source_gap does not cover", round, event.daemon.host.name, event.at)
		case event.daemon.batch != nil && !event.isReverted:
			// A batch belongs to the round of its commit, whenever its events occurred.
			if b := event.daemon.batch; isCounted && !b.mayHaveCommittedIn(round) {
				s.reportWrongTotal("%s has a batch of %s that has committed between %s and %s", round, event.daemon.host.name, b.sentAt, b.decidedAt)
			}
		case !isCounted && round.containsTime(event.at):
			missing[floorTime(event.at, time.Second)] = true
		case isCounted && !round.containsTime(event.at):
			foreign[floorTime(event.at, time.Second)] = true
		}
	}
	s.checkDisputeCause(round, reporter.identity)
	s.checkReverts(round, reporter.identity)
	if reporter.identity.usesAdapter && len(foreign) > 0 {
		s.reportWrongTotal("%s has the events of the adapter of %s at %v", round, reporter.identity.name, slices.SortedFunc(maps.Keys(foreign), cmp.Compare))
	}
	s.statistics["included relays"]++
	worstCount := max(len(missing), len(foreign))
	s.statistics["included relays within max_source_gap"] += min(worstCount, 1)
	// A frame covers up to 2 s, which can hide as much of a revert whose clocks advance.
	start, end, _ := round.getTimes()
	revertCount := len(reporter.identity.hiddenReverts.filter(stateReverted, start, end))
	allowance := round.Measurement.Schedule.GetMaxSourceGap() + time.Duration(revertCount)*2*time.Second
	if time.Duration(worstCount)*time.Second > allowance {
		s.reportWrongTotal("%s lacks the events of %s at %v and has those at %v, but the limit is %s", round, reporter.identity.name,
			slices.SortedFunc(maps.Keys(missing), cmp.Compare), slices.SortedFunc(maps.Keys(foreign), cmp.Compare), allowance)
	}
}

// checkDisputeCause requires that an included relay with a conflict notice has had a second machine, or has lost state that the round needed.
func (s *simulator) checkDisputeCause(round *observedRound, r *relayIdentity) {
	s.runAt(s.now+2*s.schedule.RoundDuration, func() {
		start, end, _ := round.getTimes()
		hasCopy := slices.ContainsFunc(s.hosts, func(h *host) bool { return h.identity == r && h != r.host })
		intervals := r.listIntervals()
		hasCause := hasCopy || intervals.overlaps(stateReverted, -never, never) || intervals.overlaps(stateLost|eventsLost, start-s.schedule.EnrollWindow, round.publishedAt)
		if round.hasConflictNotice[r] && !hasCause && intervals.overlaps(clockWrong, end, s.now) {
			s.reportViolation("no false dispute", "%s disputes %s because of its clock", r.name, round)
		}
	})
}

// isRequired reports whether a round that includes the report of reporter must have the event, whatever max_source_gap is.
func (s *simulator) isRequired(round *observedRound, reporter *process, event *handledEvent) bool {
	d := event.daemon
	switch {
	case event.isReverted:
		return false
	case d.batch != nil:
		isPartlyCounted := slices.ContainsFunc(s.events, func(other *handledEvent) bool { return other.daemon == d && other.countedIn == round })
		return isPartlyCounted || d.batch.outcome == stream.Committed && round.hasDateOf(event)
	case event.hasReliableDate():
		return round.hasDateOf(event) && (event.frame.isCounted || d.producer.hasRunFile && d.host == reporter.host)
	}
	return d.producer.hasRunFile && event.countedIn == nil && s.isBetweenCountedEvents(round, event)
}

// isBetweenCountedEvents reports whether the event's source has an earlier and a later event in the round, or one in the round and
// the other in the adjacent round.
func (s *simulator) isBetweenCountedEvents(round *observedRound, event *handledEvent) bool {
	var earlier, later *observedRound
	for _, other := range s.events {
		switch {
		case other.countedIn == nil || other.daemon.host != event.daemon.host || other.daemon.index != event.daemon.index:
		case other.at < event.at:
			earlier = other.countedIn
		case later == nil:
			later = other.countedIn
		}
	}
	return earlier != nil && later != nil && (earlier == round || later == round) && (earlier == later || earlier.Times.End == int64(later.ID))
}
