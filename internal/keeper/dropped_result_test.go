package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The keeper has the only copy of the result, whose file is then lost. The tally has lost its disk, and asks for the releases again.
func TestKeeperReleasesAgainAfterTheLossOfAnUnpublishedResult(t *testing.T) {
	runForKeepers(t, func(t *testing.T, f *fixture) {
		if !nodetest.RequireAnswer[protocol.AdvanceResponse](t, f.sendRequest(f.buildResultRequest())).Inventory.HasResult() {
			t.Fatal("the keeper has not stored the result")
		}
		assert.RequireNoError(t, f.store.Remove(ledger.ResultDirectory+"/"+roundID.String()))
		f.sendRequest(&protocol.FetchRequest{Inventory: protocol.Inventory{Times: f.round.Times}})
		f.synchronize()
		if f.sendProposal(f.buildProposal(), allKeepers).Release == nil {
			t.Error("the keeper has not released its sum")
		}
	})
}
