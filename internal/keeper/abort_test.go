package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

const missingIndex = 2

// runWithoutKeeper steps the keeper once a second, while every collector answers but the keeper with missingIndex.
func (f *fixture) runWithoutKeeper(until time.Time) { f.runWithoutKeepers(1<<missingIndex, until) }

func (f *fixture) runWithoutKeepers(missing protocol.KeeperSet, until time.Time) {
	for now := f.runtime.Now(); !now.After(until); now = now.Add(time.Second) {
		f.runtime.SetTime(now)
		f.runtime.RunUntilIdle(f.keeper, func(peer network.Collector, _ protocol.Message) protocol.Message {
			if index := f.Chain[0].FindKeeper(peer.PublicKey); index >= 0 && missing.Has(index) {
				return nil
			}
			return new(protocol.SyncResponse)
		})
	}
}

func (f *fixture) sendAborts(signers protocol.KeeperSet) {
	f.sendEvidence(protocol.Evidence{Round: roundID, Aborts: f.SignAborts(f.round.Scope, signers)})
	f.synchronize()
}

func (f *fixture) requireAbortVote(cause protocol.AbortCause, unreachable protocol.KeeperSet) {
	f.t.Helper()
	if abort := f.keeper.Ledger().Get(roundID).Aborts[f.index]; abort.Cause != cause || abort.Unreachable != unreachable {
		f.t.Errorf("abort vote has cause %q and unreachable set %#b, expected %q and %#b", abort.Cause, abort.Unreachable, cause, unreachable)
	}
}

// newVotedFixture returns a keeper that has voted, and has been paused from the expiry until the missing keeper is back.
func newVotedFixture(t *testing.T) *fixture {
	f := newEnrolledFixture(t, 0)
	f.sendProposal(f.buildProposal(), 0)
	if !f.hasVoted() {
		t.Fatal("the keeper has not voted")
	}
	f.runWithoutKeeper(f.round.Times.ExpiryTime())
	f.runtime.SetTime(f.round.Times.ExpiryTime().Add(time.Minute))
	f.synchronize()
	return f
}

func TestKeeperThatHasVotedNamesKeeperMissingAtExpiry(t *testing.T) {
	f := newVotedFixture(t)
	f.sendAborts(1 << missingIndex)
	f.requireAbortVote(protocol.AbortFollowed, 1<<missingIndex)
}

func TestKeeperVotesInRoundThatOthersHaveAborted(t *testing.T) {
	f := newVotedFixture(t)
	f.sendAborts(allKeepers &^ 1)
	f.requireAbortVote(protocol.AbortFollowed, 1<<missingIndex)
}

func TestKeeperThatHasReleasedCastsNoLateAbortVote(t *testing.T) {
	f := newVotedFixture(t)
	if f.sendProposal(f.keeper.Ledger().Get(roundID).Proposal, allKeepers).Release == nil {
		t.Fatal("the keeper has not released")
	}
	f.sendAborts(allKeepers &^ 1)
	f.requireAbortVote("", 0)
}

func TestKeeperThatFollowsBeforeItsExpiryNamesMissingKeeper(t *testing.T) {
	for _, signers := range []protocol.KeeperSet{0b0010, allKeepers &^ 1} {
		f := newEnrolledFixture(t, 0)
		f.runWithoutKeeper(f.round.Times.ExpiryTime().Add(-time.Second))
		f.sendAborts(signers)
		f.requireAbortVote(protocol.AbortFollowed, 1<<missingIndex)
	}
}

// The keeper learns of the abort before its own expiry, and cannot catch up or sign until keeper 1 is back.
func TestKeeperThatIsCatchingUpNamesKeepersMissingAtTheAbort(t *testing.T) {
	const missing protocol.KeeperSet = 0b0110
	f := newEnrolledFixture(t, 0)
	f.startKeeper(f.runtime.Now())
	f.runWithoutKeepers(missing, f.round.Times.ExpiryTime().Add(-3*time.Second))
	f.sendEvidence(protocol.Evidence{Round: roundID, Aborts: f.SignAborts(f.round.Scope, allKeepers&^1)})
	f.runWithoutKeepers(missing, f.runtime.Now())
	f.requireAbortVote("", 0)
	f.runWithoutKeeper(f.round.Times.ExpiryTime().Add(-time.Second))
	f.requireAbortVote(protocol.AbortFollowed, missing)
}

func TestKeeperThatStartsAfterTheExpiryNamesItself(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.runtime.SetTime(f.round.Times.ExpiryTime().Add(time.Minute))
	f.restartKeeper()
	f.requireAbortVote(protocol.AbortExpired, 1<<f.index)
}

func TestKeeperThatResumesAfterTheAbortNamesItself(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	f.synchronize()
	f.runtime.SetTime(f.round.Times.ExpiryTime().Add(time.Minute))
	f.sendAborts(allKeepers &^ 1)
	f.requireAbortVote(protocol.AbortExpired, 1<<f.index)
}

func TestKeeperCastsLateAbortVoteOnlyOnceCaughtUp(t *testing.T) {
	f := newVotedFixture(t)
	f.startKeeper(f.runtime.Now())
	f.keeper.Step()
	f.sendEvidence(protocol.Evidence{Round: roundID, Aborts: f.SignAborts(f.round.Scope, allKeepers&^1)})
	f.keeper.Step()
	f.requireAbortVote("", 0)
	f.synchronize()
	f.requireAbortVote(protocol.AbortFollowed, 1<<f.index)
}

func TestKeeperThatStartsAfterTheExpiryAlsoNamesMissingKeeper(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.startKeeper(f.round.Times.ExpiryTime().Add(time.Minute))
	f.runWithoutKeeper(f.runtime.Now())
	f.requireAbortVote(protocol.AbortExpired, 1<<f.index|1<<missingIndex)
}

func TestKeeperWhoseClockWasAheadDoesNotNameItself(t *testing.T) {
	f := newFixture(t, 0)
	now := f.runtime.Now()
	f.startKeeper(now.Add(24 * time.Hour))
	f.synchronize()
	f.runtime.SetTime(now)
	f.synchronize()
	f.enrollRelays(f.describeRound(roundID))
	f.runWithoutKeeper(f.round.Times.ExpiryTime())
	f.requireAbortVote(protocol.AbortExpired, 1<<missingIndex)
}
