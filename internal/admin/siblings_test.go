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

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/network"
)

const siblingAddress = "127.0.0.10:1"

func addSibling(t *testing.T, cfg *config.Config) *config.Config {
	directory := filepath.Join(t.TempDir(), "sibling")
	assert.RequireNoError(t, AddNode(t.Context(), io.Discard, cfg, NodeOptions{Directory: directory, Address: siblingAddress}))
	sibling, err := config.Load(filepath.Join(directory, config.FileName))
	assert.RequireNoError(t, err)
	return sibling
}

func TestApprovalFollowsTheWithdrawalOfASiblingThatAnswers(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	sibling := addSibling(t, cfg)
	var output strings.Builder
	assert.RequireNoError(t, Approve(t.Context(), &output, sibling, cfg.Roster, ApproveOptions{}))
	assert.ExpectText(t, output.String(), "Cannot read the approvals of node 0")
	startNode(t, sibling, siblingAddress)
	startNode(t, cfg, configtest.NewGenerations()[0].Keepers[0].Address)
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(13)))
	if settings, err := installed.LoadSettings(cfg); err != nil || len(settings.Rosters) != 2 {
		t.Errorf("the settings are %+v (error %v), expected 2 rosters", settings, err)
	}
}

func TestApprovalThatARunningSiblingDoesNotCopyIsAnError(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	sibling := addSibling(t, cfg)
	path := configtest.WriteFile(t, t.TempDir()+"/roster.csv", configtest.FormatRoster(13))
	var output strings.Builder
	approveRoster := func() error { return Approve(t.Context(), &output, cfg, path, ApproveOptions{}) }
	assert.RequireNoError(t, approveRoster())
	assert.ExpectText(t, output.String(), "Node 1", "keeps its earlier approvals")
	startNode(t, sibling, siblingAddress)
	assert.ExpectError(t, approveRoster(), siblingAddress)
	startNode(t, cfg, configtest.NewGenerations()[0].Keepers[0].Address)
	assert.RequireNoError(t, approveRoster())
	configtest.WriteFile(t, cfg.Network, "[[keeper")
	assert.ExpectError(t, approveRoster(), "after a correction")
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
			configtest.WriteMembership(t, cfg, network.SignMembership(configtest.NewKey(0), 1, addresses))
			cfg.NodeIndex = test.nodeIndex
			// The set-up and a restore precede the creation of the siblings.
			assert.RequireNoError(t, errors.Join(Approve(t.Context(), io.Discard, cfg, cfg.Roster, ApproveOptions{}), InstallNetwork(t.Context(), io.Discard, cfg, cfg.Network)))
			for _, path := range []string{filepath.Join(cfg.StateDirectory, installed.OwnerName)} {
				configtest.WriteFile(t, path, "")
				for _, err := range []error{Approve(t.Context(), io.Discard, cfg, cfg.Roster, ApproveOptions{}), InstallNetwork(t.Context(), io.Discard, cfg, cfg.Network)} {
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
	assert.RequireNoError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(13)))
	added := addSibling(t, cfg)
	withdraw := func() error {
		return approveText(t, added, approval.Roster, configtest.FormatRoster(configtest.RelayCount))
	}
	assert.ExpectError(t, withdraw(), "can sign rounds without it")
	startNode(t, cfg, configtest.NewGenerations()[0].Keepers[0].Address)
	synchronizeNodes(t, added)
	if settings, err := installed.LoadSettings(cfg); err != nil || len(settings.Rosters) != 1 {
		t.Errorf("node 0 has the settings %+v (error %v), expected the stored withdrawal", settings, err)
	}
	assert.RequireNoError(t, withdraw())
}

func TestNetworkFileThatARunningSiblingDoesNotCopyIsAnError(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	stopped := addSibling(t, s.keeperB)
	assert.ExpectError(t, s.install(stopped, s.originalPath), "network file is stored at this node, but is missing")
	startNode(t, stopped, siblingAddress)
	assert.RequireNoError(t, s.install(stopped, s.originalPath))
	s.expectPending(false, s.keeperB, stopped)
}

// synchronizeNodes starts sibling, and lets every running node poll until all agree.
func synchronizeNodes(t *testing.T, sibling *config.Config) {
	startNode(t, sibling, siblingAddress)
	for range 4 {
		fakeRuntime{}.Sleep(0)
	}
}

