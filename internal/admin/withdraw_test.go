package admin

import (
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
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// succession is a network whose collectors answer, and a proposal that starts on 2027-01-10.
type succession struct {
	t                       *testing.T
	tally, keeperA, keeperB *config.Config
	originalPath, path      string
	now                     time.Time
}

func newSuccession(t *testing.T) *succession {
	s := &succession{t: t, now: proposalTime.AddDate(0, 0, -2), originalPath: configtest.NewNode(t, config.Relay, 100).Network}
	s.tally, s.keeperA, s.keeperB = configtest.NewNode(t, config.Tally, 0), configtest.NewNode(t, config.Keeper, 1), configtest.NewNode(t, config.Keeper, 2)
	for index, cfg := range []*config.Config{s.tally, s.keeperA, s.keeperB} {
		startNode(t, cfg, configtest.NewChain()[0].ListCollectors()[index].Address)
	}
	s.path = proposeReplacementOfKeeperB(t, s.keeperA)
	return s
}

func (s *succession) endorse(collectors ...*config.Config) error {
	for _, cfg := range collectors {
		if err := EndorseSuccessor(s.t.Context(), io.Discard, cfg, s.path, s.now); err != nil {
			return err
		}
	}
	return nil
}

func (s *succession) install(cfg *config.Config, path string) error {
	return InstallNetwork(s.t.Context(), io.Discard, cfg, path, s.now)
}

func (s *succession) loadChain(path string) network.Chain {
	chain, err := config.LoadNetwork(path)
	assert.RequireNoError(s.t, err)
	return chain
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

	address := configtest.NewChain()[0].Keepers[1].Address
	delete(runningNodes, address)
	assert.ExpectError(t, s.endorse(s.tally), "keeper-b must confirm")
	startNode(t, s.keeperB, address)
	assert.ExpectError(t, s.tally.WithLock(func() error { return s.install(s.keeperB, s.originalPath) }), "is being changed")
	if len(s.loadChain(s.tally.Network)) != 1 {
		t.Fatal("a refused endorsement has installed the successor")
	}

	assert.RequireNoError(t, s.endorse(s.tally))
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "the tally has endorsed")
}

func TestAbandonedSuccessorIsWithdrawnAfterItsStart(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	s.now = proposalTime.AddDate(0, 0, 5)
	record := configtest.WriteFile(t, s.keeperA.StateDirectory+"/rounds/20270110T000000Z", "")
	assert.ExpectError(t, s.install(s.keeperA, s.originalPath), "which has started")
	assert.RequireNoError(t, os.Rename(record, strings.Replace(record, "20270110", "20270109", 1)))
	assert.RequireNoError(t, s.install(s.keeperA, s.originalPath))
}

func TestEndorsementThatCannotWriteItsFileChangesNothing(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	// The name of the temporary file exceeds the limit, which unlike a permission stops root too.
	writablePath, text := s.path, configtest.ReadFile(t, s.path)
	s.path = configtest.WriteFile(t, filepath.Join(t.TempDir(), strings.Repeat("n", 255)), text)
	assert.ExpectError(t, s.endorse(s.tally), "too long")
	if len(s.loadChain(s.tally.Network)) != 1 {
		t.Error("the failed endorsement has installed the successor")
	}
	// An interruption after the installation leaves the file without the tally's signature.
	for range 2 {
		s.path = configtest.WriteFile(t, writablePath, text)
		assert.RequireNoError(t, s.endorse(s.tally))
	}
}

func TestRestoredKeeperInstallsASuccessorThatOthersRun(t *testing.T) {
	s := newSuccession(t)
	restored := configtest.NewNode(t, config.Keeper, 1)
	assert.ExpectError(t, InstallNetwork(t.Context(), io.Discard, restored, s.path, proposalTime.AddDate(0, 0, 9)), "less than 5 rounds ahead")
	assert.RequireNoError(t, s.install(s.tally, s.path))
	assert.RequireNoError(t, InstallNetwork(t.Context(), io.Discard, restored, s.path, proposalTime.AddDate(0, 0, 9)))
}

