package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The ledger can fetch the successor's descriptor before the tally's next Step.
func TestTallyDropsItsStateOfReassignedRound(t *testing.T) {
	f := newEnrolledFixture(t)
	f.AddGeneration(f.Chain[0].Name, roundID, 4)
	f.settings = f.BuildSettings()
	f.tally.GetLedger().Step(node.NewAlarm(f.runtime.Now(), time.Minute))
	assert.RequireNoError(t, f.tally.GetLedger().Merge(&protocol.Evidence{Round: roundID, Descriptor: &f.BuildRound(t, roundID).Signed}))
	f.runtime.RunUntilIdle(f.tally, func(network.Collector, protocol.Message) protocol.Message { return nil })
	if names := f.env.ListFilesOrExit("enrollments"); len(names) > 0 {
		t.Errorf("the tally has the enrollment logs %q for a round of another tally, expected none", names)
	}
}
