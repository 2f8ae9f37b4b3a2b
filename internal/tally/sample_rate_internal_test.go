package tally

import (
	"math"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
)

func buildPublishedRound(t *testing.T, builder *protocoltest.Builder, outcome protocoltest.Outcome) publishedRound {
	const midnight = 20_000 * 86_400
	publication := builder.BuildPublication(t, midnight, outcome)
	return publishedRound{publication.Round, publication.Result.Summarize(publication.Encoded)}
}

// One relay that sends random bits saturates the sketch in every round.
func TestImplausibleDistinctCountDoesNotChangeTheSampleRate(t *testing.T) {
	published := buildPublishedRound(t, protocoltest.NewBuilder("test", 2, 10), protocoltest.Outcome{DistinctCounts: map[string]float64{"guard_clients": 1e12}})
	round := published.round
	firstRate := round.Sketches[0].SampleRate
	for range 20 {
		round.Sketches[0] = allocateSketch(&round.Measurement.Distincts[0], 1, round, published)
	}
	isImplausible := round.ComputeDistinctCount(&published.summary.Totals, 0).IsImplausible
	if rate := round.Sketches[0].SampleRate; !isImplausible || rate < firstRate/65 || rate >= firstRate {
		t.Errorf("the rate fell from %d to %d of %d, expected it to stop at a 64th, flagged", firstRate, rate, uint64(sketch.FullSampleRate))
	}
}

func parseGroupedMeasurement(t *testing.T, keys string) *measurement.Measurement {
	m, err := measurement.Parse("test.toml", []byte(`privacy = {epsilon = 0.3, delta = 1e-11}
[[distinct]]
name = "clients"
event = "connection"
field = "client"
epsilon = 2
expected_total = 30_000
group_by = "client"
match = "cidr"
classes.xb = ["192.0.2.0/25"]
`+keys))
	assert.RequireNoError(t, err)
	return m
}

func TestGroupsGetBitsByTheirLatestPlausibleCounts(t *testing.T) {
	const firstTable, secondTable = `classes.xc = ["192.0.2.128/25"]`, "classes.xa = ['192.0.2.128/26']\nclasses.xc = ['192.0.2.192/26']"
	builder := protocoltest.NewBuilder("test", 2, 10)
	builder.Measurement = parseGroupedMeasurement(t, firstTable)
	for name, test := range map[string]struct {
		keys                            string
		publishedCounts, expectedCounts []float64
	}{
		"same table":             {firstTable, []float64{2000, 50_000, 4000}, []float64{2000, 50_000, 4000}},
		"table with a new group": {secondTable, []float64{2000, 50_000, 4000}, []float64{7500, 2000, 50_000, 4000}},
		"new expected_totals":    {firstTable + "\nexpected_totals.xc = 24_000", []float64{2000, 50_000, 4000}, []float64{3000, 24_000, 3000}},
		"random bits":            {firstTable, []float64{1e12, 1e12, 1e12}, []float64{10_000, 10_000, 10_000}},
	} {
		published := buildPublishedRound(t, builder, protocoltest.Outcome{GroupCounts: map[string][]float64{"clients": test.publishedCounts}})
		distinct := &parseGroupedMeasurement(t, test.keys).Distincts[0]
		parameters := allocateSketch(distinct, 1, published.round, published)
		assert.RequireNoError(t, parameters.Validate(distinct.GetSketchShape()))
		for index, count := range test.expectedCounts {
			if bitCount := float64(parameters.Groups[index][0].Bits); math.Abs(bitCount/count-1.7) > 0.05 {
				t.Errorf("%s: group %d has %.0f bits, expected 1.7 for each of %.0f identifiers", name, index, bitCount, count)
			}
		}
	}
}

func TestRoleThatIsWithheldInEverySecondRoundDoesNotFreezeTheLayout(t *testing.T) {
	builder := protocoltest.NewBuilder("test", 2, 10)
	surge := buildPublishedRound(t, builder, protocoltest.Outcome{DistinctCounts: map[string]float64{"guard_clients": 1e8}})
	withheld := buildPublishedRound(t, builder, protocoltest.Outcome{})
	withheld.summary.Totals.Withheld = roster.NewRoleSet(roster.Guard)
	distinct := &surge.round.Measurement.Distincts[0]
	for period, isLowered := range map[int]bool{2: true, maxSearchedResultCount + 1: false} {
		loadCount := 0
		history := &resultHistory{loadBefore: func(protocol.RoundID) (*protocol.Round, *protocol.Summary) {
			if loadCount++; loadCount%period == 0 {
				return surge.round, surge.summary
			}
			return withheld.round, withheld.summary
		}}
		previous := withheld.round.Sketches[0].SampleRate
		rate := allocateSketch(distinct, 1, withheld.round, history.listRecent(distinct.Role)...).SampleRate
		if isLowered && rate > previous/3 || !isLowered && rate != previous {
			t.Errorf("with a value in 1 of %d rounds, the sample rate goes from %d to %d, expected a decrease: %t", period, previous, rate, isLowered)
		}
	}
}
