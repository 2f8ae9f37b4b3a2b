package admin

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/network"
)

const siblingAddress = "127.0.0.10:1"

func addSibling(t *testing.T, cfg *config.Config) *config.Config {
	directory := filepath.Join(t.TempDir(), "sibling")
	assert.RequireNoError(t, AddNode(io.Discard, cfg, NodeOptions{Directory: directory, Address: siblingAddress}))
	sibling, err := config.Load(filepath.Join(directory, config.FileName))
	assert.RequireNoError(t, err)
	return sibling
}

func TestApprovalFollowsTheWithdrawalOfASiblingThatAnswers(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	sibling := addSibling(t, cfg)
	var output strings.Builder
	assert.RequireNoError(t, Approve(&output, sibling, cfg.Roster, false))
	assert.ExpectText(t, output.String(), "Cannot read the approvals of node 0")
	startNode(t, sibling, siblingAddress)
	assert.RequireNoError(t, approveText(t, cfg, config.RosterKind, configtest.FormatRoster(13)))
	copyFromSiblings(io.Discard, cfg, config.RosterKind)
	if settings, err := cfg.LoadSettings(); err != nil || len(settings.Rosters) != 2 {
		t.Errorf("the settings are %+v (error %v), expected 2 rosters", settings, err)
	}
}

func TestApprovalThatARunningSiblingDoesNotCopyIsAnError(t *testing.T) {
	defer func(original time.Duration) { siblingCopyTimeout = original }(siblingCopyTimeout)
	siblingCopyTimeout = 0
	cfg := configtest.NewNode(t, config.Keeper, 1)
	sibling := addSibling(t, cfg)
	assert.RequireNoError(t, approveText(t, cfg, config.RosterKind, configtest.FormatRoster(13)))
	var output strings.Builder
	assert.RequireNoError(t, WaitForSiblings(&output, cfg, cfg.Roster))
	assert.ExpectText(t, output.String(), "Node 1", "keeps its earlier approvals")

	startNode(t, sibling, siblingAddress)
	assert.ExpectError(t, WaitForSiblings(io.Discard, cfg, cfg.Roster), siblingAddress)
	startNode(t, cfg, configtest.NewChain()[0].Keepers[0].Address)
	copyFromSiblings(io.Discard, sibling, config.RosterKind)
	assert.RequireNoError(t, WaitForSiblings(io.Discard, cfg, cfg.Roster))
	configtest.WriteFile(t, cfg.Network, "[[keeper")
	assert.ExpectError(t, WaitForSiblings(io.Discard, cfg, cfg.Roster), "after a correction")
}

func (s *succession) mergeNetworkFile(target, source *config.Config) {
	revision, err := source.LoadNetworkRevision()
	assert.RequireNoError(s.t, err)
	assert.RequireNoError(s.t, MergeNetworkFile(target, s.loadChain(source.Network), revision, s.now))
}

func (s *succession) expectGenerationCount(expected int, nodes ...*config.Config) {
	s.t.Helper()
	for range 2 {
		s.mergeNetworkFile(nodes[0], nodes[1])
		s.mergeNetworkFile(nodes[1], nodes[0])
	}
	for _, cfg := range nodes {
		if count := len(s.loadChain(cfg.Network)); count != expected {
			s.t.Errorf("node %d has %d generations, expected %d", cfg.NodeIndex, count, expected)
		}
	}
}

