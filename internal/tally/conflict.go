package tally

import (
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

func (t *Tally) handleConflictNotice(peer identity.PublicKey, notice *protocol.ConflictNotice, respond func(protocol.Message)) {
	s, relayIndex, refusal := t.findShard(peer, notice.Round)
	if refusal != nil {
		respond(refusal)
		return
	}
	if entry := t.ledger.Get(notice.Round); s.c.deferConflict(relayIndex) && entry != nil && entry.Proposal != nil {
		t.env.Logger.Warn("a second run of a relay has had a source, and the proposal is signed already", "round", notice.Round, "relay", s.c.roster.Relays[relayIndex].Name)
	}
	if wait := notice.Round.Time().Sub(t.env.Now()); wait > 0 {
		// No register of a round changes before its start: see precedesUpdates.
		refusal := protocol.Refuse(protocol.Unavailable, "round %s has not started", notice.Round)
		refusal.RetryAfter = wait
		respond(refusal)
		return
	}
	// A rejected run never repeats its notice, which the tally could still lose with its disks. One that repeats it acknowledges
	// nothing, so it does that only while another run's report is included.
	respondUntilSigned := func(answer protocol.Message) {
		refusal, isRefusal := answer.(*protocol.Refusal)
		if entry := t.ledger.Get(notice.Round); isRefusal && *refusal == *s.c.refuseSecondRun() && entry != nil && entry.NeedsMasks() && entry.Proposal == nil {
			answer = protocol.Refuse(protocol.Unavailable, "round %s has neither excluded this relay nor signed its proposal yet", notice.Round)
		}
		respond(answer)
	}
	record := relayRecord{inclusion: protocol.Conflicted}
	if answer := t.findEarlyAnswer(s, relayIndex, record); answer != nil {
		respondUntilSigned(answer)
		return
	}
	s.submitRecord(relayIndex, record, vector.Vector{}, respondUntilSigned)
}

// deferConflict logs a relay's first conflict notice, because its sender may be gone before a shard can take it.
func (c *collection) deferConflict(relayIndex int) (isFirst bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.relays[relayIndex].hasConflictNotice {
		return false
	}
	c.deferredConflicts[relayIndex], c.relays[relayIndex].hasConflictNotice = new(node.Retry), true
	c.appendLater(unwrittenRecord{logRecord: logRecord{ConflictRelayIndex: &relayIndex}})
	return true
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

// listDisputed returns Proposal.Disputed for a draft, given the relays that have a conflict.
func (c *collection) listDisputed(draft *protocol.Proposal, conflicts map[int]bool) (relayIndexes []int) {
	for index, inclusion := range draft.Inclusions {
		if inclusion == protocol.Included && conflicts[index] && c.round.AllowsDisputes() {
			relayIndexes = append(relayIndexes, index)
		}
	}
	return relayIndexes
}

// submitDeferredConflicts repeats each deferred notice from the round's start on, until its shard has committed it.
func (t *Tally) submitDeferredConflicts(c *collection, alarm *node.Alarm, timing ledger.Timing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.deferredConflicts) == 0 || !alarm.PollDeadline(c.round.ID.Time()) {
		return
	}
	for _, relayIndex := range slices.Sorted(maps.Keys(c.deferredConflicts)) {
		retry, s := c.deferredConflicts[relayIndex], c.findShard(relayIndex)
		if s == nil || !t.ledger.IsCaughtUp(c.round.ID) || t.contradictsDraftSet(c, relayIndex, protocol.Conflicted) || !retry.Begin(alarm) {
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
