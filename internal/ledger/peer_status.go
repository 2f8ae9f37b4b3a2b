package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// PeerStatus is what this node has last heard from another node.
type PeerStatus struct {
	// Collector has the node's address as its only one.
	network.Collector
	Slot int
	// RunID identifies the process of a sibling that has last answered, or is 0.
	RunID uint64
	// Incarnation changes with the process of any node that has last answered.
	Incarnation uint64
	Keeper      protocol.KeeperStatus
	// Shortfalls is that of the latest protocol.SyncResponse.
	Shortfalls map[string]string
	// Audits is that of a sibling's latest protocol.SyncResponse.
	Audits protocol.AuditInventory
	// RequestSequence is the ledger's latest change when it asked for Keeper.
	RequestSequence uint64
	// LastContact is when the latest answer arrived, and ReachableSince when the current run of answers began.
	LastContact, ReachableSince time.Time
	// ClockOffset is a lower bound of how far the peer's wall clock is ahead of this node's, or if negative behind.
	ClockOffset time.Duration
	// QueueDelay is how much longer the recent polls have taken than the fastest of the last few.
	QueueDelay time.Duration
	// ReachesNoSibling is that of the latest answer. A node that cannot open connections still answers.
	IsReachable, ReachesNoSibling bool
	LastError                     error
	// LinkBusyAt is when the node last put off a fetch, because it was transferring something more urgent.
	LinkBusyAt time.Time
}

// ListNodes returns the status of each node of the collector with the given key in the order of slots, without this node.
func (l *Ledger) ListNodes(key identity.PublicKey) []PeerStatus { return l.appendNodes(nil, key) }

func (l *Ledger) appendNodes(nodes []PeerStatus, key identity.PublicKey) []PeerStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.env.Now()
	timing := l.computeTiming()
	nodes = slices.Grow(nodes, len(l.peersByCollector[key]))
	for _, p := range l.peersByCollector[key] {
		status := p.PeerStatus
		status.IsReachable = p.isReachable(now, timing)
		status.LastError = p.sync.LastError
		status.RunID = p.holder.run.ID
		status.Incarnation = p.cursor.Incarnation
		nodes = append(nodes, status)
	}
	return nodes
}

// CollectorStatus is what this node has last heard from another collector as a whole. It has only those fields of
// PeerStatus and protocol.KeeperStatus that GetPeerStatus combines over the nodes.
type CollectorStatus struct {
	LastContact time.Time
	// IsReachable is set if any node is, and IsWorking if such a node is not cut off from siblings that it needs.
	IsReachable, IsWorking bool
	LastError              error
	// A collector approves what a majority of its nodes do.
	Measurements, Rosters, Generations []codec.Digest
	// RoundKeys has those that any reachable node lists, unless that one is cut off from the siblings that it needs.
	RoundKeys []codec.Digest
	// IsKeyListComplete is set if a reachable node sets it, unless the polls of a majority have yet to succeed or fail.
	// RequestSequence is the least of the nodes in RoundKeys. One node can lack a key that the other two hold.
	IsKeyListComplete bool
	RequestSequence   uint64
}

// FindReachableSince returns the earliest PeerStatus.ReachableSince of the reachable nodes of another collector, and whether there is
// one. The tally needs that for every keeper and round in each Step, so it allocates nothing.
func (l *Ledger) FindReachableSince(key identity.PublicKey) (since time.Time, isReachable bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.env.Now()
	timing := l.computeTiming()
	for _, p := range l.peersByCollector[key] {
		if p.isReachable(now, timing) && (!isReachable || p.ReachableSince.Before(since)) {
			since = p.ReachableSince
			isReachable = true
		}
	}
	return since, isReachable
}

// IsReachable reports whether any node of another collector is.
func (l *Ledger) IsReachable(key identity.PublicKey) bool {
	_, isReachable := l.FindReachableSince(key)
	return isReachable
}

