package admin

import (
	"io"
	"os"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/succession"
)

func TestRelayDropsAStartedSuccessorWithoutAResult(t *testing.T) {
	for _, roundName := range []string{"20270109T000000Z", "20270110T000000Z"} {
		s := newSuccession(t)
		relay := configtest.NewNode(t, config.Relay, 100)
		assert.RequireNoError(t, s.install(relay, s.path))
		commandTime = proposalTime.AddDate(0, 0, 5)
		serveReport(t, relay, &status.Report{Health: node.Health{Rounds: []node.RoundProgress{{ID: roundName}}}})
		assert.RequireNoError(t, s.install(relay, s.originalPath))
		s.expectGenerations(s.originalPath, relay)
	}
}

// The round was described between a command's check and the node's reload.
func TestRoundOfThePredecessorIsNoRoundOfTheSuccessor(t *testing.T) {
	peers := nodetest.NewPeers(t)
	cfg := configtest.NewNode(t, config.Tally, 0)
	round := peers.BuildRound(t, nodetest.RoundID)
	previous := peers.Generations[0]
	successor := &network.Generation{Start: int64(round.ID), Tally: previous.Tally, Keepers: previous.Keepers}
	writeStateFile(t, cfg, "rounds/"+round.ID.String(), map[string]any{"times": round.Times, "descriptor": round.Signed})
	for expected, generations := range map[int64]network.Generations{int64(round.ID): {previous}, 0: {previous, successor}} {
		progress, err := ledger.ReadProgress(installed.Open(cfg).GetState(), generations)
		if err != nil || progress != (succession.Progress{Descriptor: expected}) {
			t.Errorf("%d generations have the progress %+v (error %v), expected only the descriptor %d", len(generations), progress, err, expected)
		}
	}
}

func TestAnotherGenerationReplacesAStartedSuccessorWithoutACertificate(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		s := newSuccession(t)
		restored := configtest.NewNode(t, config.Keeper, 1)
		abandonedPath := t.TempDir() + "/abandoned.toml"
		proposal := Proposal{Entries: []config.Entry{newKeeperEntry("keeper-x", 4)}, RoundsAhead: MinRoundsAhead}
		assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, restored, abandonedPath, proposal))
		assert.RequireNoError(t, s.install(restored, abandonedPath))
		if isCommitted {
			assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
		}
		clear(runningNodes)
		commandTime = proposalTime.AddDate(0, 0, 9)
		storeResult(t, commandTime.Unix(), restored)
		assert.ExpectError(t, s.install(restored, s.path), "which has started")
		assert.RequireNoError(t, os.RemoveAll(restored.StateDirectory))
		assert.RequireNoError(t, s.install(restored, s.path))
		s.expectGenerations(s.path, restored)
	}
}

func TestRestoredCollectorRepeatsItsEndorsementAfterTheInstallation(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperB))
	unsignedText := configtest.ReadFile(t, s.path)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.tally))
	commandTime = proposalTime.AddDate(0, 0, 9)
	keeper := configtest.NewNode(t, config.Keeper, 1)
	for _, restored := range []*config.Config{keeper, configtest.NewNode(t, config.Tally, 0)} {
		assert.RequireNoError(t, s.install(restored, s.path))
		assert.RequireNoError(t, s.endorse(restored))
	}
	configtest.WriteFile(t, s.path, unsignedText)
	assert.RequireNoError(t, s.endorse(keeper))
	if names := s.loadGenerations(keeper.Network).ListMissingEndorsers(); len(names) > 0 {
		t.Errorf("the installed file lacks the endorsements of %q, expected all", names)
	}

}

// Both keepers have endorsed the abandoned successor.
func TestKeepersThatAreRestoredTogetherInstallTheNewTallysGeneration(t *testing.T) {
	s := newSuccession(t)
	path := t.TempDir() + "/current.toml"
	incoming := configtest.NewNode(t, config.Tally, 4)
	entry := config.Entry{Role: config.Tally, Collector: configtest.NewCollector("tally", 4).WithAddress("new:1")}
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, s.keeperB, path, Proposal{Entries: []config.Entry{entry}, RoundsAhead: MinRoundsAhead}))
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	assert.RequireNoError(t, s.install(incoming, path))
	delete(runningNodes, configtest.NewGenerations()[0].Tally.Address)
	startNode(t, incoming, entry.Address)
	commandTime = proposalTime.AddDate(0, 0, 9)
	for _, keeper := range []*config.Config{s.keeperA, s.keeperB} {
		assert.RequireNoError(t, s.install(keeper, path))
		s.expectGenerations(path, keeper)
		s.expectPending(false, keeper)
	}
}

func TestKeeperCannotWithdrawAFinalSuccessorWhileTheTallyIsDown(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "cannot be withdrawn")
	delete(runningNodes, configtest.NewGenerations()[0].Tally.Address)
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "the tally may have endorsed")
}

func TestWithdrawalNeedsAMajorityOfTheTallysNodes(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	storeMembership(t, s.keeperA, configtest.NewKey(0), configtest.NewGenerations()[0].Tally.Address, "b:1", "c:1")
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "the tally may have endorsed")
	startNode(t, s.tally, "c:1")
	assert.RequireNoError(t, s.install(s.keeperA, s.originalPath))
}

func TestTallyWithdrawsAnUnfinishedEndorsementOnlyIfAllItsNodesAnswer(t *testing.T) {
	s := newSuccession(t)
	sibling := addSibling(t, s.tally)
	generations := s.loadGenerations(s.path)
	intent := succession.Decision{Generations: generations[:1], Endorsed: generations[1]}.Advance(1)
	assert.RequireNoError(t, installed.Open(s.tally).SaveNetworkRecord(succession.Record{Decision: intent, Committed: generations[:1]}))
	assert.ExpectError(t, s.install(s.tally, s.originalPath), "may have committed")
	s.expectPending(true, s.tally)
	startNode(t, sibling, siblingAddress)
	assert.RequireNoError(t, s.install(s.tally, s.originalPath))
	s.expectPending(false, s.tally, sibling)
}

func TestStoppedRelayKeepsAGenerationWithAResult(t *testing.T) {
	for _, isLearned := range []bool{false, true} {
		s := newSuccession(t)
		relay := configtest.NewNode(t, config.Relay, 100)
		otherPath := s.proposeNewTally(s.keeperA, 2)
		learned := protocol.NetworkUpdate{PublishedRound: protocol.RoundID(s.loadGenerations(s.path)[1].Start)}
		if isLearned {
			assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
			learned.Successors = s.loadGenerations(s.path)[1:]
		} else {
			assert.RequireNoError(t, s.install(relay, s.path))
		}
		assert.RequireNoError(t, installed.Open(relay).WriteLearnedNetwork(learned))
		assert.ExpectError(t, s.install(relay, otherPath), "continues that generation")
		if err := s.install(relay, s.originalPath); (err == nil) != isLearned {
			t.Errorf("with a learned successor: %t, the first file gives the error %v", isLearned, err)
		}
		assert.RequireNoError(t, s.install(relay, s.path))
	}
}
