package admin

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
)

// installSuccessor writes previous and a successor with the given Unix start time and keepers as the network file of cfg.
// It moves the first keeper.
func installSuccessor(t *testing.T, cfg *config.Config, previous *network.Generation, start int64, keepers ...network.Collector) {
	t.Helper()
	successor := &network.Generation{Name: previous.Name, Start: start, Previous: previous.ComputeDigest(), Tally: previous.Tally, Keepers: keepers}
	successor.Moved = []identity.PublicKey{keepers[0].PublicKey}
	assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, network.Generations{previous, successor}))
}

// newMovingKeeper returns node 0 of a keeper whose installed successor, which has not started, changes its addresses.
func newMovingKeeper(t *testing.T, presentAddresses, nextAddresses []string) *config.Config {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	first := configtest.NewGenerations()[0]
	moved := first.Keepers[0]
	first.Keepers[0].Address, first.Keepers[0].OtherAddresses = presentAddresses[0], presentAddresses[1:]
	moved.Address = nextAddresses[0]
	moved.OtherAddresses = nextAddresses[1:]
	installSuccessor(t, cfg, first, time.Now().AddDate(1, 0, 0).Unix(), moved, first.Keepers[1])
	return cfg
}

// expectAddresses checks the addresses of the keeper with keyNumber from the start of the latest element of generations.
func expectAddresses(t *testing.T, generations network.Generations, keyNumber int, memberships network.Memberships, expected ...string) {
	t.Helper()
	actual := generations.ResolveCollector(configtest.NewKey(keyNumber).Public(), generations.GetLatest().Start, memberships).ListAddresses()
	if !slices.Equal(actual, expected) {
		t.Errorf("generation %d has the addresses %q, expected %q", len(generations), actual, expected)
	}
}

func TestSuccessorMovesACollectorUnlessItLosesNodes(t *testing.T) {
	membership := network.SignMembership(configtest.NewKey(1), 1, []string{"a:1", "b:1"})
	for _, addresses := range [][]string{{"new:1"}, {"a:1"}, {"new:1", "new:2"}, {"a:1", "new:1"}, {"a:1", "b:1", "c:1"}} {
		s := newSuccession(t)
		configtest.WriteMembership(t, s.keeperA, membership)
		entry := newKeeperEntry("keeper-a", 1)
		entry.Address = addresses[0]
		entry.OtherAddresses = addresses[1:]
		_, proposalErr := s.propose(s.keeperA, Proposal{Entries: []config.Entry{entry}})
		var err error
		s.path, err = s.propose(s.keeperB, Proposal{Entries: []config.Entry{entry}})
		assert.RequireNoError(t, err)
		for _, err := range []error{proposalErr, s.endorse(s.keeperA)} {
			if len(addresses) == 1 {
				assert.ExpectError(t, err, "to fewer addresses")
			} else {
				assert.RequireNoError(t, err)
				expectAddresses(t, s.loadGenerations(s.path), 1, network.Memberships{membership}, addresses...)
			}
		}
	}
}

// keeper-a has no file with the addresses that the proposal has copied.
func TestNodeChangeAfterAProposalDoesNotPreventItsEndorsement(t *testing.T) {
	for _, addresses := range [][]string{{"a:1", "new:1"}, {"new:1", "b:1"}, {"a:1", "b:1", "c:1"}} {
		s := newSuccession(t)
		key := configtest.NewKey(1)
		storeMembership(t, s.keeperB, key, "a:1", "b:1")
		s.path = proposeReplacementOfKeeperB(t, s.keeperB)
		expectAddresses(t, s.loadGenerations(s.path), 1, nil, "a:1", "b:1")
		membership := network.SignMembership(key, 2, addresses)
		configtest.WriteMembership(t, s.keeperA, membership)
		assert.RequireNoError(t, s.endorse(s.keeperA))
		s.expectPending(true, s.keeperA)
		expectAddresses(t, s.loadGenerations(s.path), 1, network.Memberships{membership}, addresses...)
	}
}

