package tally_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// newClusterWithReplicatedKeepers returns a tally at the end of the round, whose keepers have three nodes each.
func newClusterWithReplicatedKeepers(t *testing.T, nodeCount int) *cluster {
	c := newCluster(t, nodeCount)
	for index := range c.Generations[0].Keepers {
		keeper := &c.Generations[0].Keepers[index]
		keeper.OtherAddresses = []string{keeper.Name + "-1:7000", keeper.Name + "-2:7000"}
	}
	for slot := range c.nodes {
		c.startNode(slot, nodetest.NewStore())
	}
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	return c
}

// keeperAccess is what the nodes on the minority side of a partition reach of the keepers.
type keeperAccess int

const (
	allKeeperNodes keeperAccess = iota
	// oneKeeperNode and cutOffKeeperNodes reach only the minority. The latter also reach no sibling.
	oneKeeperNode
	cutOffKeeperNodes
	noKeeperNodes
)

// partitionNodes cuts the links between minoritySlots and the tally's other nodes. Relays reach all nodes.
func (c *cluster) partitionNodes(minoritySlots []int, access keeperAccess) {
	tally := c.Generations[0].Tally
	var minorityBits uint32
	for _, slot := range minoritySlots {
		minorityBits |= 1 << slot
	}
	// A node's calls are answered before the next node runs.
	isCallerInMinority := false
	for slot, n := range c.nodes {
		n.isPeerUnreachable = func(peer network.Collector) bool {
			isCallerInMinority = slices.Contains(minoritySlots, slot)
			if peer.PublicKey != tally.PublicKey {
				return isCallerInMinority && (access == noKeeperNodes || access != allKeeperNodes && !strings.HasSuffix(peer.Address, "-2:7000"))
			}
			return isCallerInMinority != slices.Contains(minoritySlots, slices.Index(tally.ListAddresses(), peer.Address))
		}
	}
	c.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isSync := answer.(*protocol.SyncResponse); isSync {
			slots := uint32(1)<<len(c.nodes) - 1
			if isCallerInMinority && access != allKeeperNodes {
				slots = minorityBits
				response.ReachesNoSibling = access == cutOffKeeperNodes
			}
			response.Keeper.ReachableTallyNodes = []protocol.TallyNodeSet{{Tally: tally.PublicKey, Slots: slots}}
		}
		return answer
	}
}

func TestMinorityOfAPartitionRefusesItsRelaysAtTheDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount     int
		minoritySlots []int
		access        keeperAccess
	}{
		"one node with the keepers":                     {3, []int{2}, allKeeperNodes},
		"one node with a node of each keeper":           {3, []int{2}, cutOffKeeperNodes},
		"one node with a connected node of each keeper": {3, []int{2}, oneKeeperNode},
		"two of five without the keepers":               {5, []int{3, 4}, noKeeperNodes},
		"a coordinator and the fourth of four":          {4, []int{2, 3}, allKeeperNodes},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithReplicatedKeepers(t, test.nodeCount)
			c.sendReports(allRelays)
			c.unresponsiveRelays = allRelays
			c.partitionNodes(test.minoritySlots, test.access)
			c.advanceTo(c.round.GetReportDeadline().Add(time.Second))
			for _, slot := range test.minoritySlots {
				nodetest.RequireRefusal(t, c.sendToNode(slot, 0, new(protocol.StatusRequest)), "majority of the tally's nodes")
			}
			c.getRoundStatus(0, 0)
			// Two of four nodes lack the majority of a shard.
			if test.nodeCount != 4 {
				c.unresponsiveRelays = 0
				c.requireTotal(allRelays)
			}
		})
	}
}

// Such a node would never show its relays another descriptor.
func TestMinorityWithoutWorkingKeepersRefusesItsRelaysAtAnyTime(t *testing.T) {
	for _, access := range []keeperAccess{cutOffKeeperNodes, noKeeperNodes} {
		c := newClusterWithReplicatedKeepers(t, 5)
		c.partitionNodes([]int{3, 4}, access)
		c.advanceTo(c.round.GetReportDeadline().Add(-2 * time.Second))
		nodetest.RequireRefusal(t, c.sendToNode(4, 0, new(protocol.StatusRequest)), "no majority of the keepers")
		c.getRoundStatus(0, 0)
	}
}

