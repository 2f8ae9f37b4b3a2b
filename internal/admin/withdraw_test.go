package admin

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// testNetwork is a network whose collectors answer, and a proposal that starts on 2027-01-10.
type testNetwork struct {
	t                       *testing.T
	tally, keeperA, keeperB *config.Config
	originalPath, path      string
}

func newSuccession(t *testing.T) *testNetwork {
	setForTest(t, &commandTime, proposalTime)
	s := &testNetwork{t: t, originalPath: configtest.NewNode(t, config.Relay, 100).Network}
	s.tally = configtest.NewNode(t, config.Tally, 0)
	s.keeperA = configtest.NewNode(t, config.Keeper, 1)
	s.keeperB = configtest.NewNode(t, config.Keeper, 2)
	for index, cfg := range []*config.Config{s.tally, s.keeperA, s.keeperB} {
		startNode(t, cfg, configtest.NewGenerations()[0].ListCollectors()[index].Address)
	}
	s.path = proposeReplacementOfKeeperB(t, s.keeperA)
	return s
}

func (s *testNetwork) endorse(collectors ...*config.Config) error {
	for _, cfg := range collectors {
		if err := EndorseSuccessor(s.t.Context(), io.Discard, cfg, s.path); err != nil {
			return err
		}
	}
	return nil
}

func (s *testNetwork) install(cfg *config.Config, path string) error {
	return InstallNetwork(s.t.Context(), io.Discard, cfg, path)
}

func (s *testNetwork) loadGenerations(path string) network.Generations {
	generations, err := config.LoadNetwork(path)
	assert.RequireNoError(s.t, err)
	return generations
}

// serveReport makes the status socket of cfg answer with report.
func serveReport(t *testing.T, cfg *config.Config, report *status.Report) {
	assert.RequireNoError(t, os.MkdirAll(cfg.StateDirectory, 0o700))
	listener, err := unixsocket.Listen(t.Context(), cfg.GetStatusSocket(), 0o600, -1)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			status.Send(connection, report)
		}
	}()
}

func TestWithdrawalAndTheTallysEndorsementExcludeEachOther(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	assert.RequireNoError(t, s.install(s.keeperB, s.originalPath))
	assert.ExpectError(t, s.endorse(s.tally), "keeper-b has withdrawn")
	assert.RequireNoError(t, s.endorse(s.keeperB))

	address := configtest.NewGenerations()[0].Keepers[1].Address
	delete(runningNodes, address)
	assert.ExpectError(t, s.endorse(s.tally), "keeper-b must confirm")
	startNode(t, s.keeperB, address)
	if len(s.loadGenerations(s.tally.Network)) != 1 {
		t.Fatal("a refused endorsement has installed the successor")
	}

	assert.RequireNoError(t, s.endorse(s.tally))
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "the tally has endorsed")
}

// expectGenerations checks that each node has the generations of the file at path.
func (s *testNetwork) expectGenerations(path string, nodes ...*config.Config) {
	s.t.Helper()
	expected := s.loadGenerations(path)
	for _, cfg := range nodes {
		if actual := s.loadGenerations(cfg.Network); actual.GetLatest().ComputeDigest() != expected.GetLatest().ComputeDigest() {
			s.t.Errorf("%s has %d generations, expected the %d of %s", cfg.Network, len(actual), len(expected), path)
		}
	}
}

func (s *testNetwork) expectPending(expected bool, nodes ...*config.Config) {
	s.t.Helper()
	for _, cfg := range nodes {
		settings, err := installed.LoadSettings(cfg)
		assert.RequireNoError(s.t, err)
		if actual := settings.PendingSuccessor != nil; actual != expected {
			s.t.Errorf("a pending endorsement at node %d is %t, expected %t", cfg.NodeIndex, actual, expected)
		}
	}
}

