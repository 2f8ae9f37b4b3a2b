package admin

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestSuccessorIsRefusedIfItsNewAddressesWouldNotApply(t *testing.T) {
	one, two, three := []string{"a:1"}, []string{"a:1", "b:1"}, []string{"a:1", "b:1", "c:1"}
	for name, test := range map[string]struct {
		installed, signed, proposed []string
		isRefused                   bool
	}{
		"fewer addresses, new":        {two, nil, []string{"new:1"}, true},
		"fewer addresses, listed":     {three, nil, one, true},
		"as many addresses":           {two, nil, []string{"new:1", "new:2"}, false},
		"more addresses":              {two, nil, three, false},
		"membership, node 0 moves":    {one, three, []string{"new:1"}, true},
		"membership, node 1 moves":    {one, three, []string{"a:1", "new:1", "c:1"}, true},
		"membership, equal addresses": {one, three, three, false},
		"membership, no change":       {one, three, one, false},
	} {
		t.Run(name, func(t *testing.T) {
			cfg, chain := configtest.NewNode(t, config.Keeper, 1), configtest.NewChain()
			chain[0].Keepers[0].Address, chain[0].Keepers[0].OtherAddresses = test.installed[0], test.installed[1:]
			assert.RequireNoError(t, config.WriteNetwork(cfg.Network, chain))
			if test.signed != nil {
				assert.RequireNoError(t, cfg.InstallMembership(network.SignMembership(configtest.NewKey(1), 1, test.signed)))
			}
			entry := newKeeperEntry("keeper-a", 1)
			entry.Address, entry.OtherAddresses = test.proposed[0], test.proposed[1:]
			proposal := Proposal{Entries: []config.Entry{entry, newKeeperEntry("keeper-c", 3)}, RoundsAhead: MinRoundsAhead}
			proposalErr := ProposeSuccessor(t.Context(), io.Discard, cfg, t.TempDir()+"/next.toml", proposal, proposalTime)

			path := proposeReplacementOfKeeperB(t, cfg)
			chain, err := config.LoadNetwork(path)
			assert.RequireNoError(t, err)
			chain[1].Keepers[0] = entry.Collector
			assert.RequireNoError(t, config.WriteNetwork(path, chain))
			for _, err := range []error{proposalErr, EndorseSuccessor(t.Context(), io.Discard, cfg, path, proposalTime.AddDate(0, 0, -2))} {
				if test.isRefused {
					assert.ExpectError(t, err, "would stay")
				} else {
					assert.RequireNoError(t, err)
				}
			}
		})
	}
}

func TestNodeChangeAfterAProposalDoesNotPreventItsEndorsement(t *testing.T) {
	for _, addresses := range [][]string{{"a:1", "new:1"}, {"new:1", "b:1"}, {"a:1", "b:1", "c:1"}} {
		cfg, key, copied := configtest.NewNode(t, config.Keeper, 1), configtest.NewKey(1), []string{"a:1", "b:1"}
		assert.RequireNoError(t, cfg.InstallMembership(network.SignMembership(key, 1, copied)))
		serveReport(t, cfg, &status.Report{Health: node.Health{Nodes: []node.CollectorNodes{{PublicKey: key.Public(), Addresses: copied}}}})
		path := proposeReplacementOfKeeperB(t, cfg)
		assert.RequireNoError(t, cfg.InstallMembership(network.SignMembership(key, 2, addresses)))
		assert.RequireNoError(t, EndorseSuccessor(t.Context(), io.Discard, cfg, path, proposalTime.AddDate(0, 0, -2)))
	}
}

// installSuccessor writes previous and a successor with the given Unix start time and keepers as the network file of cfg.
func installSuccessor(t *testing.T, cfg *config.Config, previous *network.Generation, start int64, keepers ...network.Collector) {
	t.Helper()
	successor := &network.Generation{Name: previous.Name, Start: start, Previous: previous.ComputeDigest(), Tally: previous.Tally, Keepers: keepers}
	assert.RequireNoError(t, config.WriteNetwork(cfg.Network, network.Chain{previous, successor}))
}

