package admin

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/succession"
)

func TestSiblingFlagAcceptsAKeeperOfTwoNodesAndNoOtherCollectorsAddress(t *testing.T) {
	generations := configtest.NewGenerations()
	generations[0].Tally.Address = "tally:1"
	cfg := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, generations))
	moveNode := func(siblingAddresses ...string) error {
		return MoveNode(t.Context(), io.Discard, cfg, NodeOptions{SiblingAddresses: siblingAddresses, IsForced: true})
	}
	assert.ExpectError(t, moveNode("b:1", "tally:1"), "both have the address tally:1")
	tally := configtest.NewNode(t, config.Tally, 0)
	startNode(t, tally, "tally:1")
	storeMembership(t, tally, configtest.NewKey(1), generations[0].Keepers[0].Address, "b:1")
	assert.RequireNoError(t, moveNode("b:1"))
	expectNodes(t, filepath.Dir(cfg.Path), 0, 1, generations[0].Keepers[0].Address, "b:1")
}

// After the backup the keeper has grown, and a successor has moved its nodes.
func TestSiblingFlagAcceptsTheAddressesOfAMoveThatTheBackupPrecedes(t *testing.T) {
	setForTest(t, &commandTime, proposalTime)
	cfg, tally := configtest.NewNode(t, config.Keeper, 1), configtest.NewNode(t, config.Tally, 0)
	first := configtest.NewGenerations()[0]
	moved := first.Keepers[0].WithAddress("moved:0")
	moved.OtherAddresses = []string{"moved:1", "moved:2"}
	installSuccessor(t, tally, first, proposalTime.Unix()-1, moved, first.Keepers[1])
	startNode(t, tally, first.Tally.Address)
	storeMembership(t, tally, configtest.NewKey(1), first.Keepers[0].Address, "b:1", "c:1")
	moveNode := func(siblingAddresses ...string) error {
		return MoveNode(t.Context(), io.Discard, cfg, NodeOptions{SiblingAddresses: siblingAddresses})
	}
	assert.ExpectError(t, moveNode("b:1", "c:1"), "other collectors list moved:2")
	assert.RequireNoError(t, moveNode("moved:1", "moved:2"))
}

func TestInstallationKeepsOnlyAnAddressThatIsLaterThanTheMove(t *testing.T) {
	for restoreDelay, expected := range map[time.Duration]string{time.Hour: "restored:1", -time.Hour: "moved:1"} {
		start := proposalTime.AddDate(0, 0, 5)
		setForTest(t, &commandTime, start.Add(restoreDelay))
		cfg, source := configtest.NewNode(t, config.Keeper, 1), configtest.NewNode(t, config.Keeper, 1)
		first := configtest.NewGenerations()[0]
		moved := first.Keepers[0].WithAddress("moved:1")
		moved.OtherAddresses = []string{"moved:2", "moved:3"}
		installSuccessor(t, source, first, start.Unix(), moved, first.Keepers[1])
		assert.RequireNoError(t, MoveNode(t.Context(), io.Discard, cfg, NodeOptions{Address: "restored:1"}))
		commandTime = start.Add(2 * time.Hour)
		for range 2 {
			assert.RequireNoError(t, InstallNetwork(t.Context(), io.Discard, cfg, source.Network))
			settings, err := installed.LoadSettings(cfg)
			assert.RequireNoError(t, err)
			expectAddresses(t, settings.Generations, 1, settings.Memberships, expected, "moved:2", "moved:3")
		}
	}
}

func TestRestoreWithAClockBeforeAPastMoveAmendsThatMove(t *testing.T) {
	start := proposalTime.AddDate(0, 0, 5)
	setForTest(t, &commandTime, start.Add(-time.Hour))
	setForTest(t, &commandClockLag, 2*time.Hour)
	cfg := configtest.NewNode(t, config.Keeper, 1)
	first := configtest.NewGenerations()[0]
	installSuccessor(t, cfg, first, start.Unix(), first.Keepers[0].WithAddress("moved:1"), first.Keepers[1])
	startNode(t, configtest.NewNode(t, config.Tally, 0), first.Tally.Address)
	startNode(t, configtest.NewNode(t, config.Keeper, 2), first.Keepers[1].Address)
	assert.RequireNoError(t, MoveNode(t.Context(), io.Discard, cfg, NodeOptions{Address: "restored:1"}))
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	expectAddresses(t, settings.Generations, 1, settings.Memberships, "restored:1")
}

