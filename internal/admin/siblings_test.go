package admin

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/tests/knownissue"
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

func TestCommandFailsIfTheUnreachableNodesCanSignARound(t *testing.T) {
	for _, test := range []struct {
		nodeCount, nodeIndex, answeringCount int
		isError                              bool
	}{{1, 0, 0, false}, {2, 0, 0, false}, {2, 1, 0, true}, {2, 1, 1, false}, {3, 2, 0, true}, {3, 2, 1, false}, {4, 3, 1, false}, {5, 4, 1, true}, {5, 4, 2, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			cfg := configtest.NewNode(t, config.Tally, 0)
			var addresses []string
			for slot := range test.nodeCount {
				if addresses = append(addresses, fmt.Sprintf("127.0.0.%d:1", 10+slot)); slot < test.answeringCount {
					startNode(t, cfg, addresses[slot])
				}
			}
			assert.RequireNoError(t, cfg.InstallMembership(network.SignMembership(configtest.NewKey(0), 1, addresses)))
			cfg.NodeIndex = test.nodeIndex
			// The set-up and a restore precede the creation of the siblings.
			assert.RequireNoError(t, errors.Join(WaitForSiblings(io.Discard, cfg, cfg.Roster), WaitForNetworkCopies(io.Discard, cfg)))
			for _, path := range []string{cfg.GetStatusSocket(), filepath.Join(cfg.StateDirectory, ledger.FilesInUseName)} {
				configtest.WriteFile(t, path, "")
				for _, err := range []error{WaitForSiblings(io.Discard, cfg, cfg.Roster), WaitForNetworkCopies(io.Discard, cfg)} {
					if test.isError {
						assert.ExpectError(t, err, "can sign rounds without it")
					} else {
						assert.RequireNoError(t, err)
					}
				}
				assert.RequireNoError(t, os.Remove(path))
			}
		})
	}
}

// Node 0 runs, and a partition separates it from node 1, which has a new state directory.
func TestWithdrawalBeforeTheFirstStartReachesTheSigningNodeOrFails(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, approveText(t, cfg, config.RosterKind, configtest.FormatRoster(13)))
	added := addSibling(t, cfg)
	assert.RequireNoError(t, approveText(t, added, config.RosterKind, configtest.FormatRoster(configtest.RelayCount)))
	settings, err := cfg.LoadSettings()
	assert.RequireNoError(t, err)
	var violation error
	if WaitForSiblings(io.Discard, added, added.Roster) == nil && len(settings.Rosters) > 1 {
		violation = errors.New("the withdrawal has succeeded, and node 0 approves the withdrawn roster")
	}
	knownissue.ExpectFailure(t, "withdrawal-before-first-start", violation)
}

func TestNetworkFileThatARunningSiblingDoesNotCopyIsAnError(t *testing.T) {
	defer func(original time.Duration) { siblingCopyTimeout = original }(siblingCopyTimeout)
	siblingCopyTimeout = 0
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	replaced := addSibling(t, s.keeperB)
	assert.RequireNoError(t, s.install(replaced, s.originalPath))
	assert.ExpectError(t, WaitForNetworkCopies(io.Discard, replaced), "network file is stored at this node, but is missing")
	s.mergeNetworkFile(s.keeperB, replaced)
	assert.RequireNoError(t, WaitForNetworkCopies(io.Discard, replaced))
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
