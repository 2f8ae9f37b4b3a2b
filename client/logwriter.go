package client

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const logMode = 0o640

var errForeignChange = errors.New("another program has truncated the log or written to it; rotate it with create, not copytruncate")

// writeLog is a variable for tests.
var writeLog = (*os.File).Write

// logWriter appends a producer's stream to Options.LogPath. Its fields other than mustReopen belong to one goroutine.
type logWriter struct {
	producer *producer
	file     *os.File
	// isRegular is false for a pipe, which has no size.
	isRegular    bool
	expectedSize int64
	mustReopen   atomic.Bool
}

// ReopenLog makes a client with Options.LogPath continue in the file that now has that path.
func (c *Client) ReopenLog() {
	if c.options.LogPath != "" {
		c.delivery.(*producer).logWriter.mustReopen.Store(true)
	}
}

func (p *producer) startLogWriter() {
	p.logWriter = &logWriter{producer: p}
	p.buffer.DropsWrittenBytes = true
	p.status.Reason = "the client writes a log"
	p.goroutines.Go(func() {
		err := p.buffer.WriteFlushed(p.background, p.logWriter)
		if p.logWriter.file != nil {
			err = errors.Join(err, p.logWriter.file.Close())
		}
		p.runLocked(func() { p.finish(err) })
	})
}

// Write never fails, because the stream goes on after a loss. The lost bytes are in their frame's CRC.
func (w *logWriter) Write(data []byte) (int, error) {
	p := w.producer
	err := w.appendToFile(data)
	p.runLocked(func() {
		written := p.frames[:p.findFirstBufferedFrame()]
		for _, f := range written {
			f.eraseEvents()
		}
		p.frames = slices.Delete(p.frames, 0, len(written))
		if err != nil {
			p.log.LogOnce("kalcount: the current round will not count", err.Error())
			p.status.HasLoss = true
		}
	})
	return len(data), nil
}

// appendToFile also reports a truncation that has destroyed no event. Otherwise only idle relays would survive one, and
// inclusion would show load.
func (w *logWriter) appendToFile(data []byte) error {
	if w.mustReopen.Swap(false) || w.file == nil || w.isReplaced() {
		// The follower stays in a rotated file until the new one has data.
		if err := w.openFile(); err != nil && w.file == nil {
			return err
		} else if err != nil {
			w.producer.log.LogOnce("kalcount: cannot reopen the log", err.Error())
			w.mustReopen.Store(true)
		}
	}
	if !w.isRegular {
		file := w.file
		// A pipe without a reader must not block Close or Abort.
		defer context.AfterFunc(w.producer.background, func() { _ = file.SetWriteDeadline(time.Now()) })()
		_, err := file.Write(data)
		return err
	}
	size, sizeErr := w.file.Seek(0, io.SeekEnd)
	if sizeErr == nil && size != w.expectedSize {
		sizeErr = errForeignChange
		// data may have the frame's closing heartbeat already. A blank line invalidates its CRC.
		byteCount, _ := w.file.WriteString("\n")
		size += int64(byteCount)
	}
	byteCount, err := writeLog(w.file, data)
	w.expectedSize = size + int64(byteCount)
	return errors.Join(sizeErr, err)
}

// isReplaced reports whether a rotation has created a new log. It may compress and shred the old one before ReopenLog is called. While
// the path has no file, the rotation may be about to create one.
func (w *logWriter) isReplaced() bool {
	// os.Stat would leave each size of the log in the heap, and so that of each frame.
	var atPath, opened syscall.Stat_t
	return w.isRegular && syscall.Stat(w.producer.options.LogPath, &atPath) == nil && syscall.Fstat(int(w.file.Fd()), &opened) == nil &&
		(atPath.Dev != opened.Dev || atPath.Ino != opened.Ino)
}

func (w *logWriter) openFile() error {
	path := w.producer.options.LogPath
	access := os.O_WRONLY
	info, err := os.Stat(path)
	isRegular := err != nil || info.Mode().IsRegular()
	if !isRegular {
		// A FIFO then opens without a reader, and keeps its bytes for the next one.
		access = os.O_RDWR
	}
	file, err := os.OpenFile(path, access|os.O_APPEND|os.O_CREATE, logMode)
	if err != nil {
		return err
	}
	// The same file may have been truncated since the last write.
	isSame := w.file != nil && isSameFile(w.file, file)
	if w.file != nil {
		w.file.Close()
	}
	w.file = file
	w.isRegular = isRegular
	if isRegular && !isSame {
		w.expectedSize, err = file.Seek(0, io.SeekEnd)
	}
	return err
}

func isSameFile(first, second *os.File) bool {
	firstInfo, firstErr := first.Stat()
	secondInfo, secondErr := second.Stat()
	return firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}
