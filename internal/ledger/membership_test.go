package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (n *clusterNode) listAddresses(collector network.Collector) (addresses []string) {
	for _, status := range n.ListNodes(collector.PublicKey) {
		addresses = append(addresses, status.Address)
	}
	return addresses
}

func TestReplacementMakesItselfKnown(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(time.Second)
	keeper := c.peers.Generations[0].Keepers[1]
	settings := c.peers.BuildSettings()
	expected := []string{"keeper-1/0", "new/1", "keeper-1/2"}
	settings.Memberships = network.Memberships{network.SignMembership(c.peers.GetKeeperKey(1), 1, expected)}
	replacement := c.startNode(keeper.WithAddress("new/1"), 1, settings, nodetest.NewStore())
	c.runFor(2 * time.Second)
	if actual := c.findNode("keeper-1/0").listAddresses(keeper); slices.Contains(actual, "new/1") {
		t.Errorf("a keeper's node polls %q, although no node of it has installed that record", actual)
	}
	// node replace also installs the record at the node beside which it runs.
	c.startNode(keeper.WithAddress("keeper-1/0"), 0, settings, c.findNode("keeper-1/0").store)
	c.runFor(2 * time.Second)
	c.requireHolder(replacement, c.findNode("keeper-1/1"))
	old := c.findNode("tally/2")
	restarted := c.startNode(c.peers.Generations[0].Tally.WithAddress(old.address), 2, old.settings, old.store)
	if actual := restarted.listAddresses(keeper); !slices.Equal(actual, expected) {
		t.Errorf("a restarted node polls %q, expected %q", actual, expected)
	}
	if !c.findNode("keeper-1/1").IsReplaced() || c.findNode("keeper-1/0").IsReplaced() || replacement.IsReplaced() {
		t.Error("IsReplaced does not hold for exactly the former node of slot 1")
	}
}

func TestForgedOrOlderMembershipIsIgnored(t *testing.T) {
	c := newCluster(t, 1)
	tally := c.nodes[0]
	keeper := c.peers.Generations[0].Keepers[0]
	for _, membership := range []*network.Membership{
		network.SignMembership(c.peers.GetKeeperKey(0), 2, []string{"current/0"}),
		network.SignMembership(c.peers.GetKeeperKey(0), 1, []string{"older/0"}),
		network.SignMembership(c.peers.GetKeeperKey(1), 3, []string{"forged/0"}),
		network.SignMembership(c.peers.GetKeeperKey(0), 4, nil),
		nil,
	} {
		tally.HandleSync(&protocol.SyncRequest{Membership: &protocol.CollectorMembership{Collector: keeper.PublicKey, Membership: membership}})
	}
	c.runFor(0)
	if actual := tally.listAddresses(keeper); !slices.Equal(actual, []string{"current/0"}) {
		t.Errorf("the tally polls %q, expected current/0", actual)
	}
}

func TestSiblingsFetchADescriptorWithoutWaitingForAPoll(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(time.Second)
	assert.RequireNoError(t, c.findNode("tally/1").Merge(&protocol.Evidence{Round: roundID, Descriptor: &c.peers.BuildRound(t, roundID).Signed}))
	c.runFor(0)
	if c.findNode("tally/0").Get(roundID) == nil || c.findNode("tally/2").Get(roundID) == nil {
		t.Error("a sibling lacks the descriptor")
	}
}

func TestCatchUpNeedsTwoNodesOfAKeeper(t *testing.T) {
	c := newCluster(t, 3)
	for _, address := range []string{"keeper-0/0", "keeper-1/0", "keeper-1/1", "keeper-2/0", "keeper-2/2"} {
		c.findNode(address).isDown = true
	}
	c.runFor(time.Second)
	if c.nodes[0].IsCaughtUp(roundID) {
		t.Fatal("the tally has caught up with one node of keeper-1 and of keeper-2")
	}
	c.findNode("keeper-1/0").isDown = false
	c.runFor(2 * time.Second)
	if !c.nodes[0].IsCaughtUp(roundID) {
		t.Fatal("the tally has not caught up with two nodes of two keepers")
	}
}

