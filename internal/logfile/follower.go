// Package logfile reads the lines that another process appends to a log, across rotations.
//
// A Follower passes on each line once, or reports that lines may be lost. That rests on five invariants:
//
//  1. Each file that has had the log's name is read from its first byte. The kernel's file events name them (rotation.go).
//     A Follower passes its open files on to its successor (restart.go).
//  2. A file only grows, and each write extends it (file.go, truncation.go).
//  3. Each byte becomes part of a line that is not torn, within MaxLineDuration. Only content decides that (line.go).
//  4. No line is a copy, and none has died with its writer. Numbered heartbeats prove that (heartbeat.go). Without them, the
//     Follower refuses what may be a copy that replaces the log (copy.go), and a writer's exit (activity.go).
//  5. A loss concerns no tick before GetFirstUnverifiedTick, as of the previous poll, or else before that of its own.
//
// It stores and logs no position, because that is a count of the log's events. See journal/log-files.md.
package logfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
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
	// maxClosedWatchCount bounds the closed files whose writes are still noticed.
	maxClosedWatchCount = 256
	// eventReadInterval is the least time between two reads of file events in Wait.
	eventReadInterval = 5 * time.Millisecond
	// maxDeniedDuration is the longest time for which a poll waits for access to the log.
	maxDeniedDuration = time.Second
	// defaultMaxLineDuration is the value of MaxLineDuration after Open.
	defaultMaxLineDuration = 2 * time.Second
)

// ErrLinesLost is wrapped by the errors of Poll after which following continues.
var ErrLinesLost = errors.New("lines may be lost")

var errLateWrite = fmt.Errorf("%w: a file that was deleted or rotated long ago has been written; make each writer reopen the log", ErrLinesLost)

