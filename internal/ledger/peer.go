package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// peer is the state of the exchange with one other node, which may be a sibling: a node of this collector.
type peer struct {
	PeerStatus
	sync     node.Retry
	nextSync time.Time
	// isSyncRequested makes the next poll follow the running one at once.
	// lacksAnnouncement makes it ask the peer, a sibling, to poll in return.
	isSyncRequested, lacksAnnouncement bool
	cursor                             protocol.SyncCursor
	inventories                        map[protocol.RoundID]protocol.Inventory
	// pending lists, in ascending order, the rounds for which the peer may hold evidence that the ledger lacks.
	pending []protocol.RoundID
	// backlog is the part of pending that stems from the peer's first answer. It is valid once isSynced is set.
	backlog  []protocol.RoundID
	isSynced bool
	// pollNumber is that of the latest request. fetchedAnswer is the latest answer after which nothing was pending.
	pollNumber                  uint64
	latestAnswer, fetchedAnswer pollAnswer
	// unfetched has the periods of the announced rounds for which the peer has sent no valid evidence.
	unfetched protocol.Ranges
	// pendingSince has the time at which each round of pending was announced, or zero if the peer was unreachable before.
	pendingSince map[protocol.RoundID]time.Time
	// isWithholding and hasUnknownGeneration are from the latest answer.
	isWithholding        bool
	hasUnknownGeneration bool
	fetches              [maxFetchesPerPeer]fetch

	samples  clock.Peer
	failedAt time.Time
	// avoidedUntil is the uptime until which Request prefers the collector's other nodes.
	avoidedUntil time.Duration
	// awaitedUntil is the uptime until which Request waits longer for this node, having given up a request to it.
	awaitedUntil time.Duration
	// holder is used for siblings only.
	holder slotHolder
}

// maxFetchesPerPeer lets the transfer of one result overlap with the verification and the writes of others.
const maxFetchesPerPeer = 3

// fetch is a slot for one FetchRequest at a time.
type fetch struct {
	node.Retry
	// round is valid while the request is running.
	round protocol.RoundID
	// isAbandoned is set if the request has gone to an earlier process of the peer. It then delays no other fetch.
	isAbandoned bool
}

func (p *peer) isFetching(id protocol.RoundID) bool {
	return slices.ContainsFunc(p.fetches[:], func(f fetch) bool { return f.IsRunning() && !f.isAbandoned && f.round == id })
}

func (p *peer) isResponsive() bool {
	return p.sync.LastError == nil && p.fetches[0].LastError == nil
}

func (p *peer) isPollOverdue(now time.Time) bool {
	return p.sync.IsRunning() && now.Sub(p.nextSync) >= hedgeDelay
}

func (p *peer) restartSync() {
	p.cursor, p.isSyncRequested, p.isSynced = protocol.SyncCursor{}, true, false
	p.latestAnswer = pollAnswer{}
	p.fetchedAnswer = pollAnswer{}
}

func (p *peer) isPending(id protocol.RoundID) bool {
	_, isFound := slices.BinarySearch(p.pending, id)
	return isFound
}

func (p *peer) removePending(id protocol.RoundID) {
	delete(p.pendingSince, id)
	for _, ids := range []*[]protocol.RoundID{&p.pending, &p.backlog} {
		if index, found := slices.BinarySearch(*ids, id); found {
			*ids = slices.Delete(*ids, index, index+1)
		}
	}
}

// isCaughtUp reports whether the ledger has fetched what the peer held, at first contact, of the rounds that
// end after the given time.
func (p *peer) isCaughtUp(after protocol.RoundID) bool {
	return p.isSynced && p.isFetchedAfter(p.backlog, after)
}

// isFetchedAfter reports whether no round of backlog ends after the given time.
func (p *peer) isFetchedAfter(backlog []protocol.RoundID, after protocol.RoundID) bool {
	return len(backlog) == 0 || p.inventories[backlog[len(backlog)-1]].Times.End <= int64(after)
}

func (p *peer) isReachable(now time.Time, timing Timing) bool {
	return !p.LastContact.IsZero() && p.sync.LastError == nil && now.Sub(p.LastContact).Abs() <= timing.SyncTimeout
}

