// Package logfile reads the lines that another process appends to a log, across rotations.
//
// A Follower passes on each line once, or reports that lines may be lost. It learns which files have had the log's name from
// the kernel's file events. It stores and logs no position, because that is a count of the log's events. See journal/log-files.md.
package logfile

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// deletedFileTimeout is the time for which a writer must have used only a newer file before a deleted one is closed.
	deletedFileTimeout = time.Minute
	// maxOpenFileCount bounds the current file and the rotated ones, to which a writer may still append.
	maxOpenFileCount = 16
	// eventReadInterval is the least time between two reads of file events in Wait.
	eventReadInterval = 5 * time.Millisecond
)

// ErrLinesLost is wrapped by the errors of Poll after which following continues.
var ErrLinesLost = errors.New("lines may be lost")

// Follower reads one log. It is not safe for concurrent use.
type Follower struct {
	// HandleWriterExit, if set, is called when the log's writer has closed it, and may have lost lines that it had buffered.
	HandleWriterExit func()

	path       string
	handleLine func(line []byte)
	watcher    *watcher
	watchIDs   []int
	directory  *logDirectory
	// root holds the locks on the files' IDs. It is nil if the root directory is unreadable.
	root    *os.File
	history directoryHistory
	// replacementCounts counts, since the last poll, the new directories and links at each step of path.
	replacementCounts map[watchedName]int
	// lastReplacementIndex is the history's eventIndex at the last of those.
	lastReplacementIndex int
	// files are the files that path has led to, oldest first. hadFile is set if it led to one at the last poll.
	files      []*openFile
	hadFile    bool
	buffer     []byte
	lastPollAt time.Time
	// waitEndedAt is the deadline of the last Wait.
	waitEndedAt time.Time
	// loss is the first loss of the current poll.
	loss error
}

