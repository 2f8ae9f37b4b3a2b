package tally

import (
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// handleConflictNotice gives no final answer about an included relay until half of the keepers have stored the notice,
// because the sender does not repeat it afterwards.
func (t *Tally) handleConflictNotice(peer identity.PublicKey, notice *protocol.ConflictNotice, respond func(protocol.Message)) {
	if entry := t.ledger.Get(notice.Round); entry != nil && entry.Inventory.HasResult() {
		respond(t.answerLateNotice(peer, entry))
		return
	}
	respondUnlessClosed := func(answer protocol.Message) {
		if entry := t.ledger.Get(notice.Round); entry != nil && entry.Inventory.HasResult() {
			answer = refuseUnstoredNotice(notice.Round)
		}
		respond(answer)
	}
	s, relayIndex, refusal := t.findShard(peer, notice.Round)
	if refusal != nil {
		respondUnlessClosed(refusal)
		return
	}
	s.c.deferConflict(relayIndex)
	if wait := notice.Round.Time().Sub(t.env.Now()); wait > 0 {
		// No register of a round changes before its start: see precedesUpdates.
		refusal := protocol.Refuse(protocol.Unavailable, "round %s has not started", notice.Round)
		refusal.RetryAfter = wait
		respond(refusal)
		return
	}
	respondOnceStored := func(answer protocol.Message) {
		refusal, isRefusal := answer.(*protocol.Refusal)
		isIncluded := isRefusal && *refusal == *s.c.refuseSecondRun()
		if !t.storeConflict(notice.Round, s.c.round.Digest, relayIndex, isIncluded) && isIncluded {
			answer = refuseUnstoredNotice(notice.Round)
		}
		respondUnlessClosed(answer)
		t.env.Wake()
	}
	record := relayRecord{inclusion: protocol.Conflicted}
	if answer := t.findEarlyAnswer(s, relayIndex, record); answer != nil {
		respondOnceStored(answer)
		return
	}
	s.submitRecord(relayIndex, record, vector.Vector{}, respondOnceStored)
}

func refuseUnstoredNotice(id protocol.RoundID) *protocol.Refusal {
	return protocol.Refuse(protocol.Unavailable, "the keepers have not stored this notice for round %s yet", id)
}

func (t *Tally) storeConflict(id protocol.RoundID, descriptor codec.Digest, relayIndex int, isAwaited bool) (isStored bool) {
	return t.pendingSets.enqueue(id, protocol.PendingSet{Descriptor: descriptor, Conflicts: []int{relayIndex}}, isAwaited)
}

// answerLateNotice records a late dispute, if the result of entry includes the relay peer.
func (t *Tally) answerLateNotice(peer identity.PublicKey, entry *ledger.Entry) *protocol.Refusal {
	if showsInclusion(entry, t.env.Now()) && entry.Network.Tally.PublicKey == t.key {
		included := t.loadIncludedSet(entry)
		if included == nil {
			return refuseUnstoredNotice(entry.ID)
		}
		if relay, isIncluded := included.Relays[peer]; isIncluded && !t.storeConflict(entry.ID, included.Descriptor, relay.Index, true) {
			t.env.Wake()
			return refuseUnstoredNotice(entry.ID)
		}
	}
	return protocol.Refuse(protocol.Rejected, "round %s is closed", entry.ID)
}

// deferConflict logs a relay's first conflict notice, because its sender may be gone before a shard can take it.
func (c *collection) deferConflict(relayIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.relays[relayIndex].hasConflictNotice {
		return
	}
	c.deferredConflicts[relayIndex] = new(node.Retry)
	c.relays[relayIndex].hasConflictNotice = true
	c.appendLater(unwrittenRecord{logRecord: logRecord{ConflictRelayIndex: &relayIndex}})
}

// adoptStoredConflicts takes over the notices that the keepers hold, which this node may have lost with its disk. After a
// pending proposal they can only be flags.
func (c *collection) adoptStoredConflicts(entry *ledger.Entry) {
	if entry.Inventory.Descriptor != c.round.Digest || len(entry.PendingSet.Relays) > 0 {
		return
	}
	for _, relayIndex := range entry.PendingSet.Conflicts {
		if relayIndex < len(c.relays) && c.findShard(relayIndex) != nil {
			c.deferConflict(relayIndex)
		}
	}
}

func (c *collection) listConflictNotices() (relayIndexes []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.relays {
		if c.relays[index].hasConflictNotice {
			relayIndexes = append(relayIndexes, index)
		}
	}
	return relayIndexes
}

// listDisputed returns Proposal.Disputed for a pending proposal, given the relays that have a conflict.
func (c *collection) listDisputed(proposal *protocol.Proposal, conflicts map[int]bool) (relayIndexes []int) {
	for index, inclusion := range proposal.Inclusions {
		if inclusion == protocol.Included && conflicts[index] && c.round.AllowsDisputes() {
			relayIndexes = append(relayIndexes, index)
		}
	}
	return relayIndexes
}

// amendProposal signs a proposal that has no vote again, with the disputes that have arrived since. The set and the masked sum stay,
// so it needs no further consent. Keeper 0 votes for only one of the two.
func (t *Tally) amendProposal(c *collection, entry *ledger.Entry) {
	if entry.Proposal == nil || entry.Inventory.Votes != 0 || !entry.NeedsMasks() || len(entry.PendingSet.Conflicts) == 0 {
		return
	}
	conflicts := map[int]bool{}
	for _, relayIndex := range slices.Concat(entry.Proposal.Disputed, entry.PendingSet.Conflicts) {
		conflicts[relayIndex] = true
	}
	amended := *entry.Proposal
	amended.Disputed = c.listDisputed(entry.Proposal, conflicts)
	if len(amended.Disputed) > len(entry.Proposal.Disputed) {
		entry.Round.SignProposal(t.env.Key, &amended)
		t.ledger.Propose(entry.ID, &amended)
	}
}

// submitDeferredConflicts repeats each deferred notice from the round's start on, until its shard has committed it.
func (t *Tally) submitDeferredConflicts(c *collection, alarm *node.Alarm, timing ledger.Timing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.deferredConflicts) == 0 || !alarm.PollDeadline(c.round.ID.Time()) {
		return
	}
	for _, relayIndex := range slices.Sorted(maps.Keys(c.deferredConflicts)) {
		t.storeConflict(c.round.ID, c.round.Digest, relayIndex, false)
		retry := c.deferredConflicts[relayIndex]
		s := c.findShard(relayIndex)
		if s == nil || !t.ledger.IsCaughtUp(c.round.ID) || t.contradictsPendingSet(c, relayIndex, protocol.Conflicted) || !retry.Begin(alarm) {
			continue
		}
		finish := func(answer protocol.Message) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if refusal, isRefusal := answer.(*protocol.Refusal); isRefusal && refusal.Code == protocol.Unavailable {
				retry.End(c.env, refusal, timing.SyncInterval)
			} else {
				delete(c.deferredConflicts, relayIndex)
			}
		}
		c.env.Go(func() {
			s.submitRecord(relayIndex, relayRecord{inclusion: protocol.Conflicted}, vector.Vector{}, finish)
		})
	}
}

func (c *collection) isDisputedAtSibling(relayIndex int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.relays[relayIndex].isDisputedAtSibling
}

// recordSiblingDispute makes this node ask the relay for its report, and commit that although its own records are older.
func (c *collection) recordSiblingDispute(relayIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if relay := &c.relays[relayIndex]; !relay.isDisputedAtSibling {
		relay.isDisputedAtSibling = true
		c.newsCount.Add(1)
	}
}
