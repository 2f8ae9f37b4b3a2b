package tally

import (
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

// recordSequence returns a refusal if the relay has sent this run of the node a higher number. It keeps the numbers in
// memory only: a node that has lost one can miss a revert, but never suspects one.
func (t *Tally) recordSequence(peer identity.PublicKey, request *protocol.SequenceRequest) *protocol.Refusal {
	c := t.findCollection(request.Round)
	if c == nil {
		return nil
	}
	relayIndex, isListed := c.roster.Indexes[peer]
	if !isListed {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	relay := &c.relays[relayIndex]
	if request.Sequence < relay.sequence {
		return protocol.Refuse(protocol.Conflict, "sequence number %d of round %s is below %d, which this relay has sent before", request.Sequence, request.Round, relay.sequence)
	}
	relay.sequence = request.Sequence
	return nil
}

func (t *Tally) answerSequence(peer identity.PublicKey, request *protocol.SequenceRequest) protocol.Message {
	if refusal := t.recordSequence(peer, request); refusal != nil {
		return refusal
	}
	return &protocol.Confirmation{Incarnation: t.incarnation}
}

func (t *Tally) answerTimeRequest(peer identity.PublicKey, request *protocol.TimeRequest) protocol.Message {
	if refusal := t.recordSequence(peer, &request.Sequence); refusal != nil {
		return refusal
	}
	return t.answerTime()
}
