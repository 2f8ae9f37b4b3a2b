package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/runfile"
)

// directoryHashBytes is the size of one directory's entry in the header of a slot's file.
const directoryHashBytes = 16

// logSlot separates the files in the run directory of logs that have the same path, as in two containers. A running follower
// locks the file of one slot, and keeps a header and its file list there. The name begins like a log run's, so `reset-sources` removes it.
type logSlot struct {
	directory runfile.Directory
	logPath   string
	index     int
	// file is nil without a lock, as before the relay has created the directory.
	file *os.File
	// isAmbiguous is set if the marks of the slot may be those of another log.
	isAmbiguous bool
}

// getKey returns the value that stands for the log's path in the names of its marks and runs.
func (s *logSlot) getKey() string {
	if s.index == 0 {
		return s.logPath
	}
	return fmt.Sprint(s.logPath, "\x00", s.index)
}

func (s *logSlot) formatPrefix() string {
	absolute, _ := filepath.Abs(s.logPath) // Without a working directory, a relative path names no log.
	return fmt.Sprintf("log-files-%.16x-", sha256.Sum256([]byte(absolute)))
}

func (s *logSlot) formatPath(index int) string {
	return fmt.Sprint(s.directory, "/", s.formatPrefix(), index)
}

// encodeHeader returns a hash of the device and inode of each directory on the log's path, deepest first, or zeros for one that is
// missing or inaccessible. It identifies the log to a follower that cannot open it.
func (s *logSlot) encodeHeader() (header []byte) {
	path, _ := filepath.Abs(s.logPath) // As in formatPrefix.
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		var hash [sha256.Size]byte
		var status unix.Stat_t
		if unix.Stat(filepath.Dir(path), &status) == nil {
			hash = sha256.Sum256(fmt.Append(nil, status.Dev, status.Ino))
		}
		header = append(header, hash[:directoryHashBytes]...)
	}
	return header
}

// readSlots returns the index and the file's content of each slot of the log's path.
func (s *logSlot) readSlots() (indexes []int, contents [][]byte) {
	entries, _ := os.ReadDir(string(s.directory)) // Without the directory, the manual's limits apply.
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), s.formatPrefix())
		if index, err := strconv.Atoi(suffix); hasPrefix && err == nil {
			content, _ := os.ReadFile(s.formatPath(index)) // An unreadable slot names no file.
			indexes, contents = append(indexes, index), append(contents, content)
		}
	}
	return indexes, contents
}

// hasRecord reports whether a follower has left a log run or a read mark in this slot, or may have.
func (s *logSlot) hasRecord() bool {
	runs, err := s.directory.ListLogRuns(s.getKey())
	return err != nil || len(runs) > 0 || !s.directory.GetMarkTime(runfile.GetReadMark(s.getKey())).IsZero()
}

// isLogRecorded reports whether a slot with a record, locked or not, has the deepest directory of the log's path that this process can see.
func (s *logSlot) isLogRecorded() bool {
	header := s.encodeHeader()
	start := slices.IndexFunc(header, func(value byte) bool { return value != 0 })
	if start < 0 {
		return false
	}
	start -= start % directoryHashBytes
	indexes, contents := s.readSlots()
	for position, content := range contents {
		other := logSlot{directory: s.directory, logPath: s.logPath, index: indexes[position]}
		if len(content) >= len(header) && bytes.HasPrefix(content[start:], header[start:start+directoryHashBytes]) && other.hasRecord() {
			return true
		}
	}
	return false
}

// selectSlot locks the free slot whose file list adoptFiles recognizes. Otherwise it prefers one without a log run, because the
// relay must go on waiting for another log's pause.
func (s *logSlot) selectSlot(adoptFiles func(list []byte) (isOfThisLog bool, err error)) error {
	var matching, withoutRun, withRun []int
	headerBytes := len(s.encodeHeader())
	indexes, contents := s.readSlots()
	for position, index := range indexes {
		content := contents[position]
		isOfThisLog, err := adoptFiles(content[min(headerBytes, len(content)):])
		if err != nil {
			return err
		}
		runs, _ := s.directory.ListLogRuns((&logSlot{logPath: s.logPath, index: index}).getKey()) // Without the directory, the manual's limits apply.
		switch {
		case isOfThisLog:
			matching = append(matching, index)
		case len(runs) == 0:
			withoutRun = append(withoutRun, index)
		default:
			withRun = append(withRun, index)
		}
	}
	indexes = slices.Concat(matching, withoutRun, withRun)
	s.lockFirstFree(indexes)
	s.isAmbiguous = len(indexes) > 1 && !slices.Contains(matching, s.index)
	return nil
}

// lockFirstFree tries indexes, and then all from 0, until one is not locked by another follower.
func (s *logSlot) lockFirstFree(indexes []int) {
	for attemptIndex := 0; ; attemptIndex++ {
		index := attemptIndex - len(indexes)
		if index < 0 {
			index = indexes[attemptIndex]
		}
		file, err := os.OpenFile(s.formatPath(index), os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
		if err != nil {
			return
		}
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			_ = file.Chmod(0o666) // The next follower may have another user. The directory's mode limits the access.
			s.index, s.file = index, file
			return
		}
		file.Close()
	}
}

// saveFileList also restores a slot that has been removed. It needs no fsync, because no writer outlasts a reboot.
func (s *logSlot) saveFileList(list []byte) {
	var status unix.Stat_t
	if s.file == nil || unix.Fstat(int(s.file.Fd()), &status) != nil || status.Nlink == 0 {
		s.unlockSlot()
		s.lockFirstFree([]int{s.index})
	}
	if s.file != nil {
		_, _ = s.file.WriteAt(append(s.encodeHeader(), list...), 0) // Without the list, the manual's limits apply.
	}
}

func (s *logSlot) unlockSlot() {
	if s.file != nil {
		_ = unix.Flock(int(s.file.Fd()), unix.LOCK_UN) // A forked child shares the lock until its exec.
		s.file.Close()
		s.file = nil
	}
}