func TestHealthTellsLostRedundancyFromAnOutage(t *testing.T) {
	c := newCluster(t, 3)
	requireCounts := func(address string, redundancyCount, outageCount int) {
		t.Helper()
		redundancy := c.findNode(address).listProblems(node.RedundancyLost)
		outages := c.findNode(address).listProblems(node.CollectorUnreachable)
		if len(redundancy) != redundancyCount || len(outages) != outageCount {
			t.Errorf("%s reports %q and %q, expected %d and %d problems", address, redundancy, outages, redundancyCount, outageCount)
		}
	}
	c.findNode("keeper-0/2").isDown = true
	c.runFor(time.Second)
	requireCounts("keeper-0/0", 1, 0)
	requireCounts("tally/1", 1, 0)
	requireCounts("keeper-1/0", 0, 0)
	c.findNode("keeper-0/1").isDown = true
	c.runFor(2 * time.Second)
	requireCounts("keeper-0/0", 0, 1)
	requireCounts("keeper-1/0", 0, 1)
}

func TestKeeperApprovesByMajorityAndHoldsAnyKey(t *testing.T) {
	c := newCluster(t, 3)
	first, second := codec.Digest{1}, codec.Digest{2}
	c.findNode("keeper-0/0").keeperStatus = protocol.KeeperStatus{Rosters: []codec.Digest{first, second, second}}
	c.findNode("keeper-0/2").keeperStatus = protocol.KeeperStatus{Rosters: []codec.Digest{first}, RoundKeys: []codec.Digest{second}, IsKeyListComplete: true}
	c.runFor(0)
	status := c.nodes[0].GetPeerStatus(c.peers.Generations[0].Keepers[0].PublicKey)
	if !slices.Equal(status.Rosters, []codec.Digest{first}) || !slices.Equal(status.RoundKeys, []codec.Digest{second}) || !status.IsKeyListComplete {
		t.Errorf("status is %+v, expected one roster and one settled round key", status)
	}
}

// Whoever has one node's disk has signed the record, and has sent it to the tally.
func TestNodeWhoseFilesPrecedeTheGrowthAdoptsNoForeignAddress(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(time.Second)
	keeper := c.peers.Generations[0].Keepers[1]
	foreign := network.SignMembership(c.peers.GetKeeperKey(1), 1, []string{"keeper-1/0", "keeper-1/1", "foreign/2"})
	c.nodes[0].HandleSync(&protocol.SyncRequest{Membership: &protocol.CollectorMembership{Collector: keeper.PublicKey, Membership: foreign}})
	c.runFor(3 * time.Second)
	if actual := c.findNode("keeper-1/1").listAddresses(keeper); slices.Contains(actual, "foreign/2") {
		t.Fatalf("node 1 polls %q before the restore", actual)
	}

	generation := *c.peers.Generations[0]
	generation.Keepers = slices.Clone(generation.Keepers)
	generation.Keepers[1].OtherAddresses = nil
	settings := c.peers.BuildSettings()
	settings.Generations = network.Generations{&generation}
	restored := c.startNode(keeper.WithAddress("keeper-1/0"), 0, settings, nodetest.NewStore())
	requireNoAdoption := func() {
		t.Helper()
		c.runFor(5 * time.Second)
		for _, address := range keeper.ListAddresses() {
			if actual := c.findNode(address).listAddresses(keeper); slices.Contains(actual, "foreign/2") {
				t.Fatalf("%s polls %q", address, actual)
			}
		}
	}
	requireNoAdoption()
	if problems := restored.listProblems(node.SettingsInvalid); restored.IsCaughtUp(roundID) || len(problems) != 1 || !strings.Contains(problems[0], "foreign/2") {
		t.Errorf("IsCaughtUp is %t and the problems are %q, expected false and the reported addresses", restored.IsCaughtUp(roundID), problems)
	}

	// restore --sibling installs this record.
	settings.Memberships = network.Memberships{network.SignMembership(c.peers.GetKeeperKey(1), 2, keeper.ListAddresses())}
	restored = c.startNode(keeper.WithAddress("keeper-1/0"), 0, settings, nodetest.NewStore())
	requireNoAdoption()
	if !restored.IsCaughtUp(roundID) {
		t.Error("IsCaughtUp is false after the installation of the siblings' addresses")
	}
}

func TestFormerNodesOfAResumedKeeperSayThatTheyAreReplaced(t *testing.T) {
	c := newCluster(t, 3)
	keeper := c.peers.Generations[0].Keepers[1]
	resumed := network.SignMembership(c.peers.GetKeeperKey(1), 1, []string{"new/0", "new/1", "new/2"})
	c.nodes[0].HandleSync(&protocol.SyncRequest{Membership: &protocol.CollectorMembership{Collector: keeper.PublicKey, Membership: resumed}})
	c.runFor(3 * time.Second)
	for _, address := range keeper.ListAddresses() {
		former := c.findNode(address)
		if problems := former.listProblems(node.SettingsInvalid); len(problems) != 1 || !strings.Contains(problems[0], "replaced") || former.IsReplaced() {
			t.Errorf("%s has the problems %q, expected one on its replacement, which it does not adopt", address, problems)
		}
	}
}

