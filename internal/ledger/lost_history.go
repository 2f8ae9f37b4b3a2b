package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A node with a new or restored state directory is no evidence that a round does not exist, until it has fetched the
// earlier rounds. See journal/bugs/peer-without-history-ends-catch-up.md.

// updateLacksHistory requires mutex. Without files in use it stores nothing, and the next start checks again.
func (l *Ledger) updateLacksHistory() {
	isDepartedSupplier := func(p *peer) bool {
		return p.hasSuppliedHistory() && !l.GetChain().At(l.departedSearchStart).HasCollector(p.PublicKey)
	}
	if l.departedSearchStart != 0 && slices.ContainsFunc(l.peers, isDepartedSupplier) {
		l.departedSearchStart = 0
	}
	if l.lacksHistory && l.hasFetchedHistory() && !l.lacksSuccessor() && !l.awaitsPreviousGeneration() {
		if !l.hasHistoryQuorum() {
			l.departedSearchStart = l.GetChain().At(l.env.Now().Unix()).Start
		}
		if l.lacksHistory = false; l.measurementInUse.Content != nil {
			l.saveFilesInUse()
		}
	}
}

// HasHistory is false while a new or restored node may lack a result that another collector has.
func (l *Ledger) HasHistory() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hasHistory()
}

func (l *Ledger) hasHistory() bool { return !l.lacksHistory || l.hasFetchedHistory() }

// hasFetchedHistory reports whether the ledger has caught up, since it was opened, with a read quorum of collectors that
// have the history. A new network has none, so it otherwise needs every collector of the present generation.
func (l *Ledger) hasFetchedHistory() bool {
	return l.hasHistoryQuorum() || l.hasCaughtUpWithGeneration(l.GetChain().At(l.env.Now().Unix()))
}

func (l *Ledger) hasHistoryQuorum() bool {
	return l.hasReadQuorum(func(key identity.PublicKey) bool { return l.hasEnoughNodes(key, (*peer).hasSuppliedHistory) })
}

// hasCaughtUpWithGeneration reports whether the ledger has caught up with every collector of generation. While it lacks the
// history, that includes a sibling, and any node of another generation that answers.
func (l *Ledger) hasCaughtUpWithGeneration(generation *network.Generation) bool {
	ownKey := l.env.Key.Public()
	isAwaitedCollector := func(collector network.Collector) bool {
		if collector.PublicKey != ownKey {
			return !l.hasCaughtUpWith(collector.PublicKey, 0)
		}
		siblings := l.peersByCollector[ownKey]
		return l.lacksHistory && network.CountUsableNodes(len(siblings)+1) > 1 && !slices.ContainsFunc(siblings, func(p *peer) bool { return p.isCaughtUp(0) })
	}
	isAwaitedPeer := func(p *peer) bool {
		return p.PublicKey != ownKey && !generation.HasCollector(p.PublicKey) && !p.isCaughtUp(0) && p.sync.LastError == nil
	}
	return !slices.ContainsFunc(generation.ListCollectors(), isAwaitedCollector) && (!l.lacksHistory || !slices.ContainsFunc(l.peers, isAwaitedPeer))
}

func (p *peer) hasSuppliedHistory() bool { return p.hasHistory && len(p.historyBacklog) == 0 }

// awaitsPreviousGeneration reports whether only collectors that have left can have the earlier rounds: none of theirs has
// stayed, and the ledger was opened without such a round or is fetching them. The node then keeps polling them, denies no
// round before its generation, and lists no rounds. Otherwise it does not wait for them, since they normally stop for good.
func (l *Ledger) awaitsPreviousGeneration() bool {
	chain := l.GetChain()
	generation := chain.At(l.env.Now().Unix())
	if !l.lacksHistory || generation == chain[0] || slices.ContainsFunc(l.peers, (*peer).hasSuppliedHistory) {
		return false
	}
	isFetching := slices.ContainsFunc(l.peers, func(p *peer) bool {
		isMissing := func(id protocol.RoundID) bool {
			entry := l.findEntry(id)
			return int64(id) < generation.Start && (entry == nil || p.inventories[id].HasResult() && !entry.IsPublished())
		}
		return p.hasHistory || slices.ContainsFunc(p.pending, isMissing)
	})
	return isFetching || l.findFirstDisjointSuccessor(chain, generation.Start) != nil
}

// findFirstDisjointSuccessor returns the first generation of chain, up to the Unix time maxStart, that has kept no collector
// of its predecessor, or nil. It disregards one if the ledger was opened with a round from before its start.
func (l *Ledger) findFirstDisjointSuccessor(chain network.Chain, maxStart int64) *network.Generation {
	for index, successor := range chain[1:] {
		hasStayed := func(collector network.Collector) bool { return successor.HasCollector(collector.PublicKey) }
		// Rounds from a peer that does not claim the history may be only those that it has fetched so far.
		hasEarlierRound := l.firstStoredID != 0 && int64(l.firstStoredID) < successor.Start
		if successor.Start <= maxStart && !hasEarlierRound && !slices.ContainsFunc(chain[index].ListCollectors(), hasStayed) {
			return successor
		}
	}
	return nil
}

// isAwaitingPreviousGeneration is awaitsPreviousGeneration for callers that do not hold mutex.
func (l *Ledger) isAwaitingPreviousGeneration() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.awaitsPreviousGeneration()
}
