package tally

import (
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Relays consent to one commitment, so a tally that has forgotten its pending proposal needs the same reports again. The keepers tell it
// which those are. It waits for them until pendingSetDeadline, and takes no others until shortly before.
// See journal/bugs/restored-tally-drafts-another-set.md.

// findPendingSet returns the set for which any run of the tally may have asked for consent, or nil if none is known.
func (t *Tally) findPendingSet(round *protocol.Round) *protocol.PendingSet {
	if entry := t.ledger.Get(round.ID); entry != nil && entry.Inventory.Descriptor == round.Digest && len(entry.PendingSet.Relays) > 0 {
		return &entry.PendingSet
	}
	return nil
}

// stepPendingSet sets the deadline, which leaves another set as much time as a collector's latest return would. That set can
// succeed if few relays have consented. After an outage that ends about then, the pending set has half a grace period, outside the
// usual voting time, so no outage moves this deadline beyond that of computeDeadline.
func (t *Tally) stepPendingSet(r *round, alarm *node.Alarm, timing ledger.Timing) {
	c := r.collection
	if t.findPendingSet(c.round) == nil {
		return
	}
	outageEnd, isOver := t.findOutageEnd(r, timing)
	if !isOver {
		outageEnd = findLatest(outageEnd, alarm.Now)
	}
	grace := c.round.Measurement.Schedule.ReportGrace
	waitStart := findLatest(outageEnd, alarm.Now.Add(c.openedAt-t.env.GetUptime()))
	deadline := findLatest(getPartialJoinTime(c.round), findEarliest(waitStart.Add(grace/2), c.round.Times.GetExpiryTime().Add(-grace/2)))
	r.coordinator.pendingSetDeadline = deadline
	// The refused relays get a quarter of a grace period before the closing, which bounds their delay before a retry.
	c.acceptsAnySet.Store(alarm.PollDeadline(deadline.Add(-grace / 4)))
}

// contradictsPendingSet reports whether a record with the given inclusion would keep the tally from rebuilding an earlier pending proposal.
func (t *Tally) contradictsPendingSet(c *collection, relayIndex int, inclusion protocol.Inclusion) bool {
	if c.acceptsAnySet.Load() {
		return false
	}
	set := t.findPendingSet(c.round)
	return set != nil && set.HasRelay(relayIndex) != (inclusion == protocol.Included)
}

// compareWithPendingSet sets isFinal if s includes exactly the relays of set, and otherwise awaitsPendingSet.
func (s *snapshot) compareWithPendingSet(set *protocol.PendingSet) {
	if set == nil || s.isFinal {
		return
	}
	for index, inclusion := range s.inclusions {
		s.awaitsPendingSet = s.awaitsPendingSet || set.HasRelay(index) != (inclusion == protocol.Included)
	}
	s.isFinal = !s.awaitsPendingSet
}
