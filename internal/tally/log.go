package tally

import (
	"bytes"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// maxUnwrittenCount bounds the memory for enrollments that arrive faster than the disk takes them. Past it, a
// handler writes them itself, and meanwhile the transport reads no further request in its place.
const maxUnwrittenCount = 512

// recordBuffers holds buffers of one enrollment each. A buffer per batch would be regrown for every processor.
var recordBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// logRecord is an enrollment, the sum of all keepers' tags for an earlier one, or a conflict notice from before the start.
// An enrollment's encapsulations follow the record's encoding, so that one keeper's can be read without copying all.
type logRecord struct {
	Digest             codec.Digest         `cbor:"digest"`
	Enrollment         *protocol.Enrollment `cbor:"enrollment,omitempty"`
	Residue            *vector.Residue      `cbor:"residue,omitempty"`
	ConflictRelayIndex *int                 `cbor:"conflict,omitempty"`
}

// unwrittenRecord waits for the next append. enrollment is nil unless the record holds one.
type unwrittenRecord struct {
	logRecord
	enrollment *enrollment
}

// encodeEnrollment replaces the content of buffer with the encoding of r and the encapsulations of its enrollment.
func (r logRecord) encodeEnrollment(buffer *bytes.Buffer) {
	whole := r.Enrollment
	r.Enrollment = &protocol.Enrollment{Header: whole.Header, Signature: whole.Signature, Digests: whole.Digests}
	buffer.Reset()
	codec.EncodeTo(buffer, &r)
	buffer.Write(whole.Encapsulations)
}

func (c *collection) replayRecord(position int64, data []byte) {
	var record logRecord
	_, err := codec.DecodeFirst(data, &record)
	c.env.ExitOnError(err)
	if record.Enrollment != nil {
		header := &record.Enrollment.Header
		e := c.addEnrollment(record.Digest, c.roster.Indexes[header.Relay], header)
		e.position = position
		e.isStored = true
	} else if record.ConflictRelayIndex != nil {
		c.deferredConflicts[*record.ConflictRelayIndex] = new(node.Retry)
		c.relays[*record.ConflictRelayIndex].hasConflictNotice = true
	} else if e := c.byDigest[record.Digest]; e != nil {
		e.tagged = c.round.GetAllKeepers()
		e.residue = *record.Residue
		c.recordResidue(e)
		c.recordHeldChain(e)
	}
}

// readEnrollment returns the enrollment at position in the log. Its encapsulations alias *buffer.
func (c *collection) readEnrollment(position int64, buffer *[]byte) *protocol.Enrollment {
	data, err := c.log.Read(position, buffer)
	c.env.ExitOnError(err)
	var record logRecord
	encapsulations, err := codec.DecodeFirst(data, &record)
	c.env.ExitOnError(err)
	record.Enrollment.Encapsulations = encapsulations
	return record.Enrollment
}

// appendLater adds record to the next group commit of the log.
func (c *collection) appendLater(record unwrittenRecord) {
	c.unwritten = append(c.unwritten, record)
	if len(c.unwritten) == 1 {
		c.env.Go(c.appendUnwritten)
	}
}

// hasUnstoredEnrollmentBefore reports whether one that arrived before the given uptime still waits for the log.
func (c *collection) hasUnstoredEnrollmentBefore(uptime time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := len(c.enrollments) - 1; index >= 0 && !c.enrollments[index].isStored; index-- {
		if c.enrollments[index].receivedAt < uptime {
			return true
		}
	}
	return false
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
		positions := c.appendBatch(batch)

		c.mutex.Lock()
		defer c.mutex.Unlock()
		for index, record := range batch {
			if e := record.enrollment; e != nil {
				e.position = positions[index]
				e.isStored = true
				c.cacheEnrollment(e, record.Enrollment)
				c.enqueue(e)
			}
		}
		c.env.Wake()
	})
}

// appendBatch durably appends batch to the log, and returns the positions of its records.
func (c *collection) appendBatch(batch []unwrittenRecord) []int64 {
	records := make([][]byte, len(batch))
	buffers := make([]*bytes.Buffer, 0, len(batch))
	for index, record := range batch {
		if record.Enrollment == nil {
			records[index] = codec.Encode(&batch[index].logRecord)
			continue
		}
		buffer := recordBuffers.Get().(*bytes.Buffer)
		record.encodeEnrollment(buffer)
		records[index] = buffer.Bytes()
		buffers = append(buffers, buffer)
	}
	positions, err := c.log.Append(records)
	c.env.ExitOnError(err)
	for _, buffer := range buffers {
		recordBuffers.Put(buffer)
	}
	return positions
}
