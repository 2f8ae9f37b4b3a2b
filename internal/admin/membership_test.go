package admin

import (
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestRestoredNodeReplacesNodesOfTheListInForce(t *testing.T) {
	// The version is that of a clock that was far ahead.
	const version = 1 << 50
	key := configtest.NewKey(0)
	inForce := network.SignMembership(key, version, []string{"127.0.0.1:0", "b:1", "c:1", "d:1", "e:1"})
	records := []protocol.CollectorMembership{{Collector: key.Public(), Membership: inForce}}
	for name, reveal := range map[string]func(*testing.T, *config.Config){
		"state directory": func(t *testing.T, cfg *config.Config) {
			writeStateFile(t, cfg, ledger.MembershipsName, records)
		},
		"other collector": func(t *testing.T, _ *config.Config) {
			other := configtest.NewNode(t, config.Keeper, 1)
			startNode(t, other, configtest.NewGenerations()[0].Keepers[0].Address)
			writeStateFile(t, other, ledger.MembershipsName, records)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := configtest.NewNode(t, config.Tally, 0)
			directory := t.TempDir() + "/new"
			configtest.WriteMembership(t, cfg, network.SignMembership(key, 1, inForce.Addresses[:3]))
			reveal(t, cfg)
			assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, cfg, 1, NodeOptions{Directory: directory, Address: "new:1"}))
			expectNodes(t, directory, 1, version+1, "127.0.0.1:0", "new:1", "c:1", "d:1", "e:1")
		})
	}
}

func TestOneOfConcurrentAdditionsSucceeds(t *testing.T) {
	const commandCount = 8
	cfg := configtest.NewNode(t, config.Keeper, 1)
	parent := t.TempDir()
	errs := make(chan error)
	for index := range commandCount {
		go func() {
			errs <- AddNode(t.Context(), io.Discard, cfg, NodeOptions{Directory: fmt.Sprint(parent, "/", index), Address: fmt.Sprintf("host-%d:1", index)})
		}()
	}
	successCount := 0
	for range commandCount {
		if <-errs == nil {
			successCount++
		}
	}
	if successCount != 1 {
		t.Errorf("%d commands have added node 1, expected 1", successCount)
	}
}

func TestAnswerOfAnotherSlotIsNoRunningNode(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	parent := t.TempDir()
	startNode(t, cfg, "alias:1")
	assert.RequireNoError(t, AddNode(t.Context(), io.Discard, cfg, NodeOptions{Directory: parent + "/mistyped", Address: "alias:1"}))
	assert.ExpectError(t, AddNode(t.Context(), io.Discard, cfg, NodeOptions{Directory: parent + "/third", Address: "third:1"}), "do not answer, or have another node_index")
	assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, cfg, 1, NodeOptions{Directory: parent + "/second", Address: "second:1"}))
	second, err := config.Load(parent + "/second/" + config.FileName)
	assert.RequireNoError(t, err)
	assert.ExpectError(t, ReplaceNode(t.Context(), io.Discard, second, 0, NodeOptions{Directory: parent + "/first", Address: "second:1"}), "listed twice")
}

func TestCommandsRefuseAnAddressThatNoHostCanReach(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	directory := t.TempDir() + "/new"
	for _, address := range []string{"0.0.0.0:7300", "[::]:7300", ":7300", "127.0.0.1:0", " host:7300", "host\xa0:7300", "host\u00a0:7300"} {
		_, err := CreateCollector(CollectorOptions{Role: config.Keeper, Directory: directory, Addresses: []string{address}})
		assert.ExpectError(t, err, "address")
		assert.ExpectError(t, AddNode(t.Context(), io.Discard, cfg, NodeOptions{Directory: directory, Address: address}), "address")
		entries := []config.Entry{newTallyEntry(0), newKeeperEntry("keeper-a", 1), newKeeperEntry("keeper-b", 2)}
		entries[2].Address = address
		assert.ExpectError(t, CreateNetwork(io.Discard, directory, "test", entries), "address")
	}
	assert.RequireNoError(t, config.ValidateNewAddresses("a-1.example.org:7300", "[2001:db8::1]:7300", "[fe80::1%eth0]:1", "192.0.2.1:65535"))
}

