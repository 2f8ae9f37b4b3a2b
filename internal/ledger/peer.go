package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// PeerStatus is what a collector has last heard from another.
type PeerStatus struct {
	network.Collector
	Keeper protocol.KeeperStatus
	// RequestSequence is the ledger's latest change when it asked for Keeper.
	RequestSequence uint64
	// LastContact is when the latest answer arrived, and ReachableSince when the current run of answers began.
	LastContact, ReachableSince time.Time
	// promptSince is ReachableSince, or the end of a later gap between two answers that exceeded half of Timing.SyncTimeout.
	promptSince time.Time
	// ClockOffset is a lower bound of how far the peer's clock is ahead, or if negative behind.
	ClockOffset time.Duration
	IsReachable bool
	LastError   error
}

type peer struct {
	PeerStatus
	sync     node.Retry
	nextSync time.Time
	cursor   protocol.SyncCursor
	outlines map[protocol.RoundID]protocol.Outline
	// pending lists, in ascending order, the rounds for which the peer may hold evidence that the ledger lacks.
	pending []protocol.RoundID
	// backlog is the part of pending that stems from the peer's first answer. It is valid once isSynced is set.
	backlog  []protocol.RoundID
	isSynced bool
	fetches  [maxFetchesPerPeer]fetch
}

// maxFetchesPerPeer lets the transfer of one result overlap with the verification and the writes of others.
const maxFetchesPerPeer = 3

// fetch is a slot for one FetchRequest at a time.
type fetch struct {
	node.Retry
	// round is valid while the request is running.
	round protocol.RoundID
}

func (p *peer) isFetching(id protocol.RoundID) bool {
	return slices.ContainsFunc(p.fetches[:], func(f fetch) bool { return f.IsRunning() && f.round == id })
}

func (p *peer) isResponsive() bool {
	return p.sync.LastError == nil && p.fetches[0].LastError == nil
}

func (p *peer) restartSync() {
	p.cursor, p.nextSync, p.isSynced = protocol.SyncCursor{}, time.Time{}, false
}

func (p *peer) removePending(id protocol.RoundID) {
	for _, ids := range []*[]protocol.RoundID{&p.pending, &p.backlog} {
		if index, found := slices.BinarySearch(*ids, id); found {
			*ids = slices.Delete(*ids, index, index+1)
		}
	}
}

// isCaughtUp reports whether the ledger has fetched what the peer held, at first contact, of the rounds that
// end after the given time.
func (p *peer) isCaughtUp(after protocol.RoundID) bool {
	return p.isSynced && (len(p.backlog) == 0 || p.outlines[p.backlog[len(p.backlog)-1]].Times.End <= int64(after))
}

func (p *peer) isReachable(now time.Time, timing Timing) bool {
	return !p.LastContact.IsZero() && p.sync.LastError == nil && now.Sub(p.LastContact).Abs() <= timing.SyncTimeout
}

func (l *Ledger) findPeer(key identity.PublicKey) *peer {
	if index := slices.IndexFunc(l.peers, func(p *peer) bool { return p.PublicKey == key }); index >= 0 {
		return l.peers[index]
	}
	return nil
}

// listActiveCollectors returns the other collectors of the generations that have rounds to come or to close.
func (l *Ledger) listActiveCollectors(now time.Time) (collectors []network.Collector) {
	chain := l.GetChain()
	oldest := now.Unix()
	if index := slices.IndexFunc(l.open, func(entry *Entry) bool { return entry.Times.Expiry >= oldest }); index >= 0 {
		oldest = min(oldest, int64(l.open[index].ID))
	}
	for _, generation := range slices.Backward(chain[slices.Index(chain, chain.At(oldest)):]) {
		for _, collector := range generation.ListCollectors() {
			hasKey := func(other network.Collector) bool { return other.PublicKey == collector.PublicKey }
			if collector.PublicKey != l.env.Key.Public() && !slices.ContainsFunc(collectors, hasKey) {
				collectors = append(collectors, collector)
			}
		}
	}
	return collectors
}

func (l *Ledger) updatePeers(now time.Time) {
	var peers []*peer
	for _, collector := range l.listActiveCollectors(now) {
		known := l.findPeer(collector.PublicKey)
		if known == nil {
			known = &peer{outlines: map[protocol.RoundID]protocol.Outline{}}
		}
		known.Collector = collector
		peers = append(peers, known)
	}
	l.peers = peers
}

// IsCollector reports whether key belongs to a collector of any generation. Evidence is public, so a former
// collector may still read it.
func (l *Ledger) IsCollector(key identity.PublicKey) bool {
	return slices.ContainsFunc(l.GetChain(), func(generation *network.Generation) bool { return generation.HasCollector(key) })
}

// GetPeerStatus returns what the ledger has last heard from the collector with the given key.
func (l *Ledger) GetPeerStatus(key identity.PublicKey) PeerStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getPeerStatus(l.findPeer(key))
}

func (l *Ledger) getPeerStatus(p *peer) PeerStatus {
	if p == nil {
		return PeerStatus{}
	}
	status := p.PeerStatus
	status.IsReachable, status.LastError = p.isReachable(l.env.Now(), l.computeTiming()), p.sync.LastError
	return status
}

// GetPeerOutline returns the latest outline of a round that the collector with the given key has sent.
func (l *Ledger) GetPeerOutline(key identity.PublicKey, id protocol.RoundID) protocol.Outline {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var outline protocol.Outline
	if p := l.findPeer(key); p != nil {
		outline = p.outlines[id]
	}
	outline.Times.ID = id
	return outline
}

// SetPeerOutline records an outline that the collector with the given key has sent outside a SyncResponse.
func (l *Ledger) SetPeerOutline(key identity.PublicKey, outline protocol.Outline) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if p := l.findPeer(key); p != nil {
		p.outlines[outline.Times.ID] = outline
	}
}

// IsCaughtUp reports whether the ledger has fetched, since it was opened, what a majority of the other keepers
// hold of the given round and of later ones. Until then, this collector may have forgotten its own signatures.
func (l *Ledger) IsCaughtUp(id protocol.RoundID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	otherCount, caughtUpCount := 0, 0
	for _, keeper := range l.GetChain().At(int64(id)).Keepers {
		if keeper.PublicKey == l.env.Key.Public() {
			continue
		}
		otherCount++
		if p := l.findPeer(keeper.PublicKey); p != nil && p.isCaughtUp(id) {
			caughtUpCount++
		}
	}
	return caughtUpCount > otherCount/2
}

// listUnreachable returns the other keepers of generation that do not answer, and those that are no longer polled.
func (l *Ledger) listUnreachable(generation *network.Generation) (unreachable, retired protocol.KeeperSet) {
	for index, keeper := range generation.Keepers {
		switch p := l.findPeer(keeper.PublicKey); {
		case keeper.PublicKey == l.env.Key.Public():
		case p == nil:
			retired.Add(index)
		case !l.getPeerStatus(p).IsReachable:
			unreachable.Add(index)
		}
	}
	return unreachable, retired
}
