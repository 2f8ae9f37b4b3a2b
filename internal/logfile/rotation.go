package logfile

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// timestampTolerance exceeds the resolution of a file's times.
	timestampTolerance = 2 * time.Second
	// maxAttemptCount bounds the repetitions of a lookup during which the names have changed.
	maxAttemptCount = 100
)

var (
	errReplaced    = fmt.Errorf("%w: the file was replaced by one that may hold old lines", ErrLinesLost)
	errSkipped     = fmt.Errorf("%w: the log was rotated again before it was read", ErrLinesLost)
	errUnexplained = fmt.Errorf("%w: the log was rotated without file events, which need Linux and a local file system", ErrLinesLost)
)

// openNewFiles opens each file that path has led to since the last poll, or records a loss.
func (f *Follower) openNewFiles() error {
	resolved, err := f.resolveSteadily()
	if err != nil {
		return err
	}
	replacementCount := 0
	for _, count := range f.replacementCounts {
		replacementCount = max(replacementCount, count)
	}
	if replacementCount > 1 {
		f.loss = cmp.Or(f.loss, errSkipped)
	}
	info, err := os.Stat(resolved.target.directory)
	isNewDirectory := err == nil && (f.directory == nil || !os.SameFile(info, f.directory.info))
	if isNewDirectory || (err == nil && resolved.target.name != f.directory.logName) {
		// If the log's name has become a link, the directory's history has shown that instead.
		if f.directory != nil && f.history.isComplete && slices.Contains(resolved.steps, directoryEntry{f.directory.file.Name(), f.directory.logName}) {
			replacementCount = max(replacementCount, 1)
		}
		err = f.changeTarget(resolved.target, isNewDirectory)
	} else {
		replacementCount = 0
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The directory has just been removed. The next poll resolves path again.
	} else if err != nil {
		return err
	}
	f.watchSteps(resolved.steps)
	unexplained, hasFile, err := f.openSuccessors()
	if err != nil {
		return err
	}
	isExplained, hasLeftUnseen := replacementCount > 0 || !f.hadFile, f.hadFile && !hasFile && !f.history.isComplete
	f.hadFile, f.history.isComplete = hasFile, f.history.log.watchID != noWatchID
	switch {
	case f.chain.isRunning: // The heartbeats show a file that was skipped or copied.
	case unexplained != nil && !isExplained:
		return f.recordLoss(f.skipOldLines(unexplained, errUnexplained))
	case unexplained != nil && f.mayHoldOldLines(unexplained):
		return f.recordLoss(f.skipOldLines(unexplained, errReplaced))
	case isNewDirectory || hasLeftUnseen || (unexplained != nil && replacementCount == 0):
		return f.recordLoss(f.checkForUnreadFile())
	}
	return nil
}

// resolveSteadily resolves path, such that replacementCounts has exactly the replacements up to that result.
func (f *Follower) resolveSteadily() (resolved resolvedPath, err error) {
	for range maxAttemptCount {
		previousCounts := maps.Clone(f.replacementCounts)
		resolved, err = resolvePath(f.path)
		if f.readEvents(); maps.Equal(previousCounts, f.replacementCounts) {
			break
		}
	}
	return resolved, err
}

func (f *Follower) readEvents() {
	f.history.promptReadAt = time.Time{}
	if now := time.Now(); now.Sub(f.observedAt) <= maxReopenDuration {
		f.observedAt, f.history.promptReadAt = now, now
	}
	f.watcher.readEvents(func(event fileEvent) {
		if _, isStep := f.replacementCounts[event.watchedName]; isStep && (event.kind == fileCreated || event.kind == fileMovedTo) {
			f.replacementCounts[event.watchedName]++
		} else if event.kind == eventsDropped {
			clear(f.replacementCounts)
		}
		f.hasLateWrite = f.hasLateWrite || (event.kind == fileWritten && event.name == "" && slices.Contains(f.closedWatchIDs, event.watchID))
		if event.kind != fileAccessed || event.watchID != f.ownReadWatchID {
			f.history.handleEvent(event)
		}
	})
}

// readUnobserved reads file, and discards the event of that read, which looks like another process's.
func (f *Follower) readUnobserved(file *openFile, buffer []byte, offset int64) (int, error) {
	f.readEvents()
	byteCount, err := file.file.ReadAt(buffer, offset)
	f.ownReadWatchID = file.watchID
	f.readEvents()
	f.ownReadWatchID = noWatchID
	return byteCount, err
}

