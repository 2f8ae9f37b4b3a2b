package tally

import (
	"encoding/binary"
	"fmt"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The log of a shard's register is a sequence of records. A record is the byte of an inclusion and a 4-byte relay index,
// followed for protocol.Included, which only v0.2.0 has written, by the enrollment's digest. includedRecord and
// disputedRecord replace that byte, and add the digest of the report's vector. The byte closingRecord alone ends the log.
const (
	includedRecord   = 0xfd
	disputedRecord   = 0xfe
	closingRecord    = 0xff
	recordHeaderSize = 5
)

// relayRecord is the state of one relay in a shard. The zero value is that of a relay without a record.
type relayRecord struct {
	inclusion  protocol.Inclusion
	enrollment codec.Digest
	// vector is the digest of the included vector, so that no other is ever subtracted.
	vector codec.Digest
	// isDisputed is set if another run of an included relay has had a source. The sum cannot give the report back, so the
	// relay is asked for it again.
	isDisputed bool
}

// merge returns the record that follows r after a request for requested:
//
//	none or invalid -> any;  included -> disputed, by a conflict;  disputed -> conflicted, by the report that is in the sum
func (r relayRecord) merge(requested relayRecord) relayRecord {
	switch {
	case !r.isFinal() && requested != relayRecord{}:
		return requested
	case r.inclusion == protocol.Included && requested.inclusion == protocol.Conflicted:
		r.isDisputed = true
	case r.isDisputed && r.includes(requested) && r.vector == requested.vector:
		return relayRecord{inclusion: protocol.Conflicted}
	}
	return r
}

// includes reports whether r and other both include a report with the same enrollment.
func (r relayRecord) includes(other relayRecord) bool {
	return r.inclusion == protocol.Included && other.inclusion == protocol.Included && r.enrollment == other.enrollment
}

// isFinal reports whether no further report of the relay may enter the sum.
func (r relayRecord) isFinal() bool {
	return r.inclusion == protocol.Included || r.inclusion == protocol.Conflicted
}

func appendRecord(data []byte, relayIndex int, record relayRecord) []byte {
	kind := byte(record.inclusion)
	if record.isDisputed {
		kind = disputedRecord
	} else if record.inclusion == protocol.Included {
		kind = includedRecord
	}
	data = binary.LittleEndian.AppendUint32(append(data, kind), uint32(relayIndex))
	if record.inclusion == protocol.Included {
		data = append(append(data, record.enrollment[:]...), record.vector[:]...)
	}
	return data
}

// readRecords calls visit for each relay's record in data, and reports whether data ends the log.
func readRecords(data []byte, relayCount int, visit func(relayIndex int, record relayRecord)) (isClosed bool, _ error) {
	for len(data) > 0 && data[0] != closingRecord {
		record := relayRecord{inclusion: protocol.Inclusion(data[0])}
		size := recordHeaderSize
		if data[0] == includedRecord || data[0] == disputedRecord {
			record = relayRecord{inclusion: protocol.Included, isDisputed: data[0] == disputedRecord}
			size += len(record.vector)
		}
		if record.inclusion == protocol.Included {
			size += len(record.enrollment)
		}
		if len(data) < size {
			return false, fmt.Errorf("shard record has %d bytes, expected %d", len(data), size)
		}
		relayIndex := binary.LittleEndian.Uint32(data[1:])
		if uint64(relayIndex) >= uint64(relayCount) {
			return false, fmt.Errorf("shard record names relay %d of %d", relayIndex, relayCount)
		}
		digests := data[recordHeaderSize:size]
		copy(record.vector[:], digests[copy(record.enrollment[:], digests):])
		visit(int(relayIndex), record)
		data = data[size:]
	}
	return len(data) > 0, nil
}