// The restore's clock is a year ahead. The node then installs a move before its start.
func TestAddressWithAFutureVersionDoesNotUndoALaterMove(t *testing.T) {
	start := proposalTime.AddDate(0, 0, 5)
	setForTest(t, &commandTime, start.AddDate(1, 0, 0))
	cfg, source := configtest.NewNode(t, config.Keeper, 1), configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, MoveNode(t.Context(), io.Discard, cfg, NodeOptions{Address: "restored:1"}))
	first := configtest.NewGenerations()[0]
	installSuccessor(t, source, first, start.Unix(), first.Keepers[0].WithAddress("moved:1"), first.Keepers[1])
	for _, commandTime = range []time.Time{proposalTime, start.Add(time.Hour)} {
		assert.RequireNoError(t, InstallNetwork(t.Context(), io.Discard, cfg, source.Network))
	}
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	expectAddresses(t, settings.Generations, 1, settings.Memberships, "moved:1")
}

func TestRestoredCollectorProposesNothingUntilItHasTheGenerationOfTheLatestResult(t *testing.T) {
	s := newSuccession(t)
	currentPath, err := s.propose(s.tally, Proposal{Entries: []config.Entry{newKeeperEntry("keeper-c", 4)}})
	assert.RequireNoError(t, errors.Join(err, s.install(s.tally, currentPath)))
	peers := nodetest.NewPeers(t)
	peers.Generations = s.loadGenerations(currentPath)
	for _, keyNumber := range []int{0, 1, 2, 4} {
		peers.Keys[configtest.NewKey(keyNumber).Public()] = configtest.NewKey(keyNumber)
	}
	start := peers.Generations.GetLatest().Start
	setForTest(t, &knownProgress, succession.Progress{Result: start})
	proposal := Proposal{Entries: []config.Entry{newKeeperEntry("keeper-d", 5)}, IsForced: true}
	// A claim without a result prevents nothing.
	otherPath, err := s.propose(s.keeperA, proposal)
	assert.RequireNoError(t, err)
	published := peers.BuildPublication(t, protocol.RoundID(start), protocoltest.Outcome{})
	setForTest(t, &knownResult, &protocol.Evidence{Round: published.Round.ID, Result: published.Encoded})
	_, err = s.propose(s.keeperA, proposal)
	assert.ExpectError(t, err, "run kalcount network install on the current file first")
	assert.ExpectError(t, s.install(s.keeperA, otherPath), "on the current file first")
	assert.RequireNoError(t, s.install(s.keeperA, currentPath))
}

// The inner command runs whole before each request of the outer one, unless it would need that one's lock.
func TestConcurrentReplacementsLoseNoNodeOfASuccessfulCommand(t *testing.T) {
	addresses := []string{"a:1", "b:1", "c:1", "d:1", "e:1"}
	for callIndex := 0; ; callIndex++ {
		var nodes []*config.Config
		for slot := range 2 {
			cfg := configtest.NewNode(t, config.Tally, 0)
			cfg.NodeIndex = slot
			configtest.WriteMembership(t, cfg, network.SignMembership(configtest.NewKey(0), 1, addresses))
			startNode(t, cfg, addresses[slot])
			nodes = append(nodes, cfg)
		}
		setForTest(t, &onSleep, func() { copyMembershipFile(nodes[0], nodes[1]); copyMembershipFile(nodes[1], nodes[0]) })
		replaceNode := func(index int) error {
			return ReplaceNode(t.Context(), io.Discard, nodes[index], 3+index, NodeOptions{Directory: t.TempDir() + "/new", Address: fmt.Sprint("new:", 3+index)})
		}
		errs := make([]error, 2)
		remainingCount := callIndex
		setForTest(t, &onCall, func() {
			if remainingCount--; remainingCount == -1 {
				errs[1] = replaceNode(1)
			}
		})
		errs[0] = replaceNode(0)
		onCall = nil
		if remainingCount >= 0 {
			return
		}
		onSleep()
		memberships, err := installed.Open(nodes[0]).LoadMemberships()
		assert.RequireNoError(t, err)
		for index, err := range errs {
			if listed := memberships[0].Addresses; err == nil && listed[3+index] != fmt.Sprint("new:", 3+index) {
				t.Errorf("command %d succeeds if the other runs before request %d, but the nodes are %q", index, callIndex, listed)
			}
		}
	}
}