// Each command runs whole before each request of the other.
func TestConcurrentWithdrawalAndCommitDoNotBothSucceed(t *testing.T) {
	for outerIndex := range 2 {
		for callIndex := 0; ; callIndex++ {
			s := newSuccession(t)
			assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
			commands := []func() error{func() error { return s.endorse(s.tally) }, func() error { return s.install(s.keeperA, s.originalPath) }}
			var innerErr error
			remainingCount := callIndex
			setForTest(t, &onCall, func() {
				if remainingCount--; remainingCount == -1 {
					innerErr = commands[1-outerIndex]()
				}
			})
			outerErr := commands[outerIndex]()
			onCall = nil
			if remainingCount >= 0 {
				break
			} else if innerErr == nil && outerErr == nil {
				t.Errorf("both commands succeed if the other runs before request %d of command %d", callIndex, outerIndex)
			}
		}
	}
}

func TestAbandonedSuccessorIsWithdrawnAfterItsStart(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	s.expectGenerations(s.originalPath, s.keeperA)
	s.expectPending(true, s.keeperA)
	commandTime = proposalTime.AddDate(0, 0, 5)
	assert.RequireNoError(t, s.install(s.keeperA, s.originalPath))
	s.expectPending(false, s.keeperA)
}

func TestInstalledSuccessorIsDroppedOnlyWithoutACertificate(t *testing.T) {
	s := newSuccession(t)
	start := s.loadGenerations(s.path).GetLatest().Start
	assert.RequireNoError(t, errors.Join(s.install(s.keeperA, s.path), s.install(s.tally, s.path)))
	storeResult(t, start-1, s.tally)
	storeResult(t, start, s.keeperA)
	for _, commandTime = range []time.Time{proposalTime.AddDate(-1, 0, 0), proposalTime.AddDate(0, 0, 5)} {
		assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "which has started")
	}
	assert.RequireNoError(t, s.install(s.tally, s.originalPath))
	s.expectGenerations(s.originalPath, s.tally)
	s.expectGenerations(s.path, s.keeperA)
}

func TestEndorsementThatCannotWriteItsFileChangesNothing(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	// The name of the temporary file exceeds the limit, which unlike a permission stops root too.
	writablePath, text := s.path, configtest.ReadFile(t, s.path)
	s.path = configtest.WriteFile(t, filepath.Join(t.TempDir(), strings.Repeat("n", 255)), text)
	assert.ExpectError(t, s.endorse(s.tally), "too long")
	if len(s.loadGenerations(s.tally.Network)) != 1 {
		t.Error("the failed endorsement has installed the successor")
	}
	// An interruption after the installation leaves the file without the tally's signature.
	for range 2 {
		s.path = configtest.WriteFile(t, writablePath, text)
		assert.RequireNoError(t, s.endorse(s.tally))
	}
}

func TestRestoredCollectorInstallsAStartedSuccessorWithoutAnyAnswer(t *testing.T) {
	s := newSuccession(t)
	clear(runningNodes)
	commandTime = proposalTime.AddDate(0, 0, 9)
	assert.RequireNoError(t, s.install(s.keeperA, s.path))
	s.expectGenerations(s.path, s.keeperA)
}

func TestEndorsementDoesNotTrustTheWallClock(t *testing.T) {
	s := newSuccession(t)
	storeResult(t, proposalTime.AddDate(0, 0, 5).Unix(), s.keeperA)
	assert.ExpectError(t, s.endorse(s.keeperA), "already belongs to its predecessor")
	commandTime = proposalTime.AddDate(-30, 0, 0)
	assert.ExpectError(t, s.endorse(s.keeperB), "more than 10000 rounds ahead")
}

func TestTallyInstallsAKeepersProposalAndKeepsEarlierEndorsements(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	commandTime = proposalTime.AddDate(0, 0, 5)
	assert.RequireNoError(t, s.install(s.keeperA, s.path))
	storeResult(t, commandTime.Unix(), s.keeperA)
	path := filepath.Join(t.TempDir(), "third.toml")
	proposal := Proposal{Entries: []config.Entry{newKeeperEntry("keeper-c", 4)}, RoundsAhead: 7}
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, s.keeperA, path, proposal))
	assert.RequireNoError(t, s.install(s.tally, path))
	s.requireEndorsementsForRelays()
}

