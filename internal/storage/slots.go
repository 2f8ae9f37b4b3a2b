package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kalvane/kalcount/internal/node"
)

// A file of Update has two slots of equal size. A slot is a record, extended by zeros and cut into sectors, each of which begins
// with a CRC-32C of its rest that starts from the slot's size. The record's payload is a sequence number (8 bytes) and the data. A disk writes a sector completely
// or not at all, so an interrupted write leaves valid sectors and an invalid record, whereas damage leaves an invalid sector.
// See journal/relay-state-files.md.
const (
	sectorSize, sectorDataSize = 512, 512 - crc32.Size
	// slotAlignment keeps the write of one slot from touching a block of the other.
	slotAlignment = 4096
	sequenceSize  = 8
)

// slotVersion is the content of a slot.
type slotVersion struct {
	index    int
	sequence uint64
	data     []byte
}

// computeSlotSize returns the size of the smallest slot for dataSize bytes.
func computeSlotSize(dataSize int) int {
	const blockDataSize = slotAlignment / sectorSize * sectorDataSize
	return (RecordHeaderSize + sequenceSize + dataSize + blockDataSize - 1) / blockDataSize * slotAlignment
}

func computeSectorChecksum(sector []byte, slotSize int) uint32 {
	return crc32.Update(uint32(slotSize), getChecksumTable(), sector[crc32.Size:])
}

// encodeSlot returns a slot that holds record. With a nil record the slot is blank.
func encodeSlot(record []byte, slotSize int) []byte {
	slot := make([]byte, slotSize)
	for sector := range slices.Chunk(slot, sectorSize) {
		record = record[copy(sector[crc32.Size:], record):]
		binary.LittleEndian.PutUint32(sector, computeSectorChecksum(sector, slotSize))
	}
	return slot
}

func (v slotVersion) encode(slotSize int) []byte {
	return encodeSlot(AppendRecord(nil, append(binary.LittleEndian.AppendUint64(nil, v.sequence), v.data...)), slotSize)
}

func hasSlotLayout(content []byte) bool {
	return len(content) > 0 && len(content)%(2*slotAlignment) == 0
}

// parseSlots returns the latest complete version. Any invalid sector is an error, because it may have held a later one.
func parseSlots(content []byte) (latest slotVersion, _ error) {
	if !hasSlotLayout(content) {
		return latest, fmt.Errorf("%w: the size of %d bytes is not that of two slots", node.ErrCorrupt, len(content))
	}
	slotSize := len(content) / 2
	for index := range 2 {
		record := make([]byte, 0, slotSize)
		for sector := range slices.Chunk(content[index*slotSize:][:slotSize], sectorSize) {
			if binary.LittleEndian.Uint32(sector) != computeSectorChecksum(sector, slotSize) {
				return slotVersion{}, fmt.Errorf("%w: checksum mismatch in a sector of slot %d", node.ErrCorrupt, index)
			}
			record = append(record, sector[crc32.Size:]...)
		}
		payload, err := ParseRecord(record[:min(getRecordSize(record), int64(len(record)))])
		if errors.Is(err, ErrUnknownVersion) {
			return slotVersion{}, err
		}
		if len(payload) >= sequenceSize && binary.LittleEndian.Uint64(payload) > latest.sequence {
			latest = slotVersion{index, binary.LittleEndian.Uint64(payload), payload[sequenceSize:]}
		}
	}
	if latest.sequence == 0 {
		return latest, fmt.Errorf("%w: neither slot has a complete record", node.ErrCorrupt)
	}
	return latest, nil
}

// Update implements node.Store.
func (s *Store) Update(name string, data []byte, capacity int) error {
	return s.withPath(name, func(path string) error {
		if err := checkPayloadSize(data); err != nil {
			return err
		}
		// A file that cannot be read is replaced.
		content, _ := os.ReadFile(path)
		latest, err := parseSlots(content)
		slotSize := len(content) / 2
		if err != nil || computeSlotSize(max(len(data), capacity)) > slotSize {
			newSize := computeSlotSize(max(len(data)+len(data)/4, capacity))
			err := s.replaceFile(path, slotVersion{sequence: 1, data: data}.encode(newSize), encodeSlot(nil, newSize))
			isDiskFull := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
			if !isDiskFull || !hasSlotLayout(content) || computeSlotSize(len(data)) > slotSize || s.hasFailedRename.Load() {
				return err
			}
		}
		next := slotVersion{1 - latest.index, latest.sequence + 1, data}
		return s.writeSlot(path, content, next)
	})
}

// writeSlot stores next in the file whose present bytes are content, and then blanks the other slot, normally without a sync.
func (s *Store) writeSlot(path string, content []byte, next slotVersion) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	blank := encodeSlot(nil, len(content)/2)
	if err = overwriteSlot(file, content, next.index, next.encode(len(blank))); err == nil {
		err = syncData(file)
	}
	if err == nil && s.hasFailedRename.Load() {
		err = SyncDirectory(filepath.Dir(path))
	}
	if err != nil {
		// After a failed sync, the page cache has a version that the disk lacks. The next write must keep the other one.
		_, _ = file.WriteAt(content[next.index*len(blank):][:len(blank)], int64(next.index*len(blank)))
		return err
	}
	if err := overwriteSlot(file, content, 1-next.index, blank); err != nil || next.sequence > 1 {
		return err
	}
	// The file was corrupt, so the other slot may have had an invalid sector or a higher sequence number.
	return syncData(file)
}

// overwriteSlot omits the last blocks of slot if they equal those of content.
func overwriteSlot(file *os.File, content []byte, index int, slot []byte) error {
	offset, size := index*len(slot), len(slot)
	for size > 0 && bytes.Equal(slot[size-slotAlignment:size], content[offset+size-slotAlignment:offset+size]) {
		size -= slotAlignment
	}
	_, err := file.WriteAt(slot[:size], int64(offset))
	return err
}
