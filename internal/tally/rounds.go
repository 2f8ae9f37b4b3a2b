package tally

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
)

// round is this node's volatile state for one round that the tally runs.
type round struct {
	id protocol.RoundID
	// scope names the generation for which closing is sized.
	scope protocol.Scope
	// collection is nil while the roster is missing and once no masks are needed. progress, coordinator and consents belong to it.
	collection  *collection
	progress    progress
	coordinator coordinator
	consents    consentTable
	closing     closing
	// closedAt is when this run of the node saw the round's outcome.
	closedAt time.Time
	// isLoadingIncludedSet delays the announcement of the outcome.
	isLoadingIncludedSet bool
	// clampedAt is the argument of the latest clampStoredTimes.
	clampedAt time.Time
	// blockedRelays is the list as of the latest Step.
	blockedRelays []identity.PublicKey
}

// updateRounds makes the rounds and their collections follow the ledger.
func (t *Tally) updateRounds() {
	// The ledger may already hold another generation's entry for a round that the network file has reassigned.
	t.rounds = slices.DeleteFunc(t.rounds, func(r *round) bool {
		isReassigned := !r.scope.BelongsTo(t.ledger.GetGenerations())
		if isReassigned && r.collection != nil {
			t.discardCollection(r)
		}
		return isReassigned
	})
	for _, entry := range t.ledger.ListOpen() {
		if entry.Network.Tally.PublicKey == t.key && t.findRound(entry.ID) == nil {
			t.rounds = append(t.rounds, &round{id: entry.ID, scope: entry.Scope})
		}
	}
	var collections []*collection
	for _, r := range t.rounds {
		entry := t.ledger.Get(r.id)
		isCollecting := t.isCollecting(entry)
		// Closing a collection's files can wait for the outcome, so that it does not delay the result.
		isPublishing := entry != nil && entry.Inventory.HasResult() && !entry.IsClosed() && t.env.Now().Before(entry.Times.GetExpiryTime())
		if r.collection != nil && !isPublishing && (!isCollecting || r.collection.round.Digest != entry.Round.Digest) {
			t.discardCollection(r)
		}
		if r.collection == nil && isCollecting && !slices.Contains(t.discarding, formatCollectionName(entry.Round)) {
			r.collection = t.openCollection(entry.Round, entry.Roster)
			r.progress = progress{siblings: make([]siblingProgress, entry.Round.TallyNodeCount)}
			r.coordinator = coordinator{}
			r.consents = consentTable{}
		}
		if r.collection != nil {
			collections = append(collections, r.collection)
		}
	}
	t.collections.Store(&collections)
}

// isCollecting reports whether enrollments and reports can still matter. Keepers erase their keys at the expiry, and a
// proposal for which all have voted by then is in their evidence. The time alone decides only if others confirm it.
func (t *Tally) isCollecting(entry *ledger.Entry) bool {
	if entry == nil || entry.Roster == nil || !entry.NeedsMasks() || !entry.Round.IsCurrentVersion() {
		return false
	}
	now, _, isConfirmed := t.ledger.ReadClock()
	expiry := entry.Times.GetExpiryTime()
	return now.Before(expiry) || entry.Inventory.Aborts == 0 && (!isConfirmed || now.Before(expiry.Add(entry.Round.Measurement.Schedule.ReportGrace)))
}

// discardCollection closes the files without the tally's mutex, which every request needs.
func (t *Tally) discardCollection(r *round) {
	c := r.collection
	r.collection = nil
	t.discarding = append(t.discarding, c.name)
	t.announcer.retiredNewsCount += c.newsCount.Load()
	t.env.Go(func() {
		c.discard()
		t.uploads.DropRound(c.round.ID)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.discarding = slices.DeleteFunc(t.discarding, func(name string) bool { return name == c.name })
		t.needsCleanup = true
		t.env.Wake()
	})
}

func (t *Tally) findRound(id protocol.RoundID) *round {
	if index := slices.IndexFunc(t.rounds, func(r *round) bool { return r.id == id }); index >= 0 {
		return t.rounds[index]
	}
	return nil
}

// findCollection needs no lock.
func (t *Tally) findCollection(id protocol.RoundID) *collection {
	for _, c := range *t.collections.Load() {
		if c.round.ID == id {
			return c
		}
	}
	return nil
}

// findShard returns the shard that takes the requests of the relay peer, and the index of peer in the roster.
func (t *Tally) findShard(peer identity.PublicKey, id protocol.RoundID) (*shard, int, *protocol.Refusal) {
	if t.isSuperseded.Load() {
		return nil, 0, protocol.Refuse(protocol.Unavailable, "another process has replaced this one as node %d", t.env.NodeIndex)
	}
	c := t.findCollection(id)
	if c == nil {
		if entry := t.ledger.Get(id); entry != nil && !entry.NeedsMasks() {
			return nil, 0, protocol.Refuse(protocol.Rejected, "round %s is closed", id)
		}
		return nil, 0, protocol.Refuse(protocol.Unavailable, "the tally is not collecting for round %s", id)
	}
	relayIndex, isListed := c.roster.Indexes[peer]
	if !isListed {
		return nil, 0, protocol.Refuse(protocol.Rejected, "the roster of round %s does not list this relay", id)
	}
	s := c.findShard(relayIndex)
	if s == nil {
		return nil, 0, protocol.Refuse(protocol.Unavailable, "node %d does not store this relay's shard of round %s", t.env.NodeIndex, id)
	}
	return s, relayIndex, nil
}
