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

// listHistoryGaps returns the chain's indices, in ascending order, of the generations that have ended by the Unix time now, and whose
// rounds only departed collectors may have: none stayed in the successor, and the ledger was opened without a round before that.
// Fetched rounds do not count, since a peer that does not claim the history may have only some.
func (l *Ledger) listHistoryGaps(chain network.Chain, now int64) (indices []int) {
	for index, successor := range chain[1:] {
		hasStayed := func(collector network.Collector) bool { return successor.HasCollector(collector.PublicKey) }
		hasEarlierRound := l.firstStoredID != 0 && int64(l.firstStoredID) < successor.Start
		if successor.Start <= now && !hasEarlierRound && !slices.ContainsFunc(chain[index].ListCollectors(), hasStayed) {
			indices = append(indices, index)
		}
	}
	return indices
}

// awaitsPreviousGeneration reports whether the ledger is fetching rounds of earlier generations, or has a history gap that no
// collector of that generation or a later one has supplied. The node then keeps polling them, denies no round before its
// generation, and lists no rounds. Otherwise it does not wait for departed collectors, since they normally stop for good.
func (l *Ledger) awaitsPreviousGeneration() bool {
	chain, now := l.GetChain(), l.env.Now().Unix()
	generation := chain.At(now)
	if !l.lacksHistory || generation == chain[0] {
		return false
	}
	if gaps := l.listHistoryGaps(chain, now); len(gaps) > 0 {
		suppliers := chain[slices.Max(gaps):]
		return !slices.ContainsFunc(l.peers, func(p *peer) bool { return p.hasSuppliedHistory() && hasCollector(suppliers, p.PublicKey) })
	}
	return !slices.ContainsFunc(l.peers, (*peer).hasSuppliedHistory) && slices.ContainsFunc(l.peers, func(p *peer) bool {
		isMissing := func(id protocol.RoundID) bool {
			entry := l.findEntry(id)
			return int64(id) < generation.Start && (entry == nil || p.inventories[id].HasResult() && !entry.IsPublished())
		}
		return p.hasHistory || slices.ContainsFunc(p.pending, isMissing)
	})
}

// isAwaitingPreviousGeneration is awaitsPreviousGeneration for callers that do not hold mutex.
func (l *Ledger) isAwaitingPreviousGeneration() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.awaitsPreviousGeneration()
}
