package admin

import (
	"io"
	"os"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/storage"
)

func TestRelayDropsAStartedSuccessorUnlessItHasARoundOfIt(t *testing.T) {
	for roundName, expectedError := range map[string]string{"20270109T000000Z": "", "20270110T000000Z": "has started and runs round"} {
		s, relay := newSuccession(t), configtest.NewNode(t, config.Relay, 100)
		assert.RequireNoError(t, s.install(relay, s.path))
		s.now = proposalTime.AddDate(0, 0, 5)
		serveReport(t, relay, &status.Report{Health: node.Health{Rounds: []node.RoundProgress{{ID: roundName}}}})
		if err := s.install(relay, s.originalPath); expectedError == "" {
			assert.RequireNoError(t, err)
		} else {
			assert.ExpectError(t, err, expectedError)
		}
	}
}

// The round was described between a command's check and the node's reload.
func TestRoundOfThePredecessorDoesNotPreventAWithdrawal(t *testing.T) {
	peers, cfg := nodetest.NewPeers(t), configtest.NewNode(t, config.Tally, 0)
	round, previous := peers.BuildRound(t, nodetest.RoundID), peers.Chain
	successor := *previous[0]
	successor.Start, successor.Previous, successor.Keepers = int64(round.ID), previous[0].ComputeDigest(), successor.Keepers[:2]
	successor.Endorsements = make([][]byte, len(previous[0].ListCollectors()))
	installed := network.Chain{previous[0], &successor}
	storeRecord := func(descriptor protocol.SignedDescriptor) string {
		record := storage.AppendRecord(nil, codec.Encode(map[string]any{"times": round.Times, "descriptor": descriptor}))
		return configtest.WriteFile(t, cfg.StateDirectory+"/rounds/"+round.ID.String(), string(record))
	}
	path := storeRecord(round.Signed)
	assert.RequireNoError(t, CheckHistory(cfg, installed, previous, round.Times.GetEndTime()))
	assert.RequireNoError(t, os.Remove(path))
	storeRecord(protocol.SignedDescriptor{Body: round.Signed.Body, Signatures: round.Signed.Signatures[:3]})
	assert.ExpectError(t, CheckHistory(cfg, installed, previous, round.Times.GetEndTime()), "which has started")
}

// keeper-b is gone for good, so keeper-a runs and never catches up.
func TestRunningCollectorThatCannotCatchUpAsksThoseThatRemain(t *testing.T) {
	s, collectors := newSuccession(t), configtest.NewChain()[0].ListCollectors()
	s.now = proposalTime
	serveReport(t, s.keeperA, &status.Report{Version: "test"})
	delete(runningNodes, collectors[0].Address)
	delete(runningNodes, collectors[2].Address)
	assert.ExpectError(t, s.install(s.keeperA, s.path), "less than 5 rounds ahead")
	startNode(t, s.tally, collectors[0].Address)
	knownRound = protocol.RoundID(s.loadChain(s.path).GetLatest().Start)
	assert.ExpectError(t, s.install(s.keeperA, s.path), "less than 5 rounds ahead")
	knownRound = 0
	assert.RequireNoError(t, s.install(s.keeperA, s.path))
}

// newReplacedSuccession returns a restored keeper-a that has an abandoned successor, and a proposal of another in s.path.
func newReplacedSuccession(t *testing.T) (s *succession, restored *config.Config) {
	s, restored = newSuccession(t), configtest.NewNode(t, config.Keeper, 1)
	path, proposal := t.TempDir()+"/abandoned.toml", Proposal{Entries: []config.Entry{newKeeperEntry("keeper-x", 4)}, RoundsAhead: MinRoundsAhead}
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, restored, path, proposal, proposalTime))
	assert.RequireNoError(t, EndorseSuccessor(t.Context(), io.Discard, restored, path, s.now))
	t.Cleanup(func() { knownRound = 0 })
	return s, restored
}

func TestEndorsedGenerationReplacesAStartedSuccessorThatNoCollectorRuns(t *testing.T) {
	s, restored := newReplacedSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	clear(runningNodes)
	abandoned := s.loadChain(restored.Network).GetLatest()
	incoming := configtest.NewNode(t, config.Keeper, 4)
	assert.RequireNoError(t, s.install(incoming, restored.Network))
	startNode(t, incoming, abandoned.Keepers[2].Address)
	s.now, knownRound = proposalTime.AddDate(0, 0, 9), protocol.RoundID(abandoned.Start)
	assert.ExpectError(t, s.install(restored, s.path), "which has started")
	knownRound = 0
	assert.ExpectError(t, s.install(restored, s.originalPath), "which has started")
	assert.RequireNoError(t, s.install(restored, s.path))
}

func TestUnendorsedGenerationReplacesAStartedSuccessorOnceItHasARound(t *testing.T) {
	s, restored := newReplacedSuccession(t)
	clear(runningNodes)
	replacement, incoming := s.loadChain(s.path).GetLatest(), configtest.NewNode(t, config.Keeper, 3)
	assert.RequireNoError(t, s.install(incoming, s.path))
	startNode(t, incoming, replacement.Keepers[1].Address)
	s.now = proposalTime.AddDate(0, 0, 9)
	assert.ExpectError(t, s.install(restored, s.path), "which has started")
	knownRound = protocol.RoundID(replacement.Start)
	assert.RequireNoError(t, s.install(restored, s.path))
}

