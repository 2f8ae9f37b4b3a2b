package tally

import (
	"encoding/binary"
	"fmt"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The log of a shard's register is a sequence of records. A record is the byte of an inclusion and a 4-byte relay index,
// followed for protocol.Included by the enrollment's digest. The byte closingRecord alone ends the log.
const (
	closingRecord    = 0xff
	recordHeaderSize = 5
)

// relayRecord is the state of one relay in a shard. The zero value is that of a relay without a record.
type relayRecord struct {
	inclusion  protocol.Inclusion
	enrollment codec.Digest
}

// isFinal reports whether no later record may replace r.
func (r relayRecord) isFinal() bool {
	return r.inclusion == protocol.Included || r.inclusion == protocol.Conflicted
}

func appendRecord(data []byte, relayIndex int, record relayRecord) []byte {
	data = binary.LittleEndian.AppendUint32(append(data, byte(record.inclusion)), uint32(relayIndex))
	if record.inclusion == protocol.Included {
		data = append(data, record.enrollment[:]...)
	}
	return data
}

// readRecords calls visit for each relay's record in data, and reports whether data ends the log.
func readRecords(data []byte, relayCount int, visit func(relayIndex int, record relayRecord)) (isClosed bool, _ error) {
	for len(data) > 0 && data[0] != closingRecord {
		record, size := relayRecord{inclusion: protocol.Inclusion(data[0])}, recordHeaderSize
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
		copy(record.enrollment[:], data[recordHeaderSize:size])
		visit(int(relayIndex), record)
		data = data[size:]
	}
	return len(data) > 0, nil
}
