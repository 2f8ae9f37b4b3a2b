package tally

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// listBlockedRelays joins this node's blocked_relays with the latest known list of each sibling, reachable or not, because a
// relay chooses the node that gets its report.
func (t *Tally) listBlockedRelays() []identity.PublicKey {
	keys := slices.Clone(t.env.GetSettings().BlockedRelays)
	for _, sibling := range t.listSiblings() {
		keys = append(keys, sibling.Keeper.BlockedRelays...)
	}
	return keys
}

// checkBlockedRelays reports the siblings with another list. No node stores a sibling's list, so it could be lost with that sibling.
func (t *Tally) checkBlockedRelays() (problems []node.Problem) {
	for _, sibling := range t.listSiblings() {
		if !sibling.LastContact.IsZero() && !slices.Equal(sibling.Keeper.BlockedRelays, t.env.GetSettings().BlockedRelays) {
			problems = append(problems, node.Problem{
				Kind:        node.NodesDiffer,
				Description: fmt.Sprintf("The latest known blocked_relays of node %d at %s differs from this node's. This node blocks the relays of both lists.", sibling.Slot, sibling.Address),
				Action:      "Put the same blocked_relays in the config.toml of every node. If that node is gone, replace it.",
			})
		}
	}
	return problems
}

// refuseIfBlocked answers the report of a relay in blocked_relays, and reports whether it does. A block comes too late for
// a report that is in the sum, or in a pending set: the relays may have consented to that set, and then to no other.
func (t *Tally) refuseIfBlocked(s *shard, relayIndex int, requested relayRecord, respond func(protocol.Message)) bool {
	if !slices.Contains(t.listBlockedRelays(), s.c.roster.Relays[relayIndex].PublicKey) {
		return false
	}
	known, _ := s.getRecord(relayIndex)
	set := t.findPendingSet(s.c.round)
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
