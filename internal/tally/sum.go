package tally

import (
	"bytes"
	"crypto/subtle"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/vector"
)

// sumRecord is the content of a sum file.
type sumRecord struct {
	Sum []byte `cbor:"sum"`
	// Included has one bit per enrollment of the log, and Invalid one per relay.
	Included []byte `cbor:"included"`
	Invalid  []byte `cbor:"invalid"`
	// Check is the XOR of the included enrollments' digests. It detects a log that has lost records.
	Check codec.Digest `cbor:"check"`
}

func hasBit(bitmap []byte, index int) bool {
	return index/8 < len(bitmap) && bitmap[index/8]>>(index%8)&1 != 0
}

func setBit(bitmap []byte, index int) { bitmap[index/8] |= 1 << (index % 8) }

func (c *collection) markIncluded(e *enrollment) {
	c.includedCount++
	c.relays[e.relayIndex].included, c.relays[e.relayIndex].includedAt = e, c.includedCount
	setBit(c.sets.Included, e.logIndex)
	subtle.XORBytes(c.sets.Check[:], c.sets.Check[:], e.digest[:])
}

// markInvalid records an invalid report. A valid one that is included takes precedence over it.
func (c *collection) markInvalid(relayIndex int) {
	c.relays[relayIndex].hasInvalidReport = true
	setBit(c.sets.Invalid, relayIndex)
}

// snapshotSum returns a copy of the sum with the set that it covers.
func (c *collection) snapshotSum() *sumRecord {
	return &sumRecord{Sum: bytes.Clone(c.sum.Bytes()), Included: bytes.Clone(c.sets.Included), Invalid: bytes.Clone(c.sets.Invalid), Check: c.sets.Check}
}

func (c *collection) restoreSum(record *sumRecord) bool {
	var included []*enrollment
	var check codec.Digest
	for index, e := range c.enrollments {
		if hasBit(record.Included, index) {
			included = append(included, e)
			subtle.XORBytes(check[:], check[:], e.digest[:])
		}
	}
	sum, err := vector.FromBytes(c.round.Shape, record.Sum)
	if err != nil || check != record.Check {
		return false
	}
	for _, e := range included {
		c.markIncluded(e)
	}
	for index := range c.relays {
		if hasBit(record.Invalid, index) {
			c.markInvalid(index)
		}
	}
	c.sum, c.committedCount = sum, c.includedCount
	return true
}
