package tally_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A keeper has stored the result before an upgrade, without an attestation, and so releases nothing. The tally has lost its copy.
func TestTallyAssemblesAnUnattestedResultOfAKeeper(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0xff)
	f.closeRound()
	expected, err := f.tally.GetLedger().ReadResult(roundID)
	assert.RequireNoError(t, err)
	f.refuseAdvances(func(response *protocol.AdvanceResponse) bool { return response.Release != nil })
	f.store = nodetest.NewStore()
	f.restartTally()
	assert.ExpectError(t, f.tally.GetLedger().Merge(&protocol.Evidence{Round: roundID, Result: expected}), "attestation")
	f.advanceTo(f.runtime.Now().Add(5 * time.Second))
	if actual, err := f.tally.GetLedger().ReadResult(roundID); !bytes.Equal(actual, expected) {
		t.Errorf("the tally serves other bytes, or has the error %v", err)
	}
}
