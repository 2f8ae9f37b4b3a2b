package logfile

import (
	"fmt"
	"slices"
	"time"
)

const (
	// maxCopyPollCount is the most polls in which a program that has read its input writes a copy.
	maxCopyPollCount = 20
	// maxRenameDelay is the longest time from the close of a full file to its rename, in a writer that rotates its own log.
	maxRenameDelay = 100 * time.Millisecond
)

var errPossibleCopy = fmt.Errorf("%w: the new file was written and closed like an editor's copy of an earlier one; "+
	"keep the log open, number its heartbeats, or create it empty after a rotation and let no other program read it", ErrLinesLost)

// This file decides whether a new log without numbered heartbeats may be a copy. Equal events are common, and an editor can keep or
// alter any of them, so it compares no content. The file is a loss unless one of these holds:
//
//  1. No other process can have had an earlier line: none has read a file of the log, and the log was empty at Open.
//  2. Its first writer keeps it open, or closes it to rotate it, as a daemon does.
//  3. It was created empty, as by logrotate, nobody has read its predecessor, and no older file was read during its first write.

// isExposed reports whether another process may have lines of a file other than file.
func (f *Follower) isExposed(file *openFile) bool {
	return f.hasExposedLines || slices.ContainsFunc(f.files, func(other *openFile) bool {
		return other != file && (other.history.isRead || other.hasInitialLines)
	})
}

// mayBecomeCopy reports whether a later poll can find that the lines read so far from file are a copy.
func (f *Follower) mayBecomeCopy(file *openFile) bool {
	history, pollIndex := file.history, f.history.pollIndex
	isUndecided := history.firstClosePoll == 0 || pollIndex-history.firstClosePoll <= 1
	return isUndecided && file.firstData.pollIndex > 0 && pollIndex-file.firstData.pollIndex <= maxCopyPollCount+1 && f.needsCopyCheck(file)
}

func (f *Follower) needsCopyCheck(file *openFile) bool {
	return !f.chain.isNumbered && !file.hasInitialLines && !file.history.isCopyReported && file.history.name == f.history.log.name && f.isExposed(file)
}

// isCopy applies the rule to file. It waits for maxRenameDelay before it returns true.
func (f *Follower) isCopy(file *openFile) bool {
	if !f.needsCopyCheck(file) {
		return false
	}
	history := file.history
	isAppended := history.isCreatedEmpty && !history.hasUnseenWriter && !file.predecessor.isRead && !history.isFiltered
	if isAppended || !f.hasShortWriter(file) || !hasUnnumberedEvent(file, f.buffer) {
		return false
	}
	time.Sleep(maxRenameDelay)
	f.readEvents()
	return history.name == f.history.log.name
}

// hasShortWriter reports whether the first writer of file has just turned out not to keep it open.
func (f *Follower) hasShortWriter(file *openFile) bool {
	history, pollIndex, isUnread := file.history, f.history.pollIndex, file.offset == 0
	// A file in a directory that had no watch may have been closed already, until a write without an opening shows its writer.
	if file.isWrittenUnseen && isUnread && file.predecessor.isRead {
		return true
	}
	if file.isWrittenUnseen && !history.hasUnseenWriter && pollIndex-file.firstData.pollIndex == maxCopyPollCount {
		return true
	}
	// The poll after the close counts too, because cp closes its source last.
	isDue := history.firstClosePoll > 0 && (isUnread || pollIndex-history.firstClosePoll <= 1)
	return isDue && (history.firstClosePoll-history.firstWritePoll <= maxCopyPollCount || slices.ContainsFunc(f.files, func(other *openFile) bool {
		return other != file && history.firstClosePoll-other.history.lastReadPoll <= 1
	}))
}

// hasUnnumberedEvent reports whether file may have an event before its first numbered heartbeat.
func hasUnnumberedEvent(file *openFile, buffer []byte) bool {
	data, err := file.readAt(buffer, 0)
	defer clear(data)
	hasEvent, isNumbered := false, false
	splitter := Splitter{HandleLine: func(line []byte) {
		if isHeartbeat(line) {
			parsed, _ := parseHeartbeat(line) // checkHeartbeat reports the error.
			isNumbered = isNumbered || parsed.isNumbered()
		} else if beginsObject(line) && !isNumbered {
			hasEvent = true
		}
	}}
	splitter.Split(data)
	splitter.Flush()
	return hasEvent || err != nil || (len(data) == len(buffer) && !isNumbered)
}
