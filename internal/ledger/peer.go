package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger/clock"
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
	// inventories changes only with the answers to polls, since cursor stands for it. answeredInventories has those of other
	// answers until a poll replaces them. Such an answer may be older than the poll's, so no fetch or read relies on it.
	inventories, answeredInventories map[protocol.RoundID]protocol.Inventory
	// pending lists, in ascending order, the rounds for which the peer may hold evidence that the ledger lacks.
	pending []protocol.RoundID
	// backlog is the part of pending that stems from the peer's first answer. It is valid once isSynced is set.
	backlog  []protocol.RoundID
	isSynced bool
	// pollNumber is that of the latest request, and endedPollNumber that of the latest with an outcome. fetchedAnswer is
	// the latest answer after which nothing was pending.
	pollNumber, endedPollNumber uint64
	latestAnswer, fetchedAnswer pollAnswer
	// unfetched has the periods of the announced rounds for which the peer has sent no valid evidence.
	unfetched protocol.Ranges
	// pendingSince has the time at which each round of pending was announced, or zero if the peer was unreachable before.
	pendingSince map[protocol.RoundID]time.Time
	// isRateLimited and hasUnknownGeneration are from the latest answer.
	isRateLimited        bool
	hasUnknownGeneration bool
	fetches              [maxFetchesPerPeer]fetch

	known      knownState
	delayMeter queueDelayMeter
	// nextReadPoll is the uptime at which readers may next cause a poll.
	nextReadPoll time.Duration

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
	// These are valid while the request is running. sentAt is an uptime.
	round         protocol.RoundID
	sentAt        time.Duration
	isLowPriority bool
	// isAbandoned is set if the request has gone to an earlier process of the peer. It then delays no other fetch.
	isAbandoned bool
}

func (p *peer) isFetching(id protocol.RoundID) bool {
	return slices.ContainsFunc(p.fetches[:], func(f fetch) bool { return f.IsRunning() && !f.isAbandoned && f.round == id })
}

// isResponsive holds after a refused fetch, as of a peer whose link was busy.
func (p *peer) isResponsive() bool {
	return p.sync.LastError == nil && (p.fetches[0].LastError == nil || isRefusal(p.fetches[0].LastError))
}

func (p *peer) isPollOverdue(now time.Time) bool {
	return p.sync.IsRunning() && now.Sub(p.nextSync) >= hedgeDelay
}

func (p *peer) restartSync() {
	p.cursor = protocol.SyncCursor{}
	p.isSyncRequested = true
	p.isSynced = false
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
	return p.isSynced && (len(p.backlog) == 0 || p.inventories[p.backlog[len(p.backlog)-1]].Times.End <= int64(after))
}

func (p *peer) isReachable(now time.Time, timing Timing) bool {
	return !p.LastContact.IsZero() && p.sync.LastError == nil && now.Sub(p.LastContact).Abs() <= timing.SyncTimeout+p.computePollDelay(timing)
}

// listReachableNodes returns the other nodes of a collector that are reachable now.
func (l *Ledger) listReachableNodes(key identity.PublicKey) []*peer {
	now := l.env.Now()
	timing := l.computeTiming()
	return slices.DeleteFunc(slices.Clone(l.peersByCollector[key]), func(p *peer) bool { return !p.isReachable(now, timing) })
}

// isCurrent reports whether the peer answers, and the ledger has stored all that the peer held one SyncTimeout ago.
func (p *peer) isCurrent(now time.Time, timing Timing) bool {
	for _, announcedAt := range p.pendingSince {
		if now.Sub(announcedAt).Abs() > timing.SyncTimeout {
			return false
		}
	}
	return p.isReachable(now, timing) && !p.isRateLimited
}

// updatePeers makes the peers every other node of the active generations' collectors, and of this one. A node at a new
// address is a new peer.
func (l *Ledger) updatePeers(now time.Time) {
	generations := l.listActiveGenerations(now)
	settings := l.env.GetSettings()
	if generation := l.GetGenerations().FindByRoundStart(now.Unix()); settings != l.peerSettings || generation != l.peerGeneration {
		l.peerSettings = settings
		l.peerGeneration = generation
		l.arePeersCurrent = false
		l.adoptInstalledMembership()
	}
	l.updateAddressTrials()
	if l.arePeersCurrent && slices.Equal(generations, l.peerGenerations) {
		return
	}
	keys := []identity.PublicKey{l.key}
	for _, generation := range slices.Backward(generations) {
		for _, collector := range generation.ListCollectors() {
			if !slices.Contains(keys, collector.PublicKey) {
				keys = append(keys, collector.PublicKey)
			}
		}
	}
	previous := l.peersByCollector
	l.peerKeys = keys
	l.peers = nil
	l.peersByCollector = map[identity.PublicKey][]*peer{}
	l.peerGenerations = generations
	l.arePeersCurrent = true
	for _, key := range keys {
		for slot, endpoint := range l.resolvePeer(key).ListEndpoints() {
			if key == keys[0] && slot == l.env.NodeIndex {
				continue
			}
			p := &peer{
				inventories: map[protocol.RoundID]protocol.Inventory{}, answeredInventories: map[protocol.RoundID]protocol.Inventory{},
				pendingSince: map[protocol.RoundID]time.Time{},
			}
			if index := slices.IndexFunc(previous[key], func(known *peer) bool { return known.Slot == slot && known.Address == endpoint.Address }); index >= 0 {
				p = previous[key][index]
			}
			p.Collector = endpoint
			p.Slot = slot
			l.peers, l.peersByCollector[key] = append(l.peers, p), append(l.peersByCollector[key], p)
		}
	}
	l.updateClock()
}
