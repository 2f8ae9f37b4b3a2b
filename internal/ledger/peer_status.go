package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// PeerStatus is what this node has last heard from another node, or from a collector as a whole.
type PeerStatus struct {
	// Collector has the node's address as its only one.
	network.Collector
	Slot   int
	Keeper protocol.KeeperStatus
	// RequestSequence is the ledger's latest change when it asked for Keeper.
	RequestSequence uint64
	// LastContact is when the latest answer arrived, and ReachableSince when the current run of answers began.
	LastContact, ReachableSince time.Time
	// ClockOffset is a lower bound of how far the peer's wall clock is ahead of this node's, or if negative behind.
	ClockOffset time.Duration
	// IsCutOff is that of the latest answer. A node that cannot open connections still answers.
	IsReachable, IsCutOff bool
	LastError             error
}

func (p *peer) getStatus(now time.Time, timing Timing) PeerStatus {
	status := p.PeerStatus
	status.IsReachable, status.LastError = p.isReachable(now, timing), p.sync.LastError
	return status
}

// ListNodes returns the status of each node of the collector with the given key in the order of slots, without this node.
func (l *Ledger) ListNodes(key identity.PublicKey) []PeerStatus { return l.appendNodes(nil, key) }

func (l *Ledger) appendNodes(nodes []PeerStatus, key identity.PublicKey) []PeerStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, timing := l.env.Now(), l.computeTiming()
	nodes = slices.Grow(nodes, len(l.peersByCollector[key]))
	for _, p := range l.peersByCollector[key] {
		nodes = append(nodes, p.getStatus(now, timing))
	}
	return nodes
}

// GetPeerStatus returns the status of another collector, which is reachable if any of its nodes is. A keeper approves
// what a majority of its nodes do, and holds the round keys that any reachable one lists, unless that one is cut off
// from the siblings that it needs. RequestSequence and
// Keeper.IsSettled are those of the reachable node that was asked last among the settled ones.
func (l *Ledger) GetPeerStatus(key identity.PublicKey) PeerStatus {
	// The tally calls this for every keeper and round in each Step, so the usual number of nodes stays on the stack.
	nodes := l.appendNodes(make([]PeerStatus, 0, network.ReplicaCount), key)
	if len(nodes) == 0 {
		return PeerStatus{}
	} else if len(nodes) == 1 {
		return nodes[0]
	}
	whole := PeerStatus{Collector: nodes[0].Collector, LastError: nodes[0].LastError}
	for _, status := range nodes {
		if status.LastContact.After(whole.LastContact) {
			whole.LastContact = status.LastContact
		}
		if !status.IsReachable {
			continue
		}
		if !whole.IsReachable || status.ReachableSince.Before(whole.ReachableSince) {
			whole.IsReachable, whole.ReachableSince, whole.LastError = true, status.ReachableSince, nil
		}
		if status.Keeper.IsSettled || !status.IsCutOff {
			whole.Keeper.RoundKeys = append(whole.Keeper.RoundKeys, status.Keeper.RoundKeys...)
		}
		if status.Keeper.IsSettled {
			whole.Keeper.IsSettled, whole.RequestSequence = true, max(whole.RequestSequence, status.RequestSequence)
		}
	}
	nodes = nodes[:network.CountUsableNodes(len(nodes))]
	whole.Keeper.Measurements = listApprovedByMajority(nodes, func(status protocol.KeeperStatus) []codec.Digest { return status.Measurements })
	whole.Keeper.Rosters = listApprovedByMajority(nodes, func(status protocol.KeeperStatus) []codec.Digest { return status.Rosters })
	whole.Keeper.Generations = listApprovedByMajority(nodes, func(status protocol.KeeperStatus) []codec.Digest { return status.Generations })
	return whole
}

func listApprovedByMajority(nodes []PeerStatus, listApproved func(protocol.KeeperStatus) []codec.Digest) (approved []codec.Digest) {
	counts := map[codec.Digest]int{}
	for _, status := range nodes {
		digests := listApproved(status.Keeper)
		for index, digest := range digests {
			if slices.Index(digests, digest) != index {
				continue
			}
			if counts[digest]++; counts[digest] == node.ComputeMajority(len(nodes)) {
				approved = append(approved, digest)
			}
		}
	}
	return approved
}

// listFailingNodes returns the nodes of a collector whose latest poll has failed at or after since, and whether the
// collector cannot work without them. A minority may fail. After a pause of this node, that poll can be old.
func (l *Ledger) listFailingNodes(key identity.PublicKey, since time.Time) (failing []*peer, isDown bool) {
	nodeCount := len(l.peersByCollector[key])
	if key == l.env.Key.Public() {
		nodeCount++
	}
	usableCount, failingUsableCount := network.CountUsableNodes(nodeCount), 0
	for _, p := range l.peersByCollector[key] {
		if p.sync.LastError != nil && !p.failedAt.Before(since) {
			failing = append(failing, p)
			if p.Slot < usableCount {
				failingUsableCount++
			}
		}
	}
	return failing, usableCount-failingUsableCount < node.ComputeMajority(usableCount)
}

// ListDownCollectors returns the names of the other collectors of generation that have too few nodes that answer, or
// that reach each other.
func (l *Ledger) ListDownCollectors(generation *network.Generation) (names []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, collector := range generation.ListCollectors() {
		if failing, isDown := l.listFailingNodes(collector.PublicKey, time.Time{}); (isDown && len(failing) > 0 || l.isPartitioned(collector)) && collector.PublicKey != l.env.Key.Public() {
			names = append(names, collector.Name)
		}
	}
	return names
}

// GetPeerInventory returns the latest inventory of a round from the node of a collector that Request would ask first.
func (l *Ledger) GetPeerInventory(key identity.PublicKey, id protocol.RoundID) protocol.Inventory {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var inventory protocol.Inventory
	if p := l.choosePeer(key, nil); p != nil {
		inventory = p.inventories[id]
	}
	inventory.Times.ID = id
	return inventory
}

// SetPeerInventory records an inventory that the collector with the given key has sent in the answer to a Request.
func (l *Ledger) SetPeerInventory(key identity.PublicKey, inventory protocol.Inventory) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if p := l.choosePeer(key, nil); p != nil {
		p.inventories[inventory.Times.ID] = inventory
	}
}