// GetPeerStatus returns the status of another collector.
func (l *Ledger) GetPeerStatus(key identity.PublicKey) CollectorStatus {
	// The tally calls this for every keeper and round in each Step, so the usual number of nodes stays on the stack.
	nodes := l.appendNodes(make([]PeerStatus, 0, network.ReplicaCount), key)
	if len(nodes) == 0 {
		return CollectorStatus{}
	}
	whole := CollectorStatus{LastError: nodes[0].LastError}
	pendingCount := 0
	listingCount := 0
	for _, status := range nodes {
		if status.LastContact.After(whole.LastContact) {
			whole.LastContact = status.LastContact
		}
		if !status.IsReachable {
			if status.LastError == nil {
				pendingCount++
			}
			continue
		}
		whole.IsReachable = true
		whole.LastError = nil
		whole.IsWorking = whole.IsWorking || !status.ReachesNoSibling || status.Slot == 0 && len(nodes) < network.ReplicaCount
		if status.Keeper.IsKeyListComplete || !status.ReachesNoSibling {
			whole.RoundKeys = append(whole.RoundKeys, status.Keeper.RoundKeys...)
			if listingCount++; listingCount == 1 || status.RequestSequence < whole.RequestSequence {
				whole.RequestSequence = status.RequestSequence
			}
		}
		whole.IsKeyListComplete = whole.IsKeyListComplete || status.Keeper.IsKeyListComplete
	}
	whole.IsKeyListComplete = whole.IsKeyListComplete && pendingCount < node.ComputeMajority(len(nodes))
	nodes = nodes[:network.CountUsableNodes(len(nodes))]
	whole.Measurements = listApprovedByMajority(nodes, func(status protocol.KeeperStatus) []codec.Digest { return status.Measurements })
	whole.Rosters = listApprovedByMajority(nodes, func(status protocol.KeeperStatus) []codec.Digest { return status.Rosters })
	whole.Generations = listApprovedByMajority(nodes, func(status protocol.KeeperStatus) []codec.Digest { return status.Generations })
	return whole
}

// ListReachableTallyNodes returns a keeper's KeeperStatus.ReachableTallyNodes.
func (l *Ledger) ListReachableTallyNodes() (sets []protocol.TallyNodeSet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, generation := range l.peerGenerations {
		set := protocol.TallyNodeSet{Tally: generation.Tally.PublicKey}
		for _, p := range l.listReachableNodes(set.Tally) {
			set.Slots |= 1 << p.Slot
		}
		if set.Slots != 0 && !slices.Contains(sets, set) {
			sets = append(sets, set)
		}
	}
	return sets
}

// GetReachedTallySlots returns one bit per node of generation's tally that answers a reachable node of one of its keepers.
// isComplete is set if every usable node of some keeper is reachable, so that the tally's other nodes can finish no round.
func (l *Ledger) GetReachedTallySlots(generation *network.Generation) (slots uint32, isComplete bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, keeper := range generation.Keepers {
		usable, _ := l.listUsableNodes(keeper.PublicKey)
		reachable := l.listReachableNodes(keeper.PublicKey)
		isComplete = isComplete || len(usable) > 0 && countPeers(reachable, func(p *peer) bool { return p.Slot < len(usable) }) == len(usable)
		for _, p := range reachable {
			for _, set := range p.Keeper.ReachableTallyNodes {
				if set.Tally == generation.Tally.PublicKey {
					slots |= set.Slots
				}
			}
		}
	}
	return slots, isComplete
}

func listApprovedByMajority(nodes []PeerStatus, listApproved func(protocol.KeeperStatus) []codec.Digest) (approved []codec.Digest) {
	if len(nodes) == 1 {
		return listApproved(nodes[0].Keeper)
	}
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
	if key == l.key {
		nodeCount++
	}
	for _, p := range l.peersByCollector[key] {
		if p.sync.LastError != nil && !p.failedAt.Before(since) {
			failing = append(failing, p)
		}
	}
	return failing, lacksMajority(network.CountUsableNodes(nodeCount), failing)
}

// lacksMajority reports whether the first nodeCount slots of a collector have no majority without the failing nodes.
func lacksMajority(nodeCount int, failing []*peer) bool {
	return nodeCount-countPeers(failing, func(p *peer) bool { return p.Slot < nodeCount }) < node.ComputeMajority(nodeCount)
}

// ListDownCollectors returns the names of the other collectors of generation that have too few nodes that answer, or
// that reach each other.
func (l *Ledger) ListDownCollectors(generation *network.Generation) (names []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, collector := range generation.ListCollectors() {
		failing, isDown := l.listFailingNodes(collector.PublicKey, time.Time{})
		isFailing := isDown && len(failing) > 0
		if collector.PublicKey != l.key && (isFailing || l.isPartitioned(collector)) {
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
		inventory = cmp.Or(p.answeredInventories[id], p.inventories[id])
	}
	inventory.Times.ID = id
	return inventory
}

// HasSiblingWithProposal reports whether a sibling has announced a proposal of round id. Nobody fetches one that has no vote.
func (l *Ledger) HasSiblingWithProposal(id protocol.RoundID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.listSiblings(), func(p *peer) bool { return p.inventories[id].HasProposal() })
}

// SetPeerInventory records an inventory that the collector with the given key has sent in the answer to a Request. Only
// GetPeerInventory returns it.
func (l *Ledger) SetPeerInventory(key identity.PublicKey, inventory protocol.Inventory) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if p := l.choosePeer(key, nil); p != nil {
		p.answeredInventories[inventory.Times.ID] = inventory
	}
}
