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
// sectors. Each sector begins with a CRC-32C of its rest, which starts from the slot's size. A disk writes a sector completely or
// not at all, so an interrupted write leaves valid sectors and an invalid record, whereas corruption leaves an invalid sector.
// See journal/relay-state-files.md.
const (
	sectorSize, sectorDataSize = 512, 512 - crc32.Size
	// blockSize is the unit of slots and of writes, so that the write of one slot touches no block of the other.
	blockSize    = 4096
	sequenceSize = 8
)

// slotFile is the state of a file of Update.
type slotFile struct {
	slotSize int
	// index is the slot with the latest version, which has the number sequence.
	index    int
	sequence uint64
	// usedSizes has the length of each slot's prefix that may not be blank.
	usedSizes [2]int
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

// parseSlots returns the latest complete version. Any invalid sector is an error, because it may have held a later one.
// The file's state is valid after an error too.
func parseSlots(content []byte) (f slotFile, data []byte, _ error) {
	f.slotSize = len(content) / 2
	f.usedSizes = [2]int{f.slotSize, f.slotSize}
	for index := range 2 {
		slot := make([]byte, 0, f.slotSize)
		for sector := range slices.Chunk(content[index*f.slotSize:][:f.slotSize], sectorSize) {
			if binary.LittleEndian.Uint32(sector) != f.computeChecksum(sector) {
				return f, nil, fmt.Errorf("%w: checksum mismatch in a sector of slot %d", node.ErrCorrupt, index)
			}
			slot = append(slot, sector[crc32.Size:]...)
		}
		sequence := binary.LittleEndian.Uint64(slot)
		record := slot[sequenceSize:]
		payload, err := ParseRecord(record[:min(getRecordSize(record), int64(len(record)))])
		if errors.Is(err, ErrUnknownVersion) {
			return f, nil, err
		}
		if err == nil && sequence > f.sequence {
			f.index = index
			f.sequence = sequence
			data = payload
		}
	}
	if f.sequence == 0 {
		return f, nil, fmt.Errorf("%w: neither slot has a complete record", node.ErrCorrupt)
	}
	return f, data, nil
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
	f := slotFile{slotSize: computeUsedSize(max(len(data)+len(data)/4, capacity)), sequence: 1}
	f.usedSizes[0] = computeUsedSize(len(data))
	slots := [2][]byte{make([]byte, f.slotSize), make([]byte, f.slotSize)}
	f.encodeSlot(slots[0], f.sequence, data)
	f.encodeSlot(slots[1], 0, nil)
	return f, s.replaceFile(path, slots[0], slots[1])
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
	// In a corrupt file the new version is valid only with the blank slot. An earlier rename may not be durable either.
	return f, errors.Join(syncFile(path), SyncDirectory(filepath.Dir(path)))
}

// writeVersion stores data in the unused slot, and then blanks the other without a sync.
func (f *slotFile) writeVersion(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	writeSlot := func(index int, sequence uint64, data []byte) error {
		*buffer = slices.Grow((*buffer)[:0], f.usedSizes[index])[:f.usedSizes[index]]
		f.encodeSlot(*buffer, sequence, data)
		_, err := file.WriteAt(*buffer, int64(index*f.slotSize))
		return err
	}
	previous, next := f.index, 1-f.index
	f.usedSizes[next] = max(f.usedSizes[next], computeUsedSize(len(data)))
	if err = writeSlot(next, f.sequence+1, data); err == nil {
		err = syncData(file)
	}
	if err != nil {
		// After a failed sync, the page cache has a version that the disk lacks, and that no Read may return.
		_ = writeSlot(next, 0, nil)
		return err
	}
	f.index = next
	f.sequence++
	err = writeSlot(previous, 0, nil)
	f.usedSizes[previous] = 0
	return err
}