// isCurrent reports whether the peer answers, and the ledger has stored all that the peer held one SyncTimeout ago.
func (p *peer) isCurrent(now time.Time, timing Timing) bool {
	for _, announcedAt := range p.pendingSince {
		if now.Sub(announcedAt).Abs() > timing.SyncTimeout {
			return false
		}
	}
	return p.isReachable(now, timing) && !p.isWithholding
}

// updatePeers makes the peers every other node of the active generations' collectors, and of this one. A node at a new
// address is a new peer.
func (l *Ledger) updatePeers(now time.Time) {
	generations := l.listActiveGenerations(now)
	settings := l.env.GetSettings()
	if generation := l.GetChain().At(now.Unix()); settings != l.peerSettings || generation != l.peerGeneration {
		l.peerSettings = settings
		l.peerGeneration = generation
		l.arePeersCurrent = false
		l.adoptInstalledMembership()
	}
	if l.arePeersCurrent && slices.Equal(generations, l.peerGenerations) {
		return
	}
	keys := []identity.PublicKey{l.env.Key.Public()}
	for _, generation := range slices.Backward(generations) {
		for _, collector := range generation.ListCollectors() {
			if !slices.Contains(keys, collector.PublicKey) {
				keys = append(keys, collector.PublicKey)
			}
		}
	}
	previous := l.peersByCollector
	l.peerKeys = keys
	l.peers, l.peersByCollector, l.peerGenerations, l.arePeersCurrent = nil, map[identity.PublicKey][]*peer{}, generations, true
	for _, key := range keys {
		for slot, endpoint := range l.listEndpoints(key) {
			if key == keys[0] && slot == l.env.NodeIndex {
				continue
			}
			p := &peer{inventories: map[protocol.RoundID]protocol.Inventory{}, pendingSince: map[protocol.RoundID]time.Time{}}
			if index := slices.IndexFunc(previous[key], func(known *peer) bool { return known.Slot == slot && known.Address == endpoint.Address }); index >= 0 {
				p = previous[key][index]
			}
			p.Collector, p.Slot = endpoint, slot
			l.peers, l.peersByCollector[key] = append(l.peers, p), append(l.peersByCollector[key], p)
		}
	}
	l.updateClock()
}

// hasCaughtUpWith reports whether the ledger has fetched from so many nodes of another collector that the loss of one
// node's disk hides nothing.
func (l *Ledger) hasCaughtUpWith(key identity.PublicKey, after protocol.RoundID) bool {
	return l.hasEnoughNodes(key, func(p *peer) bool { return p.isCaughtUp(after) })
}

// listUsableNodes returns the usable nodes of another collector, and how many speak for it: two, or the only one.
func (l *Ledger) listUsableNodes(key identity.PublicKey) (nodes []*peer, minCount int) {
	nodes = l.peersByCollector[key]
	nodes = nodes[:min(len(nodes), network.CountUsableNodes(len(nodes)))]
	return nodes, max(min(len(nodes), 2), 1)
}

// hasEnoughNodes reports whether key is another collector's, and isMatch holds for two of its usable nodes or the only one.
func (l *Ledger) hasEnoughNodes(key identity.PublicKey, isMatch func(*peer) bool) bool {
	nodes, minCount := l.listUsableNodes(key)
	matchCount := 0
	for _, p := range nodes {
		if isMatch(p) {
			matchCount++
		}
	}
	return key != l.env.Key.Public() && matchCount >= minCount
}

// IsCaughtUp reports whether the ledger has fetched, since it was opened, what a majority of the other keepers
// hold of the given round and of later ones. Until then, this collector may have forgotten its own signatures.
func (l *Ledger) IsCaughtUp(id protocol.RoundID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	otherCount, caughtUpCount := 0, 0
	for _, keeper := range l.GetChain().At(int64(id)).Keepers {
		if keeper.PublicKey != l.env.Key.Public() {
			otherCount++
		}
		if l.hasCaughtUpWith(keeper.PublicKey, id) {
			caughtUpCount++
		}
	}
	return caughtUpCount > otherCount/2
}
