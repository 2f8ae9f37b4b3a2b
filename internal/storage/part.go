package storage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/kalvane/kalcount/internal/node"
)

// ReadPart implements node.Store.
func (s *Store) ReadPart(name string, offset, maxSize int) (data []byte, totalSize int, err error) {
	err = s.withPath(name, func(path string) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		if data, totalSize, err = readRecordPart(file, offset, maxSize); err != nil {
			return fmt.Errorf("read %s: %w", path, MarkCorruption(err))
		}
		return nil
	})
	return data, totalSize, err
}

// readRecordPart is ReadPart for a file that holds one record.
func readRecordPart(file *os.File, offset, maxSize int) (data []byte, totalSize int, _ error) {
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	header := make([]byte, min(RecordHeaderSize, info.Size()))
	if _, err := io.ReadFull(file, header); err != nil {
		return nil, 0, err
	}
	totalSize = int(info.Size()) - RecordHeaderSize
	if totalSize < offset || getRecordSize(header) != info.Size() || header[versionOffset] != formatVersion {
		return nil, 0, fmt.Errorf("%w: the header does not match the size of %d bytes, the offset %d or the version", node.ErrCorrupt, info.Size(), offset)
	}
	data = make([]byte, min(maxSize, totalSize-offset))
	checksum := crc32.New(getChecksumTable())
	checksum.Write(header[lengthOffset:])
	_, prefixErr := io.CopyN(checksum, file, int64(offset))
	_, dataErr := io.ReadFull(io.TeeReader(file, checksum), data)
	_, suffixErr := io.Copy(checksum, file)
	if err := cmp.Or(prefixErr, dataErr, suffixErr); err != nil {
		return nil, 0, err
	}
	if checksum.Sum32() != binary.LittleEndian.Uint32(header) {
		return nil, 0, fmt.Errorf("%w: checksum mismatch", node.ErrCorrupt)
	}
	return data, totalSize, nil
}
