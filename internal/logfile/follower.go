// Package logfile copies a log and its rotated files to the relay. It stores and verifies nothing: the stream's own
// checksums show the relay what is missing or repeated. It leaves events in unreachable memory, which its process must erase.
package logfile

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/stream"
)

const (
	readBytes = 256 << 10
	// pollOffset is the time after each second's start at which the log should have that second's heartbeat.
	pollOffset = 50 * time.Millisecond
	// maxPollDeferral is added to a poll's delay while the round has time. It keeps a source within the relay's idle timeout.
	maxPollDeferral = 2 * time.Second
)

// logFile is an open file that is or was the log.
type logFile struct {
	*os.File
	// content is a splice.Reader of the file, or a *gzipContent.
	content io.ReaderAt
	// info is from the end of the scan that opened the file.
	info os.FileInfo
	// start has the first bytes of a plain file. shredded is that file once File is its compressed copy, and keeps its inode in use.
	start    []byte
	shredded *os.File
	// The bytes from received to written have been written to the current connection, and the relay may lack them.
	received, written int64
}

// Follower follows the log at one path. It keeps each file open until the relay has received it, so a rotation may
// compress or delete it. Its methods are safe for concurrent use.
type Follower struct {
	path      string
	retention time.Duration
	watcher   *watcher
	// reportError gets the errors after which the Follower goes on.
	reportError func(error)
	// stopped is closed by Stop.
	stopped chan struct{}
	// rotated gets a value when the directory has changed.
	rotated chan struct{}
	// roundEnd is the argument of SetRoundEnd on the current connection.
	roundEnd atomic.Int64

	mutex sync.Mutex
	// files are in the order in which they were written. files[current] is the one that is being copied.
	files   []*logFile
	current int
	// closedFiles describes the files that are still in the directory, and must not be copied again.
	closedFiles []fileIdentity
	// closedFingerprints are those of the latest closed files, newest first.
	closedFingerprints [4]fingerprint
	// truncatedBytes were written to the current connection before their file shrank or was abandoned. The next receipts cover those first.
	truncatedBytes int64
}

// Open starts at the oldest rotated file of the log at path. Neither the log nor its directory need exist. While the relay
// is unreachable, deleted files are given up at the age retention, since they hold raw events.
func Open(path string, retention time.Duration, reportError func(error)) (*Follower, error) {
	f := &Follower{path: path, retention: retention, reportError: reportError, stopped: make(chan struct{}), rotated: make(chan struct{}, 1)}
	f.mutex.Lock()
	f.watcher = startWatcher(f.handleDirectoryChange)
	var err error
	confine.Run(func() { err = f.openNewFiles() })
	f.mutex.Unlock()
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// Stop makes CopyTo return once it has copied the rest of the log.
func (f *Follower) Stop() { close(f.stopped) }

// SetRoundEnd applies the RoundEndMilliseconds of a stream.Ack.
func (f *Follower) SetRoundEnd(milliseconds int64) { f.roundEnd.Store(milliseconds) }

// Close closes the files, after CopyTo has returned.
func (f *Follower) Close() {
	f.watcher.close()
	f.closeFiles(len(f.files))
}

// handleDirectoryChange makes CopyTo read a rotated file at once, because the rotation may go on to destroy it.
func (f *Follower) handleDirectoryChange() {
	f.scanDirectory()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.files) > f.current+1 && len(f.rotated) == 0 {
		f.rotated <- struct{}{}
	}
}

func (f *Follower) scanDirectory() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var err error
	if confine.Run(func() { err = f.openNewFiles() }); err != nil {
		f.reportError(err)
	}
}

// Rewind starts a new connection at the first byte that the relay has not received.
func (f *Follower) Rewind() {
	f.SetRoundEnd(0)
	f.scanDirectory()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.files) > 0 && f.files[0].isExpired(f.retention) {
		confine.Run(func() { f.closeFiles(1) })
	}
	for _, file := range f.files {
		file.written = file.received
	}
	f.current = 0
	f.truncatedBytes = 0
}

// DropReceived applies a stream.Received of the current connection. The caller runs it within confine.Run.
func (f *Follower) DropReceived(byteCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	truncatedBytes := min(byteCount, f.truncatedBytes)
	f.truncatedBytes -= truncatedBytes
	byteCount -= truncatedBytes
	for _, file := range f.files {
		size := min(byteCount, file.written-file.received)
		file.received += size
		byteCount -= size
	}
	for f.current > 0 && f.files[0].received == f.files[0].written {
		f.closeFiles(1)
	}
}

// closeFiles closes the oldest fileCount files.
func (f *Follower) closeFiles(fileCount int) {
	for _, file := range f.files[:fileCount] {
		if info, err := file.Stat(); err == nil && !isDeleted(info) {
			f.closedFiles = append(f.closedFiles, identifyFile(file.File, info))
		}
		copy(f.closedFingerprints[1:], f.closedFingerprints[:])
		f.closedFingerprints[0] = file.readFingerprint()
		file.Close()
		file.shredded.Close()
	}
	f.files = slices.Delete(f.files, 0, fileCount)
	f.current -= fileCount
}

