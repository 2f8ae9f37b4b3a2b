package logfile

import (
	"cmp"
	"time"
)

// maxReopenDuration is the longest time in which a writer reopens its log. A new process needs longer.
const maxReopenDuration = 10 * time.Millisecond

// fileActivity is what the events have shown of a file's readers and writers. They name no process, so it decides only what the
// content of a log without numbered heartbeats cannot: whether a file is a copy, and whether its daemon has exited.
//
// A field that ends in Poll or Event is a value of directoryHistory.pollIndex or eventIndex, or zero.
type fileActivity struct {
	// isRead is set if another process may have read the file. A read by mmap or a reflink shows only in its close.
	isRead                        bool
	lastReadPoll, lastAccessEvent int
	// These describe the first opening with a write. isFiltered is set if another file of the log was read during it.
	firstOpenEvent, firstWritePoll, firstClosePoll int
	isFiltered                                     bool
	// isCreatedEmpty is set if a writer has closed the file before its first write.
	isCreatedEmpty bool
	// hasWriter is set from a write until a writer closes the file. hasUnseenWriter is set by a write that no opening precedes.
	hasWriter, hasUnseenWriter bool
	// writeCount counts the writes and truncations since the last poll. Those without another event between them count once.
	writeCount int
	// isOpenedAfterWrite is set if one of those precedes an opening.
	isOpenedAfterWrite bool
	// isOwnOpenDue is set if the next opening is the Follower's.
	isOwnOpenDue bool
	// An opening does not show whether it is a writer's, so a reader's close restores stateBeforeOpen.
	writerState
	stateBeforeOpen writerState
}

type writerState struct {
	openPoll int
	// isClosed is set from a writer's close until the next write or opening.
	isClosed bool
	// hasWriterExited is set by the close of a writer that does not open the file for each line. exitedAt is its time, if known.
	hasWriterExited bool
	exitedAt        time.Time
}

// takeWriterExit reports each exit once. A writer that has only just closed the file may yet reopen it, so the next poll decides.
func (a *fileActivity) takeWriterExit() bool {
	hasExited := a.hasWriterExited && time.Since(a.exitedAt) > maxReopenDuration
	a.hasWriterExited = a.hasWriterExited && !hasExited
	return hasExited
}

// recordActivity handles an event of the directory that changes no name.
func (h *directoryHistory) recordActivity(file *fileHistory, kind eventKind) {
	switch {
	case kind == fileOpened && file.isOwnOpenDue:
		file.isOwnOpenDue = false
	case kind == fileOpened:
		file.stateBeforeOpen, file.openPoll, file.isClosed = file.writerState, h.pollIndex, false
		file.isOpenedAfterWrite = file.isOpenedAfterWrite || file.writeCount > 0
		if !h.promptReadAt.IsZero() && h.promptReadAt.Sub(file.exitedAt) <= maxReopenDuration {
			file.hasWriterExited = false
		}
		if file.firstWritePoll == 0 {
			file.firstOpenEvent = h.eventIndex
		}
	case kind == fileWritten:
		file.hasUnseenWriter = file.hasUnseenWriter || file.openPoll == 0
		file.mayBeWritten, file.hasWriter, file.isClosed, file.writeCount = true, true, false, file.writeCount+1
		file.firstWritePoll, file.stateBeforeOpen.isClosed = cmp.Or(file.firstWritePoll, h.pollIndex), false
	case kind == writerClosed:
		h.recordWriterClose(file)
	case kind == readerClosed:
		if h.recordRead(file, kind); file.openPoll == h.pollIndex {
			file.writerState = file.stateBeforeOpen
		}
	}
}

func (h *directoryHistory) recordRead(file *fileHistory, kind eventKind) {
	if file.isRead, file.lastReadPoll = true, h.pollIndex; kind == fileAccessed {
		file.lastAccessEvent = h.eventIndex
	}
}

func (h *directoryHistory) recordWriterClose(file *fileHistory) {
	if file.hasWriter && file.firstClosePoll == 0 {
		file.firstClosePoll = h.pollIndex
		for _, other := range h.watched {
			file.isFiltered = file.isFiltered || (other != file && other.lastAccessEvent > file.firstOpenEvent)
		}
	}
	file.isCreatedEmpty = file.isCreatedEmpty || !file.mayBeWritten
	// A writer that opens the file for each line keeps it open across at most one poll.
	if h.pollIndex-file.openPoll > 1 {
		file.hasWriterExited, file.exitedAt = true, h.promptReadAt
	}
	file.hasWriter, file.isClosed = false, true
	file.stateBeforeOpen = file.writerState
}
