package admin

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
)

// replicatedKeeper is keeper-a of a testNetwork with three running nodes.
type replicatedKeeper struct {
	*testNetwork
	nodes     []*config.Config
	addresses []string
}

func newReplicatedKeeper(t *testing.T) *replicatedKeeper {
	s := newSuccession(t)
	k := &replicatedKeeper{s, []*config.Config{s.keeperA}, []string{configtest.NewGenerations()[0].Keepers[0].Address, "127.0.0.10:1", "127.0.0.11:1"}}
	setForTest(t, &onSleep, k.pollOnce)
	for slot := 1; slot < len(k.addresses); slot++ {
		directory := filepath.Join(t.TempDir(), "node")
		assert.RequireNoError(t, AddNode(t.Context(), io.Discard, s.keeperA, NodeOptions{Directory: directory, Address: k.addresses[slot]}))
		k.nodes = append(k.nodes, nil)
		k.startDirectory(slot, directory)
	}
	return k
}

func (k *replicatedKeeper) startDirectory(slot int, directory string) {
	cfg, err := config.Load(filepath.Join(directory, config.FileName))
	assert.RequireNoError(k.t, err)
	k.nodes[slot] = cfg
	k.startNodes(slot)
}

func (k *replicatedKeeper) startNodes(slots ...int) {
	for _, slot := range slots {
		startNode(k.t, k.nodes[slot], k.addresses[slot])
	}
}

func (k *replicatedKeeper) stopNodes(slots ...int) {
	for _, slot := range slots {
		stopNode(k.nodes[slot])
	}
}

func (k *replicatedKeeper) pollOnce() {
	for slot, cfg := range k.nodes {
		if runningNodes[k.addresses[slot]] == cfg {
			copyMembershipFile(cfg, k.nodes[0])
			assert.RequireNoError(k.t, openNode(cfg).CopyFromSiblings())
		}
	}
}

func (k *replicatedKeeper) pollSiblings() {
	for range 2 {
		k.pollOnce()
	}
}

func (k *replicatedKeeper) createBackup() string {
	path := filepath.Join(k.t.TempDir(), "backup.tar.gz")
	// The command can report that the state directory lacks the rounds, and writes the rest.
	_ = backup.Create(k.nodes[0], path)
	return path
}

// restoreNode restores and starts node 0, and returns the command's output.
func (k *replicatedKeeper) restoreNode(backupPath string) string {
	var output strings.Builder
	directory := filepath.Join(k.t.TempDir(), "restored")
	_, err := RestoreNode(k.t.Context(), &output, backupPath, NodeOptions{Directory: directory})
	assert.RequireNoError(k.t, err)
	k.startDirectory(0, directory)
	return output.String()
}

// replaceNode replaces and starts the node in slot, and returns the command's output.
func (k *replicatedKeeper) replaceNode(slot, sourceSlot int) string {
	var output strings.Builder
	directory := filepath.Join(k.t.TempDir(), "replacement")
	assert.RequireNoError(k.t, ReplaceNode(k.t.Context(), &output, k.nodes[sourceSlot], slot, NodeOptions{Directory: directory}))
	k.startDirectory(slot, directory)
	return output.String()
}

// pendingDecision is a command that a later one can withdraw.
type pendingDecision struct {
	name             string
	decide, withdraw func(k *replicatedKeeper) error
	isInForce        func(k *replicatedKeeper, cfg *config.Config) bool
}

func (k *replicatedKeeper) installOriginal() error { return k.install(k.nodes[0], k.originalPath) }

var pendingDecisions = []pendingDecision{
	{
		"approval",
		func(k *replicatedKeeper) error {
			return approveText(k.t, k.nodes[0], approval.Roster, configtest.FormatRoster(13))
		},
		func(k *replicatedKeeper) error {
			return approveText(k.t, k.nodes[0], approval.Roster, configtest.FormatRoster(configtest.RelayCount))
		},
		func(k *replicatedKeeper, cfg *config.Config) bool { return countRosters(k.t, cfg) > 1 },
	},
	{
		"endorsement", func(k *replicatedKeeper) error { return k.endorse(k.nodes[0]) }, (*replicatedKeeper).installOriginal,
		func(k *replicatedKeeper, cfg *config.Config) bool {
			settings, err := installed.LoadSettings(cfg)
			assert.RequireNoError(k.t, err)
			return settings.PendingSuccessor != nil
		},
	},
	{
		"installation", func(k *replicatedKeeper) error { return k.install(k.nodes[0], k.path) }, (*replicatedKeeper).installOriginal,
		func(k *replicatedKeeper, cfg *config.Config) bool { return len(k.loadGenerations(cfg.Network)) > 1 },
	},
}

