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
	if wait := notice.Round.Time().Sub(t.env.Now()); wait > 0 {
		// No register of a round changes before its start: see precedesUpdates. The sender may be gone by then.
		s.c.deferConflict(relayIndex)
		refusal := protocol.Refuse(protocol.Unavailable, "round %s has not started", notice.Round)
		refusal.RetryAfter = wait
		respond(refusal)
		return
	}
	record := relayRecord{inclusion: protocol.Conflicted}
	if answer := t.findEarlyAnswer(s, relayIndex, record); answer != nil {
		respond(answer)
		return
	}
	s.submitRecord(relayIndex, record, vector.Vector{}, respond)
}

// deferConflict logs a conflict notice that has arrived before the round's start.
func (c *collection) deferConflict(relayIndex int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.deferredConflicts[relayIndex] == nil {
		c.deferredConflicts[relayIndex] = new(node.Retry)
		c.appendLater(unwrittenRecord{logRecord: logRecord{ConflictRelayIndex: &relayIndex}})
	}
}

// submitDeferredConflicts repeats each deferred notice from the round's start on, until its shard has committed it.
func (c *collection) submitDeferredConflicts(alarm *node.Alarm, timing ledger.Timing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.deferredConflicts) == 0 || !alarm.PollDeadline(c.round.ID.Time()) {
		return
	}
	for _, relayIndex := range slices.Sorted(maps.Keys(c.deferredConflicts)) {
		retry, s := c.deferredConflicts[relayIndex], c.findShard(relayIndex)
		if s == nil || !retry.Begin(alarm) {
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
