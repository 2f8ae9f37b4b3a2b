package logfile

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// logDirectory is the open directory of a log. The process must open it only once, because any close releases the lock.
type logDirectory struct {
	file    *os.File
	logName string
}

// lockDirectory keeps a second process from following one log, which would count every event twice.
//
// It locks a byte of the directory that logName selects. Unlike a lock on the log, that outlasts rotation, cannot block
// the writer, and needs no write access. A directory admits only shared locks, so it then looks for another holder.
func lockDirectory(path, logName string) (*logDirectory, error) {
	file, err := os.Open(cmp.Or(path, "."))
	if err != nil {
		return nil, err
	}
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: int64(crc32.ChecksumIEEE([]byte(logName))), Len: 1}
	if err = unix.FcntlFlock(file.Fd(), unix.F_SETLK, &lock); err == nil {
		lock.Type = unix.F_WRLCK
		err = unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock)
	}
	if err == nil && lock.Type != unix.F_UNLCK {
		err = fmt.Errorf("process %d already follows it, and each event would count twice", lock.Pid)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("locking %s: %w", filepath.Join(path, logName), err)
	}
	return &logDirectory{file, logName}, nil
}

// checkForUnreadFile returns ErrLinesLost if a rotated file of the log satisfies isUnread, as after two rotations between two polls.
func (d *logDirectory) checkForUnreadFile(isUnread func(os.FileInfo) bool) error {
	if _, err := d.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	names, err := d.file.Readdirnames(-1)
	for _, name := range names {
		if name == d.logName || !strings.HasPrefix(name, d.logName) {
			continue
		}
		path := filepath.Join(d.file.Name(), name)
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && isUnread(info) && startsWithEvent(path) {
			return fmt.Errorf("%w: the log was rotated again before %s was read", ErrLinesLost, name)
		}
	}
	return err
}

// startsWithEvent tells a rotated file from a compressed one, which is written after its lines were read.
func startsWithEvent(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var start [8]byte
	_, _ = file.Read(start[:]) // After an error, start is zero.
	return bytes.HasPrefix(bytes.TrimLeft(start[:], "\ufeff \t\r\n"), []byte("{"))
}