func TestStoppedNodeUndoesNoWithdrawalOfASuccessor(t *testing.T) {
	for _, clockError := range []time.Duration{-time.Hour, 0, time.Hour} {
		s := newSuccession(t)
		stopped := addSibling(t, s.keeperB)
		assert.RequireNoError(t, s.endorse(s.keeperA, stopped))
		revision := network.Revision{}.NewCommand(time.Now().Add(clockError).UnixMilli())
		assert.RequireNoError(t, stopped.StoreNetworkText([]byte(configtest.ReadFile(t, stopped.Network)), revision))
		assert.RequireNoError(t, s.install(s.keeperB, s.originalPath))
		startNode(t, stopped, siblingAddress)
		assert.ExpectError(t, checkNoKeeperHasWithdrawn(s.tally, configtest.NewKey(0), s.loadChain(s.path)), "keeper-b has withdrawn")
		s.expectGenerationCount(1, stopped, s.keeperB)

		assert.RequireNoError(t, s.endorse(stopped))
		s.expectGenerationCount(2, s.keeperB, stopped)
		// A command follows that of a sibling which answers, even before the node has copied it.
		assert.RequireNoError(t, s.install(stopped, s.originalPath))
		assert.RequireNoError(t, s.endorse(s.keeperB))
		s.expectGenerationCount(2, s.keeperB, stopped)
		delete(runningNodes, siblingAddress)
	}
}

// The stopped node has endorsed under v0.2.0, with a clock that was ahead.
func TestRevisionOfAnEarlierReleaseUndoesNoWithdrawal(t *testing.T) {
	s := newSuccession(t)
	stopped := addSibling(t, s.keeperB)
	assert.RequireNoError(t, errors.Join(s.endorse(stopped), s.install(s.keeperB, s.originalPath)))
	configtest.WriteFile(t, stopped.GetRevisionPath(config.NetworkKind), fmt.Sprintln(time.Now().Add(time.Hour).UnixMilli()))
	s.expectGenerationCount(1, s.keeperB, stopped)
}

func TestConcurrentFileDropsNoFinalEndorsement(t *testing.T) {
	s := newSuccession(t)
	stopped := addSibling(t, s.tally)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	text := configtest.ReadFile(t, s.path)
	assert.RequireNoError(t, s.endorse(s.tally))
	revision := network.Revision{}.NewCommand(time.Now().Add(time.Hour).UnixMilli())
	assert.RequireNoError(t, stopped.WithLock(func() error { return stopped.StoreNetworkText([]byte(text), revision) }))
	s.expectGenerationCount(2, s.tally, stopped)
	if !isFullyEndorsed(s.loadChain(s.tally.Network)) || !isFullyEndorsed(s.loadChain(stopped.Network)) {
		t.Error("a node lacks the tally's endorsement")
	}
}

func TestConcurrentFileDropsNoGenerationThatHasARound(t *testing.T) {
	for _, isStoppedNodeFirst := range []bool{true, false} {
		s := newSuccession(t)
		stopped := addSibling(t, s.keeperA)
		assert.RequireNoError(t, errors.Join(s.install(s.keeperA, s.path), stopped.WithLock(func() error {
			return stopped.InstallNetworkText([]byte(configtest.ReadFile(t, s.originalPath)), network.Revision{}.NewCommand(time.Now().Add(time.Hour).UnixMilli()))
		})))
		configtest.WriteFile(t, s.keeperA.StateDirectory+"/rounds/20270110T000000Z", "")
		if isStoppedNodeFirst {
			s.mergeNetworkFile(stopped, s.keeperA)
		}
		s.expectGenerationCount(2, s.keeperA, stopped)
		assert.RequireNoError(t, s.install(stopped, s.originalPath))
		s.expectGenerationCount(1, s.keeperA, stopped)
	}
}

func TestNodeThatWasDownUnderAnEarlierReleaseCopiesTheSuccessor(t *testing.T) {
	for _, hasLaterCommand := range []bool{false, true} {
		s := newSuccession(t)
		stopped := addSibling(t, s.keeperB)
		assert.RequireNoError(t, s.endorse(s.keeperB))
		configtest.WriteFile(t, stopped.GetRevisionPath(config.NetworkKind), "1700000000000\n")
		configtest.WriteFile(t, s.keeperB.GetRevisionPath(config.NetworkKind), "1700000001000\n")
		if hasLaterCommand {
			assert.RequireNoError(t, s.install(s.keeperB, s.path))
		}
		s.expectGenerationCount(2, s.keeperB, stopped)
	}
}
