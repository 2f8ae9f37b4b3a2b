package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kalvane/kalcount/internal/node"
)

// writeChunkSize bounds the bytes of one write system call, unless a single record is larger.
const writeChunkSize = 128 << 10

// syncData is a variable for tests.
var syncData = syncFileData

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// appendLog is a file of consecutive records. A position is the offset of a record.
type appendLog struct {
	store *Store
	name  string
	file  *os.File
	// sync is syncData, and readAt is file.ReadAt, except in tests.
	sync   func(*os.File) error
	readAt func([]byte, int64) (int, error)
	// size is the length of the durable prefix of the file. Read does not wait for an Append.
	size atomic.Int64

	mutex sync.Mutex
	// failure is the error of the first failed Append.
	failure error
	// hasCommit is set once replay has passed a commitRecord.
	hasCommit bool
}

// OpenLog implements node.Store. A record of an unknown version is an error, and truncates nothing.
func (s *Store) OpenLog(name string, visit func(position int64, record []byte)) (node.Log, error) {
	log := &appendLog{store: s, name: name, sync: syncData}
	err := s.withPath(name, func(path string) (err error) {
		err = s.createParent(path)
		if err == nil {
			log.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	log.readAt = log.file.ReadAt
	if err := log.replay(visit); err != nil {
		return nil, errors.Join(err, log.file.Close())
	}
	return log, nil
}

// replay visits the valid prefix of the file and removes the rest. It syncs first, because a crashed process may
// have written records without syncing them, and the caller acknowledges whatever it is shown.
func (l *appendLog) replay(visit func(position int64, record []byte)) error {
	fileSize, err := l.file.Seek(0, io.SeekEnd)
	// Only a durable commitRecord before it shows that the first batch is followed by one, unless it is interrupted.
	if fileSize == 0 {
		l.writeCommit()
	}
	if err = errors.Join(err, l.file.Sync(), SyncDirectory(filepath.Dir(l.file.Name()))); err != nil {
		return err
	}
	var buffer []byte
	isCommitted := true
	for position := l.size.Load(); position < fileSize; position = l.size.Add(int64(len(buffer))) {
		payload, err := l.readRecord(position, fileSize, &buffer)
		if errors.Is(err, node.ErrCorrupt) {
			if err := l.removeInvalidTail(fileSize, err, visit); err != nil {
				return err
			}
			break
		} else if err != nil {
			return err
		}
		if isCommitted = l.store.CorruptionRecord != nil && len(payload) == 0; isCommitted {
			l.hasCommit = true
		} else {
			visit(position, payload)
		}
	}
	if !isCommitted {
		l.writeCommit()
	}
	return nil
}

// truncate durably removes everything after the durable prefix.
func (l *appendLog) truncate() error {
	return errors.Join(l.file.Truncate(l.size.Load()), l.file.Sync())
}

// readRecord reads the record at position, which must lie before end, into *buffer and returns its payload.
func (l *appendLog) readRecord(position, end int64, buffer *[]byte) (payload []byte, err error) {
	read := func(size int64) error {
		if position < 0 || size > min(end-position, RecordHeaderSize+maxPayloadSize) {
			return fmt.Errorf("%w: %d bytes exceed the log's size of %d", node.ErrCorrupt, size, end)
		}
		*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
		_, err := l.readAt(*buffer, position)
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: the file was truncated", node.ErrCorrupt)
		}
		return MarkCorruption(err)
	}
	err = read(RecordHeaderSize)
	if err == nil {
		err = read(getRecordSize(*buffer))
	}
	if err == nil {
		payload, err = ParseRecord(*buffer)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s at position %d: %w", l.file.Name(), position, err)
	}
	return payload, nil
}

// Append implements node.Log.
func (l *appendLog) Append(records [][]byte) ([]int64, error) {
	positions := make([]int64, len(records))
	batchSize := 0
	for index, record := range records {
		if err := checkPayloadSize(record); err != nil {
			return nil, err
		}
		positions[index] = int64(batchSize)
		batchSize += RecordHeaderSize + len(record)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	start := l.size.Load()
	if l.failure == nil {
		l.failure = l.store.withPath(l.name, func(string) error { return l.writeBatch(records) })
	}
	if l.failure != nil {
		return nil, l.failure
	}
	for index := range positions {
		positions[index] += start
	}
	return positions, nil
}

// writeRecords writes records after the durable prefix, without a sync, and returns the offset of their end.
func (l *appendLog) writeRecords(records [][]byte) (end int64, err error) {
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	if len(records) > 1 {
		*buffer = slices.Grow((*buffer)[:0], writeChunkSize)
	}
	for end = l.size.Load(); len(records) > 0 && err == nil; end += int64(len(*buffer)) {
		*buffer = AppendRecord((*buffer)[:0], records[0])
		records = records[1:]
		for len(records) > 0 && len(*buffer)+RecordHeaderSize+len(records[0]) <= writeChunkSize {
			*buffer = AppendRecord(*buffer, records[0])
			records = records[1:]
		}
		_, err = l.file.WriteAt(*buffer, end)
	}
	return end, err
}

func (l *appendLog) writeBatch(records [][]byte) error {
	end, err := l.writeRecords(records)
	if err == nil {
		err = l.sync(l.file)
	}
	if err != nil {
		// After a failed sync, Linux keeps the unwritten pages in its cache and marks them clean. Without the
		// truncation, the next process would read them and its own sync would not write them.
		return errors.Join(fmt.Errorf("append to %s: %w", l.file.Name(), err), l.truncate())
	}
	l.size.Store(end)
	l.writeCommit()
	return nil
}

// Read implements node.Log.
func (l *appendLog) Read(position int64, buffer *[]byte) ([]byte, error) {
	return l.readRecord(position, l.size.Load(), buffer)
}

// Close implements node.Log.
func (l *appendLog) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failure = fmt.Errorf("append to %s: %w", l.file.Name(), os.ErrClosed)
	return l.file.Close()
}