func TestLastNodeServesItsRelaysAfterTheDeadline(t *testing.T) {
	c := newClusterWithReplicatedKeepers(t, 3)
	c.stopNode(1)
	c.stopNode(2)
	c.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isSync := answer.(*protocol.SyncResponse); isSync {
			response.Keeper.ReachableTallyNodes = []protocol.TallyNodeSet{{Tally: c.Generations[0].Tally.PublicKey, Slots: 0b001}}
		}
		return answer
	}
	c.advanceTo(c.round.GetReportDeadline().Add(time.Second))
	c.getRoundStatus(0, 0)
}

// No node can dial all others, and a quorum needs the relays of every node. Only the last node has the notice of relay 7.
func TestConsentsAndConflictsPassThroughSiblings(t *testing.T) {
	for name, test := range map[string]struct {
		// cutLinks holds pairs of the slot that dials and the slot that it cannot reach.
		cutLinks [][2]int
		// relaySlots holds, by relay, the slot that gets its consent.
		relaySlots []int
	}{
		"three nodes": {[][2]int{{0, 2}, {1, 2}, {2, 0}}, []int{0, 0, 1, 1, 2, 2}},
		// Node 0 can close no shard that is on the nodes 2 and 3, and no node can show it the commitment.
		"four nodes": {[][2]int{{1, 0}, {2, 0}, {3, 0}, {0, 2}, {0, 3}}, []int{0, 0, 1, 1, 2, 3}},
		"five nodes": {[][2]int{{3, 1}, {3, 2}, {4, 0}, {4, 2}, {1, 3}, {2, 3}, {0, 4}, {2, 4}}, []int{0, 1, 2, 3, 4, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newReportingCluster(t, slices.Max(test.relaySlots)+1)
			c.sendReports(allRelays)
			c.unresponsiveRelays = allRelays
			addresses := c.Generations[0].Tally.ListAddresses()
			for slot, n := range c.nodes {
				n.isPeerUnreachable = func(peer network.Collector) bool {
					return slices.Contains(test.cutLinks, [2]int{slot, slices.Index(addresses, peer.Address)})
				}
			}
			c.advanceTo(c.round.GetReportDeadline().Add(2 * time.Second))
			c.sendToNode(len(c.nodes)-1, 7, &protocol.ConflictNotice{Round: roundID})
			c.runUntil(20*time.Second, func() bool {
				for relayIndex, slot := range test.relaySlots {
					c.consentAt(c.nodes[slot].tally, relayIndex)
				}
				return len(c.proposals) > 0
			})
			if disputed := c.requireTotal(allRelays).Proposal.Disputed; !slices.Equal(disputed, []int{7}) {
				t.Errorf("the result disputes %v, expected relay 7", disputed)
			}
		})
	}
}

// The round runs on node 0 of each collector alone. The nodes that were added since have not started.
func TestUnstartedNodesDoNotIsolateTheFirst(t *testing.T) {
	for _, addedAddresses := range [][]string{{"added-1:7000"}, {"added-1:7000", "added-2:7000"}} {
		c := newReportingCluster(t, 1)
		tally := c.Generations[0].Tally
		membership := network.SignMembership(c.GetTallyKey(), 1, append([]string{tally.Address}, addedAddresses...))
		c.nodes[0].isPeerUnreachable = func(peer network.Collector) bool { return slices.Contains(addedAddresses, peer.Address) }
		c.tamper = func(_ int, answer protocol.Message) protocol.Message {
			if response, isSync := answer.(*protocol.SyncResponse); isSync {
				response.ReachesNoSibling = true
				response.Memberships = []protocol.CollectorMembership{{Collector: tally.PublicKey, Membership: membership}}
			}
			return answer
		}
		c.advanceBy(3 * time.Second)
		if siblings := c.nodes[0].tally.GetLedger().ListNodes(tally.PublicKey); len(siblings) != len(addedAddresses) {
			t.Fatalf("node 0 has %d siblings, expected %d", len(siblings), len(addedAddresses))
		}
		c.getRoundStatus(0, 0)
		c.sendReports(allRelays)
		c.requireTotal(allRelays)
	}
}