func (d pendingDecision) expectInForce(k *replicatedKeeper, expected bool, slots ...int) {
	k.t.Helper()
	for _, slot := range slots {
		if actual := d.isInForce(k, k.nodes[slot]); actual != expected {
			k.t.Errorf("the %s is in force at node %d: %t, expected %t", d.name, slot, actual, expected)
		}
	}
}

// Node 2 misses the withdrawal, and the other two are lost. A decision can precede the backup, follow it, or both.
func TestLossOfTheNodesWithAWithdrawalRevivesNoDecision(t *testing.T) {
	recoveries := map[string]func(k *replicatedKeeper, backupPath string) string{
		"replacement": func(k *replicatedKeeper, _ string) string {
			k.startNodes(2)
			return k.replaceNode(0, 2)
		},
		"restore beside the stale node": func(k *replicatedKeeper, backupPath string) string {
			k.startNodes(2)
			return k.restoreNode(backupPath)
		},
		"restore before the stale node returns": func(k *replicatedKeeper, backupPath string) string {
			output := k.restoreNode(backupPath) + k.replaceNode(1, 0)
			k.startNodes(2)
			return output
		},
	}
	for _, decision := range pendingDecisions {
		for name, recoverNodes := range recoveries {
			for _, counts := range [][2]int{{1, 0}, {0, 1}, {1, 3}} {
				t.Run(fmt.Sprint(decision.name, "/", name, "/", counts), func(t *testing.T) {
					k := newReplicatedKeeper(t)
					var backupPath string
					for index, count := range counts {
						for range count {
							assert.RequireNoError(t, decision.decide(k))
						}
						if index == 0 {
							backupPath = k.createBackup()
						}
					}
					k.stopNodes(2)
					assert.RequireNoError(t, decision.withdraw(k))
					k.stopNodes(0, 1)
					if output := recoverNodes(k, backupPath); counts[0] > 0 {
						assert.ExpectText(t, output, "Dropped the ", decision.name)
					}
					decision.expectInForce(k, false, 0)
					k.pollSiblings()
					decision.expectInForce(k, false, 0, 1, 2)
					assert.RequireNoError(t, decision.decide(k))
					k.pollSiblings()
					decision.expectInForce(k, true, 0, 2)
				})
			}
		}
	}
}

// The source of the replacement has missed the latest command, which the third node supplies.
func TestLossOfOneNodeKeepsTheLatestDecision(t *testing.T) {
	for _, decision := range pendingDecisions {
		for _, isRestored := range []bool{false, true} {
			for _, isWithdrawn := range []bool{false, true} {
				t.Run(fmt.Sprint(decision.name, "/", isRestored, "/", isWithdrawn), func(t *testing.T) {
					k := newReplicatedKeeper(t)
					commands := []func(*replicatedKeeper) error{decision.withdraw, decision.decide}
					if isWithdrawn {
						commands = []func(*replicatedKeeper) error{decision.decide, decision.withdraw}
					}
					assert.RequireNoError(t, commands[0](k))
					backupPath := k.createBackup()
					k.stopNodes(2)
					assert.RequireNoError(t, commands[1](k))
					k.stopNodes(0)
					k.startNodes(2)
					if isRestored {
						k.restoreNode(backupPath)
					} else {
						k.replaceNode(0, 2)
					}
					decision.expectInForce(k, !isWithdrawn, 0)
					k.pollSiblings()
					decision.expectInForce(k, !isWithdrawn, 0, 1, 2)
				})
			}
		}
	}
}

func TestApprovalBeforeTheStartOfAReplacementSurvivesAnEarlierReset(t *testing.T) {
	k := newReplicatedKeeper(t)
	backupPath := k.createBackup()
	k.stopNodes(0, 1, 2)
	k.restoreNode(backupPath)
	k.replaceNode(1, 0)
	k.replaceNode(2, 0)
	k.stopNodes(0)
	k.replaceNode(0, 1)
	k.stopNodes(0)
	assert.RequireNoError(t, approveText(t, k.nodes[1], approval.Roster, configtest.FormatRoster(13)))
	k.startNodes(0)
	k.pollSiblings()
	pendingDecisions[0].expectInForce(k, true, 0, 1, 2)
}

