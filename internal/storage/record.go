package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"

	"github.com/kalvane/kalcount/internal/node"
)

// A record is a CRC-32C (4 bytes), the payload length (4 bytes), a format version (1 byte) and the payload, with
// little-endian integers. The checksum covers everything after it, so a changed version byte reads as corruption.
// Later versions must keep this envelope.
const (
	// RecordHeaderSize is the number of bytes that precede the payload of a record.
	RecordHeaderSize = 9

	lengthOffset   = 4
	versionOffset  = 8
	formatVersion  = 1
	maxPayloadSize = 1 << 30
)

// ErrUnknownVersion reports an intact record that another release of kalcount wrote.
var ErrUnknownVersion = errors.New("stored data has an unknown format version")

// getChecksumTable is lazy because building the table takes 0.2 ms, which every layer child would pay at start.
var getChecksumTable = sync.OnceValue(func() *crc32.Table { return crc32.MakeTable(crc32.Castagnoli) })

// AppendRecord appends the record that holds payload, of at most 1 GiB, to buffer.
func AppendRecord(buffer, payload []byte) []byte {
	return append(appendRecordHeader(buffer, payload), payload...)
}

// appendRecordHeader appends the bytes that precede payload in its record.
func appendRecordHeader(buffer, payload []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, 0, 0, 0, 0)
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(len(payload))), formatVersion)
	checksum := crc32.Checksum(buffer[start+lengthOffset:], getChecksumTable())
	binary.LittleEndian.PutUint32(buffer[start:], crc32.Update(checksum, getChecksumTable(), payload))
	return buffer
}

// ParseRecord returns the payload of record, which it aliases, or an error that wraps node.ErrCorrupt or
// ErrUnknownVersion.
func ParseRecord(record []byte) ([]byte, error) {
	if len(record) < RecordHeaderSize || getRecordSize(record) != int64(len(record)) {
		return nil, fmt.Errorf("%w: the header does not match the size of %d bytes", node.ErrCorrupt, len(record))
	}
	if binary.LittleEndian.Uint32(record) != crc32.Checksum(record[lengthOffset:], getChecksumTable()) {
		return nil, fmt.Errorf("%w: checksum mismatch", node.ErrCorrupt)
	}
	if version := record[versionOffset]; version != formatVersion {
		return nil, fmt.Errorf("%w: found %d, this release reads %d", ErrUnknownVersion, version, formatVersion)
	}
	return record[RecordHeaderSize:], nil
}

func getRecordSize(header []byte) int64 {
	return RecordHeaderSize + int64(binary.LittleEndian.Uint32(header[lengthOffset:]))
}

func checkPayloadSize(payload []byte) error {
	if len(payload) > maxPayloadSize {
		return fmt.Errorf("record of %d bytes exceeds the limit of %d", len(payload), maxPayloadSize)
	}
	return nil
}

// ReadRecordFile is Store.Read for a directory that is not open.
func ReadRecordFile(path string) ([]byte, error) {
	record, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return ParseRecord(record)
}
