package logfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"syscall"
	"time"
)

// fingerprintBytes is the number of bytes before the offset that each read checks again.
const fingerprintBytes = 256

var fingerprintSeed = maphash.MakeSeed()

var errTruncated = fmt.Errorf("%w: the file was truncated or overwritten; rotate it by renaming, not with copytruncate", ErrLinesLost)

var errIncompleteLine = fmt.Errorf("%w: the writer has left an incomplete line", ErrLinesLost)

// openFile is one file of a log, under any name.
type openFile struct {
	file *os.File
	// info is from the last read.
	info   os.FileInfo
	offset int64
	// fingerprint is the hash of the bytes before offset. It detects a file that was truncated and has grown again.
	fingerprint uint64
	splitter    Splitter
	// lastDataAt is the time of the last read that returned new bytes.
	lastDataAt time.Time
	// isSuperseded is set once the file has been read to its end after its writer had moved to a newer one.
	isSuperseded bool
	history      *fileHistory
	watchID      int
}

// fileID identifies a file under all of its names.
type fileID struct{ device, inode uint64 }

func newOpenFile(file *os.File, handleLine func([]byte)) (*openFile, error) {
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, err
	}
	return &openFile{file: file, info: info, fingerprint: maphash.Bytes(fingerprintSeed, nil), splitter: Splitter{HandleLine: handleLine}}, nil
}

func (f *openFile) getID() fileID {
	status := f.info.Sys().(*syscall.Stat_t)
	return fileID{uint64(status.Dev), status.Ino} //nolint:unconvert // Dev has 32 bits on some systems.
}

func (f *openFile) close() {
	f.splitter.reset(false)
	f.file.Close()
}

// readLines handles the lines up to the size that the file has now. After errTruncated it continues at the end.
func (f *openFile) readLines(buffer []byte) (err error) {
	if f.info, err = f.file.Stat(); err != nil {
		return err
	}
	for {
		knownBytes := int(min(f.offset, fingerprintBytes))
		data, err := f.readAt(buffer, f.offset-int64(knownBytes))
		if err != nil {
			return err
		}
		if len(data) < knownBytes || maphash.Bytes(fingerprintSeed, data[:knownBytes]) != f.fingerprint {
			clear(data)
			return cmp.Or(f.skipToEnd(), errTruncated)
		}
		if len(data) > knownBytes {
			f.lastDataAt = time.Now()
			f.advanceOffset(f.offset+int64(len(data)-knownBytes), data)
			f.splitter.Split(data[knownBytes:])
		}
		clear(data)
		if len(data) < len(buffer) || f.offset >= f.info.Size() {
			f.splitter.flushObject()
			return nil
		}
	}
}

// isCopyOf reports whether f begins like original, for half of the shorter one: a daemon may have appended to a copy already.
// A few bytes prove nothing, because each run of a daemon may begin alike.
func (f *openFile) isCopyOf(original *openFile, buffer []byte) bool {
	length := min(f.info.Size(), original.offset, int64(len(buffer))) / 2
	defer clear(buffer[:2*length])
	// A later read reports an error.
	data, _ := f.readAt(buffer[:length], 0)
	originalData, _ := original.readAt(buffer[length:2*length], 0)
	return 2*length >= fingerprintBytes && bytes.Equal(data, originalData)
}

// readLastLines is readLines after the exit of a writer. An incomplete line is a lost event, also if the next writer has continued it.
func (f *openFile) readLastLines(buffer []byte) error {
	handleLine, hasInvalidLine := f.splitter.HandleLine, false
	f.splitter.HandleLine = func(line []byte) {
		hasInvalidLine = hasInvalidLine || (len(line) > 0 && !json.Valid(line))
		handleLine(line)
	}
	defer func() { f.splitter.HandleLine = handleLine }()
	switch err := f.readLines(buffer); {
	case err != nil:
		return err
	case !f.history.hasWriter:
		return f.checkLastLine()
	case hasInvalidLine:
		return errIncompleteLine
	}
	return nil
}

// checkLastLine is for a file that its writer has left. It drops an incomplete line, which is then a lost event.
func (f *openFile) checkLastLine() error {
	if len(bytes.TrimSpace(f.splitter.partial)) == 0 {
		return nil
	}
	f.splitter.reset(false)
	return errIncompleteLine
}

// skipToEnd drops the lines that have begun so far.
func (f *openFile) skipToEnd() (err error) {
	if f.info, err = f.file.Stat(); err != nil {
		return err
	}
	start := max(f.info.Size()-fingerprintBytes, 0)
	data, err := f.readAt(make([]byte, f.info.Size()-start), start)
	defer clear(data)
	f.advanceOffset(start+int64(len(data)), data)
	f.splitter.reset(len(data) > 0 && data[len(data)-1] != '\n')
	return err
}

// advanceOffset moves to offset, at which data ends.
func (f *openFile) advanceOffset(offset int64, data []byte) {
	f.offset, f.fingerprint = offset, maphash.Bytes(fingerprintSeed, data[max(len(data)-fingerprintBytes, 0):])
}

func (f *openFile) readAt(buffer []byte, offset int64) ([]byte, error) {
	byteCount, err := f.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:byteCount], err
}

// isDeleted reports whether a file has no name.
func isDeleted(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink == 0 }
