package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// appendSuccessor gives every node of c a successor that starts in a minute.
func (c *cluster) appendSuccessor(change func(*network.Generation)) *network.Generation {
	previous := c.peers.Generations[0]
	successor := *previous
	successor.Start = c.now.Add(time.Minute).Unix()
	successor.Previous = previous.ComputeDigest()
	successor.Keepers = slices.Clone(previous.Keepers)
	change(&successor)
	c.peers.Generations = network.Generations{previous, &successor}
	for _, collector := range previous.ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	return &successor
}

func TestSuccessorsAddressAppliesFromItsStart(t *testing.T) {
	c := newCluster(t, 1)
	successor := c.appendSuccessor(func(g *network.Generation) { g.Keepers[1].Address = "moved" })
	c.startNode(successor.Keepers[1], 0, c.peers.BuildSettings(), nodetest.NewStore()).isDown = true
	for _, expected := range []string{"keeper-1/0", "moved"} {
		c.runFor(40 * time.Second)
		if actual := c.findNode("keeper-0/0").ListNodes(successor.Keepers[1].PublicKey)[0].Address; actual != expected {
			t.Errorf("the address at %s is %q, expected %q", c.now, actual, expected)
		}
	}
}

func TestIncomingCollectorIsUnreachableOnlyOnceARoundNeedsIt(t *testing.T) {
	c := newCluster(t, 1)
	key := protocoltest.NewKey("incoming")
	c.appendSuccessor(func(g *network.Generation) {
		g.Keepers = append(g.Keepers, network.Collector{Name: "incoming", Address: "incoming/0", PublicKey: key.Public()})
		g.Start = c.now.Add(3 * time.Minute).Unix()
	})
	observer := c.findNode("keeper-0/0")
	descriptor := c.peers.SignDescriptor(c.peers.DraftDescriptor(t, roundID+60))
	assert.RequireNoError(t, observer.Merge(&protocol.Evidence{Round: roundID + 60, Descriptor: &descriptor}))
	for _, expected := range []node.ProblemKind{node.ApprovalMissing, node.CollectorUnreachable} {
		c.runFor(40 * time.Second)
		if problems := slices.Concat(observer.listProblems(node.ApprovalMissing), observer.listProblems(node.CollectorUnreachable)); len(problems) != 1 || len(observer.listProblems(expected)) != 1 {
			t.Errorf("problems at %s are %q, expected one of kind %s", c.now, problems, expected)
		}
	}
}

func TestEveryCollectorNamesOneThatLacksTheSuccessor(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		c := newCluster(t, nodeCount)
		former := c.peers.BuildSettings()
		c.appendSuccessor(func(g *network.Generation) { g.Keepers = g.Keepers[:2] })
		for _, collector := range former.Generations[0].ListCollectors() {
			settings := c.peers.BuildSettings()
			if collector.Name == "keeper-1" {
				settings = former
			}
			for slot, address := range collector.ListAddresses() {
				started := c.startNode(collector.WithAddress(address), slot, settings, nodetest.NewStore())
				started.keeperStatus = started.BuildApprovalStatus()
			}
		}
		c.runFor(10 * time.Second)
		for _, n := range c.nodes {
			if problems := n.listProblems(node.ApprovalMissing); len(problems) != 1 || !strings.HasSuffix(problems[0], "lacks the approval of keeper-1.") {
				t.Errorf("%s has the problems %q, expected one that names keeper-1", n.address, problems)
			}
		}
	}
}

func TestEveryCollectorNamesAnIncomingOneThatLacksTheRosterInUse(t *testing.T) {
	c := newCluster(t, 1)
	key := protocoltest.NewKey("incoming")
	incoming := network.Collector{Name: "incoming", Address: "incoming/0", PublicKey: key.Public()}
	c.peers.Keys[key.Public()] = key
	c.appendSuccessor(func(g *network.Generation) { g.Keepers = append(g.Keepers, incoming) })
	settings := c.peers.BuildSettings()
	settings.Rosters = []node.Approved[*node.Roster]{{Digest: codec.Digest{1}, Content: settings.Rosters[0].Content}}
	c.startNode(incoming, 0, settings, nodetest.NewStore())
	for _, n := range c.nodes {
		n.keeperStatus = n.BuildApprovalStatus()
	}
	c.runFor(10 * time.Second)
	for _, n := range c.nodes {
		problems := n.GetHealth(func(*ledger.Entry, *node.RoundProgress) {}).Problems
		if !slices.ContainsFunc(problems, func(p node.Problem) bool {
			return p.Kind == node.ApprovalMissing && strings.Contains(p.Description, "approval of incoming")
		}) {
			t.Errorf("%s has the problems %v, expected one that names the incoming keeper", n.address, problems)
		}
	}
}

