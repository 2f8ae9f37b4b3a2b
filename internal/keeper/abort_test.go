package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func (f *fixture) sendAborts(signers protocol.KeeperSet) {
	f.sendEvidence(protocol.Evidence{Round: roundID, Aborts: f.SignAborts(f.round.Scope, signers)})
	f.synchronize()
}

// requireAbortVote requires no abort vote if cause is empty.
func (f *fixture) requireAbortVote(cause protocol.AbortCause) {
	f.t.Helper()
	if abort := f.keeper.GetLedger().Get(roundID).Aborts[f.index]; abort.Cause != cause || abort.Unreachable != 0 {
		f.t.Errorf("abort vote has cause %q and unreachable set %#b, expected %q and none", abort.Cause, abort.Unreachable, cause)
	}
}

func TestKeeperThatHasVotedAbortsOnlyAfterAnother(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	f.sendProposal(f.buildProposal(), 0)
	f.runtime.SetTime(f.round.Times.GetExpiryTime().Add(time.Hour))
	f.restartKeeper()
	f.requireAbortVote("")
	f.sendAborts(0b100)
	f.requireAbortVote(protocol.AbortFollowed)
}

func TestKeeperAbortsOnlyOnceCaughtUp(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.startKeeper(f.round.Times.GetExpiryTime())
	f.runWithoutPeers(time.Minute)
	f.requireAbortVote("")
	f.runFor(time.Minute)
	f.requireAbortVote(protocol.AbortExpired)
}

// The other keepers are restored too, and only the tally may have the round's result.
func TestRestoredKeeperAbortsOnlyOnceItHasTheHistory(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	assert.RequireNoError(t, ledger.MarkRestored(f.store))
	f.startKeeper(f.round.Times.GetExpiryTime())
	for range 60 {
		f.runtime.SetTime(f.runtime.Now().Add(time.Second))
		f.runtime.RunUntilIdle(f.keeper, func(peer network.Collector, _ protocol.Message) protocol.Message {
			if peer.PublicKey == f.Generations[0].Tally.PublicKey {
				return nil
			}
			return &protocol.SyncResponse{Time: f.runtime.Now().UnixMilli()}
		})
	}
	f.requireAbortVote("")
	f.runFor(time.Minute)
	f.requireAbortVote(protocol.AbortStateLost)
}

func TestRestoredKeeperDeniesAResultThatIntactCollectorsLack(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	assert.RequireNoError(t, ledger.MarkRestored(f.store))
	f.startKeeper(f.round.Times.GetExpiryTime())
	for range 60 {
		f.runtime.SetTime(f.runtime.Now().Add(time.Second))
		f.runtime.RunUntilIdle(f.keeper, func(network.Collector, protocol.Message) protocol.Message {
			return &protocol.SyncResponse{Time: f.runtime.Now().UnixMilli(), History: protocol.History{CreatedAt: int64(roundID), StartedAt: int64(roundID)}}
		})
	}
	f.requireAbortVote(protocol.AbortExpired)
}

func TestKeeperWithoutKeyAbortsOnlyAfterTheStart(t *testing.T) {
	f := newScheduledFixture(t, 1)
	f.RoundKeys[f.index] = new(nodetest.RoundKeys)
	f.restartKeeper()
	request := &protocol.AdvanceRequest{Inventory: f.keeper.GetLedger().Get(roundID).Inventory, Evidence: protocol.Evidence{Round: roundID}, NeedsRelease: true}
	f.sendRequest(request)
	f.requireAbortVote("")
	f.runtime.SetTime(roundID.Time())
	f.synchronize()
	f.requireAbortVote("")
	f.sendRequest(request)
	f.requireAbortVote(protocol.AbortKeyLost)
}

func TestKeeperAbortsRoundOfProtocolOne(t *testing.T) {
	for _, voters := range []protocol.KeeperSet{0, allKeepers} {
		f := newFixture(t, 1)
		descriptor := f.DraftDescriptor(t, roundID)
		protocoltest.ConvertToVersion1(&descriptor)
		f.round = f.SignRound(t, descriptor)
		proposal := f.BuildProposal(f.round, make([]*nodetest.Contribution, nodetest.RelayCount))
		evidence := protocol.Evidence{Round: roundID, Descriptor: &f.round.Signed, Proposal: proposal, Votes: f.SignVotes(f.round.Scope, proposal.ComputeDigest(), voters)}
		assert.RequireNoError(t, f.keeper.GetLedger().Merge(&evidence))
		f.restartKeeper()
		if count := f.countRoundKeys(); count != 0 {
			t.Errorf("keeper holds %d round keys, expected none", count)
		}
		if voters == allKeepers {
			f.requireAbortVote("")
			f.sendRequest(&protocol.AdvanceRequest{Inventory: f.keeper.GetLedger().Get(roundID).Inventory, Evidence: evidence, NeedsRelease: true})
		}
		f.requireAbortVote(protocol.AbortUpgraded)
	}
}

// A disk from before the vote has the same files as a keeper that was stopped until the expiry.
func TestAbortAfterARestartDeniesAResultOnlyWithAWitness(t *testing.T) {
	for _, hasWitness := range []bool{false, true} {
		f := newEnrolledFixture(t, 1)
		f.synchronize()
		expiry := f.round.Times.GetExpiryTime()
		f.startKeeper(expiry)
		for range 30 {
			f.runtime.SetTime(f.runtime.Now().Add(time.Second))
			f.runtime.RunUntilIdle(f.keeper, func(peer network.Collector, _ protocol.Message) protocol.Message {
				history := protocol.History{CreatedAt: int64(roundID) - 600, StartedAt: expiry.Unix()}
				if hasWitness && peer.PublicKey == f.Generations[0].Tally.PublicKey {
					history.StartedAt = int64(roundID)
				}
				return &protocol.SyncResponse{Time: f.runtime.Now().UnixMilli(), History: history}
			})
		}
		f.requireAbortVote(protocol.AbortExpired)
		aborts := []protocol.Abort{{Cause: protocol.AbortStateLost}, {}, {Cause: protocol.AbortStateLost}}
		f.round.SignAbort(f.GetKeeperKey(0), &aborts[0])
		f.round.SignAbort(f.GetKeeperKey(2), &aborts[2])
		f.sendEvidence(protocol.Evidence{Round: roundID, Aborts: aborts})
		expected := map[bool]ledger.State{false: ledger.Unknown, true: ledger.Aborted}[hasWitness]
		if state := f.keeper.GetLedger().BuildRoundInfo(f.keeper.GetLedger().Get(roundID)).State; state != expected {
			t.Errorf("hasWitness is %t, and the state is %s, expected %s", hasWitness, state, expected)
		}
	}
}
