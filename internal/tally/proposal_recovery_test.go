package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Too few relays report, so the tally would adopt the proposal of an earlier run.
func TestTallyLeavesAProposalWithAVoteToTheLedgersFetch(t *testing.T) {
	for _, hasVote := range []bool{false, true} {
		f := newEnrolledFixture(t)
		f.sendReports(0x01)
		requestCount := 0
		f.onRequest = func(_ int, request protocol.Message) protocol.Message {
			if advance, isAdvance := request.(*protocol.AdvanceRequest); isAdvance && advance.NeedsLatestProposal {
				requestCount++
			}
			return nil
		}
		if hasVote {
			inventory := f.tally.GetLedger().Get(roundID).Inventory
			inventory.Votes.Add(0)
			f.tally.GetLedger().SetPeerInventory(f.round.Network.Keepers[0].PublicKey, inventory)
		}
		f.advanceTo(f.round.GetReportDeadline().Add(5 * time.Second))
		if hasVote != (requestCount == 0) {
			t.Errorf("with hasVote %t the tally has sent %d requests for the latest proposal", hasVote, requestCount)
		}
	}
}

func TestTallyAwaitsTheLatestProposalBeforeItAsksAgain(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x01)
	sentCount, repeatedCount := 0, -1
	f.runtime.OnCall = func(request protocol.Message, _ time.Duration) {
		if advance, isAdvance := request.(*protocol.AdvanceRequest); isAdvance && advance.NeedsLatestProposal {
			sentCount++
		}
	}
	f.onRequest = func(_ int, request protocol.Message) protocol.Message {
		if advance, isAdvance := request.(*protocol.AdvanceRequest); isAdvance && advance.NeedsLatestProposal && repeatedCount < 0 {
			// No keeper has answered yet.
			firstCount := sentCount
			f.runtime.SetTime(f.runtime.Now().Add(2 * f.tally.GetLedger().GetTiming().SyncInterval))
			f.tally.Step()
			repeatedCount = sentCount - firstCount
		}
		return nil
	}
	f.advanceTo(f.round.GetReportDeadline().Add(10 * time.Second))
	if repeatedCount != 0 || sentCount <= nodetest.KeeperCount {
		t.Errorf("the tally has sent %d requests, of which %d before the first answers; expected several per keeper, and 0", sentCount, repeatedCount)
	}
}
