package oracle

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/record"
)

// maxCutCombinationCount bounds the search of selectCuts. A result that needs a later combination is a violation.
const maxCutCombinationCount = 4096

// boundary is the start of a round in one relay's stream.
type boundary struct {
	relay int
	round protocol.RoundID
}

func (o *oracle) getRoundSeconds() protocol.RoundID {
	return protocol.RoundID(o.plan.RoundDuration.Duration / time.Second)
}

// findCountingRound returns the round of the events after a crossing. They are still in the previous round if the cut is a later one.
func (o *oracle) findCountingRound(relay int, crossing record.Crossing) protocol.RoundID {
	if crossing.CrossingIndex < o.cutIndexes[boundary{relay, crossing.Filed}] {
		return crossing.Filed - o.getRoundSeconds()
	}
	return crossing.Filed
}

// listCandidateSegments returns the segments of the selected relays that follow a crossing of the round's start or end.
func (o *oracle) listCandidateSegments(id protocol.RoundID, isSelected []bool) []record.Segment {
	segments := slices.Concat(o.segments[id], o.segments[id+o.getRoundSeconds()])
	return slices.DeleteFunc(segments, func(segment record.Segment) bool { return !isSelected[segment.Relay] })
}

// filterSegments returns those of segments that are between the cuts of a round.
func (o *oracle) filterSegments(id protocol.RoundID, segments []record.Segment) []record.Segment {
	return slices.DeleteFunc(slices.Clone(segments), func(segment record.Segment) bool {
		return o.findCountingRound(segment.Relay, segment.Crossing) != id
	})
}

// selectCuts decides the cut of each boundary that a clock has crossed repeatedly. A relay refuses a crossing that may be over
// max_source_gap early by its readings, whose delays the record lacks. The cuts are the first combination of crossings whose
// counters satisfy isPublished, or else the first crossings. They then hold for the adjacent round too.
func (o *oracle) selectCuts(id protocol.RoundID, segments []record.Segment, isPublished func(counters []uint64) bool) {
	var undecided []boundary
	lastIndexes := map[boundary]int{}
	for _, segment := range segments {
		crossed := boundary{segment.Relay, segment.Filed}
		if _, isDecided := o.cutIndexes[crossed]; !isDecided && segment.CrossingIndex > lastIndexes[crossed] {
			if lastIndexes[crossed] == 0 {
				undecided = append(undecided, crossed)
			}
			lastIndexes[crossed] = segment.CrossingIndex
		}
	}
	if len(undecided) == 0 {
		return
	}
	var fixed, movable []record.Segment
	for _, segment := range segments {
		if segment.CrossingIndex < lastIndexes[boundary{segment.Relay, segment.Filed}] {
			movable = append(movable, segment)
		} else {
			fixed = append(fixed, segment)
		}
	}
	// applyCombination reads combination as a number with one digit per boundary, and reports whether it has no further digits.
	applyCombination := func(combination int) bool {
		for _, crossed := range undecided {
			o.cutIndexes[crossed] = combination % (lastIndexes[crossed] + 1)
			combination /= lastIndexes[crossed] + 1
		}
		return combination == 0
	}
	fixedCounters := o.countSegments(o.filterSegments(id, fixed)).counters
	for combination := 0; combination < maxCutCombinationCount && applyCombination(combination); combination++ {
		counters := o.countSegments(o.filterSegments(id, movable)).counters
		addCounters(counters, fixedCounters)
		if isPublished(counters) {
			return
		}
	}
	applyCombination(0)
}
