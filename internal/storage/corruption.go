package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/node"
)

// maxTornTailSize bounds the bytes that are searched for an intact record. A longer rest of a log counts as corruption.
const maxTornTailSize = 16 << 20

// minUnwrittenSize is the number of zeros at a sector's start or end that pass for a torn write.
const minUnwrittenSize = 4

// MarkCorruption adds node.ErrCorrupt to the error of a read if it reports a bad sector or corruption that the file system
// has found. Those last, so a restart would fail on them again.
func MarkCorruption(err error) error {
	if slices.ContainsFunc(corruptionErrors, func(target error) bool { return errors.Is(err, target) }) {
		return fmt.Errorf("%w: %w", node.ErrCorrupt, err)
	}
	return err
}

// removeInvalidTail truncates the log at its first invalid record, whose error is cause. Intact records after that one
// go too: a prefix is a state that the log once had, which every role tolerates as an old disk, and a log with a hole is not.
func (l *appendLog) removeInvalidTail(fileSize int64, cause error, visit func(position int64, record []byte)) error {
	tailSize := fileSize - l.size.Load()
	tail := make([]byte, min(tailSize, maxTornTailSize))
	_, err := l.readAt(tail, l.size.Load())
	if err != nil && !errors.Is(MarkCorruption(err), node.ErrCorrupt) {
		return err
	}
	if err != nil || tailSize > maxTornTailSize || !isTornTail(tail) && !l.isUncommittedBatch(tail) {
		l.store.reportCorruption(fmt.Errorf("%w; removed the %d bytes from there on, which held acknowledged records unless power was lost during their write", cause, tailSize))
		if l.store.CorruptionRecord != nil {
			return l.replaceTail(l.store.CorruptionRecord, visit)
		}
	}
	return l.truncate()
}

// commitRecord has no payload. In the logs of a store with a CorruptionRecord, it follows each batch whose sync has returned.
var commitRecord = AppendRecord(nil, nil)

// writeCommit needs no sync: a lost commitRecord hides only a later corruption of its batch. So it ignores an error too.
func (l *appendLog) writeCommit() {
	if l.store.CorruptionRecord == nil {
		return
	}
	if _, err := l.file.WriteAt(commitRecord, l.size.Load()); err == nil {
		l.size.Add(int64(len(commitRecord)))
	}
}

// isUncommittedBatch reports whether tail is an append of which the disk has not written a sector, or the start or end of one.
// The logs of earlier releases have no commitRecord, so its absence shows nothing there.
func (l *appendLog) isUncommittedBatch(tail []byte) bool {
	if !l.hasCommit || bytes.Contains(tail, commitRecord) {
		return false
	}
	if isUnfinishedCommit(tail) {
		return true
	}
	for length := sectorSize - int(l.size.Load()%sectorSize); len(tail) > 0; length = sectorSize {
		length = min(length, len(tail))
		zeros := make([]byte, min(length, minUnwrittenSize))
		if bytes.HasPrefix(tail[:length], zeros) || bytes.HasSuffix(tail[:length], zeros) {
			return true
		}
		tail = tail[length:]
	}
	return false
}

// isUnfinishedCommit reports whether tail starts with a commitRecord of which some bytes are still zero. The sync of the next batch
// would have completed it.
func isUnfinishedCommit(tail []byte) bool {
	for index, value := range tail[:min(len(tail), len(commitRecord))] {
		if value != 0 && value != commitRecord[index] {
			return false
		}
	}
	return true
}

// replaceTail makes record the only one after the valid prefix. It overwrites before it truncates, so that no crash
// leaves a log that looks intact and lacks record. A bad sector may refuse that write, and gets an append instead.
func (l *appendLog) replaceTail(record []byte, visit func(position int64, record []byte)) error {
	position := l.size.Load()
	records := [][]byte{record}
	if l.writeBatch(records) != nil {
		if err := l.writeBatch(records); err != nil {
			return err
		}
	}
	visit(position, record)
	return l.truncate()
}

// isTornTail reports whether tail, which begins with an invalid record, is what an interrupted append leaves: the
// start of one record, possibly followed by zeros in blocks that were allocated and not written.
func isTornTail(tail []byte) bool {
	if len(tail) < RecordHeaderSize {
		return true
	}
	isComplete := getRecordSize(tail) <= int64(len(tail)) && !bytes.HasSuffix(tail, make([]byte, RecordHeaderSize))
	return !isComplete && !containsRecord(tail[1:]) && !hasWrongLength(tail)
}

func containsRecord(data []byte) bool {
	for ; len(data) >= RecordHeaderSize; data = data[1:] {
		if size := getRecordSize(data); data[versionOffset] == formatVersion && size <= int64(len(data)) {
			if _, err := ParseRecord(data[:size]); !errors.Is(err, node.ErrCorrupt) {
				return true
			}
		}
	}
	return false
}

// hasWrongLength reports whether record is intact apart from the length in its header.
func hasWrongLength(record []byte) bool {
	header := appendRecordHeader(nil, record[RecordHeaderSize:])
	return bytes.Equal(header[:lengthOffset], record[:lengthOffset])
}

func (s *Store) reportCorruption(err error) {
	if s.OnCorruption != nil {
		s.OnCorruption(err)
	}
}
