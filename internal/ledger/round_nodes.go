package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A collector with enough running nodes may still be unable to finish a round, which depends on the nodes that hold
// its keys and registers. The functions in this file require mutex.

// lacksRoundNodes reports whether too many of the nodes with which a collector runs a round, which may be fewer than it has
// now, have failed their latest poll at or after since.
func (l *Ledger) lacksRoundNodes(entry *Entry, collector network.Collector, since time.Time) bool {
	failing, _ := l.listFailingNodes(collector.PublicKey, since)
	if entry.Round == nil || len(failing) == 0 {
		return false
	}
	if collector.PublicKey == entry.Network.Tally.PublicKey {
		return lacksMajority(max(entry.Round.TallyNodeCount, 1), failing)
	}
	// A keeper that the network file lists as replicated lacks its announcement after a loss of state, which shows nothing of the round.
	first, _ := l.findFirstSplitRound(collector)
	listed := entry.Network.Keepers[entry.Network.FindKeeper(collector.PublicKey)]
	isUnknown := first == 0 && len(listed.ListAddresses()) >= network.ReplicaCount
	return !isUnknown && l.mayRunOnFirstNode(entry, collector) && lacksMajority(1, failing)
}

// mayRunOnFirstNode reports whether a keeper has answered, and has not announced that it splits the key of the round of entry.
func (l *Ledger) mayRunOnFirstNode(entry *Entry, keeper network.Collector) bool {
	first, hasAnswer := l.findFirstSplitRound(keeper)
	return hasAnswer && (first == 0 || entry.ID < first)
}

// findFirstSplitRound returns the earliest KeeperStatus.FirstSplitRound of a keeper's other nodes, or 0, and whether
// any of them has answered.
func (l *Ledger) findFirstSplitRound(collector network.Collector) (first protocol.RoundID, hasAnswer bool) {
	for _, p := range l.peersByCollector[collector.PublicKey] {
		hasAnswer = hasAnswer || !p.LastContact.IsZero()
		if announced := p.Keeper.FirstSplitRound; announced != 0 && (first == 0 || announced < first) {
			first = announced
		}
	}
	return first, hasAnswer
}

// lacksAnnouncement reports whether node 0 of a keeper fails before its other nodes have heard from it. They then create no key.
func (l *Ledger) lacksAnnouncement(collector network.Collector, failing []*peer, now time.Time) bool {
	first, hasAnswer := l.findFirstSplitRound(collector)
	return hasAnswer && first == 0 && l.GetGenerations().FindByRoundStart(now.Unix()).FindKeeper(collector.PublicKey) >= 0 &&
		slices.ContainsFunc(failing, func(p *peer) bool { return p.Slot == 0 })
}

// isBlocked reports whether every other node of a keeper that answers lists a round in KeeperStatus.BlockedRounds.
func (l *Ledger) isBlocked(entry *Entry, collector network.Collector) bool {
	reachable := l.listReachableNodes(collector.PublicKey)
	return len(reachable) > 0 && !slices.ContainsFunc(reachable, func(p *peer) bool { return !slices.Contains(p.Keeper.BlockedRounds, entry.ID) })
}

// isPartitioned reports whether another collector is replicated, and every node of it that answers reaches no sibling.
func (l *Ledger) isPartitioned(collector network.Collector) bool {
	peers := l.peersByCollector[collector.PublicKey]
	isOtherReplicated := len(peers) >= network.ReplicaCount && collector.PublicKey != l.key
	reachesSibling := func(p *peer) bool { return p.sync.LastError == nil && !p.ReachesNoSibling }
	return isOtherReplicated && !slices.ContainsFunc(peers, reachesSibling) && len(l.listReachableNodes(collector.PublicKey)) > 0
}

// findStalledRound returns the first unexpired round that a collector cannot finish with the nodes that answer.
func (l *Ledger) findStalledRound(collector network.Collector, now time.Time) (_ protocol.Times, found bool) {
	for _, entry := range l.open {
		isNeeded := entry.NeedsMasks() && now.Before(entry.Times.GetExpiryTime()) && entry.Network.HasCollector(collector.PublicKey)
		if isNeeded && (l.lacksRoundNodes(entry, collector, time.Time{}) || l.isBlocked(entry, collector)) {
			return entry.Times, true
		}
	}
	return protocol.Times{}, false
}