func (s *testNetwork) requireEndorsementsForRelays() {
	settings, err := installed.LoadSettings(s.tally)
	assert.RequireNoError(s.t, err)
	assert.RequireNoError(s.t, settings.EndorsedGenerations[1].VerifyEndorsements(settings.EndorsedGenerations[0]))
}

func TestTallyInstallsANewAddressAndKeepsTheEndorsements(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	commandTime = proposalTime.AddDate(0, 0, 5)
	for _, address := range []string{"moved:1", "moved-again:1"} {
		generations := s.loadGenerations(s.path)
		generations[1].Keepers[0].Address = address
		assert.RequireNoError(t, installed.WriteNetwork(s.path, generations))
		assert.RequireNoError(t, s.install(s.tally, s.path))
		assert.ExpectText(t, s.loadGenerations(s.tally.Network)[1].Keepers[0].Address, address)
		s.requireEndorsementsForRelays()
	}
}

func TestExportUpdatesTheGenerationInForce(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	generations := configtest.NewGenerations()
	successor := *generations[0]
	successor.Start = time.Now().AddDate(1, 0, 0).Unix()
	successor.Previous = generations[0].ComputeDigest()
	successor.Tally = configtest.NewCollector("tally", 4)
	successor.Keepers = slices.Clone(successor.Keepers)
	successor.Keepers[1].Address = "moved:1"
	assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, append(generations, &successor)))
	serveReport(t, cfg, &status.Report{Health: node.Health{Nodes: []node.CollectorNodes{
		{PublicKey: generations[0].Tally.PublicKey, Addresses: []string{"a:1", "b:1", "c:1"}},
		{PublicKey: generations[0].Keepers[1].PublicKey, Addresses: generations[0].Keepers[1].ListAddresses()},
	}}})
	var output strings.Builder
	assert.RequireNoError(t, ExportNetwork(t.Context(), &output, cfg, filepath.Join(t.TempDir(), "current.toml")))
	assert.ExpectText(t, output.String(), "tally at a:1 and b:1 and c:1", "keeper-b at moved:1")
}

func TestNodeThatHasMissedAnEndorsementCannotDropIt(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	for keyNumber, role := range []config.Role{config.Tally, config.Keeper} {
		stale := configtest.NewNode(t, role, keyNumber)
		stale.NodeIndex = 1
		addresses := []string{configtest.NewGenerations()[0].ListCollectors()[keyNumber].Address, "b:1", "c:1"}
		configtest.WriteMembership(t, stale, network.SignMembership(configtest.NewKey(keyNumber), 1, addresses))
		storeMembership(t, runningNodes[addresses[0]], configtest.NewKey(keyNumber), addresses...)
		startNode(t, stale, "b:1")
		assert.ExpectError(t, s.install(stale, s.originalPath), "has endorsed generation 2")
		assert.RequireNoError(t, s.install(stale, s.path))
	}
}

// Whoever still has the committed file can pass it on, and the keeper would then install it.
func TestCommittedSuccessorThatTheTallyHasReplacedCannotBeWithdrawn(t *testing.T) {
	s := newSuccession(t)
	replacement, err := s.propose(s.tally, Proposal{Entries: []config.Entry{newKeeperEntry("keeper-d", 4)}})
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	assert.RequireNoError(t, s.install(s.tally, replacement))
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "cannot be withdrawn")
	assert.RequireNoError(t, s.install(s.keeperA, replacement))
}

// silenceCounter counts the waits for nodes that do not answer.
type silenceCounter struct {
	fakeRuntime
	waitCount *int
}

func (r silenceCounter) CallAll(endpoints []network.Collector, request protocol.Message, timeout time.Duration) []control.Reply {
	replies := r.fakeRuntime.CallAll(endpoints, request, timeout)
	if _, isSync := request.(*protocol.SyncRequest); isSync && slices.ContainsFunc(replies, func(reply control.Reply) bool { return reply.Err != nil }) {
		*r.waitCount++
	}
	return replies
}

