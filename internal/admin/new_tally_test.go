package admin

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// propose returns the path of a proposal of the given collector.
func (s *testNetwork) propose(cfg *config.Config, proposal Proposal) (string, error) {
	path := s.t.TempDir() + "/proposal.toml"
	proposal.RoundsAhead = MinRoundsAhead
	return path, ProposeSuccessor(s.t.Context(), io.Discard, cfg, path, proposal)
}

func (s *testNetwork) proposeNewTally(keeper *config.Config, expectedNumber int) string {
	s.t.Helper()
	path, err := s.propose(keeper, Proposal{Entries: []config.Entry{newTallyEntry(4)}})
	assert.RequireNoError(s.t, err)
	if number := len(s.loadGenerations(path)); number != expectedNumber {
		s.t.Errorf("the proposal is generation %d, expected %d", number, expectedNumber)
	}
	return path
}

// expectOneResultPerRound lets the operators of each branch install its file, in turn and twice. After each turn, a branch
// that all of its collectors have installed publishes a round that both branches cover.
func (s *testNetwork) expectOneResultPerRound(paths ...string) {
	s.t.Helper()
	nodes := map[identity.PublicKey]*config.Config{}
	incoming := []*config.Config{configtest.NewNode(s.t, config.Keeper, 3), configtest.NewNode(s.t, config.Tally, 4)}
	for keyNumber, cfg := range append([]*config.Config{s.tally, s.keeperA, s.keeperB}, incoming...) {
		nodes[configtest.NewKey(keyNumber).Public()] = cfg
	}
	hasPublished := map[string]bool{}
	for _, path := range slices.Repeat(paths, 2) {
		branch := s.loadGenerations(path).GetLatest()
		var holders []*config.Config
		for _, collector := range branch.ListCollectors() {
			cfg := nodes[collector.PublicKey]
			_ = s.install(cfg, path) // The installed file tells the outcome.
			if s.loadGenerations(cfg.Network).GetLatest().ComputeDigest() == branch.ComputeDigest() {
				holders = append(holders, cfg)
			}
		}
		if len(holders) == len(branch.ListCollectors()) {
			hasPublished[path] = true
			storeResult(s.t, proposalTime.AddDate(0, 1, 0).Unix(), holders...)
		}
	}
	if len(hasPublished) != 1 {
		s.t.Errorf("%d branches have published the round, expected 1", len(hasPublished))
	}
}

// Each scenario leaves the successor in s.path at the stopped tally, and returns the proposal of a new tally.
func TestReturningTallyAndItsReplacementPublishOneResultPerRound(t *testing.T) {
	for name, prepare := range map[string]func(*testNetwork) string{
		"proposal precedes the commit": func(s *testNetwork) string {
			path := s.proposeNewTally(s.keeperA, 2)
			assert.RequireNoError(s.t, s.endorse(s.keeperA, s.keeperB, s.tally))
			stopNode(s.tally)
			return path
		},
		"proposer lacks a partly endorsed successor": func(s *testNetwork) string {
			assert.RequireNoError(s.t, errors.Join(s.endorse(s.keeperA), s.install(s.keeperA, s.path), s.install(s.tally, s.path)))
			stopNode(s.tally)
			return s.proposeNewTally(s.keeperB, 2)
		},
		"keeper is restored after the start": func(s *testNetwork) string {
			assert.RequireNoError(s.t, s.endorse(s.keeperA, s.keeperB, s.tally, s.keeperA))
			stopNode(s.tally)
			s.keeperB = configtest.NewNode(s.t, config.Keeper, 2)
			commandTime = proposalTime.AddDate(0, 0, 9)
			return s.proposeNewTally(s.keeperA, 2)
		},
	} {
		for _, isReplacementFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", replacement first: ", isReplacementFirst), func(t *testing.T) {
				s := newSuccession(t)
				paths := []string{s.path, prepare(s)}
				if isReplacementFirst {
					slices.Reverse(paths)
				}
				s.expectOneResultPerRound(paths...)
			})
		}
	}
}

// A successor without both keepers shares no collector with one that replaces the tally.
func TestSuccessorWithoutMostCollectorsIsOnlyForcedAndInstalled(t *testing.T) {
	s := newSuccession(t)
	proposal := Proposal{Entries: []config.Entry{newKeeperEntry("keeper-a", 5), newKeeperEntry("keeper-b", 6)}}
	_, err := s.propose(s.tally, proposal)
	assert.ExpectError(t, err, "keeps 1 of 3 collectors")
	proposal.IsForced = true
	s.path, err = s.propose(s.tally, proposal)
	assert.RequireNoError(t, err)
	assert.ExpectError(t, s.endorse(s.keeperA), "only kalcount network install accepts")
	assert.RequireNoError(t, s.install(s.tally, s.path))
	s.expectGenerations(s.path, s.tally)
}

func TestSuccessorIsExtendedOnlyOnceItHasAResult(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally, s.keeperA))
	commandTime = proposalTime.AddDate(0, 0, 9)
	_, err := s.propose(s.keeperA, Proposal{Entries: []config.Entry{newKeeperEntry("keeper-d", 5)}})
	assert.ExpectError(t, err, "has no result yet")
	s.path, err = s.propose(s.keeperA, Proposal{RemovedNames: []string{"keeper-c"}, IsForced: true})
	assert.RequireNoError(t, err)
	assert.ExpectError(t, s.endorse(s.keeperA), "cannot be withdrawn")

	storeResult(t, commandTime.Unix(), s.keeperA)
	s.path = s.proposeNewTally(s.keeperA, 3)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	assert.ExpectError(t, s.endorse(s.tally), "generation 2 has no result")
}

func TestNewTallyKeepsAKeeperThatHasNotEndorsedItsRemoval(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	stopNode(s.tally)
	for _, commandTime = range []time.Time{proposalTime, proposalTime.AddDate(0, 0, 9)} {
		if !s.loadGenerations(s.proposeNewTally(s.keeperA, 2)).GetLatest().HasCollector(configtest.NewKey(2).Public()) {
			t.Errorf("the proposal of %s lacks keeper-b", commandTime)
		}
	}
}

// keeper-b has left and stopped, and keeper-a has lost the successor in a restore.
func TestFormerKeeperDropsNoGenerationWhoseResultACollectorSupplies(t *testing.T) {
	s := newSuccession(t)
	replacementPath := s.proposeNewTally(s.keeperA, 2)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally, s.keeperB))
	peers := nodetest.NewPeers(t)
	peers.Generations = s.loadGenerations(s.path)
	for keyNumber := range 4 {
		peers.Keys[configtest.NewKey(keyNumber).Public()] = configtest.NewKey(keyNumber)
	}
	published := peers.BuildPublication(t, protocol.RoundID(peers.Generations[1].Start), protocoltest.Outcome{})
	commandTime = proposalTime.AddDate(0, 0, 9)
	setForTest(t, &knownResult, &protocol.Evidence{Round: published.Round.ID, Result: published.Encoded})
	assert.ExpectError(t, s.install(s.keeperB, replacementPath), "has certified it")
	// A claim that does not verify must not block a recovery.
	knownResult.Result = published.Encoded[1:]
	assert.RequireNoError(t, s.install(s.keeperB, replacementPath))
	s.expectGenerations(replacementPath, s.keeperB)
}
