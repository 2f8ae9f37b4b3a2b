package tally

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

func (t *Tally) listBlockedRelays() []identity.PublicKey { return t.computeBlockedSet().listRelays() }

// checkUnblocked returns why the round could have no result even if every relay but the blocked ones reported.
func (c *collection) checkUnblocked(blocked []identity.PublicKey) error {
	if len(blocked) == 0 {
		return nil
	}
	inclusions := slices.Repeat([]protocol.Inclusion{protocol.Included}, len(c.roster.Relays))
	for _, key := range blocked {
		if index, isListed := c.roster.Indexes[key]; isListed {
			inclusions[index] = protocol.Blocked
		}
	}
	return c.round.CheckInclusions(c.roster.Roster, inclusions)
}

// stepUnblocking counts a block as a delay until it is lifted, if the ended round has had too few relays. Otherwise the round could
// close between the retries of two unblocked relays.
func (t *Tally) stepUnblocking(r *round, now time.Time) {
	c := r.collection
	blocked := t.announcer.blockedRelays
	state := &r.coordinator
	hasShortfall := !state.extendedDeadline.IsZero() || state.snapshot != nil && state.snapshot.shortfall != nil
	isLifted := !now.Before(c.round.Times.GetEndTime()) && len(listMissingKeys(r.blockedRelays, blocked)) > 0
	if isLifted && (hasShortfall || c.checkUnblocked(r.blockedRelays) != nil) {
		c.recordDelay(now)
		state.unblockedAt = now
	}
	r.blockedRelays = blocked
}

// assessUnblockedRelays is assessRelays for a forecast of the result, to which a blocked relay without a report adds nothing.
func (t *Tally) assessUnblockedRelays(r *round, entry *ledger.Entry) (flags []relayFlags, isReportDue bool) {
	flags, isReportDue = t.assessRelays(r, entry)
	for _, key := range t.listBlockedRelays() {
		if index, isListed := r.collection.roster.Indexes[key]; isListed && !isIncluded(flags[index]) {
			flags[index] = 0
		}
	}
	return flags, isReportDue
}

// checkBlockedRelays reports blocks that cost a round, and those that this node's file lacks, which a later edit could undo.
func (t *Tally) checkBlockedRelays() (problems []node.Problem) {
	set := t.computeBlockedSet()
	for _, c := range *t.collections.Load() {
		if err := c.checkUnblocked(set.listRelays()); err != nil {
			problems = append(problems, node.Problem{
				Kind:        node.SettingsInvalid,
				Description: fmt.Sprintf("blocked_relays makes the thresholds of round %s unreachable: %v.", c.round.ID, err),
				Action:      "Shorten blocked_relays at every node before the round expires. The blocked relays keep their reports until then.",
			})
			break
		}
	}
	if len(set.inherited) > 0 {
		problems = append(problems, node.Problem{
			Kind:        node.SettingsInvalid,
			Description: fmt.Sprintf("This node blocks %q, although its blocked_relays lacks them: the latest edit at any node of the tally has them.", set.inherited),
			Action:      "Add them to blocked_relays in config.toml, since any change of that list replaces these blocks. To unblock them, remove them again once this problem is gone.",
		})
	}
	for _, sibling := range t.listSiblings() {
		if !sibling.LastContact.IsZero() && !slices.Equal(sibling.Keeper.BlockedRelays, t.env.GetSettings().BlockedRelays) {
			problems = append(problems, node.Problem{
				Kind:        node.NodesDiffer,
				Description: fmt.Sprintf("The latest known blocked_relays of node %d at %s differs from this node's. This node blocks the relays of both lists, unless that node is unreachable and its list is not the latest edit.", sibling.Slot, sibling.Address),
				Action:      "Put the same blocked_relays in the config.toml of every node. If that node is gone, replace it.",
			})
		}
	}
	return problems
}

// refuseIfBlocked answers the report of a relay in blocked_relays, and reports whether it does. A block comes too late for
// a report that is in the sum, or in a pending set: the relays may have consented to that set, and then to no other.
func (t *Tally) refuseIfBlocked(s *shard, relayIndex int, requested relayRecord, respond func(protocol.Message)) bool {
	blocked := t.computeBlockedSet()
	if !blocked.isKnown {
		// Otherwise the round could close between two relays' retries.
		s.c.recordDelay(t.env.Now())
		respond(protocol.Refuse(protocol.Unavailable, "the tally is catching up"))
		return true
	}
	if !slices.Contains(blocked.listRelays(), s.c.roster.Relays[relayIndex].PublicKey) {
		return false
	}
	known, _ := s.getRecord(relayIndex)
	set := t.findPendingSet(s.c.round)
	if known.isFinal() || set != nil && set.HasRelay(relayIndex) {
		return false
	}
	if s.c.checkUnblocked(blocked.listRelays()) != nil {
		// The list must become shorter, so the result is not to name the relay as blocked.
		respond(protocol.Refuse(protocol.Unavailable, "this relay is in the tally's blocked_relays, which leaves too few relays for a result"))
		return true
	}
	// Only a commit shows whether another node has included the report.
	s.submitRecord(relayIndex, relayRecord{inclusion: protocol.Blocked}, vector.Vector{}, func(answer protocol.Message) {
		if refusal, isRefusal := answer.(*protocol.Refusal); !isRefusal || refusal.Code != protocol.Unavailable {
			answer = s.answerBlockedRelay(relayIndex, requested)
		}
		respond(answer)
	})
	return true
}

// isBlockUnchanged reports whether another upload of a relay's report would only get the answer of answerBlockedRelay again.
func (t *Tally) isBlockUnchanged(s *shard, relayIndex int) bool {
	if record, isClosed := s.getRecord(relayIndex); record.inclusion != protocol.Blocked || isClosed {
		return false
	}
	set := t.findPendingSet(s.c.round)
	return (set == nil || !set.HasRelay(relayIndex)) && slices.Contains(t.listBlockedRelays(), s.c.roster.Relays[relayIndex].PublicKey)
}

// answerBlockedRelay needs the shard's mutex. While the shard is open, absent relays can leave too few for a result. The relay
// must then still have its report when the list is shortened, and it deletes that after a final refusal. findEarlyAnswer gives one later.
func (s *shard) answerBlockedRelay(relayIndex int, requested relayRecord) protocol.Message {
	record := s.records[relayIndex]
	if record.inclusion != protocol.Blocked {
		return s.c.answerWithRecord(requested, record)
	}
	refusal := protocol.Refuse(protocol.Unavailable, "this relay is in the tally's blocked_relays: ask the tally's operator why")
	refusal.RetryAfter = failover.ComputeRetryLimit(s.c.round)
	return refusal
}