func TestSingleKeeperNodeDetectsItsReplacementWithoutAdoptingTheRecord(t *testing.T) {
	c := newCluster(t, 1)
	keeper := c.peers.Generations[0].Keepers[1]
	moved := network.SignMembership(c.peers.GetKeeperKey(1), 1, []string{"new/0"})
	c.nodes[0].HandleSync(&protocol.SyncRequest{Membership: &protocol.CollectorMembership{Collector: keeper.PublicKey, Membership: moved}})
	c.runFor(3 * time.Second)
	former := c.findNode("keeper-1/0")
	if records := former.ListMembershipsOf(keeper.PublicKey); !former.IsReplaced() || len(records) > 0 {
		t.Errorf("IsReplaced is %t and the node forwards %d records, expected true and 0", former.IsReplaced(), len(records))
	}
}

// The second of two nodes can learn of a third from other collectors before its sibling answers.
func TestUnconfirmedAddressesAreAProblemOnlyAfterTheSyncTimeout(t *testing.T) {
	c := newCluster(t, 3)
	keeper := c.peers.Generations[0].Keepers[1]
	generation := *c.peers.Generations[0]
	generation.Keepers = slices.Clone(generation.Keepers)
	generation.Keepers[1].OtherAddresses = keeper.OtherAddresses[:1]
	settings := c.peers.BuildSettings()
	settings.Generations = network.Generations{&generation}
	c.startNode(keeper.WithAddress("keeper-1/0"), 0, settings, nodetest.NewStore())
	second := c.startNode(keeper.WithAddress("keeper-1/1"), 1, settings, nodetest.NewStore())

	grown := network.SignMembership(c.peers.GetKeeperKey(1), 1, keeper.ListAddresses())
	c.nodes[0].HandleSync(&protocol.SyncRequest{Membership: &protocol.CollectorMembership{Collector: keeper.PublicKey, Membership: grown}})
	c.runFor(second.GetTiming().SyncTimeout / 2)
	if problems := second.listProblems(node.SettingsInvalid); second.IsCaughtUp(roundID) || len(problems) != 0 {
		t.Errorf("IsCaughtUp is %t and the problems are %q, expected false and none", second.IsCaughtUp(roundID), problems)
	}
	c.runFor(second.GetTiming().SyncTimeout)
	if problems := second.listProblems(node.SettingsInvalid); len(problems) != 1 {
		t.Errorf("the problems are %q, expected the reported addresses", problems)
	}
}

func TestReportedAddressesAreNoProblemOnceTheyAreOnTheDisk(t *testing.T) {
	c := newCluster(t, 3)
	keeper, key := c.peers.Generations[0].Keepers[1], c.peers.GetKeeperKey(1)
	generation := *c.peers.Generations[0]
	generation.Keepers = slices.Clone(generation.Keepers)
	generation.Keepers[1].OtherAddresses = nil
	settings := c.peers.BuildSettings()
	settings.Generations = network.Generations{&generation}
	var installed network.Memberships
	settings.LoadMemberships = func() (network.Memberships, error) { return installed, nil }
	first := c.startNode(keeper.WithAddress("keeper-1/0"), 0, settings, nodetest.NewStore())

	reported := network.SignMembership(key, 2, keeper.ListAddresses()[:2])
	first.HandleSync(&protocol.SyncRequest{Membership: &protocol.CollectorMembership{Collector: keeper.PublicKey, Membership: reported}})
	for _, step := range []struct {
		installed    network.Memberships
		problemCount int
	}{
		{nil, 1},
		{network.Memberships{network.SignMembership(key, 1, keeper.ListAddresses()[:1])}, 1},
		{network.Memberships{reported}, 0},
		{network.Memberships{network.SignMembership(key, 3, keeper.ListAddresses())}, 0},
	} {
		installed = step.installed
		if problems := first.listProblems(node.SettingsInvalid); len(problems) != step.problemCount {
			t.Errorf("with the records %+v on the disk the problems are %q, expected %d", installed, problems, step.problemCount)
		}
	}
}
