package oracle

import (
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/vector"
)

// addCrossings gives relay 0 the events [0, 100) of the next round after an early crossing of the round's end, and 100 more after
// each repeated crossing.
func (f *fixture) addCrossings(crossingCount int) (next protocol.RoundID) {
	next = fixtureRound + f.oracle.getRoundSeconds()
	for index := range crossingCount {
		start := uint64(100 * index)
		segment := record.Segment{Round: 2, Start: start, End: start + 100, Crossing: record.Crossing{Filed: next, CrossingIndex: index}}
		f.oracle.segments[next] = append(f.oracle.segments[next], segment)
	}
	return next
}

func TestTotalMustEndExactlyAtACrossing(t *testing.T) {
	for _, test := range []struct {
		name          string
		crossingCount int
		// addedCount is the number of events after the first crossing that the total has.
		addedCount uint64
		expected   string
	}{
		{"first crossing", 2, 0, ""},
		{"second crossing", 2, 100, ""},
		{"between the crossings", 2, 99, "true count"},
		{"after the last crossing", 2, 200, "true count"},
		{"no repeated crossing", 1, 100, "true count"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			next := f.addCrossings(test.crossingCount)
			added := f.oracle.countSegments([]record.Segment{{Round: 2, End: test.addedCount}})
			result := f.buildResult(func(total vector.Vector) { addCounters(total.GetCounters(), added.counters) })
			f.oracle.checkTotals(new(RoundSummary), f.round, result)
			requireViolation(t, f.oracle.violations, test.expected)
			if test.expected != "" {
				return
			}
			// The next round must have exactly the other events.
			f.oracle.selectCuts(next, f.oracle.segments[next], func([]uint64) bool { return true })
			if count := f.oracle.countSegments(f.oracle.filterSegments(next, f.oracle.segments[next])).eventCount; count != 200-test.addedCount {
				t.Errorf("the next round has %d events, expected %d", count, 200-test.addedCount)
			}
		})
	}
}

func TestLaterCutCountsAgainstMaxSourceGap(t *testing.T) {
	o := newFaultOracle(t, "")
	next := fixtureRound + o.getRoundSeconds()
	o.record.Displacements = []record.Displacement{{Actual: next, Crossing: record.Crossing{Filed: next}, Duration: 3 * heartbeatInterval}}
	o.checkCoverage(new(RoundSummary), fixtureRound, []protocol.Inclusion{protocol.Included})
	requireViolation(t, o.violations, "")
	o.cutIndexes[boundary{round: next}] = 1
	o.checkCoverage(new(RoundSummary), fixtureRound, []protocol.Inclusion{protocol.Included})
	requireViolation(t, o.violations, "more traffic of other rounds")
}