func TestReturningKeeperGetsTheAddressOfItsEntry(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.install(s.keeperA, s.path))
	commandTime = proposalTime.AddDate(0, 0, 9)
	storeResult(t, commandTime.Unix(), s.keeperA)
	entry := newKeeperEntry("keeper-b", 2)
	path, err := s.propose(s.keeperA, Proposal{Entries: []config.Entry{entry}})
	assert.RequireNoError(t, err)
	former := network.SignMembership(configtest.NewKey(2), 1, []string{"a:1", "b:1", "c:1"})
	expectAddresses(t, s.loadGenerations(path), 2, network.Memberships{former}, entry.Address)
}

func TestMembershipOfAWithdrawnIncomingKeeperEndsWithItsGeneration(t *testing.T) {
	s := newSuccession(t)
	withdrawn := s.loadGenerations(s.path)
	memberships := network.Memberships{withdrawn[1].SignMembership(configtest.NewKey(3), 1, []string{"a:1", "b:1"})}
	expectAddresses(t, withdrawn, 3, memberships, "a:1", "b:1")
	entry := newKeeperEntry("keeper-c", 3)
	path, err := s.propose(s.keeperA, Proposal{Entries: []config.Entry{entry}})
	assert.RequireNoError(t, err)
	expectAddresses(t, s.loadGenerations(path), 3, memberships, entry.Address)
}

func TestAddedNodeDoesNotKeepAWithdrawnAddress(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	first := configtest.NewGenerations()[0]
	installSuccessor(t, cfg, first, 1, first.Keepers[0].WithAddress("new:1"), first.Keepers[1])
	assert.RequireNoError(t, AddNode(t.Context(), io.Discard, cfg, NodeOptions{Directory: t.TempDir() + "/added", Address: "b:1"}))
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	expectAddresses(t, settings.Generations, 1, settings.Memberships, "new:1", "b:1")
	expectAddresses(t, settings.Generations[:1], 1, settings.Memberships, first.Keepers[0].Address)
}

func TestAddedNodeDoesNotOverrideAPendingAddress(t *testing.T) {
	for next, expected := range map[string]string{"new:1": "new:1 b:1", "a:1": "a:1 b:1", "a:1 b:1 c:1": "a:1 b:1 c:1"} {
		cfg := newMovingKeeper(t, []string{"a:1"}, strings.Fields(next))
		assert.RequireNoError(t, AddNode(t.Context(), io.Discard, cfg, NodeOptions{Directory: t.TempDir() + "/added", Address: "b:1"}))
		settings, err := installed.LoadSettings(cfg)
		assert.RequireNoError(t, err)
		expectAddresses(t, settings.Generations[:1], 1, settings.Memberships, "a:1", "b:1")
		expectAddresses(t, settings.Generations, 1, settings.Memberships, strings.Fields(expected)...)
	}
}

func TestReplacedNodeDoesNotOverrideAPendingAddress(t *testing.T) {
	cfg := newMovingKeeper(t, []string{"a:1", "b:1", "c:1"}, []string{"new:1", "b:1", "c:1"})
	sibling := *cfg
	sibling.NodeIndex = 1
	startNode(t, &sibling, "b:1")
	assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, cfg, 2, NodeOptions{Directory: t.TempDir() + "/new", Address: "d:1"}))
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	expectAddresses(t, settings.Generations[:1], 1, settings.Memberships, "a:1", "b:1", "d:1")
	expectAddresses(t, settings.Generations, 1, settings.Memberships, "new:1", "b:1", "d:1")
}

