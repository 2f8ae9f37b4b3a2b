package ledger

import (
	"errors"
	"slices"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// getGeneration returns the generation in force.
func (l *Ledger) getGeneration() *network.Generation {
	return l.GetGenerations().FindByRoundStart(l.env.Now().Unix())
}

// getReadQuorum returns so many collectors that one of them holds each published result: the tally and a majority of
// keepers hold it.
func getReadQuorum(generation *network.Generation) int {
	return len(generation.Keepers) - generation.GetMajority() + 1
}

// countNodeQuorums returns the number of collectors, apart from this one, and of those of which enough nodes satisfy isMatch.
func (l *Ledger) countNodeQuorums(collectors []network.Collector, isMatch func(*peer) bool) (totalCount, matchCount int) {
	for _, collector := range collectors {
		if collector.PublicKey == l.key {
			continue
		}
		totalCount++
		if nodes, minCount := l.listUsableNodes(collector.PublicKey); countPeers(nodes, isMatch) >= minCount {
			matchCount++
		}
	}
	return totalCount, matchCount
}

func countPeers(peers []*peer, isMatch func(*peer) bool) (matchCount int) {
	for _, p := range peers {
		if isMatch(p) {
			matchCount++
		}
	}
	return matchCount
}

// listUsableNodes returns the usable nodes of another collector, and how many speak for it: a majority, since any
// minority can miss what the others do.
func (l *Ledger) listUsableNodes(key identity.PublicKey) (nodes []*peer, minCount int) {
	nodes = l.peersByCollector[key]
	nodes = nodes[:min(len(nodes), network.CountUsableNodes(len(nodes)))]
	return nodes, node.ComputeMajority(len(nodes))
}

// hasReadQuorum reports whether isMatch holds for enough nodes of a read quorum of the other collectors of generation.
func (l *Ledger) hasReadQuorum(generation *network.Generation, isMatch func(*peer) bool) bool {
	_, matchCount := l.countNodeQuorums(generation.ListCollectors(), isMatch)
	return matchCount >= getReadQuorum(generation)
}

// hasCaughtUpWithKeepers reports whether a majority of the other keepers of generation satisfy peer.isCaughtUp.
func (l *Ledger) hasCaughtUpWithKeepers(generation *network.Generation, after protocol.RoundID) bool {
	totalCount, matchCount := l.countNodeQuorums(generation.Keepers, func(p *peer) bool { return p.isCaughtUp(after) })
	return matchCount >= node.ComputeMajority(totalCount)
}

// IsCaughtUp reports whether the ledger has fetched, since it was opened, what a majority of the other keepers
// hold of the given round and of later ones. Until then, this collector may have forgotten its own signatures.
// It is false while the keeper has unconfirmed addresses.
func (l *Ledger) IsCaughtUp(id protocol.RoundID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	generation := l.GetGenerations().FindByRoundStart(int64(id))
	// Without any round the tally would schedule as in a new network, earlier than the keepers' key deadlines allow.
	if len(l.entries) == 0 && generation.Tally.PublicKey == l.key {
		id = 0
	}
	return l.hasCaughtUpWithKeepers(generation, id) && l.findUnconfirmedAddresses() == nil
}

// HasHistoryAfter reports whether the ledger has fetched, since it was opened, the rounds after the given one from the tally and a
// majority of the other keepers, of any generation that can still describe a round.
func (l *Ledger) HasHistoryAfter(id protocol.RoundID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	generations := l.GetGenerations()
	unended := generations[slices.Index(generations, generations.FindByRoundStart(l.env.Now().Unix())):]
	// A peer that lacks the history counts only once the ledger has fetched that from others, or from every collector. Those
	// of a successor suffice, since its first round is described before its start, without a collector that it replaces.
	hasFetchedHistory := l.hasFetchedHistory() || slices.ContainsFunc(unended[1:], func(successor *network.Generation) bool {
		return successor.HasCollector(l.key) && l.hasCaughtUpWithGeneration(successor)
	})
	return hasFetchedHistory && slices.ContainsFunc(unended, func(generation *network.Generation) bool {
		tallyKey := generation.Tally.PublicKey
		hasTally := tallyKey == l.key || slices.ContainsFunc(l.peersByCollector[tallyKey], func(p *peer) bool { return p.isCaughtUp(id) })
		return hasTally && l.hasCaughtUpWithKeepers(generation, id)
	})
}

func (l *Ledger) isCurrent(p *peer) bool { return p.isCurrent(l.env.Now(), l.computeTiming()) }

// isInEveryQuorum reports whether rounds need this collector, and it cannot act without this node or a sibling for
// which isMatch holds.
func (l *Ledger) isInEveryQuorum(isMatch func(*peer) bool) bool {
	usableCount := network.CountUsableNodes(len(l.listSiblings()) + 1)
	isMissing := func(p *peer) bool { return p.Slot < usableCount && !isMatch(p) }
	// Node 0 finishes alone the rounds from before the collector was replicated.
	lacksFirstNode := slices.ContainsFunc(l.listSiblings(), func(p *peer) bool { return p.Slot == 0 && isMissing(p) })
	return !lacksFirstNode && countPeers(l.listSiblings(), isMissing) < min(usableCount, 2) && l.getGeneration().HasCollector(l.key)
}

// listSiblings returns the other nodes of this collector.
func (l *Ledger) listSiblings() []*peer { return l.peersByCollector[l.key] }

// listReplicaSiblings returns the other nodes of this collector, if it has enough for replication.
func (l *Ledger) listReplicaSiblings() []*peer {
	if siblings := l.listSiblings(); network.CountUsableNodes(len(siblings)+1) > 1 {
		return siblings
	}
	return nil
}

func (p *peer) hasFetchedBacklog() bool { return p.isCaughtUp(0) }

// hasCaughtUpWithGeneration reports whether the ledger has caught up, since it was opened, with every collector of
// generation. If this collector is replicated, that includes enough of its other nodes for a majority.
func (l *Ledger) hasCaughtUpWithGeneration(generation *network.Generation) bool {
	totalCount, matchCount := l.countNodeQuorums(generation.ListCollectors(), (*peer).hasFetchedBacklog)
	siblings := l.listReplicaSiblings()
	return matchCount == totalCount && 1+countPeers(siblings, (*peer).hasFetchedBacklog) >= node.ComputeMajority(1+len(siblings))
}

// hasFetchedHistory reports whether the ledger has caught up, since it was opened, with a read quorum. While a period of the
// generation in force is not searched, it needs every collector.
func (l *Ledger) hasFetchedHistory() bool {
	generation := l.getGeneration()
	if l.listUnsearchedPeriods().Overlaps(generation.Start, l.env.Now().Unix()) {
		return l.hasCaughtUpWithGeneration(generation)
	}
	return l.hasReadQuorum(generation, (*peer).hasFetchedBacklog)
}

// isReadable reports whether a round that the ledger lacks has no descriptor. The ledger must have caught up since
// it was opened, because it may have lost its copy. It must also stay current, unless no round starts without it.
func (l *Ledger) isReadable() bool {
	isCurrent := l.isInEveryQuorum(l.isCurrent) || l.hasReadQuorum(l.getGeneration(), l.isCurrent)
	return isCurrent && l.hasFetchedHistory() && !l.mayBeSuperseded()
}

// IsReadable is isReadable for other packages.
func (l *Ledger) IsReadable() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isReadable()
}

// lacksSuccessor reports whether a generation that this node has not installed is in force at other collectors. It then
// cannot verify their rounds.
func (l *Ledger) lacksSuccessor() bool {
	return l.hasReadQuorum(l.getGeneration(), func(p *peer) bool { return p.hasUnknownGeneration })
}

// mayBeSuperseded reports whether other collectors may run rounds in a generation that this node lacks. They name that in
// their answers, unless their network file has never listed this collector.
func (l *Ledger) mayBeSuperseded() bool {
	return l.hasReadQuorum(l.getGeneration(), func(p *peer) bool {
		return p.hasUnknownGeneration || errors.Is(p.sync.LastError, node.ErrKeyNotListed)
	})
}

// LacksSuccessor is lacksSuccessor for other packages.
func (l *Ledger) LacksSuccessor() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lacksSuccessor()
}
