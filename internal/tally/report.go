package tally

import (
	"errors"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

func (t *Tally) handleReport(peer identity.PublicKey, report *protocol.Report, respond func(protocol.Message)) {
	s, relayIndex, refusal := t.findShard(peer, report.Round)
	if refusal != nil {
		respond(refusal)
		return
	}
	c := s.c
	record := relayRecord{inclusion: protocol.Included, enrollment: report.Enrollment}
	if t.env.Now().Before(c.round.Times.GetEndTime().Add(-c.round.Measurement.Schedule.ReportGrace)) {
		// The relay's clock is ahead. If it steps back, the relay withdraws the report.
		respond(protocol.Refuse(protocol.Unavailable, "round %s has not ended by the tally's clock", report.Round))
		return
	}
	if answer := t.findEarlyAnswer(s, relayIndex, record); answer != nil {
		t.recordRepeatedShare(s, relayIndex, report)
		respond(answer)
		return
	}
	if t.refuseIfBlocked(s, relayIndex, record, respond) {
		return
	}
	masked, fingerprint, err := c.checkReport(relayIndex, report)
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
		respond(refusal)
	} else if err != nil {
		s.submitRecord(relayIndex, relayRecord{inclusion: protocol.InvalidReport}, vector.Vector{}, func(protocol.Message) {
			respond(protocol.Refuse(protocol.Rejected, "%v", err))
		})
	} else {
		record.vector = fingerprint
		respond = s.retainReport(relayIndex, record, report, respond)
		s.submitRecord(relayIndex, record, masked, t.recordShareOnCommit(s, relayIndex, record, masked, respond))
	}
}

// checkReport returns the vector of report and its fingerprint, a refusal if not every keeper holds its enrollment, or why it is invalid.
func (c *collection) checkReport(relayIndex int, report *protocol.Report) (masked vector.Vector, fingerprint codec.Digest, err error) {
	residue, isHeldByAll := c.findResidue(relayIndex, report.Enrollment)
	if !isHeldByAll {
		return masked, fingerprint, protocol.Refuse(protocol.EnrollFirst, "enrollment %s is not confirmed", report.Enrollment)
	}
	relay := &c.roster.Relays[relayIndex]
	masked, err = vector.FromBytes(c.round.GetShape(relay.Roles), report.Vector)
	if err != nil {
		return masked, fingerprint, err
	}
	// The hash and the residue copy words of the vector to the stack.
	confine.Run(func() {
		fingerprint, err = c.round.CheckReport(relay.PublicKey, report)
		if err == nil && masked.ComputeResidue() != residue {
			err = errors.New("the report fails its checksum, so its masks would not cancel")
		}
	})
	return masked, fingerprint, err
}

// findEarlyAnswer returns the answer to a request for a relay's record if it needs no commit, and otherwise nil.
func (t *Tally) findEarlyAnswer(s *shard, relayIndex int, requested relayRecord) protocol.Message {
	c := s.c
	entry := t.ledger.Get(c.round.ID)
	if entry == nil || !t.ledger.IsCaughtUp(c.round.ID) {
		return protocol.Refuse(protocol.Unavailable, "the tally is catching up")
	}
	if entry.Proposal != nil {
		return c.answerWithRecord(requested, findProposedRecord(entry, relayIndex, requested))
	}
	known, isClosed := s.getRecord(relayIndex)
	isRepetitionNeeded := known.includes(requested) && (known.isDisputed || c.isDisputedAtSibling(relayIndex))
	isRedundant := known.isFinal() && known.merge(requested) == known && !isRepetitionNeeded
	if isRedundant || isClosed || !entry.NeedsMasks() {
		return c.answerWithRecord(requested, known)
	}
	if t.contradictsPendingSet(c, relayIndex, requested.inclusion) {
		return protocol.Refuse(protocol.Unavailable, "round %s has had a draft that this request would change, and the tally is rebuilding it", c.round.ID)
	}
	if refusal := s.refuseWithoutMajority(); refusal != nil {
		return refusal
	}
	return nil
}

// findProposedRecord returns a relay's record in the proposal of entry. It has an enrollment only if that is the requested one.
func findProposedRecord(entry *ledger.Entry, relayIndex int, requested relayRecord) relayRecord {
	switch proposal := entry.Proposal; {
	case relayIndex >= len(proposal.Inclusions):
		return relayRecord{}
	case requested.inclusion == protocol.Included && proposal.Includes(relayIndex, requested.enrollment):
		return requested
	default:
		return relayRecord{inclusion: proposal.Inclusions[relayIndex]}
	}
}

// submitRecord has respond called once the relay has a committed record. It does not retain masked.
func (s *shard) submitRecord(relayIndex int, record relayRecord, masked vector.Vector, respond func(protocol.Message)) {
	o := &operation{relayIndex: relayIndex, record: record, report: masked, done: func(err error) {
		if err != nil {
			if record.inclusion == protocol.Included {
				// The other nodes may be back before a poll has missed them.
				s.c.recordDelay(s.c.env.Now())
			}
			respond(refuseAfterCommitError(err))
		} else {
			respond(s.c.answerWithRecord(record, s.records[relayIndex]))
		}
	}}
	if !s.submit(o) {
		refusal := protocol.Refuse(protocol.Unavailable, "too many reports are waiting for their commit")
		refusal.RetryAfter = busyDelay
		respond(refusal)
	}
}

func (c *collection) refuseSecondRun() *protocol.Refusal {
	return protocol.Refuse(protocol.Rejected, "round %s includes another report of this relay", c.round.ID)
}

// answerWithRecord answers a request for a relay's record, given the one that the relay has for good.
func (c *collection) answerWithRecord(requested, final relayRecord) protocol.Message {
	switch {
	case final == requested || final.includes(requested):
		return &protocol.Confirmation{Incarnation: c.incarnation}
	case final.inclusion == protocol.Included:
		return c.refuseSecondRun()
	case final.inclusion == protocol.Blocked:
		return protocol.Refuse(protocol.Rejected, "this relay is in the tally's blocked_relays: ask the tally's operator why")
	case final.inclusion == protocol.Conflicted:
		return protocol.Refuse(protocol.Conflict, "another run of this relay has had a source in round %s", c.round.ID)
	}
	return protocol.Refuse(protocol.Rejected, "the included set of round %s is fixed", c.round.ID)
}
