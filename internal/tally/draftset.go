package tally

import (
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Relays consent to one commitment, so a tally that has forgotten its draft needs the same reports again. The keepers tell it
// which those are. It waits for them until draftSetDeadline, and takes no others until shortly before.
// See journal/bugs/restored-tally-drafts-another-set.md.

// findDraftSet returns the set for which any run of the tally may have asked for consent, or nil if none is known.
func (t *Tally) findDraftSet(round *protocol.Round) *protocol.DraftSet {
	if entry := t.ledger.Get(round.ID); entry != nil && entry.Inventory.Descriptor == round.Digest && len(entry.DraftSet.Relays) > 0 {
		return &entry.DraftSet
	}
	return nil
}

// stepDraftSet sets the deadline, which leaves another set as much time as a collector's latest return would. That set can
// succeed if few relays have consented. After an outage that ends about then, the draft set has half a grace period, outside the
// usual voting time, so no outage moves this deadline beyond that of computeDeadline.
func (t *Tally) stepDraftSet(r *round, alarm *node.Alarm, timing ledger.Timing) {
	c := r.collection
	if t.findDraftSet(c.round) == nil {
		return
	}
	outageEnd, isOver := t.findOutageEnd(r, timing)
	if !isOver {
		outageEnd = findLatest(outageEnd, alarm.Now)
	}
	grace, waitStart := c.round.Measurement.Schedule.ReportGrace, findLatest(outageEnd, alarm.Now.Add(c.openedAt-t.env.GetUptime()))
	deadline := findLatest(getPartialJoinTime(c.round), findEarliest(waitStart.Add(grace/2), c.round.Times.GetExpiryTime().Add(-grace/2)))
	r.coordinator.draftSetDeadline = deadline
	// The refused relays get a quarter of a grace period before the closing, which bounds their delay before a retry.
	c.acceptsAnySet.Store(alarm.PollDeadline(deadline.Add(-grace / 4)))
}

// contradictsDraftSet reports whether a record with the given inclusion would keep the tally from rebuilding an earlier draft.
func (t *Tally) contradictsDraftSet(c *collection, relayIndex int, inclusion protocol.Inclusion) bool {
	if c.acceptsAnySet.Load() {
		return false
	}
	set := t.findDraftSet(c.round)
	return set != nil && set.HasRelay(relayIndex) != (inclusion == protocol.Included)
}

// compareWithDraftSet sets isFinal if s includes exactly the relays of set, and otherwise awaitsDraftSet.
func (s *snapshot) compareWithDraftSet(set *protocol.DraftSet) {
	if set == nil || s.isFinal {
		return
	}
	for index, inclusion := range s.inclusions {
		s.awaitsDraftSet = s.awaitsDraftSet || set.HasRelay(index) != (inclusion == protocol.Included)
	}
	s.isFinal = !s.awaitsDraftSet
}
