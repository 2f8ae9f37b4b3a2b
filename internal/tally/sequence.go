package tally

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The table is saved savesPerSequenceInterval times between two numbers of a relay, so a crash rarely loses even its latest.
const savesPerSequenceInterval = 6

// sequenceTable holds the highest number of each relay's SequenceRequests to any node. No confirmation waits until a number
// is saved or shared: a node that lacks one can miss a revert, but never suspects one.
type sequenceTable struct {
	mutex sync.Mutex
	// numbers is indexed like the roster, and nil while all are 0.
	numbers             []uint32
	isChanged, isSaving bool
	savedAt             time.Time
}

func (c *collection) formatSequenceFileName() string {
	return enrollmentDirectory + "/" + c.name + "-sequences"
}

// raiseSequence returns the relay's highest number. The caller holds the table's mutex.
func (c *collection) raiseSequence(relayIndex int, number uint32) uint32 {
	table := &c.sequences
	if table.numbers == nil {
		if number == 0 {
			return 0
		}
		table.numbers = make([]uint32, len(c.roster.Relays))
	}
	if number > table.numbers[relayIndex] {
		if !table.isChanged {
			c.env.Wake()
		}
		table.numbers[relayIndex] = number
		table.isChanged = true
	}
	return table.numbers[relayIndex]
}

// mergeSequences takes the result of another node's encodeSequences.
func (c *collection) mergeSequences(encoded []byte) {
	c.sequences.mutex.Lock()
	defer c.sequences.mutex.Unlock()
	for relayIndex := range c.roster.Relays {
		number, size := binary.Uvarint(encoded)
		if size <= 0 {
			return
		}
		c.raiseSequence(relayIndex, uint32(number))
		encoded = encoded[size:]
	}
}

// encodeSequences returns protocol.ProgressResponse.Sequences.
func (c *collection) encodeSequences() []byte {
	c.sequences.mutex.Lock()
	defer c.sequences.mutex.Unlock()
	encoded := make([]byte, 0, 2*len(c.sequences.numbers))
	for _, number := range c.sequences.numbers {
		encoded = binary.AppendUvarint(encoded, uint64(number))
	}
	return encoded
}

func (c *collection) listSequences() []uint32 {
	c.sequences.mutex.Lock()
	defer c.sequences.mutex.Unlock()
	return slices.Clone(c.sequences.numbers)
}

func (c *collection) loadSequences() {
	var numbers []uint32
	if c.env.LoadOrExit(c.formatSequenceFileName(), &numbers) && len(numbers) == len(c.roster.Relays) {
		c.sequences.numbers = numbers
	}
}

// stepSequences saves a changed table. deleteObsoleteFiles removes the file.
func (c *collection) stepSequences(alarm *node.Alarm) {
	table := &c.sequences
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if !table.isChanged || table.isSaving || !alarm.PollElapsed(table.savedAt, c.round.ComputeSequenceInterval()/savesPerSequenceInterval) {
		return
	}
	table.isChanged = false
	table.isSaving = true
	table.savedAt = alarm.Now
	c.env.Go(func() {
		c.useFiles(func() { c.env.SaveOrExit(c.formatSequenceFileName(), c.listSequences()) })
		table.mutex.Lock()
		defer table.mutex.Unlock()
		table.isSaving = false
		c.env.Wake()
	})
}

// recordSequence returns a refusal if the relay is known to have sent a higher number.
func (t *Tally) recordSequence(peer identity.PublicKey, request *protocol.SequenceRequest) *protocol.Refusal {
	c := t.findCollection(request.Round)
	if c == nil {
		return nil
	}
	relayIndex, isListed := c.roster.Indexes[peer]
	if !isListed {
		return nil
	}
	c.sequences.mutex.Lock()
	defer c.sequences.mutex.Unlock()
	if highest := c.raiseSequence(relayIndex, request.Sequence); request.Sequence < highest {
		return protocol.Refuse(protocol.Conflict, "sequence number %d of round %s is below %d, which this relay has sent before", request.Sequence, request.Round, highest)
	}
	return nil
}

func (t *Tally) answerSequence(peer identity.PublicKey, request *protocol.SequenceRequest) protocol.Message {
	if refusal := t.recordSequence(peer, request); refusal != nil {
		return refusal
	}
	now, _, isConfirmed := t.ledger.ReadClockForRelays()
	if !isConfirmed {
		return new(protocol.TimeResponse)
	}
	t.renewPoll(peer, now)
	return t.buildTimeResponse(now)
}

func (t *Tally) answerTimeRequest(peer identity.PublicKey, request *protocol.TimeRequest) protocol.Message {
	if refusal := t.recordSequence(peer, &request.Sequence); refusal != nil {
		return refusal
	}
	return t.answerTime()
}