// watchSteps restarts replacementCounts, and removes the watches that are no longer needed.
func (f *Follower) watchSteps(steps []directoryEntry) {
	counts, watchIDs := map[watchedName]int{}, []int{f.history.log.watchID}
	for _, step := range steps {
		id := f.watcher.addWatch(step.directory, false)
		counts[watchedName{id, step.name}], watchIDs = 0, append(watchIDs, id)
	}
	for _, id := range f.watchIDs {
		if !slices.Contains(watchIDs, id) {
			f.watcher.removeWatch(id)
		}
	}
	f.replacementCounts, f.watchIDs = counts, watchIDs
}

// changeTarget moves the lock and the history to the directory and name that path now leads to.
func (f *Follower) changeTarget(target directoryEntry, isNewDirectory bool) error {
	if f.directory != nil {
		if _, _, err := f.openSuccessors(); err != nil {
			return err
		}
		f.directory.file.Close()
	}
	if isNewDirectory || f.directory == nil {
		f.history.reset(watchedName{f.watcher.addWatch(target.directory, true), target.name})
	} else {
		f.history.changeLogName(target.name)
	}
	var err error
	f.directory, err = lockDirectory(target)
	return err
}

// openSuccessors opens the files that have had the log's name in its directory, and reports whether one has it now. It
// returns that file if it is new and no event has shown it.
func (f *Follower) openSuccessors() (unexplained *openFile, hasFile bool, err error) {
	h := &f.history
	// A file stays open across attempts, because its close would look like that of a program that copies it.
	candidates := map[fileID]*openFile{}
	defer func() {
		for _, file := range candidates {
			if !slices.Contains(f.files, file) {
				file.close()
			}
		}
	}()
	for range maxAttemptCount {
		renameCount, names := h.renameCount, []string{h.log.name}
		for _, history := range h.unopened {
			names = append(names, history.name)
		}
		opened, hasFile, err := f.openNames(names, candidates)
		if err == nil && len(opened)+len(h.unopened) > 0 {
			err = f.directory.waitForEvents()
			f.readEvents()
		}
		if err == nil && h.renameCount == renameCount {
			unexplained, err = f.addFiles(opened)
			if hasFile && len(h.unopened) == 0 {
				f.adoptOpenLog()
			}
			return unexplained, hasFile, err
		}
		if err != nil {
			return nil, false, err
		}
	}
	h.unopened, f.loss = nil, cmp.Or(f.loss, errSkipped)
	return nil, true, nil
}

// adoptOpenLog restores the history of the newest file after dropped events.
func (f *Follower) adoptOpenLog() {
	if len(f.files) > 0 && f.history.files[f.history.log.name] == nil {
		file, history := f.files[len(f.files)-1], f.history.adoptLog()
		history.firstWritePoll, history.firstClosePoll, history.isCreatedEmpty = file.history.firstWritePoll, file.history.firstClosePoll, file.history.isCreatedEmpty
		file.history, history.isRead, f.history.watched[file.watchID] = history, true, history
	}
}

// openNames opens the files that are not open yet, by name, and reports whether names[0] exists. The value is nil for a file
// that is to be opened later. It takes files from candidates, and adds those that it opens.
func (f *Follower) openNames(names []string, candidates map[fileID]*openFile) (opened map[string]*openFile, hasFirst bool, err error) {
	opened = map[string]*openFile{}
	for index, name := range names {
		if _, isOpened := opened[name]; isOpened || name == "" {
			continue
		}
		id, size, err := f.directory.getFileID(name)
		if err != nil {
			return opened, false, err
		}
		hasFirst = hasFirst || (index == 0 && id != nil)
		if id == nil || f.isOpen(*id) {
			continue
		}
		if opened[name] = candidates[*id]; opened[name] != nil {
			continue
		}
		file, err := f.directory.openName(name)
		// logrotate creates an empty file before it sets the owner.
		if errors.Is(err, fs.ErrNotExist) || (errors.Is(err, fs.ErrPermission) && size == 0) {
			continue
		} else if err == nil {
			if history := f.history.files[name]; history != nil {
				history.isOwnOpenDue = true
			}
			opened[name], err = newOpenFile(file)
		}
		if err != nil {
			return opened, false, err
		}
		if known := candidates[opened[name].getID()]; known != nil { // The name has changed since getFileID.
			opened[name].close()
			opened[name] = known
		}
		candidates[opened[name].getID()] = opened[name]
	}
	return opened, hasFirst, nil
}

