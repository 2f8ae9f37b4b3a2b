package logfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// fingerprintBytes is the number of bytes before the offset that each read checks again.
const fingerprintBytes = 256

// headBytes is the number of bytes at the start of a file that each poll checks again. A writer without O_APPEND begins there.
const headBytes = 4096

var fingerprintSeed = maphash.MakeSeed()

var errTruncated = fmt.Errorf("%w: the file was truncated or overwritten; open it with O_APPEND, and rotate it by renaming, not with copytruncate", ErrLinesLost)

// readTime says when a byte was read. It is zero for none.
type readTime struct {
	tick      int64
	pollIndex int
	readAt    time.Time
}

// openFile is one file of a log, under any name.
type openFile struct {
	file *os.File
	// readBytes is like file.ReadAt.
	readBytes func(buffer []byte, offset int64) (int, error)
	// info is from the last poll.
	info   os.FileInfo
	offset int64
	// fingerprint is the hash of the bytes before offset. It detects a file that was truncated and has grown again.
	fingerprint uint64
	// headChecksum is the CRC of the bytes before both offset and headBytes.
	headChecksum uint32
	// offsetModifiedAt is the modification time in the info that offset has last advanced to.
	offsetModifiedAt time.Time
	// hasWriteEvent is set if a write event lies between the last two values of info.
	hasWriteEvent bool
	splitter      Splitter
	// firstData is for the file's first new byte, and incompleteLine for the first byte of the line that the splitter holds.
	firstData, incompleteLine readTime
	// lastDataAt is the time of the last read that returned new bytes.
	lastDataAt time.Time
	// isSuperseded is set once the file has been read to its end after its writer had moved to a newer one.
	isSuperseded bool
	// hasSecondWriter is set from new bytes in a superseded file until a writer closes it.
	hasSecondWriter bool
	// isShredded is set once a rotated file has been overwritten or truncated without a loss.
	isShredded bool
	marker     truncationMarker
	openedAt   time.Time
	// predecessor is the history of the file that had the log's name before, and is empty if there was none.
	history, predecessor *fileHistory
	watchID              int
	// hasInitialLines is set if the file was not empty at Open. isWrittenUnseen is set if a later one was written without events.
	hasInitialLines, isWrittenUnseen bool
	// rewoundRun is set by RewindToNewRun.
	rewoundRun *numberedRun
}

// fileID identifies a file under all of its names.
type fileID struct{ device, inode uint64 }

func newOpenFile(file *os.File) (*openFile, error) {
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, err
	}
	marker := truncationMarker{firstBirthTime: getBirthTime(file)}
	return &openFile{marker: marker, file: file, readBytes: file.ReadAt, info: info, openedAt: time.Now(), fingerprint: maphash.Bytes(fingerprintSeed, nil)}, nil
}

func (f *openFile) getID() fileID {
	status := f.info.Sys().(*syscall.Stat_t)
	return fileID{uint64(status.Dev), status.Ino} //nolint:unconvert // Dev has 32 bits on some systems.
}

// getCreationTime returns the time of the last write if the file system records no creation.
func getCreationTime(file *openFile) time.Time {
	return cmp.Or(getBirthTime(file.file), file.info.ModTime())
}

// getLastUseTime returns the time of the last new bytes, or else of the opening.
func (f *openFile) getLastUseTime() time.Time { return cmp.Or(f.lastDataAt, f.openedAt) }

func (f *openFile) close() {
	f.splitter.reset(false)
	f.marker.clear()
	f.file.Close()
}

