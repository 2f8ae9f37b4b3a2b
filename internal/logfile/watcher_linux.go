package logfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

var eventKinds = map[uint32]eventKind{
	unix.IN_CREATE: fileCreated, unix.IN_MOVED_FROM: fileMovedFrom, unix.IN_MOVED_TO: fileMovedTo, unix.IN_DELETE: fileDeleted,
	unix.IN_OPEN: fileOpened, unix.IN_ACCESS: fileAccessed, unix.IN_MODIFY: fileWritten,
	unix.IN_CLOSE_WRITE: writerClosed, unix.IN_CLOSE_NOWRITE: readerClosed, unix.IN_Q_OVERFLOW: eventsDropped,
}

// watcher reads the kernel's file events. The kernel queues them in order, also while the process is stopped.
type watcher struct {
	descriptor int
	buffer     []byte
}

func openWatcher() (*watcher, error) {
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1 (see fs.inotify.max_user_instances)", err)
	}
	return &watcher{descriptor, make([]byte, 64<<10)}, nil
}

// addWatch returns the ID in the events of directory, or noWatchID. Without isDetailed, they show only new names.
func (w *watcher) addWatch(directory string, isDetailed bool) int {
	mask := uint32(unix.IN_ONLYDIR | unix.IN_MASK_ADD | unix.IN_EXCL_UNLINK | unix.IN_CREATE | unix.IN_MOVED_TO)
	if isDetailed {
		mask |= unix.IN_MOVED_FROM | unix.IN_DELETE | unix.IN_OPEN | unix.IN_MODIFY | unix.IN_CLOSE
	}
	id, err := unix.InotifyAddWatch(w.descriptor, directory, mask)
	if err != nil {
		return noWatchID
	}
	return id
}

// addReaderWatch returns the ID in the events of the readers of file, in whatever directory it is, or noWatchID.
func (w *watcher) addReaderWatch(file *os.File) int {
	return w.addFileWatch(file, unix.IN_ACCESS|unix.IN_CLOSE_NOWRITE)
}

// addWriteWatch is addReaderWatch for the writes. The watch outlasts the close of file, and does not keep a deleted one on the disk.
func (w *watcher) addWriteWatch(file *os.File) int {
	return w.addFileWatch(file, unix.IN_MODIFY)
}

func (w *watcher) addFileWatch(file *os.File, mask uint32) int {
	id, err := unix.InotifyAddWatch(w.descriptor, fmt.Sprint("/proc/self/fd/", file.Fd()), mask)
	if err != nil {
		return noWatchID
	}
	return id
}

func (w *watcher) removeWatch(id int) {
	_, _ = unix.InotifyRmWatch(w.descriptor, uint32(id)) // The watch of a removed directory is gone already.
}

// waitForEvent returns once an event is queued, or after timeout.
func (w *watcher) waitForEvent(timeout time.Duration) {
	limit := unix.NsecToTimespec(int64(max(timeout, 0)))
	_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(w.descriptor), Events: unix.POLLIN}}, &limit, nil) // After a signal, the caller waits again.
}

// readEvents handles the queued events.
func (w *watcher) readEvents(handleEvent func(fileEvent)) {
	for {
		byteCount, err := unix.Read(w.descriptor, w.buffer)
		if err != nil {
			if !errors.Is(err, unix.EAGAIN) {
				handleEvent(fileEvent{kind: eventsDropped})
			}
			return
		}
		for data := w.buffer[:byteCount]; len(data) > 0; {
			var header unix.InotifyEvent
			_, _ = binary.Decode(data, binary.NativeEndian, &header) // The kernel returns whole events.
			end := unix.SizeofInotifyEvent + int(header.Len)
			if kind, isKnown := eventKinds[header.Mask&^unix.IN_ISDIR]; isKnown {
				handleEvent(fileEvent{kind, watchedName{int(header.Wd), string(bytes.TrimRight(data[unix.SizeofInotifyEvent:end], "\x00"))}, header.Cookie})
			}
			data = data[end:]
		}
		if byteCount <= len(w.buffer)-unix.SizeofInotifyEvent-unix.NAME_MAX-1 {
			return
		}
	}
}

func (w *watcher) close() { unix.Close(w.descriptor) }

// getBirthTime returns zero if the file system records no creation.
func getBirthTime(file *os.File) time.Time { return getBirthTimeAt(file, "") }

// getBirthTimeAt is getBirthTime for a name in directory.
func getBirthTimeAt(directory *os.File, name string) time.Time {
	return readBirthTime(int(directory.Fd()), name)
}

func readBirthTime(directoryDescriptor int, name string) time.Time {
	var status unix.Statx_t
	if err := unix.Statx(directoryDescriptor, name, unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status); err != nil || status.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec))
}
