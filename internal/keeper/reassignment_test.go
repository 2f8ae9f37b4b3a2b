package keeper_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// installSuccessor makes the ledger adopt a generation that starts with roundID, and its descriptor of that round.
// The generation has two keepers, of which the fixture's is the first.
func (f *fixture) installSuccessor() {
	own := f.Generations[0].Keepers[f.index]
	f.AddGeneration(f.Generations[0].Name, roundID, 2)
	f.Generations[1].Keepers[0] = own
	f.settings = f.BuildSettings()
	f.keeper.GetLedger().Step(node.NewAlarm(f.runtime.Now(), time.Minute))
	assert.RequireNoError(f.t, f.keeper.GetLedger().Merge(&protocol.Evidence{Round: roundID, Descriptor: &f.BuildRound(f.t, roundID).Signed}))
}

// interruptingKeys calls interrupt before it erases a key.
type interruptingKeys struct {
	node.RoundKeys
	interrupt func()
}

func (k interruptingKeys) Erase(id node.KeyID) error {
	k.interrupt()
	return k.RoundKeys.Erase(id)
}

func TestKeeperSurvivesReassignmentWhileItAborts(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.keeper = keeper.New(f.env, interruptingKeys{f.RoundKeys[f.index], f.installSuccessor})
	f.synchronize()
	f.runtime.SetTime(f.round.Times.GetExpiryTime())
	defer failOnPanic(t)
	f.sendEvidence(protocol.Evidence{Round: roundID})
	if entry := f.keeper.GetLedger().Get(roundID); entry.Network != f.Generations[1] || entry.Inventory.Aborts != 0 {
		t.Errorf("entry has %d keepers and aborts %#b, expected 2 and none", len(entry.Network.Keepers), entry.Inventory.Aborts)
	}
}

func TestKeeperSurvivesReassignmentAfterItAuthorizesTheTally(t *testing.T) {
	f := newEnrolledFixture(t, keeperCount-1)
	// The keeper logs the invalid abort vote after it has authorized the tally, and before it reads the entry.
	f.keeper.GetLedger().GetEnvironment().Logger = slog.New(slog.NewTextHandler(&interruptingWriter{func() {
		f.keeper.GetLedger().GetEnvironment().Logger = slog.New(slog.DiscardHandler)
		f.installSuccessor()
	}}, nil))
	request := buildAdvanceRequest(protocol.Evidence{Round: roundID, Aborts: []protocol.Abort{{Signature: []byte{1}}}})
	request.Forecast = f.buildProposal().Enrollments
	defer failOnPanic(t)
	response := nodetest.RequireAnswer[protocol.AdvanceResponse](t, f.sendRequest(request))
	if response.Release != nil || response.Inventory.Aborts != 0 || len(f.keeper.GetLedger().GetGenerations()) != 2 {
		t.Errorf("answer is %+v, expected no release and no abort vote for the successor's round", response.Inventory)
	}
}

// interruptingWriter discards its input, and calls interrupt at the first write.
type interruptingWriter struct{ interrupt func() }

func (w *interruptingWriter) Write(data []byte) (int, error) {
	if interrupt := w.interrupt; interrupt != nil {
		w.interrupt = nil
		interrupt()
	}
	return len(data), nil
}

func failOnPanic(t *testing.T) {
	if cause := recover(); cause != nil {
		t.Errorf("the keeper stops: %v", cause)
	}
}

func TestKeeperDeletesBallotOfReassignedRound(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	proposal := f.buildProposal()
	f.sendProposal(proposal, 0)
	f.AddGeneration(f.Generations[0].Name, roundID, 2)
	for _, settings := range []*node.Settings{f.BuildSettings(), f.settings} {
		f.settings = settings
		f.synchronize()
	}
	if response := f.sendProposal(proposal, allKeepers); response.Release != nil || len(f.env.ListFilesOrExit("ballots")) > 0 {
		t.Errorf("release is %v and ballots are %q, expected none", response.Release, f.env.ListFilesOrExit("ballots"))
	}
}
