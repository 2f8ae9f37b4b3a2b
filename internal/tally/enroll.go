package tally

import (
	"errors"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

// maxUnwrittenCount bounds the memory for enrollments that arrive faster than the disk takes them. Past it, a
// handler writes them itself, and meanwhile the transport reads no further request in its place.
const maxUnwrittenCount = 512

// unwrittenRecord waits for the next append. enrollment is nil unless the record holds one.
type unwrittenRecord struct {
	data       []byte
	enrollment *enrollment
}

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
	data := encodeEnrollment(digest, request.Enrollment, false)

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
		if isLate {
			data = encodeEnrollment(digest, request.Enrollment, true)
		}
		e = c.addEnrollment(digest, relayIndex, header)
		e.isLate = isLate
		c.appendLater(unwrittenRecord{data, e})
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

func encodeEnrollment(digest codec.Digest, whole protocol.Enrollment, isLate bool) []byte {
	record := logRecord{Digest: digest, Enrollment: &protocol.Enrollment{Header: whole.Header, Signature: whole.Signature}, IsLate: isLate}
	return slices.Concat(codec.Encode(record), whole.Encapsulations)
}

func (c *collection) markForked(relayIndex int) {
	if relay := &c.relays[relayIndex]; !relay.isForked {
		relay.isForked = true
		c.appendLater(unwrittenRecord{data: codec.Encode(logRecord{Forked: &relayIndex})})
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
	} else if c.isConfirmed(e) || (e.isStored && e.storeOnly) {
		e.answer(c.confirmation)
	}
}

// appendLater adds record to the next group commit of the log.
func (c *collection) appendLater(record unwrittenRecord) {
	c.unwritten = append(c.unwritten, record)
	if len(c.unwritten) == 1 {
		c.env.Go(c.appendUnwritten)
	}
}

func (c *collection) countUnwritten() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.unwritten)
}

// appendUnwritten waits for the append that is running, and then writes all records that have arrived meanwhile.
func (c *collection) appendUnwritten() {
	c.useFiles(func() {
		c.appendMutex.Lock()
		defer c.appendMutex.Unlock()
		c.mutex.Lock()
		batch := c.unwritten
		c.unwritten = nil
		c.mutex.Unlock()
		if len(batch) == 0 {
			return
		}

		records := make([][]byte, len(batch))
		for index, record := range batch {
			records[index] = record.data
		}
		positions, err := c.log.Append(records)
		c.env.Check(err)

		c.mutex.Lock()
		defer c.mutex.Unlock()
		for index, record := range batch {
			if e := record.enrollment; e != nil {
				e.position, e.isStored = positions[index], true
				c.enqueue(e)
				c.answerIfDecided(e)
			}
		}
		c.env.Wake()
	})
}