// Whoever has one node's disk can sign the record that the tally reports here.
func TestKeeperSignsNoAddressThatOnlyAnotherCollectorReports(t *testing.T) {
	const reportedVersion = 1 << 50
	key := configtest.NewKey(1)
	ownAddress := configtest.NewGenerations()[0].Keepers[0].Address
	setUp := func(t *testing.T, reportedAddresses ...string) (cfg *config.Config, directory string) {
		cfg = configtest.NewNode(t, config.Keeper, 1)
		configtest.WriteMembership(t, cfg, network.SignMembership(key, 1, []string{ownAddress, "b:1", "c:1"}))
		tally := configtest.NewNode(t, config.Tally, 0)
		startNode(t, tally, configtest.NewGenerations()[0].Tally.Address)
		reported := network.SignMembership(key, reportedVersion, reportedAddresses)
		writeStateFile(t, tally, ledger.MembershipsName, []protocol.CollectorMembership{{Collector: key.Public(), Membership: reported}})
		return cfg, t.TempDir() + "/new"
	}
	t.Run("other slot", func(t *testing.T) {
		cfg, directory := setUp(t, ownAddress, "b:1", "foreign:1")
		assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, cfg, 1, NodeOptions{Directory: directory, Address: "new:1"}))
		expectNodes(t, directory, 1, reportedVersion+2, ownAddress, "new:1", "c:1")
	})
	t.Run("default address", func(t *testing.T) {
		cfg, directory := setUp(t, "foreign:1", "foreign:2", "foreign:3")
		assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, cfg, 1, NodeOptions{Directory: directory}))
		expectNodes(t, directory, 1, reportedVersion+1, ownAddress, "b:1", "c:1")
	})
	t.Run("equal addresses", func(t *testing.T) {
		cfg, directory := setUp(t, ownAddress, "b:1", "c:1")
		assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, cfg, 1, NodeOptions{Directory: directory, Address: "new:1"}))
		expectNodes(t, directory, 1, reportedVersion+1, ownAddress, "new:1", "c:1")
	})
	t.Run("running node", func(t *testing.T) {
		cfg, directory := setUp(t, ownAddress, "b:1", "foreign:1")
		foreign := configtest.NewNode(t, config.Keeper, 1)
		foreign.NodeIndex = 2
		startNode(t, foreign, "foreign:1")
		err := ReplaceNode(t.Context(), io.Discard, cfg, 1, NodeOptions{Directory: directory, Address: "new:1"})
		assert.ExpectError(t, err, "node 2 runs at foreign:1")
		if version := readMembershipVersion(t, cfg); version != 1 {
			t.Errorf("the installed membership has version %d, expected 1", version)
		}
	})
}

func TestKeeperWhoseFilesPrecedeTheGrowthSignsOnlyTheSiblingsThatItsOperatorNames(t *testing.T) {
	const reportedVersion = 1 << 50
	key := configtest.NewKey(1)
	ownAddress := configtest.NewGenerations()[0].Keepers[0].Address
	cfg := configtest.NewNode(t, config.Keeper, 1)
	tally := configtest.NewNode(t, config.Tally, 0)
	startNode(t, tally, configtest.NewGenerations()[0].Tally.Address)
	reported := network.SignMembership(key, reportedVersion, []string{ownAddress, "b:1", "foreign:1"})
	writeStateFile(t, tally, ledger.MembershipsName, []protocol.CollectorMembership{{Collector: key.Public(), Membership: reported}})
	isForced := false
	moveNode := func(cfg *config.Config, siblingAddresses ...string) error {
		return MoveNode(t.Context(), io.Discard, cfg, NodeOptions{Address: "new:1", SiblingAddresses: siblingAddresses, IsForced: isForced})
	}

	options := NodeOptions{Directory: t.TempDir() + "/new", Address: "new:1"}
	assert.ExpectError(t, AddNode(t.Context(), io.Discard, cfg, options), "restore it with --sibling")
	assert.ExpectError(t, ReplaceNode(t.Context(), io.Discard, cfg, 1, options), "restore it with --sibling")
	assert.ExpectError(t, moveNode(cfg), "restore it with --sibling")
	assert.ExpectError(t, moveNode(cfg, "b:1"), "restore it with --sibling")
	assert.ExpectError(t, moveNode(cfg, "b:1", "c:1", "d:1"), "at most 2")
	assert.ExpectError(t, moveNode(cfg, "b:1", "c:1"), "other collectors list foreign:1")
	isForced = true
	assert.ExpectError(t, moveNode(cfg, "b:1", "b:1"), "listed twice")
	assert.ExpectError(t, moveNode(cfg, "b:1", "0.0.0.0:1"), "address")
	assert.ExpectError(t, moveNode(cfg, "c:1", "b:1"), "makes b:1 node 2, but other collectors list it as node 1")
	assert.ExpectError(t, moveNode(tally, "b:1", "c:1"), "backup of a keeper")

	assert.RequireNoError(t, moveNode(cfg, "b:1", "c:1"))
	expectNodes(t, filepath.Dir(cfg.Path), 0, reportedVersion+2, "new:1", "b:1", "c:1")
	assert.ExpectError(t, moveNode(cfg, "b:1", "c:1"), "fewer than 3 nodes")
}
