package main

import (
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

// logSlot separates the files in the run directory of logs that have the same path, as in two containers. A running follower
// locks the file of one slot, and keeps its file list there. The name begins like a log run's, so `reset-sources` removes it.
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

// selectSlot locks the free slot whose file list adoptFiles recognizes. Otherwise it prefers one without a log run, because the
// relay must go on waiting for another log's pause.
func (s *logSlot) selectSlot(adoptFiles func(list []byte) (isOfThisLog bool, err error)) error {
	var matching, withoutRun, withRun []int
	entries, _ := os.ReadDir(string(s.directory)) // Without the directory, the manual's limits apply.
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), s.formatPrefix())
		index, err := strconv.Atoi(suffix)
		if !hasPrefix || err != nil {
			continue
		}
		list, _ := os.ReadFile(s.formatPath(index)) // An unreadable list names no file.
		isOfThisLog, err := adoptFiles(list)
		if err != nil {
			return err
		}
		runs, _ := s.directory.ListLogRuns((&logSlot{logPath: s.logPath, index: index}).getKey()) // As above.
		switch {
		case isOfThisLog:
			matching = append(matching, index)
		case len(runs) == 0:
			withoutRun = append(withoutRun, index)
		default:
			withRun = append(withRun, index)
		}
	}
	indexes := slices.Concat(matching, withoutRun, withRun)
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
		_, _ = s.file.WriteAt(list, 0) // Without the list, the manual's limits apply.
	}
}

func (s *logSlot) unlockSlot() {
	if s.file != nil {
		_ = unix.Flock(int(s.file.Fd()), unix.LOCK_UN) // A forked child shares the lock until its exec.
		s.file.Close()
		s.file = nil
	}
}