func TestReturningKeeperIsRefusedIfItsNewAddressWouldNotApply(t *testing.T) {
	cfg, first := configtest.NewNode(t, config.Keeper, 1), configtest.NewChain()[0]
	first.Keepers[1].Address = "a:1"
	installSuccessor(t, cfg, first, proposalTime.AddDate(0, 0, -9).Unix(), first.Keepers[0], newKeeperEntry("keeper-c", 3).Collector)
	returning := first.Keepers[1]
	proposeReturn := func(address string) error {
		proposal := Proposal{Entries: []config.Entry{{Role: config.Keeper, Collector: returning.At(address)}}, RoundsAhead: MinRoundsAhead}
		return ProposeSuccessor(t.Context(), io.Discard, cfg, t.TempDir()+"/next.toml", proposal, proposalTime)
	}
	assert.RequireNoError(t, proposeReturn("new:1"))
	storeMembership(t, cfg, configtest.NewKey(2), returning.Address, "b:1")
	assert.ExpectError(t, proposeReturn("new:1"), "would stay")
	entry := config.Entry{Role: config.Keeper, Collector: returning}
	entry.OtherAddresses = []string{"b:1"}
	proposal := Proposal{Entries: []config.Entry{entry}, RoundsAhead: MinRoundsAhead}
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), io.Discard, cfg, t.TempDir()+"/next.toml", proposal, proposalTime))
}

// storeMembership makes a record of version 1, signed by key, the only one in the state directory of cfg.
func storeMembership(t *testing.T, cfg *config.Config, key identity.PrivateKey, addresses ...string) {
	t.Helper()
	records := []protocol.CollectorMembership{{Collector: key.Public(), Membership: network.SignMembership(key, 1, addresses)}}
	configtest.WriteFile(t, cfg.StateDirectory+"/"+ledger.MembershipsName, string(storage.AppendRecord(nil, codec.Encode(records))))
}

// expectEntryNeedsAddresses stores a membership of addresses for entry, which has key. A proposal and an endorsement must then
// refuse entry, and accept it with those addresses.
func expectEntryNeedsAddresses(t *testing.T, cfg *config.Config, key identity.PrivateKey, entry config.Entry, addresses ...string) {
	t.Helper()
	directory, endorsementTime := t.TempDir(), proposalTime.AddDate(0, 0, -2)
	proposeEntry := func(path string) error {
		return ProposeSuccessor(t.Context(), io.Discard, cfg, path, Proposal{Entries: []config.Entry{entry}, RoundsAhead: MinRoundsAhead}, proposalTime)
	}
	assert.RequireNoError(t, proposeEntry(directory+"/unchecked.toml"))
	storeMembership(t, cfg, key, addresses...)
	assert.ExpectError(t, proposeEntry(directory+"/next.toml"), "would stay")
	assert.ExpectError(t, EndorseSuccessor(t.Context(), io.Discard, cfg, directory+"/unchecked.toml", endorsementTime), "would stay")
	entry.Address, entry.OtherAddresses = addresses[0], addresses[1:]
	assert.RequireNoError(t, proposeEntry(directory+"/next.toml"))
	assert.RequireNoError(t, EndorseSuccessor(t.Context(), io.Discard, cfg, directory+"/next.toml", endorsementTime))
}

func TestReturningKeeperIsRefusedWithFewerAddresses(t *testing.T) {
	cfg, first := configtest.NewNode(t, config.Keeper, 1), configtest.NewChain()[0]
	first.Keepers[1].Address = "a:1"
	installSuccessor(t, cfg, first, proposalTime.AddDate(0, 0, -9).Unix(), first.Keepers[0], newKeeperEntry("keeper-c", 3).Collector)
	expectEntryNeedsAddresses(t, cfg, configtest.NewKey(2), config.Entry{Role: config.Keeper, Collector: first.Keepers[1]}, "a:1", "b:1", "c:1")
}