// The command that waits for the copy has a fixed timeout.
func TestSiblingThatCopiesAWithdrawalWaitsOnceForAllSilentCollectors(t *testing.T) {
	k := newReplicatedKeeper(t)
	assert.RequireNoError(t, k.install(k.nodes[0], k.path))
	commandTime = proposalTime.AddDate(0, 0, 9)
	k.stopNodes(2)
	assert.RequireNoError(t, k.installOriginal())
	stopNode(k.tally)
	var waitCount int
	sibling := openNode(k.nodes[2])
	sibling.Runtime = silenceCounter{fakeRuntime{sibling.Key.Public()}, &waitCount}
	assert.RequireNoError(t, sibling.CopyFromSiblings())
	k.expectGenerations(k.originalPath, k.nodes[2])
	if waitCount != 1 {
		t.Errorf("the sibling has waited %d times for silent collectors, expected 1", waitCount)
	}
}

func TestRestoredNodeNeedsAMajorityOnlyToWithdrawAnEndorsementThatCanBeCommitted(t *testing.T) {
	k := newReplicatedKeeper(t)
	assert.RequireNoError(t, k.endorse(k.nodes[0]))
	backupPath := k.createBackup()
	k.stopNodes(0, 1, 2)
	k.restoreNode(backupPath)
	stopNode(k.tally)
	assert.ExpectError(t, k.installOriginal(), "once they answer or are replaced")
	storeResult(t, k.loadGenerations(k.path).GetLatest().Start, k.nodes[0])
	assert.ExpectError(t, k.installOriginal(), "no majority of its nodes answers")
	startNode(t, k.tally, configtest.NewGenerations()[0].Tally.Address)
	assert.RequireNoError(t, k.installOriginal())
}

func TestRestoredKeeperInstallsAFileWithoutItsEndorsementBeforeItsNodesAreReplaced(t *testing.T) {
	for _, hasOtherSuccessor := range []bool{false, true} {
		k := newReplicatedKeeper(t)
		assert.RequireNoError(t, k.endorse(k.nodes[0]))
		backupPath, path := k.createBackup(), k.originalPath
		if hasOtherSuccessor {
			k.path = filepath.Join(t.TempDir(), "other.toml")
			proposal := Proposal{Entries: []config.Entry{newKeeperEntry("keeper-d", 4)}, RoundsAhead: MinRoundsAhead}
			assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, k.keeperA, k.path, proposal))
			assert.RequireNoError(t, k.endorse(k.keeperA, k.keeperB, k.tally))
			path = k.path
		}
		k.stopNodes(0, 1, 2)
		k.restoreNode(backupPath)
		assert.RequireNoError(t, k.install(k.nodes[0], path))
		k.expectGenerations(path, k.nodes[0])
		k.expectPending(false, k.nodes[0])
	}
}

// The keeper has yet to fetch the committed successor, and needs its endorsement to accept a move of its own nodes.
func TestKeeperDoesNotReplaceItsEndorsementOfACommittedSuccessor(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	otherPath := filepath.Join(t.TempDir(), "other.toml")
	proposal := Proposal{Entries: []config.Entry{newKeeperEntry("keeper-d", 4)}, RoundsAhead: MinRoundsAhead}
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, s.keeperA, otherPath, proposal))
	assert.RequireNoError(t, s.endorse(s.tally))
	assert.ExpectError(t, EndorseSuccessor(t.Context(), io.Discard, s.keeperA, otherPath), "the tally has endorsed")
	files, err := openNode(s.keeperA).LoadNetwork()
	assert.RequireNoError(t, err)
	if !files.Decision.Endorsed.IsSameProposal(s.loadGenerations(s.path).GetLatest()) {
		t.Error("the keeper has forgotten that it has endorsed the committed successor")
	}
}