// Open starts at the end of the log at path, which need not exist yet, nor its directory. handleLine is as in Splitter.
// Open fails if another process follows the log.
func Open(path string, handleLine func(line []byte)) (*Follower, error) {
	events, err := openWatcher()
	if err != nil {
		return nil, err
	}
	f := &Follower{path: path, handleLine: handleLine, watcher: events, buffer: make([]byte, ReadBytes), lastPollAt: time.Now()}
	f.history.pollIndex = firstPollIndex
	f.root, _ = os.Open("/") // The lock on the log's directory works without it.
	err = f.openNewFiles()
	for _, file := range f.files {
		err = cmp.Or(err, file.skipToEnd())
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// GetModificationTime returns the time of the last write to the log as of Open or Poll, or zero if its file is absent or empty.
func (f *Follower) GetModificationTime() time.Time {
	if len(f.files) == 0 || f.files[len(f.files)-1].info.Size() == 0 {
		return time.Time{}
	}
	return f.files[len(f.files)-1].info.ModTime()
}

// GetChangeTime returns the time of the last write to the log, of its rotation or removal, or of a change of a link on its path.
func (f *Follower) GetChangeTime() time.Time {
	var status unix.Stat_t
	hasStatus := len(f.files) > 0 && unix.Fstat(int(f.files[len(f.files)-1].file.Fd()), &status) == nil ||
		f.directory != nil && unix.Fstat(int(f.directory.file.Fd()), &status) == nil
	resolved, err := resolvePath(f.path)
	if !hasStatus || err != nil {
		return time.Now()
	}
	changedAt := time.Unix(status.Ctim.Unix())
	for _, step := range resolved.steps {
		if info, err := os.Lstat(filepath.Join(step.directory, step.name)); err == nil && info.Mode().Type() == os.ModeSymlink && info.ModTime().After(changedAt) {
			changedAt = info.ModTime()
		}
	}
	return changedAt
}

// Poll handles the new lines, and reports whether the log has grown. After an error other than ErrLinesLost, call Close.
func (f *Follower) Poll() (hasData bool, err error) {
	startedAt := time.Now()
	f.loss = nil
	defer func() { f.history.pollIndex++ }()
	if startedAt.Sub(f.waitEndedAt) <= maxReopenDuration {
		f.history.promptReadAt = startedAt
	}
	err = f.openNewFiles()
	if f.history.promptReadAt = (time.Time{}); err != nil {
		return false, err
	}
	for index, file := range f.files {
		err := f.readFile(file, index == len(f.files)-1)
		if errors.Is(err, errTruncated) && file.isSuperseded {
			file.history = nil // It is being shredded.
		} else if err := f.recordLoss(err); err != nil {
			return false, err
		}
		hasData = hasData || !file.lastDataAt.Before(startedAt)
	}
	f.closeUnusedFiles(startedAt)
	f.lastPollAt = startedAt
	return hasData, f.loss
}

// Wait sleeps for duration, and meanwhile reads the file events as they come. They have no times, and only their times tell a writer
// that reopens its log from one that is restarted.
func (f *Follower) Wait(duration time.Duration) {
	for deadline := time.Now().Add(duration); ; {
		f.watcher.waitForEvent(time.Until(deadline))
		if now := time.Now(); now.Sub(deadline) <= maxReopenDuration {
			f.history.promptReadAt = now
		}
		f.readEvents()
		if f.history.promptReadAt = (time.Time{}); !time.Now().Before(deadline) {
			f.waitEndedAt = deadline
			return
		}
		time.Sleep(min(eventReadInterval, time.Until(deadline)))
	}
}

// recordLoss keeps the first loss, which must not keep the other files from being read, and returns any other error.
func (f *Follower) recordLoss(err error) error {
	if errors.Is(err, ErrLinesLost) {
		f.loss = cmp.Or(f.loss, err)
		return nil
	}
	return err
}

// readFile handles the new lines of file, in the light of its events since the last poll.
func (f *Follower) readFile(file *openFile, isNewest bool) error {
	history := file.history
	isCopy := history.isCopy || (history.isSuspect && history.name == f.history.log.name)
	// A writer that has only just closed the file may yet reopen it, so the next poll decides.
	hasWriterExited := history.hasWriterExited && time.Since(history.exitedAt) > maxReopenDuration
	history.isCopy, history.isSuspect, history.hasWriterExited = false, false, history.hasWriterExited && !hasWriterExited
	switch {
	case isCopy:
		return f.skipOldLines(file, errReplaced)
	case !hasWriterExited:
		// A line that has only just appeared may be part of a write in progress, whatever another writer has closed.
		previousOffset := file.offset
		if err := file.readLines(f.buffer); err != nil || !history.isClosed || file.offset != previousOffset {
			return err
		}
		return file.checkLastLine()
	case !isNewest || f.HandleWriterExit == nil: // A writer closes a rotated file to open its successor.
	case history.hasWriter: // The new lines include those of the next writer.
		f.HandleWriterExit()
	default:
		defer f.HandleWriterExit()
	}
	return file.readLastLines(f.buffer)
}

// closeUnusedFiles closes the rotated files that are in excess, shredded, or deleted and replaced. An open file keeps its events on the disk.
func (f *Follower) closeUnusedFiles(pollStartedAt time.Time) {
	for index := len(f.files) - 2; index >= 0; index-- {
		file, newest := f.files[index], f.files[len(f.files)-1]
		isReplaced := !newest.lastDataAt.IsZero() && newest.lastDataAt.Sub(file.lastDataAt) > deletedFileTimeout
		file.isSuperseded = file.lastDataAt.Before(pollStartedAt) && (file.isSuperseded || newest.lastDataAt.After(file.lastDataAt))
		if file.history == nil || (isReplaced && isDeleted(file.info)) || len(f.files)-index > maxOpenFileCount {
			file.splitter.Flush()
			f.unlockFile(file)
			f.watcher.removeWatch(file.watchID)
			file.close()
			f.files = slices.Delete(f.files, index, index+1)
		}
	}
}

// CheckLastLine is for a log whose writer has stopped. It returns ErrLinesLost if the log ends in an incomplete line.
func (f *Follower) CheckLastLine() error {
	if len(f.files) == 0 {
		return nil
	}
	return f.files[len(f.files)-1].checkLastLine()
}

// HasRotatedFileInUse reports whether the writer may still append to a file that no longer has the log's name.
func (f *Follower) HasRotatedFileInUse() bool {
	return slices.ContainsFunc(f.files, func(file *openFile) bool {
		isRotated := file != f.files[len(f.files)-1] || !f.hadFile
		return isRotated && !file.isSuperseded && !file.history.isClosed
	})
}

// Close closes the files and lets another process follow the log.
func (f *Follower) Close() {
	f.root.Close() // First, because another log can get the ID of a closed file.
	for _, file := range f.files {
		file.close()
	}
	if f.directory != nil {
		f.directory.file.Close()
	}
	f.watcher.close()
}