func addKeeperAddresses(g *network.Generation) {
	g.Keepers[1].OtherAddresses = []string{"keeper-1/1", "keeper-1/2"}
}

func (c *cluster) endorseSuccessor(g *network.Generation) {
	g.Endorsements = [][]byte{nil, nil, g.Endorse(c.peers.Keys[g.Keepers[1].PublicKey]), nil}
}

func (c *cluster) addEndorsedAddresses(g *network.Generation) {
	addKeeperAddresses(g)
	c.endorseSuccessor(g)
}

func TestWithdrawnSuccessorsAddressesDoNotApply(t *testing.T) {
	c := newCluster(t, 1)
	assert.RequireNoError(t, c.checkAddressesAfterWithdrawal(c.addEndorsedAddresses))
}

func TestWithdrawnUnendorsedAddressesDoNotApply(t *testing.T) {
	assert.RequireNoError(t, newCluster(t, 1).checkAddressesAfterWithdrawal(addKeeperAddresses))
}

func TestAddressesInAnEditedSuccessorApplyWithoutARound(t *testing.T) {
	c := newCluster(t, 1)
	edited := *c.appendSuccessor(c.endorseSuccessor)
	edited.Keepers = slices.Clone(edited.Keepers)
	addKeeperAddresses(&edited)
	settings := c.peers.BuildSettings()
	keeper := edited.Keepers[1]
	settings.Generations = network.Generations{settings.Generations[0], &edited}
	c.startNode(keeper, 0, settings, nodetest.NewStore())
	c.reportApprovals()
	c.runFor(70 * time.Second)
	if actual := c.findNode("tally/0").GetMembershipOf(keeper.PublicKey); actual == nil || !slices.Equal(actual.Addresses, keeper.ListAddresses()) {
		t.Errorf("the tally has the membership %v, expected the addresses %q", actual, keeper.ListAddresses())
	}
}

// reportApprovals makes each node answer polls with its approved files and generations.
func (c *cluster) reportApprovals() {
	for _, n := range c.nodes {
		n.keeperStatus = n.BuildApprovalStatus()
	}
}

func TestUnendorsedAddressesAreNotSignedWhileACollectorLacksTheSuccessor(t *testing.T) {
	for index := range 2 {
		c := newCluster(t, 1)
		assert.RequireNoError(t, c.checkAddressesAfterWithdrawal(addKeeperAddresses, c.peers.Generations[0].ListCollectors()[index]))
	}
}

func TestIncomingKeepersAddressesApplyOnlyWithTheSuccessor(t *testing.T) {
	c := newCluster(t, 1)
	key := protocoltest.NewKey("incoming")
	incoming := network.Collector{Name: "incoming", Address: "incoming/0", OtherAddresses: []string{"incoming/1", "incoming/2"}, PublicKey: key.Public()}
	c.peers.Keys[key.Public()] = key
	previous := c.peers.BuildSettings()
	successor := c.appendSuccessor(func(g *network.Generation) { g.Keepers = append(g.Keepers, incoming) })
	c.startNode(incoming, 0, c.peers.BuildSettings(), nodetest.NewStore())
	c.findNode("keeper-2/0").isDown = true
	for _, settings := range []*node.Settings{previous, c.peers.BuildSettings()} {
		c.startNode(successor.Tally, 0, settings, nodetest.NewStore())
		c.reportApprovals()
		c.runFor(10 * time.Second)
		if actual := c.findNode("tally/0").GetMembershipOf(key.Public()); (actual == nil) != (settings == previous) {
			t.Errorf("the tally has the membership %v while it has %d generations, expected one only with 2", actual, len(settings.Generations))
		}
	}
}