// The withdrawal of a successor that added keeper-c leaves its membership, but no entry in the chain.
func TestWithdrawnIncomingKeeperIsRefusedIfItsNewAddressWouldNotApply(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	expectEntryNeedsAddresses(t, cfg, configtest.NewKey(3), newKeeperEntry("keeper-c", 3), "a:1", "b:1")
}

func TestAddedNodeDoesNotKeepAWithdrawnAddress(t *testing.T) {
	for _, isEndorsed := range []bool{false, true} {
		cfg, first, start := configtest.NewNode(t, config.Keeper, 1), configtest.NewChain()[0], time.Now().AddDate(0, 0, -1).Unix()
		first.Keepers[0].Address = "a:1"
		installSuccessor(t, cfg, first, start, first.Keepers[0].At("new:1"), first.Keepers[1])
		options := NodeOptions{Directory: t.TempDir() + "/added", Address: "b:1"}
		assert.ExpectError(t, AddNode(io.Discard, cfg, options), "would outlive its withdrawal")
		if isEndorsed {
			chain, err := config.LoadNetwork(cfg.Network)
			assert.RequireNoError(t, err)
			for index := range first.ListCollectors() {
				chain[1].Endorsements[index] = chain[1].Endorse(configtest.NewKey(index))
			}
			assert.RequireNoError(t, config.WriteNetwork(cfg.Network, chain))
		} else {
			configtest.WriteFile(t, cfg.StateDirectory+"/rounds/"+protocol.RoundID(start).String(), "")
		}
		assert.RequireNoError(t, AddNode(io.Discard, cfg, options))
	}
}

// newMovingKeeper returns node 0 of a keeper whose installed successor, which has not started, changes its addresses.
func newMovingKeeper(t *testing.T, presentAddresses, nextAddresses []string) *config.Config {
	cfg, first := configtest.NewNode(t, config.Keeper, 1), configtest.NewChain()[0]
	moved := first.Keepers[0]
	first.Keepers[0].Address, first.Keepers[0].OtherAddresses = presentAddresses[0], presentAddresses[1:]
	moved.Address, moved.OtherAddresses = nextAddresses[0], nextAddresses[1:]
	installSuccessor(t, cfg, first, time.Now().AddDate(1, 0, 0).Unix(), moved, first.Keepers[1])
	return cfg
}

func TestAddedNodeDoesNotOverrideAPendingAddress(t *testing.T) {
	for _, nextAddresses := range [][]string{{"new:1"}, {"a:1"}, {"a:1", "b:1", "c:1"}} {
		err := AddNode(io.Discard, newMovingKeeper(t, []string{"a:1"}, nextAddresses), NodeOptions{Directory: t.TempDir() + "/added", Address: "b:1"})
		if nextAddresses[0] == "a:1" {
			assert.RequireNoError(t, err)
		} else {
			assert.ExpectError(t, err, "add the node after that")
		}
	}
}

func TestReplacedNodeDoesNotOverrideAPendingAddress(t *testing.T) {
	cfg := newMovingKeeper(t, []string{"a:1", "b:1", "c:1"}, []string{"new:1", "b:1", "c:1"})
	var output strings.Builder
	assert.RequireNoError(t, ReplaceNode(&output, cfg, 2, NodeOptions{Directory: t.TempDir() + "/replacement", Address: "d:1"}))
	assert.ExpectText(t, output.String(), "Generation 2 no longer moves keeper-a")
	settings, err := cfg.LoadSettings()
	assert.RequireNoError(t, err)
	var violation error
	if actual := settings.Chain.GetLatest().Keepers[0].WithMembership(settings.Membership).Address; actual != "new:1" {
		violation = fmt.Errorf("node 0 has the address %s in the successor, expected new:1", actual)
	}
	knownissue.ExpectFailure(t, "node-replace-overrides-pending-address", violation)
}