// The first replacement reads only the restored node. The second reads a majority.
func TestOnlyAReplacementWithoutAMajorityDropsARepeatedDecision(t *testing.T) {
	for _, decision := range pendingDecisions {
		t.Run(decision.name, func(t *testing.T) {
			k := newReplicatedKeeper(t)
			backupPath := k.createBackup()
			k.stopNodes(0, 1, 2)
			k.restoreNode(backupPath)
			assert.RequireNoError(t, decision.decide(k))
			assert.ExpectText(t, k.replaceNode(1, 0), "Dropped the ", decision.name)
			decision.expectInForce(k, false, 0, 1)
			assert.RequireNoError(t, decision.decide(k))
			k.replaceNode(2, 0)
			decision.expectInForce(k, true, 0, 1, 2)
		})
	}
}

// Node 2 has commands that the backup lacks, so the restored node repeats their versions.
func TestCommandAfterARestorePrevailsOverAReturningNode(t *testing.T) {
	for _, decision := range pendingDecisions {
		for _, isWithdrawn := range []bool{false, true} {
			for _, missedCount := range []int{1, 4} {
				t.Run(fmt.Sprint(decision.name, "/", isWithdrawn, "/", missedCount), func(t *testing.T) {
					k := newReplicatedKeeper(t)
					backupPath := k.createBackup()
					for range missedCount {
						assert.RequireNoError(t, k.endorse(k.nodes[0]))
					}
					k.stopNodes(0, 1, 2)
					k.restoreNode(backupPath)
					k.replaceNode(1, 0)
					assert.RequireNoError(t, decision.decide(k))
					if isWithdrawn {
						assert.RequireNoError(t, decision.withdraw(k))
					}
					k.startNodes(2)
					k.pollSiblings()
					decision.expectInForce(k, !isWithdrawn, 0, 1, 2)
				})
			}
		}
	}
}

// The restored node repeats the decision while it reaches no sibling, and the other two withdraw it before it starts.
func TestWithdrawalPrevailsOverAConcurrentCommandAtARestoredNode(t *testing.T) {
	for _, decision := range pendingDecisions {
		t.Run(decision.name, func(t *testing.T) {
			k := newReplicatedKeeper(t)
			assert.RequireNoError(t, decision.decide(k))
			backupPath := k.createBackup()
			k.stopNodes(0, 1, 2)
			k.restoreNode(backupPath)
			// A repeated approval fails without a majority, but is stored.
			_ = decision.decide(k)
			decision.expectInForce(k, true, 0)
			k.stopNodes(0)
			k.startNodes(1, 2)
			surviving := *k
			surviving.nodes = k.nodes[1:]
			assert.RequireNoError(t, decision.withdraw(&surviving))
			k.startNodes(0)
			k.pollSiblings()
			decision.expectInForce(k, false, 0, 1, 2)
		})
	}
}

func TestEarlierResetCoversNoWithdrawalOfNodesThatHaveReturned(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint(isReplaced), func(t *testing.T) {
			k := newReplicatedKeeper(t)
			backupPath := k.createBackup()
			k.stopNodes(0, 1, 2)
			k.restoreNode(backupPath)
			assert.RequireNoError(t, pendingDecisions[0].decide(k))
			if isReplaced {
				k.replaceNode(1, 0)
			} else {
				k.startNodes(1)
				k.pollSiblings()
			}
			k.stopNodes(0)
			k.startNodes(2)
			assert.RequireNoError(t, approveText(t, k.nodes[1], approval.Roster, configtest.FormatRoster(configtest.RelayCount)))
			k.stopNodes(1, 2)
			k.replaceNode(2, 0)
			pendingDecisions[0].expectInForce(k, false, 0, 2)
		})
	}
}

func TestRestoreReadsTheSiblingsThatItsBackupPrecedes(t *testing.T) {
	backupPath := filepath.Join(t.TempDir(), "backup.tar.gz")
	assert.RequireNoError(t, backup.Create(configtest.NewNode(t, config.Keeper, 1), backupPath))
	k := newReplicatedKeeper(t)
	assert.RequireNoError(t, pendingDecisions[0].decide(k))
	k.stopNodes(0)
	directory := filepath.Join(t.TempDir(), "restored")
	_, err := RestoreNode(t.Context(), io.Discard, backupPath, NodeOptions{Directory: directory, SiblingAddresses: k.addresses[1:]})
	assert.RequireNoError(t, err)
	k.startDirectory(0, directory)
	k.pollSiblings()
	pendingDecisions[0].expectInForce(k, true, 0, 1, 2)
}