// The restored keeper has lost the committed successor, which gives it another address.
func TestNodeThatIsAddedAfterARestoreOutlastsACommittedMove(t *testing.T) {
	s := newSuccession(t)
	entry := config.Entry{Role: config.Keeper, Collector: configtest.NewGenerations()[0].Keepers[0].WithAddress("new:1")}
	var err error
	s.path, err = s.propose(s.keeperA, Proposal{Entries: []config.Entry{entry}, RoundsAhead: MinRoundsAhead})
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	stopNode(s.keeperA)
	restored := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, AddNode(t.Context(), io.Discard, restored, NodeOptions{Directory: t.TempDir() + "/added", Address: "b:1"}))
	settings, err := installed.LoadSettings(restored)
	assert.RequireNoError(t, err)
	expectAddresses(t, s.loadGenerations(s.path), 1, settings.Memberships, "new:1", "b:1")
}

// The endorsement stems from a copy of the keeper's directory.
func TestReplicatedKeeperFetchesOnlyAMoveThatItHasEndorsed(t *testing.T) {
	for _, hasEndorsed := range []bool{false, true} {
		s := newSuccession(t)
		keeper := configtest.NewNode(t, config.Keeper, 1)
		entry := config.Entry{Role: config.Keeper, Collector: configtest.NewGenerations()[0].Keepers[0]}
		configtest.WriteMembership(t, keeper, network.SignMembership(configtest.NewKey(1), 1, []string{entry.Address, "b:1", "c:1"}))
		entry.Address = "elsewhere:1"
		entry.OtherAddresses = []string{"b:1", "c:1"}
		var err error
		s.path, err = s.propose(s.keeperA, Proposal{Entries: []config.Entry{entry}, RoundsAhead: MinRoundsAhead})
		assert.RequireNoError(t, err)
		if hasEndorsed {
			assert.RequireNoError(t, s.endorse(keeper))
		}
		assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
		_, err = openNode(keeper).FetchSuccessors([]network.Collector{configtest.NewGenerations()[0].Tally}, 0)
		if isInstalled := len(s.loadGenerations(keeper.Network)) == 2; err != nil || isInstalled != hasEndorsed {
			t.Errorf("with its endorsement: %t, the keeper has installed the move: %t (error %v)", hasEndorsed, isInstalled, err)
		}
	}
}

// The endorsement stems from a copy of the keeper's directory, and the restored node's files precede the keeper's growth.
func TestRestoredNodeNeitherFetchesSiblingsNorForwardsAMove(t *testing.T) {
	for _, otherAddresses := range [][]string{nil, {"b:1", "foreign:2"}} {
		s := newSuccession(t)
		entry := config.Entry{Role: config.Keeper, Collector: configtest.NewGenerations()[0].Keepers[0].WithAddress("foreign:1")}
		entry.OtherAddresses = otherAddresses
		var err error
		s.path, err = s.propose(s.keeperA, Proposal{Entries: []config.Entry{entry}, RoundsAhead: MinRoundsAhead})
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
		restored := configtest.NewNode(t, config.Keeper, 1)
		_, err = openNode(restored).FetchSuccessors([]network.Collector{configtest.NewGenerations()[0].Tally}, 0)
		if isInstalled := len(s.loadGenerations(restored.Network)) == 2; err != nil || isInstalled != (otherAddresses == nil) {
			t.Errorf("with the other addresses %q, node 0 has installed the move: %t (error %v)", otherAddresses, isInstalled, err)
		}

		startNode(t, restored, "restored:1")
		sibling := configtest.NewNode(t, config.Keeper, 1)
		sibling.NodeIndex = 1
		configtest.WriteMembership(t, sibling, network.SignMembership(configtest.NewKey(1), 1, []string{"restored:1", "b:1", "c:1"}))
		files, err := openNode(sibling).FetchSuccessors([]network.Collector{entry.WithAddress("restored:1")}, 0)
		if count := len(s.loadGenerations(sibling.Network)); err != nil || len(files) != 1 || count != 1 {
			t.Errorf("node 1 has %d generations, expected 1 (%d answers, error %v)", count, len(files), err)
		}
	}
}
