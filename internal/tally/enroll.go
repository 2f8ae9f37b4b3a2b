package tally

import (
	"errors"
	"slices"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (t *Tally) handleEnroll(peer identity.PublicKey, request *protocol.EnrollRequest, respond func(protocol.Message)) {
	c, relayIndex, refusal := t.findCollection(peer, request.Round)
	if refusal == nil {
		refusal = c.enroll(relayIndex, request, respond)
	}
	if refusal != nil {
		respond(refusal)
	} else if c.countUnwritten() >= maxUnwrittenCount {
		c.appendUnwritten()
	}
}

// enroll either returns a refusal or arranges for respond to be called. It also takes enrollments after the
// proposal, because a keeper with an old disk may need their parts.
func (c *collection) enroll(relayIndex int, request *protocol.EnrollRequest, respond func(protocol.Message)) *protocol.Refusal {
	header := &request.Enrollment.Header
	if header.Descriptor != c.round.Digest {
		return protocol.Refuse(protocol.Unavailable, "round %s has descriptor %s, not %s", c.round.ID, c.round.Digest, header.Descriptor)
	}
	if header.Relay != c.roster.Relays[relayIndex].PublicKey {
		return protocol.Refuse(protocol.Rejected, "enrollment is that of another relay, %s", header.Relay)
	}
	digest, err := c.round.VerifyEnrollment(&request.Enrollment)
	if err != nil {
		return protocol.Refuse(protocol.Rejected, "%v", err)
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.discarded != nil {
		return c.discarded
	}
	e := c.byDigest[digest]
	if e == nil {
		var known []protocol.Lineage
		for _, other := range c.relays[relayIndex].enrollments {
			known = append(known, other.lineage)
		}
		if err := protocol.CheckLineage(header.Lineage, known); err != nil {
			if errors.Is(err, protocol.ErrOutdatedCheckpoint) {
				c.markForked(relayIndex)
			}
			return protocol.Refuse(protocol.Rejected, "%v", err)
		}
		// A confirmation would let the relay acknowledge events that the included report lacks.
		if included := c.relays[relayIndex].included; included != nil && header.Lineage.Supersedes(included.lineage) {
			return protocol.Refuse(protocol.Rejected, "round %s includes a report of the run that wrote the checkpoint", c.round.ID)
		}
		isLate := c.isLateRestart(relayIndex, header)
		e = c.addEnrollment(digest, relayIndex, header)
		e.isLate = isLate
		c.appendLater(unwrittenRecord{logRecord{Digest: digest, Enrollment: &request.Enrollment, IsLate: isLate}, e})
	}
	e.answer(protocol.Refuse(protocol.Unavailable, "a later request carries the same enrollment"))
	e.respond, e.storeOnly = respond, request.StoreOnly
	c.answerIfDecided(e)
	return nil
}

// isLateRestart reports whether an enrolled relay offers a new vector after the round's start, without a checkpoint.
// With an old disk and a clock that has stepped back, the relay cannot know that it had counted into another one.
func (c *collection) isLateRestart(relayIndex int, header *protocol.EnrollmentHeader) bool {
	known := c.relays[relayIndex].enrollments
	if index := slices.IndexFunc(known, func(e *enrollment) bool { return e.firstLayer == header.Layers[0][0] }); index >= 0 {
		return known[index].isLate
	}
	return len(known) > 0 && len(header.Lineage.Downtimes) == 0 && !c.env.Now().Before(c.round.ID.Time())
}

func (c *collection) markForked(relayIndex int) {
	if relay := &c.relays[relayIndex]; !relay.isForked {
		relay.isForked = true
		c.appendLater(unwrittenRecord{logRecord: logRecord{Forked: &relayIndex}})
	}
}

func (e *enrollment) answer(message protocol.Message) {
	if e.respond != nil {
		e.respond(message)
		e.respond = nil
	}
}

func (c *collection) isConfirmed(e *enrollment) bool { return e.tagged == c.round.AllKeepers() }

func (c *collection) refuseLateVector() *protocol.Refusal {
	return protocol.Refuse(protocol.Rejected, "the relay replaced its vector after round %s had started, so it may have lost events", c.round.ID)
}

func (c *collection) answerIfDecided(e *enrollment) {
	if e.refusal != nil {
		e.answer(e.refusal)
	} else if e.isStored && e.isLate {
		// The enrollment is stored all the same, so that a continuation of it is late too.
		e.answer(c.refuseLateVector())
	} else if c.isConfirmed(e) || (e.storeOnly && c.round.IsMajority(e.tagged)) {
		// The relay then acknowledges events, so the enrollment must outlast the tally's disk and those of a minority.
		e.answer(c.confirmation)
	}
}
