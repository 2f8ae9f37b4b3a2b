package workload

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/network"
)

// Topology holds the numbers of collectors and of their nodes.
type Topology struct {
	KeeperCount     int `toml:"keepers"`
	TallyNodeCount  int `toml:"tally_nodes"`
	KeeperNodeCount int `toml:"keeper_nodes"`
}

// Node is one node of a collector. Collector 0 is the tally, and collector 1+I is keeper I.
type Node struct {
	Collector, Index int
}

// GetRole returns Tally or Keeper.
func (n Node) GetRole() Target {
	if n.Collector == 0 {
		return Tally
	}
	return Keeper
}

// GetCollectorName returns the name of the node's collector in the network file.
func (n Node) GetCollectorName() string {
	if n.Collector == 0 {
		return string(Tally)
	}
	return fmt.Sprintf("keeper-%d", n.Collector-1)
}

// GetName returns the name of the node's directory and log.
func (n Node) GetName() string {
	if n.Index == 0 {
		return n.GetCollectorName()
	}
	return fmt.Sprintf("%s-node-%d", n.GetCollectorName(), n.Index)
}

// CountNodes returns the number of nodes of a collector with the given role.
func (t Topology) CountNodes(role Target) int {
	if role == Tally {
		return t.TallyNodeCount
	}
	return t.KeeperNodeCount
}

// ListNodes returns the tally's nodes, followed by those of each keeper.
func (t Topology) ListNodes() (nodes []Node) {
	for collector := range 1 + t.KeeperCount {
		for index := range t.CountNodes(Node{Collector: collector}.GetRole()) {
			nodes = append(nodes, Node{collector, index})
		}
	}
	return nodes
}

// FindHost returns the index of the machine that runs node. Nodes take machines in the order of ListNodes, and wrap around.
func (t Topology) FindHost(node Node, hostCount int) int {
	if node.Collector == 0 {
		return node.Index % hostCount
	}
	return (t.TallyNodeCount + (node.Collector-1)*t.KeeperNodeCount + node.Index) % hostCount
}

// CheckNodeCount returns the predicate of an error unless a collector with the given role can have nodeCount nodes.
func CheckNodeCount(role Target, nodeCount int) error {
	switch {
	case nodeCount == 1, nodeCount == network.ReplicaCount:
	case role == Keeper:
		return fmt.Errorf("is %d, expected 1 or %d", nodeCount, network.ReplicaCount)
	case nodeCount < network.ReplicaCount || nodeCount > network.MaxTallyNodeCount:
		return fmt.Errorf("is %d, expected 1, or %d to %d", nodeCount, network.ReplicaCount, network.MaxTallyNodeCount)
	}
	return nil
}

// ListShare returns the collector nodes and the relay groups of one machine. Relays run on the machines without a
// collector node, or on all machines if there is none.
func (p *Plan) ListShare(hostIndex, hostCount int) (nodes []Node, groups [][]int) {
	allNodes := p.Network.ListNodes()
	for _, node := range allNodes {
		if p.Network.FindHost(node, hostCount) == hostIndex {
			nodes = append(nodes, node)
		}
	}
	firstRelayHost := 0
	if hostCount > len(allNodes) {
		firstRelayHost = len(allNodes)
	}
	for groupIndex, group := range p.Groups {
		if firstRelayHost+groupIndex%(hostCount-firstRelayHost) == hostIndex {
			groups = append(groups, group)
		}
	}
	return nodes, groups
}
