package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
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