// Follower reads one log. It is not safe for concurrent use.
type Follower struct {
	// HandleHeartbeat, if set, is called before a heartbeat is passed on. writtenAt is zero unless it is numbered. It returns
	// the tick under which the caller files the lines that follow.
	HandleHeartbeat func(writtenAt time.Time) (tick int64)
	// HandleWriterExit, if set, is called when the log's daemon has exited.
	HandleWriterExit func()
	// MaxLineDuration is the longest time from a line's first byte, or from the time in a heartbeat, to its last byte.
	MaxLineDuration time.Duration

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
	// closedWatchIDs are the watches on the writes to files that have been closed, oldest first. hasLateWrite is set by one.
	closedWatchIDs []int
	hasLateWrite   bool
	// ownReadWatchID is the watch of the file that the Follower has just read, or noWatchID.
	ownReadWatchID int
	chain          heartbeatChain
	hasHeartbeats  bool
	// hasExposedLines is set once another process may have lines of a file that has been closed.
	hasExposedLines bool
	// now belongs to the current poll.
	now readTime
	// files are the files that path has led to, oldest first. hadFile is set if it led to one at the last poll.
	files      []*openFile
	hadFile    bool
	buffer     []byte
	lastPollAt time.Time
	// observedAt is the latest time until which Wait, and the reads that have followed it at once, have seen each event promptly.
	observedAt time.Time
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
	f.MaxLineDuration, f.ownReadWatchID = defaultMaxLineDuration, noWatchID
	f.history.pollIndex, f.history.watched = firstPollIndex, map[int]*fileHistory{}
	f.root, _ = os.Open("/") // The lock on the log's directory works without it.
	err = f.openNewFiles()
	for _, file := range f.files {
		err = cmp.Or(err, file.skipToEnd())
		file.hasInitialLines, file.isWrittenUnseen = file.offset > 0, false
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// GetModificationTime returns the time of the last write to a file of the log, rotated or not, as of Open, AdoptFiles or Poll. It is
// zero if all have always been empty, and omits the lines that RewindToNewRun has made unread.
func (f *Follower) GetModificationTime() (modifiedAt time.Time) {
	for _, file := range f.files {
		writtenAt := file.info.ModTime()
		if file.rewoundRun != nil {
			writtenAt = file.rewoundRun.previousEndedAt
		}
		if (file.info.Size() > 0 || !file.isNewAt(writtenAt)) && writtenAt.After(modifiedAt) {
			modifiedAt = writtenAt
		}
	}
	return modifiedAt
}

// GetChangeTime returns the time of the last write to a file of the log, of its rotation or removal, or of a change of a link on its path.
func (f *Follower) GetChangeTime() time.Time {
	var status unix.Stat_t
	hasStatus := f.hadFile && len(f.files) > 0 && unix.Fstat(int(f.files[len(f.files)-1].file.Fd()), &status) == nil ||
		f.directory != nil && unix.Fstat(int(f.directory.file.Fd()), &status) == nil
	resolved, err := resolvePath(f.path)
	if !hasStatus || err != nil {
		return time.Now()
	}
	changedAt := time.Unix(status.Ctim.Unix())
	for _, file := range f.files {
		if file.isSuperseded && file.info.ModTime().After(changedAt) {
			changedAt = file.info.ModTime()
		}
	}
	for _, step := range resolved.steps {
		if info, err := os.Lstat(filepath.Join(step.directory, step.name)); err == nil && info.Mode().Type() == os.ModeSymlink && info.ModTime().After(changedAt) {
			changedAt = info.ModTime()
		}
	}
	return changedAt
}

// Poll handles the new lines, and reports whether the log has grown. After an error other than ErrLinesLost, call Close.
// tick is the one under which the caller files these lines.
func (f *Follower) Poll(tick int64) (hasData bool, err error) {
	startedAt := time.Now()
	f.now, f.loss = readTime{tick, f.history.pollIndex, startedAt}, nil
	defer func() { f.history.pollIndex++ }()
	// A new directory gets its owner after its creation. To the caller, this wait is a stall.
	for err = f.openNewFiles(); errors.Is(err, os.ErrPermission) && time.Since(startedAt) < maxDeniedDuration; err = f.openNewFiles() {
		time.Sleep(eventReadInterval)
	}
	if err != nil {
		return false, err
	}
	// With the sizes from newest to oldest, no line of a writer that moves to the next file is read before an earlier one.
	for _, file := range slices.Backward(f.files) {
		if file.info, err = file.file.Stat(); err != nil {
			return false, err
		}
		// An empty file has no bytes whose change would show that it was written and truncated again.
		if file.offset == 0 && file.info.Size() == 0 && file.history.writeCount > 1 && !file.isShredded {
			f.loss = cmp.Or(f.loss, errTruncated)
		}
		// Its first write was a truncation.
		if history := file.history; file.offset == 0 && file.info.Size() == 0 && history.firstClosePoll > 0 {
			history.isCreatedEmpty, history.firstWritePoll, history.firstClosePoll, history.isFiltered = true, 0, 0, false
		}
		file.hasWriteEvent, file.history.writeCount = file.history.writeCount > 0, 0
	}
	for index, file := range f.files {
		if index < len(f.files)-1 && file.history.name != f.history.log.name {
			err = f.readRotatedFile(file)
		} else {
			err = f.readFile(file, index == len(f.files)-1)
		}
		file.history.isOpenedAfterWrite = false
		if err := f.recordLoss(err); err != nil {
			return false, err
		}
		hasData = hasData || !file.lastDataAt.Before(startedAt)
	}
	if f.closeUnusedFiles(startedAt); f.hasLateWrite && !f.chain.isRunning {
		f.loss = cmp.Or(f.loss, errLateWrite)
	}
	f.hasLateWrite = false
	f.lastPollAt = startedAt
	return hasData, f.loss
}

// Wait sleeps for duration, and meanwhile reads the file events as they come. They have no times, and only their times tell a writer
// that reopens its log from one that is restarted. It ends early at a new directory or link, which needs its watch before the first write.
func (f *Follower) Wait(duration time.Duration) {
	for deadline := time.Now().Add(duration); ; {
		f.watcher.waitForEvent(time.Until(deadline))
		if now := time.Now(); now.Sub(deadline) <= maxReopenDuration {
			f.observedAt = now
		}
		previousCounts := maps.Clone(f.replacementCounts)
		if f.readEvents(); !time.Now().Before(deadline) || !maps.Equal(previousCounts, f.replacementCounts) {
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

// readRotatedFile is readFile, except that file may be shredded or truncated while nothing shows a writer in it. It stays open
// afterwards, because isSuperseded shows only that one writer has left it.
func (f *Follower) readRotatedFile(file *openFile) error {
	offset, fingerprint, wasEmptied := file.offset, file.fingerprint, file.marker.isLost(file.file)
	err := f.readFile(file, false)
	if !errors.Is(err, errTruncated) {
		isLate := file.isSuperseded && file.offset > offset
		// A file that has left the directory has no close events.
		file.hasSecondWriter = (file.hasSecondWriter || isLate) && !file.history.isClosed && file.history.name != ""
		return err
	}
	// shred begins at the start, so a long file can still have its old end.
	hasNewEnd := wasEmptied || file.offset != offset || file.fingerprint != fingerprint
	// A write that precedes the opening by shred is another writer's.
	file.hasSecondWriter = file.hasSecondWriter || (file.history.isOpenedAfterWrite && !file.isShredded)
	// In a numbered run, the next heartbeat shows whether file had unread lines.
	if f.chain.isRunning || (file.isSuperseded && !file.hasSecondWriter && (!hasNewEnd || !file.hasEventAtEnd(f.buffer))) {
		file.isShredded = true
		return nil
	}
	return err
}

// readFile handles the new lines of file, in the light of its events since the last poll.
func (f *Follower) readFile(file *openFile, isNewest bool) error {
	history := file.history
	// A writer closes a rotated file to open its successor.
	if history.takeWriterExit() && isNewest && !f.chain.isNumbered && f.HandleWriterExit != nil {
		if history.hasWriter { // The new lines include those of the next writer.
			f.HandleWriterExit()
		} else {
			defer f.HandleWriterExit()
		}
	}
	if history.hasOldLines {
		err := f.skipOldLines(file, errReplaced)
		history.hasOldLines, history.isCopyReported = false, err != nil && history.firstClosePoll > 0
		return err
	}
	if f.isCopy(file) {
		history.isCopyReported = true
		return f.skipOldLines(file, errPossibleCopy)
	}
	if err := file.readLines(f.buffer, f.now); err != nil || f.now.readAt.Sub(file.incompleteLine.readAt) <= f.MaxLineDuration {
		return err
	}
	return file.dropIncompleteLine()
}

// checkLine passes on a line of file, and records the loss that its content shows.
func (f *Follower) checkLine(file *openFile, line []byte) {
	file.incompleteLine = readTime{}
	isHeartbeat, loss := f.chain.checkLine(line, f.now.tick, f.lastPollAt, f.MaxLineDuration)
	if f.loss = cmp.Or(f.loss, loss); isHeartbeat {
		f.handleHeartbeat()
	}
	f.handleLine(line)
}

func (f *Follower) handleHeartbeat() {
	f.hasHeartbeats = true
	if f.HandleHeartbeat != nil {
		f.now.tick = f.HandleHeartbeat(f.chain.getTime())
		f.chain.tick = f.now.tick
	}
	if f.chain.isLast && f.HandleWriterExit != nil {
		f.HandleWriterExit()
	}
}

// GetFirstUnverifiedTick returns the first tick of an earlier poll whose lines a later one can still find lost, or 0.
func (f *Follower) GetFirstUnverifiedTick() int64 {
	var ticks []int64
	if f.chain.isRunning {
		ticks = append(ticks, f.chain.tick)
	}
	for _, file := range f.files {
		if !file.incompleteLine.readAt.IsZero() {
			ticks = append(ticks, file.incompleteLine.tick)
		}
		if f.mayBecomeCopy(file) {
			ticks = append(ticks, file.firstData.tick)
		}
	}
	if len(ticks) == 0 {
		return 0
	}
	return slices.Min(ticks)
}

// closeUnusedFiles closes the rotated files that are in excess, or deleted and replaced. An open file keeps its events on the disk.
func (f *Follower) closeUnusedFiles(pollStartedAt time.Time) {
	for index := len(f.files) - 2; index >= 0; index-- {
		file, newest := f.files[index], f.files[len(f.files)-1]
		isReplaced := !newest.lastDataAt.IsZero() && newest.lastDataAt.Sub(file.lastDataAt) > deletedFileTimeout && (!file.history.isRead || !f.mayBecomeCopy(newest))
		file.isSuperseded = file.lastDataAt.Before(pollStartedAt) && (file.isSuperseded || newest.lastDataAt.After(file.lastDataAt))
		if isReplaced && isDeleted(file.info) {
			f.closeFile(file)
		}
	}
	for len(f.files) > maxOpenFileCount {
		f.closeFile(slices.MinFunc(f.files[:len(f.files)-1], func(a, b *openFile) int { return a.getLastUseTime().Compare(b.getLastUseTime()) }))
	}
}

// closeFile keeps a watch on file, because nothing proves that it has no writer.
func (f *Follower) closeFile(file *openFile) {
	f.loss = cmp.Or(f.loss, file.dropIncompleteLine())
	f.hasExposedLines = f.hasExposedLines || file.history.isRead || file.hasInitialLines
	f.unlockFile(file)
	delete(f.history.watched, file.watchID)
	f.watcher.removeWatch(file.watchID)
	if f.closedWatchIDs = append(f.closedWatchIDs, f.watcher.addWriteWatch(file.file)); len(f.closedWatchIDs) > maxClosedWatchCount {
		f.watcher.removeWatch(f.closedWatchIDs[0])
		f.closedWatchIDs = f.closedWatchIDs[1:]
	}
	if info, err := file.file.Stat(); err != nil || info.Size() > file.offset {
		f.hasLateWrite = true
	}
	file.close()
	f.files = slices.DeleteFunc(f.files, func(other *openFile) bool { return other == file })
}

// CheckLastLine is for a log whose writer has stopped. It returns ErrLinesLost if the log ends within a line, or within a run, or with a file that may be a copy.
func (f *Follower) CheckLastLine() (loss error) {
	if f.chain.isRunning {
		loss = errRunCrashed
	}
	for _, file := range f.files {
		loss = cmp.Or(loss, file.dropIncompleteLine())
		if file.isWrittenUnseen && !file.history.hasUnseenWriter && f.mayBecomeCopy(file) && hasUnnumberedEvent(file, f.buffer) {
			loss = cmp.Or(loss, errPossibleCopy)
		}
	}
	return loss
}

// IsInFirstSecondOfRun reports whether the last heartbeat has the second of its run's heartbeat 0.
func (f *Follower) IsInFirstSecondOfRun() bool { return f.chain.isInFirstSecond }

// HasHeartbeats reports whether a poll has read a heartbeat.
func (f *Follower) HasHeartbeats() bool { return f.hasHeartbeats }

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
