package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kalvane/kalcount/internal/node"
)

// A file of Update has two slots of equal size. A slot is a sequence number (8 bytes) and a record, extended by zeros and cut into
// sectors. Each sector begins with a CRC-32C of its rest, which starts from the slot's size. Each version goes to both slots in turn,
// so whatever a power loss or corruption does to one slot, the other has the latest confirmed version or a later one.
// See journal/relay-state-files.md.
const (
	sectorSize, sectorDataSize = 512, 512 - crc32.Size
	// blockSize is the unit of slots and of writes, so that the write of one slot touches no block of the other.
	blockSize    = 4096
	sequenceSize = 8
	// mirroredFlag is set in each sequence number, except in those of v0.4.0, which stored a version in one slot only.
	mirroredFlag uint64 = 1 << 63
)

// slotFile is the state of a file of Update.
type slotFile struct {
	slotSize int
	// index is the slot that the next version overwrites last. sequence is the highest number in the file.
	index    int
	sequence uint64
	// usedSize is the length of each slot's prefix that may not be blank.
	usedSize int
	// info is from after the latest write.
	info fs.FileInfo
}

// computeUsedSize returns the length of the blocks that hold dataSize bytes in a slot.
func computeUsedSize(dataSize int) int {
	const blockDataSize = blockSize / sectorSize * sectorDataSize
	return (sequenceSize + RecordHeaderSize + dataSize + blockDataSize - 1) / blockDataSize * blockSize
}

func (f *slotFile) computeChecksum(sector []byte) uint32 {
	return crc32.Update(uint32(f.slotSize), getChecksumTable(), sector[crc32.Size:])
}

// encodeSlot fills blocks with the first sectors of a slot. The sequence number 0 makes it blank.
func (f *slotFile) encodeSlot(blocks []byte, sequence uint64, data []byte) {
	var header []byte
	if sequence > 0 {
		header = appendRecordHeader(binary.LittleEndian.AppendUint64(nil, sequence), data)
	}
	clear(blocks)
	for sector := range slices.Chunk(blocks, sectorSize) {
		offset := crc32.Size + copy(sector[crc32.Size:], header)
		header = nil
		data = data[copy(sector[offset:], data):]
		binary.LittleEndian.PutUint32(sector, f.computeChecksum(sector))
	}
}

func hasSlotLayout(content []byte) bool {
	return len(content) > 0 && len(content)%(2*blockSize) == 0
}

// slotVersion is the content of a slot. Its sequence is 0 unless its sectors and its record are valid.
type slotVersion struct {
	sequence         uint64
	data             []byte
	hasInvalidSector bool
}

func (f *slotFile) parseSlot(sectors []byte) (slotVersion, error) {
	slot := make([]byte, 0, f.slotSize)
	for sector := range slices.Chunk(sectors, sectorSize) {
		if binary.LittleEndian.Uint32(sector) != f.computeChecksum(sector) {
			return slotVersion{hasInvalidSector: true}, nil
		}
		slot = append(slot, sector[crc32.Size:]...)
	}
	record := slot[sequenceSize:]
	data, err := ParseRecord(record[:min(getRecordSize(record), int64(len(record)))])
	if errors.Is(err, node.ErrCorrupt) {
		return slotVersion{}, nil
	}
	return slotVersion{sequence: binary.LittleEndian.Uint64(slot), data: data}, err
}

// parseSlots returns the version of the latest Update that has succeeded, or a later one. The file's state is valid after an error too.
func parseSlots(content []byte) (f slotFile, data []byte, err error) {
	f.slotSize = len(content) / 2
	f.usedSize = f.slotSize
	var versions [2]slotVersion
	for index := range versions {
		if versions[index], err = f.parseSlot(content[index*f.slotSize:][:f.slotSize]); err != nil {
			return f, nil, err
		}
		if versions[index].sequence > f.sequence {
			f.index, f.sequence = index, versions[index].sequence
		}
	}
	switch other := versions[1-f.index]; {
	case f.sequence == 0:
		return f, nil, fmt.Errorf("%w: neither slot has a complete record", node.ErrCorrupt)
	case f.sequence < mirroredFlag && other.hasInvalidSector:
		// That slot may have held a later version, so it must stay invalid until the next one is durable.
		f.index = 1 - f.index
		return f, nil, fmt.Errorf("%w: checksum mismatch in a sector of slot %d", node.ErrCorrupt, f.index)
	case f.sequence >= mirroredFlag && other.sequence > 0:
		// If the slots differ, an Update was interrupted. Corruption could undo its version, so no caller may act on that.
		f.index = 1 - f.index
	}
	return f, versions[f.index].data, nil
}

// Update implements node.Store. It replaces a file that is too small, or that it has not written itself since Open.
func (s *Store) Update(name string, data []byte, capacity int) error {
	return s.withPath(name, func(path string) error {
		err := checkPayloadSize(data)
		if err != nil {
			return err
		}
		stored, _ := s.slotFiles.LoadAndDelete(name)
		f, _ := stored.(slotFile)
		if computeUsedSize(max(len(data), capacity)) <= f.slotSize && f.isUnchanged(path) {
			err = f.writeVersion(path, data)
		} else if f, err = s.replaceSlotFile(path, data, capacity); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			f, err = reuseSlotFile(path, data, err)
		}
		if err != nil {
			return err
		}
		if f.info, err = os.Stat(path); err == nil {
			s.slotFiles.Store(name, f)
		}
		return err
	})
}

func (f *slotFile) isUnchanged(path string) bool {
	info, err := os.Stat(path)
	return err == nil && os.SameFile(info, f.info) && info.Size() == f.info.Size() && info.ModTime().Equal(f.info.ModTime())
}

// replaceSlotFile leaves room for a quarter more than data.
func (s *Store) replaceSlotFile(path string, data []byte, capacity int) (slotFile, error) {
	f := slotFile{slotSize: computeUsedSize(max(len(data)+len(data)/4, capacity)), sequence: mirroredFlag, usedSize: computeUsedSize(len(data))}
	slot := make([]byte, f.slotSize)
	f.encodeSlot(slot, f.sequence, data)
	return f, s.replaceFile(path, slot, slot)
}

// reuseSlotFile stores data on a full disk, in a file that may be corrupt. It returns fullErr if the file is too small.
func reuseSlotFile(path string, data []byte, fullErr error) (slotFile, error) {
	content, err := os.ReadFile(path)
	if err != nil || !hasSlotLayout(content) || computeUsedSize(len(data)) > len(content)/2 {
		return slotFile{}, fullErr
	}
	f, _, _ := parseSlots(content)
	if err := f.writeVersion(path, data); err != nil {
		return f, err
	}
	// An earlier rename may not be durable.
	return f, SyncDirectory(filepath.Dir(path))
}

// writeVersion stores data in both slots, and makes each durable before it touches the next.
func (f *slotFile) writeVersion(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	size := max(f.usedSize, computeUsedSize(len(data)))
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	f.sequence = (f.sequence + 1) | mirroredFlag
	f.usedSize = computeUsedSize(len(data))
	f.encodeSlot(*buffer, f.sequence, data)
	for _, index := range []int{1 - f.index, f.index} {
		if _, err = file.WriteAt(*buffer, int64(index*f.slotSize)); err == nil {
			err = syncData(file)
		}
		if err != nil {
			// After a failed sync, the page cache has a version that the disk lacks, and that no Read may rely on.
			f.encodeSlot(*buffer, 0, nil)
			_, _ = file.WriteAt(*buffer, int64(index*f.slotSize))
			return err
		}
	}
	return nil
}
