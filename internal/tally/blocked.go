package tally

import (
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

func (c *collection) isBlocked(relayIndex int) bool {
	return c.env.GetSettings().BlockedRelays[c.roster.Relays[relayIndex].PublicKey]
}

// refuseIfBlocked answers the report of a relay in blocked_relays, and reports whether it does. A block comes too late for
// a report that is in the sum, or in a draft set: the relays may have consented to that set, and then to no other.
func (t *Tally) refuseIfBlocked(s *shard, relayIndex int, requested relayRecord, respond func(protocol.Message)) bool {
	if !s.c.isBlocked(relayIndex) {
		return false
	}
	known, _ := s.getRecord(relayIndex)
	set := t.findDraftSet(s.c.round)
	if known.isFinal() || set != nil && set.HasRelay(relayIndex) {
		return false
	}
	// Only a commit shows whether another node has included the report.
	s.submitRecord(relayIndex, relayRecord{inclusion: protocol.Blocked}, vector.Vector{}, func(answer protocol.Message) {
		if refusal, isRefusal := answer.(*protocol.Refusal); !isRefusal || refusal.Code != protocol.Unavailable {
			answer = s.c.answerWithRecord(requested, s.records[relayIndex])
		}
		respond(answer)
	})
	return true
}
