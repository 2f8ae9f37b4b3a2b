package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

// unerasedKeys keeps each key on disk, as a crash just before its erasure does.
type unerasedKeys struct{ *nodetest.RoundKeys }

func (unerasedKeys) Erase(node.KeyID) error { return nil }

func TestOldStateAfterCrashBeforeErasureGivesNoSecondBallot(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	first := f.buildProposal()
	second := f.buildProposal(7)
	oldState := f.store.Clone()
	f.keeper = keeper.New(f.env, unerasedKeys{f.RoundKeys[f.index]})
	f.synchronize()
	f.sendProposal(first, 0)

	f.store = oldState
	f.restartKeeper()
	f.sendEvidence(f.buildEvidence(second, 0))
	if names, err := f.store.List("ballots"); err != nil || len(names) > 0 || f.hasVoted() {
		t.Fatalf("ballots are %q with error %v after a second proposal, expected no ballot and no vote", names, err)
	}
	if response := f.sendProposal(first, allKeepers); response.Release == nil {
		t.Error("the first proposal gets no release")
	}
}