// addFiles appends the result of openNames to f.files, in the order in which they have had the log's name.
func (f *Follower) addFiles(opened map[string]*openFile) (unexplained *openFile, err error) {
	h := &f.history
	addFile := func(file *openFile, history *fileHistory) {
		if file.predecessor = (&fileHistory{}); history.isAdopted {
			info, err := file.file.Stat() // The events show only later writes.
			file.isWrittenUnseen = err != nil || info.Size() > 0
			history.isCreatedEmpty = !file.isWrittenUnseen
		}
		if len(f.files) > 0 {
			file.predecessor = f.files[len(f.files)-1].history
		}
		f.attachFile(file, history)
		f.files = append(f.files, file)
		err = cmp.Or(err, f.lockFile(file))
	}
	h.unopened = slices.DeleteFunc(h.unopened, func(history *fileHistory) bool {
		file, isNew := opened[history.name]
		delete(opened, history.name)
		if history.name == "" {
			f.loss = cmp.Or(f.loss, errSkipped)
		} else if file != nil {
			// A hard link gives an old file a name without a write.
			history.hasOldLines = history.hasOldLines || !f.isRecent(file.info.ModTime())
			addFile(file, history)
		}
		return !isNew || file != nil
	})
	if unexplained = opened[h.log.name]; unexplained != nil {
		addFile(unexplained, h.adoptLog())
	}
	return unexplained, err
}

// attachFile connects file to its events, and its lines to the Follower.
func (f *Follower) attachFile(file *openFile, history *fileHistory) {
	file.history, file.watchID = history, f.watcher.addReaderWatch(file.file)
	file.splitter.HandleLine = func(line []byte) { f.checkLine(file, line) }
	file.readBytes = func(buffer []byte, offset int64) (int, error) { return f.readUnobserved(file, buffer, offset) }
	f.history.watched[file.watchID] = history
}

// mayHoldOldLines judges the newest file, of which no event has shown the beginning.
func (f *Follower) mayHoldOldLines(file *openFile) bool {
	return !f.isRecent(getCreationTime(file)) || !f.isRecent(file.info.ModTime())
}

// skipOldLines drops the lines of a file that could count twice, and returns loss unless the file is empty.
func (f *Follower) skipOldLines(file *openFile, loss error) error {
	file.isWrittenUnseen = false
	if err := file.skipToEnd(); err != nil || (file.offset == 0 && errors.Is(loss, errReplaced)) {
		return err
	}
	return loss
}

// checkForUnreadFile looks for a rotated log, of any name, that was written while the directory had no watch.
func (f *Follower) checkForUnreadFile() error {
	names, err := f.directory.listNames(0)
	for _, name := range names {
		// A file that cannot be opened is not a log of this daemon.
		if id, _, _ := f.directory.getFileID(name); id == nil || f.isOpen(*id) || name == f.directory.logName {
			continue
		}
		if file, err := f.directory.openName(name); err == nil {
			if candidate, err := newOpenFile(file); err == nil {
				isUnread := f.isRecent(getCreationTime(candidate)) && startsWithEvent(candidate, f.buffer)
				if candidate.close(); isUnread {
					return errSkipped
				}
			}
		}
	}
	return err
}

// isRecent reports whether a file's time may be after the last poll.
func (f *Follower) isRecent(fileTime time.Time) bool {
	return fileTime.After(f.lastPollAt.Add(-timestampTolerance))
}

func (f *Follower) isOpen(id fileID) bool {
	return slices.ContainsFunc(f.files, func(file *openFile) bool { return file.getID() == id })
}

// computeLockOffset returns a byte that no name selects in lockDirectory.
func computeLockOffset(id fileID) int64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, id)
	return int64(hash.Sum64()>>3) + 1<<32
}

// lockFile detects a second follower of a hard link or a bind mount. It locks a byte of the root directory, because a lock on
// the file could block the writer.
func (f *Follower) lockFile(file *openFile) error {
	if f.root != nil {
		if err := lockByte(f.root, computeLockOffset(file.getID())); errors.Is(err, errFollowed) {
			return fmt.Errorf("locking %s: %w", file.file.Name(), err)
		}
	}
	return nil
}

func (f *Follower) unlockFile(file *openFile) {
	if f.root != nil {
		// This fails only where lockByte has.
		_ = unix.FcntlFlock(f.root.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Start: computeLockOffset(file.getID()), Len: 1})
	}
}