func TestResetKeepsAnAddressThatWasEditedAfterTheBackup(t *testing.T) {
	for _, address := range []string{"127.0.0.0:1", "127.9.9.9:9"} {
		for _, isInstalled := range []bool{false, true} {
			k := newReplicatedKeeper(t)
			assert.RequireNoError(t, k.endorse(k.nodes[0]))
			backupPath := k.createBackup()
			edited := configtest.NewGenerations()
			edited[0].Keepers[1].Address = address
			path := k.nodes[2].Network
			if isInstalled {
				path = filepath.Join(t.TempDir(), "edited.toml")
			}
			assert.RequireNoError(t, installed.WriteNetwork(path, edited))
			if isInstalled {
				assert.RequireNoError(t, k.install(k.nodes[0], path))
			}
			k.stopNodes(0, 1, 2)
			k.restoreNode(backupPath)
			k.startNodes(2)
			k.pollSiblings()
			for slot, isEdited := range map[int]bool{0: isInstalled, 2: true} {
				if actual := k.loadGenerations(k.nodes[slot].Network)[0].Keepers[1].Address; isEdited && actual != address {
					t.Errorf("with isInstalled %t, node %d has the address %s, expected %s", isInstalled, slot, actual, address)
				}
			}
			k.stopNodes(0, 2)
		}
	}
}

func TestResetKeepsASuccessorWithAResult(t *testing.T) {
	k := newReplicatedKeeper(t)
	earlyBackupPath := k.createBackup()
	assert.RequireNoError(t, k.install(k.nodes[0], k.path))
	storeResult(t, k.loadGenerations(k.path).GetLatest().Start, k.nodes[2])
	k.stopNodes(0, 1, 2)
	k.restoreNode(earlyBackupPath)
	k.startNodes(2)
	k.pollSiblings()
	k.replaceNode(1, 2)
	k.expectGenerations(k.path, k.nodes...)
}

// The second approval of the file in use would be a request to return to it, once rounds use the file that it has withdrawn.
func TestRestoreTurnsNoWithdrawalIntoAnApproval(t *testing.T) {
	for _, hasRounds := range []bool{false, true} {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		if hasRounds {
			installedtest.RecordUsage(t, cfg, approval.Roster, approval.Version{Digest: parseTestRoster(t, 12).ComputeDigest()}, nil)
		}
		assert.RequireNoError(t, errors.Join(
			approveText(t, cfg, approval.Roster, configtest.FormatRoster(13)), approveText(t, cfg, approval.Roster, configtest.FormatRoster(12))))
		restored := restoreCopy(t, cfg, io.Discard)
		installedtest.RecordUsage(t, restored, approval.Roster, approval.Version{Number: 1, Digest: parseTestRoster(t, 13).ComputeDigest()}, nil)
		if signable := installedtest.LoadApprovals(t, restored, approval.Roster).ListSignable(); len(signable) != 1 {
			t.Errorf("with hasRounds %t, the restored node signs %.8s, expected only the roster in use", hasRounds, signable)
		}
	}
}

// The sibling has approved both files on version 0, and the restored node has version 1 already.
func TestResetDropsAnApprovalThatAStaleSiblingHasOnAnEarlierBase(t *testing.T) {
	sibling := configtest.NewNode(t, config.Keeper, 1)
	installedtest.RecordUsage(t, sibling, approval.Roster, approval.Version{Digest: parseTestRoster(t, 12).ComputeDigest()}, nil)
	assert.RequireNoError(t, approveText(t, sibling, approval.Roster, configtest.FormatRoster(13)))
	restored := restoreCopy(t, sibling, io.Discard)
	installedtest.Approve(t, sibling, approval.Roster, configtest.FormatRoster(14), time.Now())
	for range 2 {
		installedtest.RecordUsage(t, restored, approval.Roster, approval.Version{Number: 1, Digest: parseTestRoster(t, 13).ComputeDigest()}, nil)
		if signable := installedtest.LoadApprovals(t, restored, approval.Roster).ListSignable(); len(signable) != 1 {
			t.Errorf("the restored node signs %.8s, expected only the roster in use", signable)
		}
		installedtest.CopyFromSibling(t, restored, sibling)
	}
}
