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
	"github.com/kalvane/kalcount/internal/installed"
)

// expectNodes checks that the node in directory can start in the given slot, with the given membership.
func expectNodes(t *testing.T, directory string, slot int, version uint64, addresses ...string) *config.Config {
	t.Helper()
	cfg, err := config.Load(filepath.Join(directory, config.FileName))
	assert.RequireNoError(t, err)
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	actual := settings.Generations.ResolveCollector(openNode(cfg).Key.Public(), 0, settings.Memberships).ListAddresses()
	if actualVersion := readMembershipVersion(t, cfg); cfg.NodeIndex != slot || actualVersion != version || !slices.Equal(actual, addresses) {
		t.Errorf("%s is node %d of %q in version %d, expected node %d of %q in version %d", directory, cfg.NodeIndex, actual, actualVersion, slot, addresses, version)
	}
	return cfg
}

func readMembershipVersion(t *testing.T, cfg *config.Config) uint64 {
	t.Helper()
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	if len(settings.Memberships) == 0 {
		return 0
	}
	return settings.Memberships[0].Version
}

// Neither node hears of the other's command. The addresses are tried in both orders, because they break a tie.
func TestLaterReplacementBesideAnotherNodePrevails(t *testing.T) {
	for _, addresses := range [][]string{{"127.0.0.20:1", "127.0.0.21:1"}, {"127.0.0.21:1", "127.0.0.20:1"}} {
		first := configtest.NewNode(t, config.Keeper, 1)
		parent := t.TempDir()
		generations := configtest.NewGenerations()
		generations[0].Keepers[0].OtherAddresses = []string{"127.0.0.10:1", "127.0.0.11:1"}
		assert.RequireNoError(t, installed.WriteNetwork(first.Network, generations))
		assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, first, 1, NodeOptions{Directory: parent + "/second"}))
		second := expectNodes(t, parent+"/second", 1, 0, generations[0].Keepers[0].ListAddresses()...)
		for index, cfg := range []*config.Config{first, second} {
			setForTest(t, &commandTime, commandTime.Add(2*time.Millisecond))
			assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, cfg, 2, NodeOptions{Directory: filepath.Join(parent, addresses[index]), Address: addresses[index]}))
		}
		if earlier, later := readMembershipVersion(t, first), readMembershipVersion(t, second); later <= earlier {
			t.Errorf("the later command signs version %d, expected more than %d", later, earlier)
		}
	}
}

func TestNodesAreAddedAndReplacedWithoutSecretsOfRounds(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	parent := t.TempDir()
	configtest.WriteFile(t, cfg.RoundKeyDirectory+"/round.key", "secret")
	configtest.WriteFile(t, cfg.StateDirectory+"/ballots/round", "secret")
	assert.RequireNoError(t, AddNode(t.Context(), io.Discard, cfg, NodeOptions{Directory: parent + "/added", Address: "127.0.0.10:1"}))
	firstVersion := max(readMembershipVersion(t, cfg), 1)
	expectNodes(t, filepath.Dir(cfg.Path), 0, firstVersion, "127.0.0.2:0", "127.0.0.10:1")
	added := expectNodes(t, parent+"/added", 1, firstVersion, "127.0.0.2:0", "127.0.0.10:1")
	for _, path := range []string{added.RoundKeyDirectory, added.StateDirectory} {
		if !config.IsInside(path, parent) || !installed.IsMissing(path) {
			t.Errorf("%s exists or is outside the new directory", path)
		}
	}

	refused := NodeOptions{Directory: parent + "/refused", Address: "127.0.0.11:1"}
	assert.ExpectError(t, AddNode(t.Context(), io.Discard, cfg, refused), `the nodes at ["127.0.0.10:1"] do not answer`)
	assert.ExpectError(t, ReplaceNode(t.Context(), io.Discard, cfg, 0, refused), "run the command beside another node")
	assert.ExpectError(t, ReplaceNode(t.Context(), io.Discard, cfg, 2, refused), "node index is 2")
	assert.ExpectError(t, ReplaceNode(t.Context(), io.Discard, cfg, 1, NodeOptions{Directory: parent + "/added", Address: refused.Address}), "file exists")
	for address, expected := range map[string]string{"127.0.0.2:0": "has port 0", "no-port": "expected HOST:PORT"} {
		assert.ExpectError(t, ReplaceNode(t.Context(), io.Discard, cfg, 1, NodeOptions{Directory: refused.Directory, Address: address}), expected)
	}
	if !installed.IsMissing(refused.Directory) {
		t.Errorf("a refused command has left %s", refused.Directory)
	}

	assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, cfg, 1, NodeOptions{Directory: parent + "/same"}))
	expectNodes(t, parent+"/same", 1, firstVersion, "127.0.0.2:0", "127.0.0.10:1")
	assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, added, 0, NodeOptions{Directory: parent + "/moved", Address: "127.0.0.12:1"}))
	expectNodes(t, parent+"/moved", 0, max(readMembershipVersion(t, added), firstVersion+1), "127.0.0.12:1", "127.0.0.10:1")

	configtest.WriteFile(t, added.Membership, strings.Replace(configtest.ReadFile(t, added.Membership), "0.12", "0.13", 1))
	err := installed.CheckGenerations(added, configtest.NewGenerations(), openNode(added).Key.Public())
	assert.ExpectError(t, err, "lacks a valid signature")
	assert.RequireNoError(t, os.Remove(added.Membership))
	err = installed.CheckGenerations(added, configtest.NewGenerations(), openNode(added).Key.Public())
	assert.ExpectError(t, err, "node_index is 1")
}

func TestListedAddressesKeepTheirSlotsUpToTheLimit(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	parent := t.TempDir()
	generations := configtest.NewGenerations()
	generations[0].Keepers[0].OtherAddresses = []string{"127.0.0.10:1", "127.0.0.11:1"}
	assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, generations))
	assert.RequireNoError(t, AddNode(t.Context(), io.Discard, cfg, NodeOptions{Directory: parent + "/last", Address: "127.0.0.11:1"}))
	expectNodes(t, parent+"/last", 2, 0, generations[0].Keepers[0].ListAddresses()...)
	assert.ExpectError(t, AddNode(t.Context(), io.Discard, cfg, NodeOptions{Directory: parent + "/fourth", Address: "127.0.0.12:1"}), "the limit for a keeper")

	generations[0].Keepers[0].OtherAddresses = append(generations[0].Keepers[0].OtherAddresses, "127.0.0.12:1")
	assert.ExpectError(t, installed.WriteNetwork(cfg.Network, generations), "has 4 addresses")
	_, err := CreateCollector(CollectorOptions{Role: config.Keeper, Directory: parent + "/new", Addresses: generations[0].Keepers[0].ListAddresses()})
	assert.ExpectError(t, err, "1 to 3 nodes")
}
