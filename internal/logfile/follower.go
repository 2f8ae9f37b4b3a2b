// Package logfile reads the lines that another process appends to a log, across rotations.
//
// A Follower passes on each line once, or reports that lines may be lost. It learns which files have had the log's name from
// the kernel's file events. It stores and logs no position, because that is a count of the log's events. See journal/log-files.md.
package logfile

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// deletedFileTimeout is the time for which a writer must have used only a newer file before a deleted one is closed.
	deletedFileTimeout = time.Minute
	// maxOpenFileCount bounds the current file and the rotated ones, to which a writer may still append.
	maxOpenFileCount = 16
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

// GetChangeTime returns the time of the last write to the log, or of its rotation or removal.
func (f *Follower) GetChangeTime() time.Time {
	var status unix.Stat_t
	if len(f.files) > 0 && unix.Fstat(int(f.files[len(f.files)-1].file.Fd()), &status) == nil ||
		f.directory != nil && unix.Fstat(int(f.directory.file.Fd()), &status) == nil {
		return time.Unix(status.Ctim.Unix())
	}
	return time.Now()
}

// Poll handles the new lines, and reports whether the log has grown. After an error other than ErrLinesLost, call Close.
func (f *Follower) Poll() (hasData bool, err error) {
	startedAt := time.Now()
	f.loss = nil
	f.history.pollIndex++
	if err := f.openNewFiles(); err != nil {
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
	isCopy, hasWriterExited := history.isCopy || (history.isSuspect && history.name == f.history.log.name), history.hasWriterExited
	history.isCopy, history.isSuspect, history.hasWriterExited = false, false, false
	switch {
	case isCopy:
		return f.skipOldLines(file, errReplaced)
	case !hasWriterExited:
		return file.readLines(f.buffer)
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
