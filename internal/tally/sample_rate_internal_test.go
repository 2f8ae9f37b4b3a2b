package tally

import (
	"testing"

	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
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
		round.Sketches[0] = allocateSketch(&round.Measurement.Distincts[0], round, published)
	}
	isImplausible := round.ComputeDistinctCount(&published.summary.Totals, 0).IsImplausible
	if rate := round.Sketches[0].SampleRate; !isImplausible || rate < firstRate/65 || rate >= firstRate {
		t.Errorf("the rate fell from %d to %d of %d, expected it to stop at a 64th, flagged", firstRate, rate, uint64(sketch.FullSampleRate))
	}
}
