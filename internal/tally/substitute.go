package tally

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A node holds an enrollment until the keepers answer, and its relay waits for a third of a grace period. A node that knows
// of a substitute, which reaches them all, refuses at once instead. See journal/bugs/nodes-without-a-keeper-hold-relays.md.

func (t *Tally) reachesKeepers(described *protocol.Round) bool {
	return !slices.ContainsFunc(described.Network.Keepers, func(keeper network.Collector) bool { return !t.ledger.IsReachable(keeper.PublicKey) })
}

// updateSubstitutes counts only the answers to polls that followed this node's loss of a keeper. If that keeper is down, the
// last node to notice therefore holds its enrollments, and moves the deadline. The caller holds the tally's mutex.
func (t *Tally) updateSubstitutes(r *round, now time.Time) {
	state := &r.progress
	if t.reachesKeepers(r.collection.round) {
		state.keeperLossAt = time.Time{}
	} else if state.keeperLossAt.IsZero() {
		state.keeperLossAt = now
	}
	var slots uint32
	for _, sibling := range t.listSiblings() {
		if !state.keeperLossAt.IsZero() && sibling.IsReachable && sibling.Slot < len(state.siblings) && state.siblings[sibling.Slot].reachedKeepersAt.After(state.keeperLossAt) {
			slots |= 1 << sibling.Slot
		}
	}
	r.collection.substituteSlots.Store(slots)
}

// refuseIfSubstituted returns the answer to an enrollment if one of the substitutes stores the shard, and otherwise nil.
func (s *shard) refuseIfSubstituted() *protocol.Refusal {
	slots := s.c.substituteSlots.Load()
	if !slices.ContainsFunc(s.register.Slots, func(slot int) bool { return slots>>slot&1 != 0 }) {
		return nil
	}
	return protocol.Refuse(protocol.Unavailable, "a keeper does not answer this node, but answers another")
}
