package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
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

func (r *observedRound) containsTick(tick int64) bool {
	return int64(r.ID) <= tick && tick < r.Times.End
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
		if event.tick != nil && round.containsTick(event.tick.first) {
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
	total, layout := s.subtractNoise(round), round.ComputeSumLayout()
	counters := total.Counters()
	hasher := sketch.NewHasher(round.Sketches[0], round.Measurement.Distincts[0].Bits)
	for _, index := range s.selectEvents(round) {
		event := s.events[index]
		bin, shift := locateEvent(index)
		count := counters[layout.FirstCounters[0]+bin] >> shift & 3
		if count == 0 {
			continue
		}
		relay := event.daemon.host.identity
		if count > 1 || event.countedIn != nil || round.getInclusion(relay) != protocol.Included || event.tick == nil || !round.containsTick(event.tick.first) {
			s.reportWrongTotal("%s has the event of %s at %s %d times; inclusion %s, counted before: %v", round, relay.name, event.at, count, round.getInclusion(relay), event.countedIn)
			return
		}
		event.countedIn = round
		counters[layout.FirstCounters[0]+bin] -= 1 << shift
		roles := round.roster.Relays[round.roster.Indexes[relay.key.Public()]].Roles
		for statisticIndex, statistic := range round.Measurement.Statistics {
			if roles&statistic.Role != 0 {
				counters[layout.FirstCounters[statisticIndex]+1] -= 1 << shift
			}
		}
		if bitIndex, isSampled := hasher.Locate([]byte(event.client)); isSampled && roles&roster.Guard != 0 {
			total.Sketch()[bitIndex/64] &^= 1 << (bitIndex % 64)
		}
	}
	// The last statistic is rejected_events.
	counters[layout.FirstCounters[len(layout.FirstCounters)-1]] = 0
	isNonzero := func(word uint64) bool { return word != 0 }
	if slices.ContainsFunc(counters, isNonzero) || slices.ContainsFunc(total.Sketch(), isNonzero) {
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
		case !isCounted && s.isLossKnown(round, reporter, event):
			s.reportWrongTotal("%s lacks the event of %s at %s, whose tick was acknowledged or known to be lost", round, event.source.name, event.at)
		case !isCounted && round.containsTime(event.at):
			missing[floorTime(event.at, time.Second)] = true
		case isCounted && !round.containsTime(event.at):
			foreign[floorTime(event.at, time.Second)] = true
		}
	}
	s.statistics["included relays"]++
	worstCount := max(len(missing), len(foreign))
	s.statistics["included relays within max_source_gap"] += min(worstCount, 1)
	if allowance := round.Measurement.Schedule.GetMaxSourceGap(); time.Duration(worstCount)*time.Second > allowance {
		s.reportWrongTotal("%s lacks the events of %s at %v and has those at %v, but max_source_gap is %s", round, reporter.identity.name,
			slices.SortedFunc(maps.Keys(missing), cmp.Compare), slices.SortedFunc(maps.Keys(foreign), cmp.Compare), allowance)
	}
}

// isLossKnown reports whether max_source_gap does not cover the event: its tick of the round was acknowledged as counted,
// or reporter read from its source during the round, before it could have sealed.
func (s *simulator) isLossKnown(round *observedRound, reporter *process, event *handledEvent) bool {
	if event.tick == nil || !round.containsTick(event.tick.first) {
		return false
	}
	_, end, _ := round.getTimes()
	earliestSeal := end - round.Measurement.Schedule.GetMaxSourceGap() - time.Second
	return event.tick.isCounted || slices.ContainsFunc(event.source.reads, func(read sourceRead) bool {
		return read.process == reporter && round.containsTick(read.tick) && round.containsTime(read.at) && read.at < earliestSeal
	})
}