func TestRestoredCollectorRepeatsItsEndorsementAfterTheInstallation(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperB))
	unsignedText := configtest.ReadFile(t, s.path)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.tally))
	s.now = proposalTime.AddDate(0, 0, 9)
	keeper := configtest.NewNode(t, config.Keeper, 1)
	for _, restored := range []*config.Config{keeper, configtest.NewNode(t, config.Tally, 0)} {
		assert.RequireNoError(t, s.install(restored, s.path))
		assert.RequireNoError(t, s.endorse(restored))
	}
	configtest.WriteFile(t, s.path, unsignedText)
	assert.RequireNoError(t, s.endorse(keeper))
	if names := listMissingEndorsers(s.loadChain(keeper.Network)); len(names) > 0 {
		t.Errorf("the installed file lacks the endorsements of %q, expected all", names)
	}

	// A first signature still needs the lead time.
	configtest.WriteFile(t, s.path, unsignedText)
	configtest.WriteFile(t, keeper.Network, unsignedText)
	assert.ExpectError(t, s.endorse(keeper), "less than 5 rounds ahead")
}

// The abandoned successor omits keeper-b, and its replacement omits the tally, which is gone.
func TestUnendorsedGenerationWithoutARoundReplacesAStartedSuccessor(t *testing.T) {
	s, path := newSuccession(t), t.TempDir()+"/current.toml"
	assert.RequireNoError(t, s.endorse(s.keeperA))
	incoming, entry := configtest.NewNode(t, config.Tally, 4), config.Entry{Role: config.Tally, Collector: configtest.NewCollector("tally", 4).At("new:1")}
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, s.keeperB, path, Proposal{Entries: []config.Entry{entry}, RoundsAhead: MinRoundsAhead}, proposalTime))
	assert.RequireNoError(t, s.install(s.keeperB, path))
	assert.RequireNoError(t, s.install(incoming, path))
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	s.now = proposalTime.AddDate(0, 0, 9)
	assert.ExpectError(t, s.install(s.keeperA, path), "no other collector answers that it lacks")
	startNode(t, incoming, entry.Address)
	assert.RequireNoError(t, s.install(s.keeperA, path))
}

// Both keepers have the abandoned successor, and so neither answers that it lacks it.
func TestKeepersThatAreRestoredTogetherInstallTheNewTallysGeneration(t *testing.T) {
	s, path := newSuccession(t), t.TempDir()+"/current.toml"
	incoming, entry := configtest.NewNode(t, config.Tally, 4), config.Entry{Role: config.Tally, Collector: configtest.NewCollector("tally", 4).At("new:1")}
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, s.keeperB, path, Proposal{Entries: []config.Entry{entry}, RoundsAhead: MinRoundsAhead}, proposalTime))
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	assert.RequireNoError(t, s.install(incoming, path))
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	startNode(t, incoming, entry.Address)
	s.now = proposalTime.AddDate(0, 0, 9)
	for _, keeper := range []*config.Config{s.keeperA, s.keeperB} {
		serveReport(t, keeper, &status.Report{Version: "test"})
		assert.RequireNoError(t, s.install(keeper, path))
	}
}

func TestKeeperCannotWithdrawAFinalSuccessorWhileTheTallyIsDown(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "cannot be withdrawn")
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "the tally may have endorsed")
}

func TestWithdrawalNeedsAMajorityOfTheTallysNodes(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	storeMembership(t, s.keeperA, configtest.NewKey(0), configtest.NewChain()[0].Tally.Address, "b:1", "c:1")
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "the tally may have endorsed")
	startNode(t, s.tally, "c:1")
	assert.RequireNoError(t, s.install(s.keeperA, s.originalPath))
}

func TestSuccessorWithANewTallyReplacesAPendingOneIfTheTallyIsGone(t *testing.T) {
	s, path := newSuccession(t), t.TempDir()+"/current.toml"
	assert.RequireNoError(t, s.endorse(s.keeperA))
	entry := config.Entry{Role: config.Tally, Collector: configtest.NewCollector("tally", 4).At("new:1")}
	proposal := Proposal{Entries: []config.Entry{entry}, RoundsAhead: safeRoundsAhead}
	assert.ExpectError(t, ProposeSuccessor(t.Context(), io.Discard, s.keeperA, path, proposal, s.now), "propose the next change after that")
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	assert.ExpectError(t, ProposeSuccessor(t.Context(), io.Discard, s.keeperA, path, proposal, s.now), "propose the next change after that")
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "new tally after that generation's start, 2027-01-10")
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, s.keeperB, path, proposal, s.now))
	assert.ExpectError(t, EndorseSuccessor(t.Context(), io.Discard, s.keeperA, path, s.now), "the tally may have endorsed")
	for _, keeper := range []*config.Config{s.keeperA, s.keeperB} {
		assert.RequireNoError(t, s.install(keeper, path))
	}
	// The tally cannot have endorsed a successor that this keeper has not.
	assert.RequireNoError(t, s.install(s.keeperA, s.originalPath))
}
