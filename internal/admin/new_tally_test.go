package admin

import (
	"errors"
	"io"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// proposeNewTally returns the path of keeper-a's proposal.
func (s *succession) proposeNewTally() (string, error) {
	return s.proposeNewTallyAt(s.keeperA)
}

func (s *succession) proposeNewTallyAt(keeper *config.Config) (string, error) {
	path, entry := s.t.TempDir()+"/new-tally.toml", config.Entry{Role: config.Tally, Collector: configtest.NewCollector("tally", 4).At("new:1")}
	return path, ProposeSuccessor(s.t.Context(), io.Discard, keeper, path, Proposal{Entries: []config.Entry{entry}, RoundsAhead: safeRoundsAhead}, s.now)
}

func (s *succession) expectProposedGeneration(expected int) (path string) {
	s.t.Helper()
	path, err := s.proposeNewTally()
	assert.RequireNoError(s.t, err)
	if count := len(s.loadChain(path)); count != expected {
		s.t.Errorf("the proposal is generation %d, expected %d", count, expected)
	}
	return path
}

// startIncomingKeeper starts the last keeper of the successor in s.path, with that file.
func (s *succession) startIncomingKeeper() {
	incoming, keepers := configtest.NewNode(s.t, config.Keeper, 3), s.loadChain(s.path).GetLatest().Keepers
	assert.RequireNoError(s.t, s.install(incoming, s.path))
	startNode(s.t, incoming, keepers[len(keepers)-1].Address)
}

func TestNewTallyFollowsASuccessorThatEveryKeeperHasEndorsed(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	_, err := s.proposeNewTally()
	assert.ExpectError(t, err, "propose the next change after that")
	s.now = proposalTime.AddDate(0, 0, 9)
	s.expectProposedGeneration(3)
}

// keeper-b is restored from a backup that precedes its endorsement.
func TestNewTallyDropsNoSuccessorThatAnIncomingKeeperHasFullyEndorsed(t *testing.T) {
	s := newSuccession(t)
	earlierPath := s.expectProposedGeneration(2)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	s.startIncomingKeeper()
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	startNode(t, configtest.NewNode(t, config.Keeper, 2), configtest.NewChain()[0].Keepers[1].Address)
	_, err := s.proposeNewTally()
	assert.ExpectError(t, err, "propose the next change after that")
	assert.ExpectError(t, s.install(s.keeperA, earlierPath), "cannot be withdrawn")
}

// newKeeperAddition returns a succession whose proposal adds keeper-c and keeps both other keepers.
func newKeeperAddition(t *testing.T) *succession {
	s := newSuccession(t)
	s.path = t.TempDir() + "/abandoned.toml"
	proposal := Proposal{Entries: []config.Entry{newKeeperEntry("keeper-c", 3)}, RoundsAhead: MinRoundsAhead}
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, s.keeperA, s.path, proposal, proposalTime))
	return s
}

func TestNewTallyReplacesAStartedSuccessorThatANeededKeeperLacks(t *testing.T) {
	s := newKeeperAddition(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	s.startIncomingKeeper()
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	t.Cleanup(func() { knownRound = 0 })
	s.now, knownRound = proposalTime.AddDate(0, 0, 9), protocol.RoundID(s.loadChain(s.path).GetLatest().Start)
	s.expectProposedGeneration(3)
	knownRound = 0
	assert.RequireNoError(t, s.install(s.keeperA, s.expectProposedGeneration(2)))
}

func TestEarlierProposalDropsNoSuccessorThatOnlyTheStoppedTallyHasFullyEndorsed(t *testing.T) {
	s := newSuccession(t)
	earlierPath := s.expectProposedGeneration(2)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	var violation error
	if s.install(s.keeperA, earlierPath) == nil {
		violation = errors.New("keeper-a has dropped a fully endorsed successor")
	}
	knownissue.ExpectFailure(t, "new-tally-drops-final-successor", violation)
}

// An installed successor runs without endorsements, and keeper-b's operator may not have installed it yet.
func TestNewTallyFollowsASuccessorThatWasInstalledWithoutEndorsements(t *testing.T) {
	s := newSuccession(t)
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	for _, keeper := range []*config.Config{s.keeperA, s.keeperB} {
		assert.RequireNoError(t, s.install(keeper, s.path))
		_, err := s.proposeNewTally()
		assert.ExpectError(t, err, "propose the next change after that")
	}
	s.now = proposalTime.AddDate(0, 0, 9)
	s.expectProposedGeneration(3)
}

func TestSecondEndorserInstallsTheNewTallyAfterTheFirst(t *testing.T) {
	s := newSuccession(t)
	path := s.expectProposedGeneration(2)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	for _, keeper := range []*config.Config{s.keeperA, s.keeperB} {
		assert.RequireNoError(t, s.install(keeper, path))
	}
}

// keeper-b is restored from a backup that precedes its endorsement, and the incoming keeper has not started.
func TestRestoredKeepersAnswerDropsNoFullyEndorsedSuccessor(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	startNode(t, configtest.NewNode(t, config.Keeper, 2), configtest.NewChain()[0].Keepers[1].Address)
	_, err := s.proposeNewTally()
	assert.ExpectError(t, err, "propose the next change after that")
	s.now = proposalTime.AddDate(0, 0, 9)
	s.expectProposedGeneration(3)
}

// The successor keeps the restored keeper-b.
func TestRestoredKeepersAnswerDropsNoFullyEndorsedSuccessorAfterItsStart(t *testing.T) {
	s := newKeeperAddition(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	startNode(t, configtest.NewNode(t, config.Keeper, 2), configtest.NewChain()[0].Keepers[1].Address)
	s.now = proposalTime.AddDate(0, 0, 9)
	var violation error
	if path, err := s.proposeNewTally(); err == nil && s.install(s.keeperA, path) == nil {
		violation = errors.New("keeper-a has dropped a fully endorsed successor")
	}
	knownissue.ExpectFailure(t, "restored-keeper-lets-proposal-fork", violation)
}

func TestNewTallyKeepsAKeeperThatHasNotEndorsedItsRemoval(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	s.now = proposalTime.AddDate(0, 0, 9)
	var violation error
	if path, err := s.proposeNewTally(); err == nil && !s.loadChain(path).GetLatest().HasCollector(configtest.NewChain()[0].Keepers[1].PublicKey) {
		violation = errors.New("the proposal lacks keeper-b")
	}
	knownissue.ExpectFailure(t, "leaving-keeper-is-removed-without-endorsement", violation)
}