// CopyTo writes the log's bytes to connection, and looks for new ones every 1 to 3 s. It returns nil after Stop.
func (f *Follower) CopyTo(ctx context.Context, connection io.Writer) error {
	if closer, canClose := connection.(io.Closer); canClose {
		copying, cancel := context.WithCancel(ctx)
		defer cancel()
		go f.closeAtExpiry(copying, closer)
	}
	buffer := make([]byte, readBytes)
	timer := time.NewTimer(0)
	for isStopped := false; !isStopped; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-f.stopped:
			isStopped = true
		case <-f.rotated:
		case <-timer.C:
			delay := computePollDelay()
			// The round's last second has a poll of its own, so that no backlog delays the report.
			if delay+maxPollDeferral < time.Until(time.UnixMilli(f.roundEnd.Load())) {
				delay += maxPollDeferral
			}
			timer.Reset(delay)
		}
		if err := f.copyNewBytes(connection, buffer); err != nil {
			return err
		}
	}
	return nil
}

// closeAtExpiry ends a connection to a paused relay once a deleted file has expired, so that Rewind gives that file up.
func (f *Follower) closeAtExpiry(ctx context.Context, connection io.Closer) {
	const checksPerRetention = 60
	for hasExpired := false; !hasExpired; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(f.retention / checksPerRetention):
		}
		f.mutex.Lock()
		confine.Run(func() { hasExpired = len(f.files) > 0 && f.files[0].isExpired(f.retention) })
		f.mutex.Unlock()
	}
	connection.Close()
}

func computePollDelay() time.Duration {
	return time.Second - time.Duration(time.Now().Add(-pollOffset).Nanosecond())
}

func (f *Follower) copyNewBytes(connection io.Writer, buffer []byte) error {
	for hasMore := true; hasMore; {
		var size int
		f.scanDirectory()
		if confine.Run(func() { size, hasMore = f.readBlock(buffer) }); size > 0 {
			_, err := connection.Write(buffer[:size])
			clear(buffer[:size])
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// readBlock stays in a file until a later one has data, because the writer reopens the log some time after its rotation.
func (f *Follower) readBlock(buffer []byte) (size int, hasMore bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.files) == 0 {
		return 0, false
	}
	// This precedes the read, which thus gets everything that the writer wrote before it left the file.
	hasWriterLeft := slices.ContainsFunc(f.files[f.current+1:], (*logFile).hasData)
	file := f.files[f.current]
	size, err := file.content.ReadAt(buffer, file.written)
	if f.replaceShreddedFile(file) {
		clear(buffer)
		return 0, true
	}
	file.written += int64(size)
	if err != nil && !errors.Is(err, io.EOF) {
		f.reportError(err)
	}
	switch {
	case err == nil:
	case size == 0 && file.hasShrunk():
		f.restartCurrentFile()
	case hasWriterLeft:
		f.current++
	case f.current == 0 && size == 0 && file.isAbandoned(f.retention):
		f.truncatedBytes += file.written - file.received
		f.closeFiles(1)
		f.current = 0
	default:
		return size, false
	}
	return size, true
}

func (f *Follower) restartCurrentFile() {
	for _, file := range f.files[:f.current+1] {
		f.truncatedBytes += file.written - file.received
		file.written = 0
		file.received = 0
		file.start = nil
	}
	f.closeFiles(f.current)
}

func (file *logFile) isCompressed() bool {
	_, isCompressed := file.content.(*gzipContent)
	return isCompressed
}

func (file *logFile) hasData() bool {
	info, err := file.Stat()
	return err == nil && info.Size() > 0
}

func (file *logFile) hasShrunk() bool {
	info, err := file.Stat()
	return err == nil && info.Size() < file.written && !file.isCompressed()
}

func (file *logFile) isExpired(retention time.Duration) bool {
	info, err := file.Stat()
	return err == nil && isDeleted(info) && time.Since(info.ModTime()) > retention
}

// isAbandoned reports whether a file that has been written to its end is deleted, and will get no further line. The relay
// leaves a last heartbeat without a receipt.
func (file *logFile) isAbandoned(retention time.Duration) bool {
	if info, err := file.Stat(); err != nil || !isDeleted(info) || file.written-file.received > stream.MaxLineBytes {
		return file.isExpired(retention)
	}
	rest := make([]byte, file.written-file.received)
	_, _ = file.content.ReadAt(rest, file.received) // Zeros are no heartbeat.
	h, isHeartbeat, _ := stream.ParseHeartbeat(rest, 0)
	return isHeartbeat && h.IsLast && bytes.IndexByte(rest, '\n') == len(rest)-1 || file.isExpired(retention)
}

func isDeleted(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink == 0 }