func TestWithdrawalDropsTheListedAddressesOfAnIncomingCollector(t *testing.T) {
	r := newReassignment(t)
	running := r.openCollector()
	r.install(running, r.successor)
	collectors := r.successor.Generations.GetLatest().ListCollectors()
	for _, collector := range collectors {
		membership := network.SignMembership(r.peers.Keys[collector.PublicKey], 0, []string{collector.Address, "b:1", "c:1"})
		running.HandleSync(&protocol.SyncRequest{Membership: &protocol.CollectorMembership{Collector: collector.PublicKey, Membership: membership}})
	}
	r.install(running, r.previous)
	for _, collector := range collectors {
		if actual, expected := running.GetMembershipOf(collector.PublicKey) != nil, r.previous.Generations[0].HasCollector(collector.PublicKey); actual != expected {
			t.Errorf("having a membership of %s is %t, expected %t", collector.Name, actual, expected)
		}
	}
}

// checkAddressesAfterWithdrawal withdraws a started successor, and returns an error for each node that keeps its addresses.
// lackingCollectors never install the successor.
func (c *cluster) checkAddressesAfterWithdrawal(change func(*network.Generation), lackingCollectors ...network.Collector) (violation error) {
	previous := c.peers.BuildSettings()
	keeper := c.peers.Generations[0].Keepers[1]
	c.appendSuccessor(change)
	for _, collector := range lackingCollectors {
		c.startNode(collector, 0, previous, nodetest.NewStore())
	}
	c.reportApprovals()
	c.runFor(70 * time.Second)
	for _, collector := range previous.Generations[0].ListCollectors() {
		c.startNode(collector, 0, previous, nodetest.NewStore())
		c.runFor(2 * time.Second)
	}
	for _, n := range c.nodes {
		if actual := keeper.WithMembership(n.GetMembershipOf(keeper.PublicKey)); !actual.Equal(keeper) {
			violation = errors.Join(violation, fmt.Errorf("%s uses the addresses %q, expected %q", n.address, actual.ListAddresses(), keeper.ListAddresses()))
		}
	}
	return violation
}

func TestSuccessorsAddressesAreSignedOnceItHasARound(t *testing.T) {
	c := newCluster(t, 1)
	keeper := c.appendSuccessor(c.addEndorsedAddresses).Keepers[1]
	c.runFor(70 * time.Second)
	c.publishRound(roundID + 60)
	if actual := c.findNode("tally/0").GetMembershipOf(keeper.PublicKey); actual == nil || !slices.Equal(actual.Addresses, keeper.ListAddresses()) {
		t.Errorf("the tally has the membership %v, expected the addresses %q", actual, keeper.ListAddresses())
	}
}

func TestUnfinishedEndorsementOfTheTallyIsAProblemAtEveryCollector(t *testing.T) {
	c := newCluster(t, 1)
	first := c.peers.Generations[0]
	pending := c.appendSuccessor(func(g *network.Generation) { g.Keepers = g.Keepers[:2] })
	c.peers.Generations = network.Generations{first}
	for _, collector := range first.ListCollectors() {
		settings := c.peers.BuildSettings()
		settings.PendingSuccessor = pending
		c.startNode(collector, 0, settings, nodetest.NewStore())
	}
	c.reportApprovals()
	c.runFor(10 * time.Second)
	for _, n := range c.nodes {
		problems := strings.Join(n.listProblems(node.ApprovalMissing), "\n")
		assert.ExpectText(t, problems, "lacks the approval of "+first.Tally.Name)
		if isReported := strings.Contains(problems, "is unfinished"); isReported != (n.address == first.Tally.Address) {
			t.Errorf("%s has the problems %q, expected an unfinished endorsement only at the tally", n.address, problems)
		}
	}
}

// An exported file has another address in generation 2, which voids its endorsements.
func TestNodeNoticesAnotherFormOfAnEarlierGeneration(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	var digests []codec.Digest
	for _, address := range []string{"endorsed", "exported"} {
		second, third := *peers.Generations[0], *peers.Generations[0]
		second.Start, second.Previous, second.Tally.Address = second.Start+1, second.ComputeDigest(), address
		third.Start, third.Previous = second.Start+1, second.ComputeDigest()
		settings := peers.BuildSettings()
		settings.Generations = network.Generations{peers.Generations[0], &second, &third}
		env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), settings, roundID.Time())
		digests = append(digests, ledger.Open(env).BuildApprovalStatus().Endorsements)
	}
	if digests[0] == digests[1] {
		t.Error("both nodes report the same endorsements, so neither fetches the other's")
	}
}