// readLines handles the lines up to the size in f.info. After errTruncated it continues at the end.
func (f *openFile) readLines(buffer []byte, now readTime) (loss error) {
	if f.marker.set(f.file, f.info.Size()); f.marker.isLost(f.file) {
		return cmp.Or(f.skipToEnd(), errTruncated)
	}
	if checksum, err := f.computeHeadChecksum(); err != nil {
		return err
	} else if checksum != f.headChecksum || f.hasWriteWithoutGrowth() {
		return cmp.Or(f.skipToEnd(), errTruncated)
	}
	for {
		knownBytes := min(f.offset, fingerprintBytes)
		length := min(knownBytes+max(f.info.Size()-f.offset, 0), int64(len(buffer)))
		data, err := f.readAt(buffer[:length], f.offset-knownBytes)
		if err != nil {
			return err
		}
		if int64(len(data)) < knownBytes || maphash.Bytes(fingerprintSeed, data[:knownBytes]) != f.fingerprint {
			clear(data)
			return cmp.Or(f.skipToEnd(), errTruncated)
		}
		if int64(len(data)) > knownBytes {
			f.lastDataAt, f.firstData = time.Now(), cmp.Or(f.firstData, now)
			f.headChecksum = crc32.Update(f.headChecksum, crc32.IEEETable, data[knownBytes:min(knownBytes+max(headBytes-f.offset, 0), int64(len(data)))])
			f.advanceOffset(f.offset+int64(len(data))-knownBytes, data)
			if f.splitter.Split(data[knownBytes:]); f.splitter.hasSkipped {
				loss = errIncompleteLine
			}
		}
		clear(data)
		if len(data) < len(buffer) || f.offset >= f.info.Size() {
			break
		}
	}
	if f.splitter.FlushObject(); len(bytes.TrimSpace(f.splitter.partial)) > 0 {
		f.incompleteLine = cmp.Or(f.incompleteLine, now)
	}
	return loss
}

// computeHeadChecksum returns the value that headChecksum would have for the file's present content.
func (f *openFile) computeHeadChecksum() (uint32, error) {
	if f.offset == 0 {
		return 0, nil
	}
	var buffer [headBytes]byte
	defer clear(buffer[:])
	data, err := f.readAt(buffer[:min(f.offset, headBytes)], 0)
	return crc32.ChecksumIEEE(data), err
}

// hasWriteWithoutGrowth detects an overwriting with equal bytes. An append sets the modification time, then the size, and then queues
// its event. So the event of an append that has been read comes with the old time, and the time of one in progress without an event.
func (f *openFile) hasWriteWithoutGrowth() bool {
	if !f.hasWriteEvent || f.offset == 0 || f.info.Size() != f.offset || f.info.ModTime().Equal(f.offsetModifiedAt) {
		return false
	}
	// Two appends can give both. This seek waits for the inode's lock, which the one in progress holds.
	_, _ = f.file.Seek(0, unix.SEEK_DATA) // No read uses the position.
	info, err := f.file.Stat()
	return err != nil || info.Size() <= f.offset
}

// hasEventAtEnd reports whether the last line before offset has an event. The random bytes of shred have none.
func (f *openFile) hasEventAtEnd(buffer []byte) bool {
	length := min(f.offset, int64(len(buffer)))
	data, err := f.readAt(buffer[:length], f.offset-length)
	defer clear(data)
	lines := bytes.TrimSpace(data)
	// The start of the last line can be a hole or random bytes, so only the key of an event identifies it.
	return err != nil || bytes.Contains(lines[bytes.LastIndexByte(lines, '\n')+1:], []byte(`"type"`))
}

// dropIncompleteLine gives up the line that the splitter holds, if any.
func (f *openFile) dropIncompleteLine() error {
	if f.incompleteLine.readAt.IsZero() {
		return nil
	}
	f.incompleteLine = readTime{}
	f.splitter.reset(true)
	return errIncompleteLine
}

// skipToEnd drops the lines that have begun so far.
func (f *openFile) skipToEnd() (err error) {
	if f.info, err = f.file.Stat(); err != nil {
		return err
	}
	f.marker.clear()
	f.marker.set(f.file, f.info.Size())
	return f.setOffset(f.info.Size())
}

// setOffset continues with the first line that begins at offset or later.
func (f *openFile) setOffset(offset int64) error {
	start := max(offset-fingerprintBytes, 0)
	data, err := f.readAt(make([]byte, offset-start), start)
	defer clear(data)
	f.advanceOffset(start+int64(len(data)), data)
	f.incompleteLine = readTime{}
	f.splitter.reset(len(data) > 0 && data[len(data)-1] != '\n')
	checksum, headErr := f.computeHeadChecksum()
	f.headChecksum = checksum
	return cmp.Or(err, headErr)
}

// advanceOffset moves to offset, at which data ends.
func (f *openFile) advanceOffset(offset int64, data []byte) {
	f.offsetModifiedAt = f.info.ModTime()
	f.offset, f.fingerprint = offset, maphash.Bytes(fingerprintSeed, data[max(len(data)-fingerprintBytes, 0):])
}

func (f *openFile) readAt(buffer []byte, offset int64) ([]byte, error) {
	byteCount, err := f.readBytes(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:byteCount], err
}

// isDeleted reports whether a file has no name.
func isDeleted(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink == 0 }
