package logfile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

var errFollowed = errors.New("already follows it, and each event would count twice")

// IsFollowed reports whether an error of Open means that another process follows the log.
func IsFollowed(err error) bool { return errors.Is(err, errFollowed) }

// logDirectory is the open directory of a log. The process must open it only once, because any close releases the lock.
type logDirectory struct {
	file    *os.File
	info    os.FileInfo
	logName string
}

// lockDirectory keeps a second process from following one log, which would count every event twice.
//
// It locks a byte of the directory that the log's name selects. Unlike a lock on the log, that outlasts rotation, cannot
// block the writer, and needs no write access.
func lockDirectory(log directoryEntry) (*logDirectory, error) {
	file, err := os.Open(log.directory)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		err = lockByte(file, int64(crc32.ChecksumIEEE([]byte(log.name))))
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("locking %s: %w", filepath.Join(log.directory, log.name), err)
	}
	return &logDirectory{file, info, log.name}, nil
}

// lockByte takes a shared lock, because a directory admits no other, and then looks for another holder.
func lockByte(directory *os.File, offset int64) error {
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: offset, Len: 1}
	if err := unix.FcntlFlock(directory.Fd(), unix.F_SETLK, &lock); err != nil {
		return err
	}
	lock.Type = unix.F_WRLCK
	if err := unix.FcntlFlock(directory.Fd(), unix.F_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return err
	}
	return fmt.Errorf("process %d %w", lock.Pid, errFollowed)
}

// getFileID returns nil if name is absent, or is a link, which a later resolvePath follows.
func (d *logDirectory) getFileID(name string) (id *fileID, size int64, err error) {
	var status unix.Stat_t
	err = unix.Fstatat(int(d.file.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW)
	switch path := filepath.Join(d.file.Name(), name); {
	case name != filepath.Base(name) || errors.Is(err, fs.ErrNotExist):
		return nil, 0, nil
	case err != nil:
		return nil, 0, &fs.PathError{Op: "stat", Path: path, Err: err}
	case status.Mode&unix.S_IFMT == unix.S_IFLNK:
		return nil, 0, nil
	case status.Mode&unix.S_IFMT != unix.S_IFREG:
		return nil, 0, fmt.Errorf("%s is not a regular file", path)
	}
	return &fileID{uint64(status.Dev), status.Ino}, status.Size, nil //nolint:unconvert // Dev has 32 bits on some systems.
}

// openName opens a file of the directory, also after the directory was renamed.
func (d *logDirectory) openName(name string) (*os.File, error) {
	path := filepath.Join(d.file.Name(), name)
	// Without O_NONBLOCK, opening a FIFO would wait for its writer.
	descriptor, err := unix.Openat(int(d.file.Fd()), name, unix.O_RDONLY|syscall.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// listNames returns at least minCount names, or all if that is not positive. A removed directory has none.
func (d *logDirectory) listNames(minCount int) ([]string, error) {
	if _, err := d.file.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	names, err := d.file.Readdirnames(minCount)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		err = nil
	}
	return names, err
}

// waitForEvents returns once the events of every visible change of a name are queued. The kernel makes a change visible
// first, but holds the directory's lock, which a listing needs, until it has queued the event.
func (d *logDirectory) waitForEvents() error {
	_, err := d.listNames(1)
	return err
}

// startsWithEvent tells a log from a compressed one, and from the daemon's other files.
func startsWithEvent(file *openFile, buffer []byte) (isEvent bool) {
	data, _ := file.readAt(buffer, 0) // After an error, data is empty.
	defer clear(data)
	isFirst := true
	splitter := Splitter{HandleLine: func(line []byte) {
		if isFirst && len(line) > 0 {
			isFirst, isEvent = false, parseEventType(line) != ""
		}
	}}
	splitter.Split(data)
	splitter.Flush()
	return isEvent
}