func TestRestoredCollectorInstallsASuccessorThatOnlyLaterCollectorsRun(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.install(s.tally, s.path))
	for _, collector := range configtest.NewChain()[0].ListCollectors() {
		delete(runningNodes, collector.Address)
	}
	// The tally's files stand in for those of keeper-c.
	successor := s.loadChain(s.path).GetLatest()
	startNode(t, s.tally, successor.Keepers[len(successor.Keepers)-1].Address)
	s.now = proposalTime.AddDate(0, 0, 9)
	assert.ExpectError(t, s.install(s.keeperA, s.path), "less than 5 rounds ahead")
	knownRound = protocol.RoundID(successor.Start)
	defer func() { knownRound = 0 }()
	assert.RequireNoError(t, s.install(s.keeperA, s.path))
}

func TestEndorsementDoesNotTrustTheWallClock(t *testing.T) {
	s := newSuccession(t)
	serveReport(t, s.keeperA, &status.Report{History: &status.History{LatestID: "20270111T000000Z"}})
	assert.ExpectError(t, s.endorse(s.keeperA), "already belongs to its predecessor")
	s.now = proposalTime.AddDate(-30, 0, 0)
	assert.ExpectError(t, s.endorse(s.keeperB), "more than 10000 rounds ahead")
}

func TestTallyInstallsAKeepersProposalAndKeepsEarlierEndorsements(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	s.now = proposalTime.AddDate(0, 0, 5)
	path := filepath.Join(t.TempDir(), "third.toml")
	proposal := Proposal{Entries: []config.Entry{newKeeperEntry("keeper-c", 4)}, RoundsAhead: 7}
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, s.keeperA, path, proposal, s.now))
	assert.RequireNoError(t, s.install(s.tally, path))
	s.requireEndorsementsForRelays()
}

func (s *succession) requireEndorsementsForRelays() {
	settings, err := s.tally.LoadSettings()
	assert.RequireNoError(s.t, err)
	assert.RequireNoError(s.t, settings.EndorsedChain[1].VerifyEndorsements(settings.EndorsedChain[0]))
}

func TestTallyInstallsANewAddressAndKeepsTheEndorsements(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	s.now = proposalTime.AddDate(0, 0, 5)
	for _, address := range []string{"moved:1", "moved-again:1"} {
		chain := s.loadChain(s.path)
		chain[1].Keepers[0].Address = address
		assert.RequireNoError(t, config.WriteNetwork(s.path, chain))
		assert.RequireNoError(t, s.install(s.tally, s.path))
		assert.ExpectText(t, s.loadChain(s.tally.Network)[1].Keepers[0].Address, address)
		s.requireEndorsementsForRelays()
	}
}

func TestExportUpdatesTheGenerationInForce(t *testing.T) {
	cfg, chain := configtest.NewNode(t, config.Keeper, 1), configtest.NewChain()
	successor := *chain[0]
	successor.Start, successor.Previous, successor.Tally = time.Now().AddDate(1, 0, 0).Unix(), chain[0].ComputeDigest(), configtest.NewCollector("tally", 4)
	successor.Keepers = slices.Clone(successor.Keepers)
	successor.Keepers[1].Address = "moved:1"
	assert.RequireNoError(t, config.WriteNetwork(cfg.Network, append(chain, &successor)))
	serveReport(t, cfg, &status.Report{Health: node.Health{Nodes: []node.CollectorNodes{
		{PublicKey: chain[0].Tally.PublicKey, Addresses: []string{"a:1", "b:1", "c:1"}},
		{PublicKey: chain[0].Keepers[1].PublicKey, Addresses: chain[0].Keepers[1].ListAddresses()},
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
		addresses := []string{configtest.NewChain()[0].ListCollectors()[keyNumber].Address, "b:1", "c:1"}
		assert.RequireNoError(t, stale.InstallMembership(network.SignMembership(configtest.NewKey(keyNumber), 1, addresses)))
		assert.ExpectError(t, s.install(stale, s.originalPath), "fully endorsed generation 2")
		assert.RequireNoError(t, s.install(stale, s.path))
	}
}