// copyMembershipFile is a running node's poll, which changes nothing while a command holds the lock.
func copyMembershipFile(target, source *config.Config) {
	directory := installed.OpenNonblocking(target)
	_ = directory.WithLock(func() error {
		own, ownErr := directory.LoadMemberships()
		received, err := installed.Open(source).LoadMemberships()
		return errors.Join(ownErr, err, directory.SaveMemberships(own.Merge(openNode(target).Key.Public(), received...)))
	})
}

func TestExportKeepsTheAddressesOfAPendingMove(t *testing.T) {
	cfg := newMovingKeeper(t, []string{"a:1"}, []string{"moved:1", "moved:2", "moved:3"})
	serveReport(t, cfg, &status.Report{Health: node.Health{Nodes: []node.CollectorNodes{
		{PublicKey: configtest.NewKey(1).Public(), Addresses: []string{"a:1", "b:1", "c:1"}},
	}}})
	var output strings.Builder
	assert.RequireNoError(t, ExportNetwork(t.Context(), &output, cfg, t.TempDir()+"/current.toml"))
	assert.ExpectText(t, output.String(), "keeper-a at a:1 and b:1 and c:1", "keeper-a at moved:1 and moved:2 and moved:3")
}

func TestFilesWithDifferentMovesPrintDifferentLastDigests(t *testing.T) {
	var digests []string
	first := configtest.NewGenerations()[0]
	for _, address := range []string{"moved:1", "moved:2"} {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		installSuccessor(t, cfg, first, proposalTime.Unix(), first.Keepers[0].WithAddress(address), first.Keepers[1])
		generations, err := config.LoadNetwork(cfg.Network)
		assert.RequireNoError(t, err)
		var output strings.Builder
		PrintGenerations(&output, generations)
		matches := regexp.MustCompile(`digest \w+`).FindAllString(output.String(), -1)
		digests = append(digests, matches[len(matches)-1])
	}
	if digests[0] == digests[1] {
		t.Errorf("both files print the %s", digests[0])
	}
}

func TestRestoreReturnsToTheAddressOfItsBackupUnlessTheMovedNodeRuns(t *testing.T) {
	first := configtest.NewGenerations()[0]
	for keyNumber, role := range []config.Role{config.Tally, config.Keeper} {
		for _, isRunning := range []bool{false, true} {
			other := configtest.NewNode(t, config.Keeper, 2)
			startNode(t, other, first.Keepers[1].Address)
			storeMembership(t, other, configtest.NewKey(keyNumber), "moved:1")
			if isRunning {
				startNode(t, configtest.NewNode(t, role, keyNumber), "moved:1")
			}
			cfg := configtest.NewNode(t, role, keyNumber)
			assert.RequireNoError(t, PrepareRestoredNode(t.Context(), io.Discard, cfg, NodeOptions{}))
			if version := readMembershipVersion(t, cfg); (version > 1) == isRunning {
				t.Errorf("the %s has signed version %d while the moved node's running is %t", role, version, isRunning)
			}
			expectNodes(t, filepath.Dir(cfg.Path), 0, readMembershipVersion(t, cfg), first.ListCollectors()[keyNumber].Address)
			delete(runningNodes, "moved:1")
		}
	}
}

func TestInstallationRefusesAMoveToFewerNodes(t *testing.T) {
	s := newSuccession(t)
	configtest.WriteMembership(t, s.keeperA, network.SignMembership(configtest.NewKey(1), 1, []string{"a:1", "b:1"}))
	entry := newKeeperEntry("keeper-a", 1)
	entry.Address = "new:1"
	path, err := s.propose(s.keeperB, Proposal{Entries: []config.Entry{entry}})
	assert.RequireNoError(t, err)
	assert.ExpectError(t, s.install(s.keeperA, path), "to fewer addresses")
}

func TestRestoreDoesNotReturnToAnAddressThatPrecedesASuccessorsMove(t *testing.T) {
	first := configtest.NewGenerations()[0]
	other := configtest.NewNode(t, config.Keeper, 2)
	startNode(t, other, first.Keepers[1].Address)
	storeMembership(t, other, configtest.NewKey(1), "resumed:1")
	installSuccessor(t, other, first, commandTime.Unix()-1, first.Keepers[0].WithAddress("moved:1"), first.Keepers[1])
	cfg := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, PrepareRestoredNode(t.Context(), io.Discard, cfg, NodeOptions{}))
	assert.RequireNoError(t, InstallNetwork(t.Context(), io.Discard, cfg, other.Network))
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	expectAddresses(t, settings.Generations, 1, settings.Memberships, "moved:1")
}