func TestStoppedNodeUndoesNoWithdrawalOfASuccessor(t *testing.T) {
	for _, clockError := range []time.Duration{-time.Hour, 0, time.Hour} {
		s := newSuccession(t)
		stopped := addSibling(t, s.keeperB)
		assert.RequireNoError(t, s.endorse(s.keeperA))
		commandTime = proposalTime.Add(clockError)
		assert.ExpectError(t, s.endorse(stopped), "is stored at this node")
		commandTime = proposalTime
		assert.RequireNoError(t, s.install(s.keeperB, s.originalPath))
		startNode(t, stopped, siblingAddress)
		assert.ExpectError(t, s.endorse(s.tally), "keeper-b has withdrawn")
		synchronizeNodes(t, stopped)
		s.expectPending(false, stopped, s.keeperB)

		assert.RequireNoError(t, s.endorse(stopped))
		s.expectPending(true, stopped, s.keeperB)
		// A command follows that of a sibling which answers, even before the node has copied it.
		stopNode(stopped)
		assert.ExpectError(t, s.install(stopped, s.originalPath), "is stored at this node")
		startNode(t, stopped, siblingAddress)
		assert.RequireNoError(t, s.endorse(s.keeperB))
		s.expectPending(true, stopped, s.keeperB)
		stopNode(stopped)
	}
}

// writeReleasedNetwork gives cfg the network file at path and the revision file of an earlier release.
func writeReleasedNetwork(t *testing.T, cfg *config.Config, path, revision string) {
	assert.RequireNoError(t, os.RemoveAll(installed.Open(cfg).GetNetworkRecordPath()))
	configtest.WriteFile(t, cfg.Network, configtest.ReadFile(t, path))
	configtest.WriteFile(t, cfg.ApprovedDirectory+"/.revision-network.toml", revision)
	assert.RequireNoError(t, migrate.ImportInstalledFiles(cfg))
}

// The stopped node has endorsed under v0.2.0, with a clock that was ahead.
func TestRevisionOfAnEarlierReleaseUndoesNoWithdrawal(t *testing.T) {
	s := newSuccession(t)
	stopped := addSibling(t, s.keeperB)
	assert.RequireNoError(t, errors.Join(s.endorse(s.keeperB), s.install(s.keeperB, s.originalPath)))
	writeReleasedNetwork(t, stopped, s.path, fmt.Sprintln(time.Now().Add(time.Hour).UnixMilli()))
	s.expectPending(true, stopped)
	synchronizeNodes(t, stopped)
	s.expectPending(false, s.keeperB, stopped)
	s.expectGenerations(s.originalPath, s.keeperB, stopped)
}

func TestConcurrentFileDropsNoFinalEndorsement(t *testing.T) {
	s := newSuccession(t)
	stopped := addSibling(t, s.tally)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	assert.ExpectError(t, s.install(stopped, s.path), "is stored at this node")
	assert.RequireNoError(t, s.endorse(s.tally))
	synchronizeNodes(t, stopped)
	for _, s.tally = range []*config.Config{s.tally, stopped} {
		s.requireEndorsementsForRelays()
	}
}

func TestConcurrentFileDropsNoGenerationThatHasACertificate(t *testing.T) {
	for _, isStoppedNodeFirst := range []bool{true, false} {
		s := newSuccession(t)
		stopped := addSibling(t, s.keeperA)
		assert.ExpectError(t, s.install(stopped, s.originalPath), "is stored at this node")
		assert.RequireNoError(t, s.install(s.keeperA, s.path))
		storeResult(t, s.loadGenerations(s.path).GetLatest().Start, s.keeperA)
		if isStoppedNodeFirst {
			assert.RequireNoError(t, openNode(stopped).CopyFromSiblings())
		}
		synchronizeNodes(t, stopped)
		s.expectGenerations(s.path, s.keeperA, stopped)
		stopNode(stopped)
	}
}

func TestNodeThatWasDownUnderAnEarlierReleaseCopiesTheSuccessor(t *testing.T) {
	for earlier, later := range map[string]string{"1700000000000": "1700000001000", "1127699906842626": "1127699906842624 1127699906842626"} {
		s := newSuccession(t)
		stopped := addSibling(t, s.keeperB)
		writeReleasedNetwork(t, stopped, s.originalPath, earlier)
		writeReleasedNetwork(t, s.keeperB, s.path, later)
		synchronizeNodes(t, stopped)
		s.expectGenerations(s.path, s.keeperB, stopped)
		stopNode(stopped)
	}
}

func TestNodeKeepsACommittedSuccessorThatASiblingsLaterFileLacks(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	keeper := configtest.NewNode(t, config.Keeper, 1)
	// node add would fetch the successor from a running collector.
	clear(runningNodes)
	stale := addSibling(t, keeper)
	configtest.WriteFile(t, keeper.Network, configtest.ReadFile(t, s.path))
	clear(runningNodes)
	assert.RequireNoError(t, s.install(stale, s.originalPath))
	startNode(t, keeper, configtest.NewGenerations()[0].Keepers[0].Address)
	synchronizeNodes(t, stale)
	s.expectGenerations(s.path, keeper, stale)
}
