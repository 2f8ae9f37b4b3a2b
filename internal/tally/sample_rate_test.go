package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/sketch"
)

// The published round has the full rate and an empty sketch, and the round before the next descriptor a far lower rate.
func TestSampleRateAtMostDoublesFromThePrecedingRound(t *testing.T) {
	const precedingRate = sketch.FullSampleRate / 16
	f := newEnrolledFixture(t)
	f.sendReports(0xff)
	f.requireTotal(0xff)
	open := f.tally.GetLedger().ListOpen()
	preceding := open[len(open)-1].Round.Descriptor
	preceding.Revision++
	preceding.Sketches = []sketch.Parameters{{SampleRate: precedingRate}}
	assert.RequireNoError(t, f.tally.GetLedger().Merge(&protocol.Evidence{Round: preceding.Round, Descriptor: &f.SignRound(t, preceding).Signed}))
	f.advanceTo(f.runtime.Now().Add(time.Minute))
	if rate := f.tally.GetLedger().Get(preceding.Round + 60).Round.Sketches[0].SampleRate; rate != 2*precedingRate {
		t.Errorf("the sample rate is %d after %d, expected twice that", rate, uint64(precedingRate))
	}
}

// No round after the given ones is published, so their results serve every descriptor.
func TestOnlyASecondQuietRoundRaisesTheSampleRate(t *testing.T) {
	const clientCount, initialRate = 16 << 10, sketch.FullSampleRate / 16
	for _, test := range []struct {
		counts   []float64
		isRaised bool
	}{{[]float64{0}, false}, {[]float64{clientCount, 0}, false}, {[]float64{0, 0}, true}} {
		f := newFixture(t)
		f.Measurement.Distincts[0].ExpectedTotal = "16384"
		f.Measurement.Distincts[0].Epsilon = "4"
		f.settings = f.BuildSettings()
		f.startTally(f.runtime.Now())
		for index, count := range test.counts {
			id := roundID - 600 + 60*protocol.RoundID(index)
			publication := f.BuildPublication(t, id, protocoltest.Outcome{DistinctCounts: map[string]float64{"clients": count}})
			assert.RequireNoError(t, f.tally.GetLedger().Merge(&protocol.Evidence{Round: id, Result: publication.Encoded, Attestation: publication.Attestation}))
		}
		f.advanceTo((roundID + 240).Time())
		rate := f.tally.GetLedger().Get(roundID + 300).Round.Sketches[0].SampleRate
		if isRaised := rate > initialRate*3/2; isRaised != test.isRaised || isRaised && rate != sketch.FullSampleRate {
			t.Errorf("the rate has gone from %d to %d after the counts %v", uint64(initialRate), rate, test.counts)
		}
	}
}
