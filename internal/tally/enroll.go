package tally

import (
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// enrollment is what this node keeps in memory of an enrollment. The keepers decide which chain a relay has, and the
// node remembers their decision in case they forget it.
type enrollment struct {
	digest     codec.Digest
	relayIndex int
	layerCount int
	isSeal     bool
	chain      protocol.EnrollmentChain
	// position is valid once isStored is set.
	position int64
	isStored bool
	// receivedAt is the uptime of its arrival, and queuedAt the one at which its parts were first queued.
	receivedAt, queuedAt time.Duration
	// cached is the content of the log record, or nil. It is released once unsent, the keepers whose part has not
	// been taken from it, is empty.
	cached *protocol.Enrollment
	unsent protocol.KeeperSet
	// residue is the sum of the tags of the keepers in tagged, which hold the enrollment.
	tagged  protocol.KeeperSet
	residue vector.Residue
	// mayConflict holds the keepers that may have forgotten another chain of the relay.
	mayConflict protocol.KeeperSet
	refusal     *protocol.Refusal
	// respond answers the relay's latest request, and is nil if none is waiting.
	respond     func(protocol.Message)
	waitsForAll bool
}

func (t *Tally) handleEnroll(peer identity.PublicKey, request *protocol.EnrollRequest, respond func(protocol.Message)) {
	s, relayIndex, refusal := t.findShard(peer, request.Round)
	if refusal == nil {
		refusal = s.refuseIfSubstituted()
	}
	if refusal == nil {
		refusal = s.c.enroll(relayIndex, request, respond)
	}
	if refusal != nil {
		respond(refusal)
	} else if s.c.countUnwritten() >= maxUnwrittenCount {
		s.c.appendUnwritten()
	}
}

// enroll either returns a refusal or arranges for respond to be called. It also takes enrollments after the
// proposal, because a keeper with an old disk may need their parts.
func (c *collection) enroll(relayIndex int, request *protocol.EnrollRequest, respond func(protocol.Message)) *protocol.Refusal {
	header := &request.Enrollment.Header
	listed := &c.roster.Relays[relayIndex]
	switch {
	case header.Descriptor != c.round.Digest:
		return protocol.Refuse(protocol.Unavailable, "round %s has descriptor %s, not %s", c.round.ID, c.round.Digest, header.Descriptor)
	case header.Relay != listed.PublicKey:
		return protocol.Refuse(protocol.Rejected, "enrollment is that of another relay, %s", header.Relay)
	case header.Roles != listed.Roles:
		return protocol.Refuse(protocol.Rejected, "enrollment has the roles %q, but the roster has %q", header.Roles, listed.Roles)
	}
	digest, err := c.round.CheckEnrollment(&request.Enrollment)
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
		if c.relays[relayIndex].enrollmentCount >= protocol.MaxEnrollmentCount {
			return protocol.Refuse(protocol.Conflict, "relay has reached the limit of %d enrollments in one round", protocol.MaxEnrollmentCount)
		}
		// A missing part is that of a report that the proposal includes already.
		if _, isHeld := c.relays[relayIndex].chain.Merge(protocol.NewEnrollmentChain(header, digest)); !isHeld && !c.relays[relayIndex].isPartMissing {
			return protocol.Refuse(protocol.Conflict, "the keepers have held an enrollment of another run of this relay")
		}
		e = c.addEnrollment(digest, relayIndex, header)
		e.receivedAt = c.env.GetUptime()
		c.appendLater(unwrittenRecord{logRecord{Digest: digest, Enrollment: &request.Enrollment}, e})
	}
	e.answer(protocol.Refuse(protocol.Unavailable, "a later request carries the same enrollment"))
	e.respond = respond
	e.waitsForAll = request.WaitsForAll
	if c.answerIfDecided(e); e.respond != nil {
		c.lastEnrollRequest = c.env.Now()
	}
	return nil
}

func (c *collection) addEnrollment(digest codec.Digest, relayIndex int, header *protocol.EnrollmentHeader) *enrollment {
	e := &enrollment{digest: digest, relayIndex: relayIndex, layerCount: len(header.Layers), isSeal: header.IsSeal, chain: protocol.NewEnrollmentChain(header, digest)}
	c.enrollments = append(c.enrollments, e)
	c.byDigest[digest] = e
	c.relays[relayIndex].enrollmentCount++
	c.relays[relayIndex].isEnrolling = true
	c.relays[relayIndex].isPartMissing = false
	return e
}

func (c *collection) addTag(e *enrollment, keeperIndex int, tag mask.Tag) {
	if e.tagged.Has(keeperIndex) {
		return
	}
	tag.MayConflict = tag.MayConflict && !c.hasHeldSealedEnrollment(e, keeperIndex)
	if tag.MayConflict {
		e.mayConflict.Add(keeperIndex)
	}
	switch name := c.round.Network.Keepers[keeperIndex].Name; {
	case tag.IsConflict:
		e.refusal = protocol.Refuse(protocol.Conflict, "%s holds an enrollment of another run of this relay", name)
	case tag.MayConflict && c.round.IsMajority(e.mayConflict):
		// That majority suffices for another run to have acknowledged events.
		e.refusal = protocol.Refuse(protocol.Conflict, "a majority of the keepers have lost enrollments, and may have held one of another run of this relay")
	case tag.Refusal == "":
		e.tagged.Add(keeperIndex)
		e.residue = e.residue.Add(tag.Residue)
	case e.refusal == nil:
		e.refusal = protocol.Refuse(protocol.Rejected, "%s: %.200s", name, tag.Refusal)
	}
	if e.refusal != nil {
		c.relays[e.relayIndex].isEnrolling = false
	}
	if c.round.IsMajority(e.tagged) {
		c.recordHeldChain(e)
	}
	if c.isHeldByAll(e) {
		// The relay need not wait for this record: without it, the node asks the keepers for the same tags again.
		c.appendLater(unwrittenRecord{logRecord: logRecord{Digest: e.digest, Residue: new(e.residue)}})
		c.recordResidue(e)
	}
	c.answerIfDecided(e)
}

func (c *collection) recordHeldChain(e *enrollment) {
	relay := &c.relays[e.relayIndex]
	relay.chain, _ = relay.chain.Merge(e.chain)
}

func (e *enrollment) answer(message protocol.Message) {
	if e.respond != nil {
		e.respond(message)
		e.respond = nil
	}
}

func (c *collection) isHeldByAll(e *enrollment) bool { return e.tagged == c.round.GetAllKeepers() }

func (c *collection) answerIfDecided(e *enrollment) {
	isHeldByAll := c.isHeldByAll(e)
	switch {
	case e.respond == nil:
	case e.refusal != nil && !isHeldByAll:
		e.answer(e.refusal)
	case isHeldByAll || !e.waitsForAll && c.round.IsMajority(e.tagged):
		// A report that v0.4.0 has stored has no seal.
		if e.waitsForAll {
			c.recordReportResidue(e.relayIndex)
		}
		e.answer(&protocol.Confirmation{Incarnation: c.incarnation})
	}
}
