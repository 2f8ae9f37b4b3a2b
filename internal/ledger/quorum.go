package ledger

import (
	"errors"
	"slices"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
)

// getGeneration returns the generation in force.
func (l *Ledger) getGeneration() *network.Generation { return l.GetChain().At(l.env.Now().Unix()) }

// getReadQuorum returns so many collectors that one of them holds each published result: the tally and a majority of
// keepers hold it.
func getReadQuorum(generation *network.Generation) int {
	return len(generation.Keepers) - generation.GetMajority() + 1
}

// hasReadQuorum reports whether isMatch holds for enough nodes of a read quorum of the other collectors of generation.
func (l *Ledger) hasReadQuorum(generation *network.Generation, isMatch func(*peer) bool) bool {
	matchCount := 0
	for _, collector := range generation.ListCollectors() {
		if l.hasEnoughNodes(collector.PublicKey, isMatch) {
			matchCount++
		}
	}
	return matchCount >= getReadQuorum(generation)
}

func (l *Ledger) isCurrent(p *peer) bool { return p.isCurrent(l.env.Now(), l.computeTiming()) }

// isInEveryQuorum reports whether rounds need this collector, and it cannot act without this node or a sibling for
// which isMatch holds.
func (l *Ledger) isInEveryQuorum(isMatch func(*peer) bool) bool {
	key := l.env.Key.Public()
	siblings := l.peersByCollector[key]
	usableCount := network.CountUsableNodes(len(siblings) + 1)
	otherCount := 0
	for _, p := range siblings {
		if p.Slot < usableCount && !isMatch(p) {
			// Node 0 finishes alone the rounds from before the collector was replicated.
			if p.Slot == 0 {
				return false
			}
			otherCount++
		}
	}
	return otherCount < min(usableCount, 2) && l.getGeneration().HasCollector(key)
}

// listReplicaSiblings returns the other nodes of this collector, if it has enough for replication.
func (l *Ledger) listReplicaSiblings() []*peer {
	if siblings := l.peersByCollector[l.env.Key.Public()]; network.CountUsableNodes(len(siblings)+1) > 1 {
		return siblings
	}
	return nil
}

func (p *peer) hasFetchedBacklog() bool { return p.isCaughtUp(0) }

// hasCaughtUpWithGeneration reports whether the ledger has caught up, since it was opened, with every collector of
// generation. If this collector is replicated, that includes one of its other nodes.
func (l *Ledger) hasCaughtUpWithGeneration(generation *network.Generation) bool {
	for _, collector := range generation.ListCollectors() {
		if collector.PublicKey != l.env.Key.Public() && !l.hasCaughtUpWith(collector.PublicKey, 0) {
			return false
		}
	}
	siblings := l.listReplicaSiblings()
	return len(siblings) == 0 || slices.ContainsFunc(siblings, (*peer).hasFetchedBacklog)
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
