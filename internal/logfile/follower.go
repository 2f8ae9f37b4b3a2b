// Package logfile reads the lines that another process appends to a log, across rotations.
//
// A Follower passes on each line once, or reports that lines may be lost. It stores and logs no position, because that
// is a count of the log's events. See journal/log-files.md.
package logfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// deletedFileTimeout is the time for which a writer must have used only a newer file before a deleted one is closed.
	deletedFileTimeout = time.Minute
	// maxOpenFileCount bounds the current file and the rotated ones, to which a writer may still append.
	maxOpenFileCount = 16
	// timestampTolerance exceeds the resolution of modification times.
	timestampTolerance = 2 * time.Second
)

// ErrLinesLost is wrapped by the errors of Poll after which following continues.
var ErrLinesLost = errors.New("lines may be lost")

// Follower reads one log. It is not safe for concurrent use.
type Follower struct {
	path       string
	handleLine func(line []byte)
	directory  *logDirectory
	// files are the files that have had the name path, oldest first.
	files      []*openFile
	buffer     []byte
	lastPollAt time.Time
}

// Open starts at the end of the log at path, which need not exist yet. handleLine is as in Splitter.
// Open fails if another process follows the log.
func Open(path string, handleLine func(line []byte)) (*Follower, error) {
	directory, err := lockDirectory(filepath.Split(path))
	if err != nil {
		return nil, err
	}
	f := &Follower{path: path, handleLine: handleLine, directory: directory, buffer: make([]byte, ReadBytes), lastPollAt: time.Now()}
	file, err := openRegularFile(path, handleLine)
	if err == nil {
		f.files, err = []*openFile{file}, file.skipToEnd()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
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

// Poll handles the new lines, and reports whether the log has grown. After an error other than ErrLinesLost, call Close.
func (f *Follower) Poll() (hasData bool, err error) {
	startedAt := time.Now()
	var loss error
	// recordError keeps the first loss, which must not keep the other files from being read.
	recordError := func(err error) (isFatal bool) {
		if errors.Is(err, ErrLinesLost) {
			loss = cmp.Or(loss, err)
			return false
		}
		return err != nil
	}
	if err := f.openNewFile(); recordError(err) {
		return false, err
	}
	for _, file := range f.files {
		if err := file.readLines(f.buffer); recordError(err) {
			return false, err
		}
		hasData = hasData || !file.lastDataAt.Before(startedAt)
	}
	f.closeUnusedFiles()
	f.lastPollAt = startedAt
	return hasData, loss
}

// openNewFile adds the file at f.path if it is not open yet.
func (f *Follower) openNewFile() error {
	info, err := os.Stat(f.path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && f.isOpen(info)) {
		return nil
	} else if err != nil {
		return err
	}
	file, err := openRegularFile(f.path, f.handleLine)
	// logrotate creates an empty file before it sets the owner.
	if errors.Is(err, fs.ErrNotExist) || (errors.Is(err, fs.ErrPermission) && info.Size() == 0) {
		return nil
	} else if err != nil {
		return err
	}
	if f.isOpen(file.info) {
		return file.file.Close()
	}
	isReplacement := f.mayHoldOldLines(file.info)
	f.files = append(f.files, file)
	if isReplacement {
		return cmp.Or(file.skipToEnd(), fmt.Errorf("%w: the file was replaced by one that may hold old lines", ErrLinesLost))
	}
	return f.directory.checkForUnreadFile(func(info os.FileInfo) bool { return f.isRecent(info) && !f.isOpen(info) })
}

// mayHoldOldLines reports whether a new file has lines that predate the last poll, or has overwritten its predecessor, as
// the copy that an editor saves does. Counting them could count them twice.
func (f *Follower) mayHoldOldLines(info os.FileInfo) bool {
	if info.Size() == 0 {
		return false
	}
	if len(f.files) > 0 {
		previous := f.files[len(f.files)-1]
		if current, err := previous.file.Stat(); err != nil || (isDeleted(current) && !isDeleted(previous.info)) {
			return true
		}
	}
	return !f.isRecent(info)
}

// isRecent reports whether a file may have been written since the last poll.
func (f *Follower) isRecent(info os.FileInfo) bool {
	return info.ModTime().After(f.lastPollAt.Add(-timestampTolerance))
}

func (f *Follower) isOpen(info os.FileInfo) bool {
	return slices.ContainsFunc(f.files, func(file *openFile) bool { return os.SameFile(file.info, info) })
}

// closeUnusedFiles closes the rotated files that are in excess, or deleted and replaced. An open file keeps its events on the disk.
func (f *Follower) closeUnusedFiles() {
	for index := len(f.files) - 2; index >= 0; index-- {
		file, newest := f.files[index], f.files[len(f.files)-1]
		isReplaced := !newest.lastDataAt.IsZero() && newest.lastDataAt.Sub(file.lastDataAt) > deletedFileTimeout
		if (isReplaced && isDeleted(file.info)) || (index == 0 && len(f.files) > maxOpenFileCount) {
			file.splitter.Flush()
			file.file.Close()
			f.files = slices.Delete(f.files, index, index+1)
		}
	}
}

// Close closes the files and lets another process follow the log.
func (f *Follower) Close() {
	for _, file := range f.files {
		file.splitter.reset(false)
		file.file.Close()
	}
	f.directory.file.Close()
}
