package logfile

import (
	"cmp"
	"slices"
	"time"
)

type eventKind int

const (
	fileCreated eventKind = iota
	fileMovedFrom
	fileMovedTo
	fileDeleted
	fileOpened
	fileWritten
	writerClosed
	readerClosed
	eventsDropped
)

// noWatchID is in no event.
const noWatchID = -2

// watchedName is a name in a watched directory.
type watchedName struct {
	watchID int
	name    string
}

type fileEvent struct {
	kind eventKind
	watchedName
	// cookie is the same in the two events of a rename.
	cookie uint32
}

// fileHistory is what the events have shown of one file in the log's directory.
type fileHistory struct {
	// name is empty once the file has left the directory.
	name string
	// hasBeenLog is set once the file has had the log's name. predecessor had it before.
	hasBeenLog  bool
	predecessor *fileHistory
	// mayBeWritten is unset from the file's creation until its first write.
	mayBeWritten bool
	// isCopy is set if the file was written before it became the log.
	isCopy bool
	// isSuspect is set if its creator has filled and closed it as an editor does. A writer that does so to rotate it also renames it.
	isSuspect bool
	// isNew is set from the file's creation until a writer closes it.
	isNew bool
	// hasWriter is set from a write until a writer closes the file.
	hasWriter bool
	// hadLastingWriter is set if the last writer to close the file had kept it open, and hadLongWriter if longer than a slow disk explains.
	// hasWriterExited is set for one poll after the close of any writer that does not open the file for each line.
	hadLastingWriter, hadLongWriter, hasWriterExited bool
	// exitedAt is the time at which hasWriterExited was set.
	exitedAt time.Time
	// isClosed is set from a writer's close until the next write or opening. isOwnOpenDue is set if the Follower's own comes next.
	isClosed, isOwnOpenDue bool
	// These are values of directoryHistory.pollIndex, or zero: at the creation, the first write, the last opening, the last close by a
	// reader, and the close by a creator that has written.
	creationPoll, firstWritePoll, openPoll, readPoll, fillPoll int
	// firstFillEvent is the value of directoryHistory.eventIndex at the first close after a write, or zero.
	firstFillEvent int
}

// mayHaveCopy reports whether a successor that is filled and closed at once can be another program's work. It is not if nobody
// has read the file, and its writer opens it for each line.
func (f *fileHistory) mayHaveCopy() bool {
	return f != nil && (f.readPoll > 0 || f.hasWriter || f.hadLongWriter)
}

const (
	// firstPollIndex is far from zero, which stands for no poll.
	firstPollIndex = 100
	// maxCopyPollCount is the most polls after its creation in which a closed file can be a copy without a reader of its predecessor.
	maxCopyPollCount = 20
	// maxReopenDuration is the longest time in which a writer reopens its log. A new process needs longer.
	maxReopenDuration = 10 * time.Millisecond
)

// directoryHistory follows the files of the log's directory through their renames.
type directoryHistory struct {
	log   watchedName
	files map[string]*fileHistory
	// latest is the last file that has had the log's name. unopened are those that the Follower has yet to open, oldest first.
	latest   *fileHistory
	unopened []*fileHistory
	// renameCount increases whenever one of those files gains or loses a name.
	renameCount int
	// moved is the file between the two events of a rename.
	moved                 *fileHistory
	movedCookie           uint32
	pollIndex, eventIndex int
	// isComplete is set if no event has been missed since the last poll.
	isComplete bool
	// promptReadAt is the current time while events are read that have only just been queued, and otherwise zero.
	promptReadAt time.Time
}

// reset forgets all names. A file that has the log's name afterwards, without an event, is unexplained.
func (h *directoryHistory) reset(log watchedName) {
	for _, file := range h.files {
		file.name = ""
	}
	h.log, h.files, h.moved, h.isComplete = log, map[string]*fileHistory{}, nil, false
	h.renameCount++
}

// adoptLog returns the history of the file that has the log's name, also if no event has shown it.
func (h *directoryHistory) adoptLog() *fileHistory {
	if h.files[h.log.name] == nil {
		h.files[h.log.name] = &fileHistory{name: h.log.name, mayBeWritten: true}
	}
	h.latest = h.files[h.log.name]
	h.latest.hasBeenLog = true
	return h.latest
}

func (h *directoryHistory) handleEvent(event fileEvent) {
	if event.kind == eventsDropped {
		h.reset(h.log)
	}
	if h.eventIndex++; event.watchID != h.log.watchID {
		return
	}
	switch file := h.files[event.name]; {
	case event.kind == fileCreated:
		h.addName(event.name, &fileHistory{isNew: true, creationPoll: h.pollIndex})
	case event.kind == fileMovedTo && h.moved != nil && event.cookie == h.movedCookie:
		h.addName(event.name, h.moved)
	case event.kind == fileMovedTo:
		h.addName(event.name, &fileHistory{mayBeWritten: true})
	case file == nil:
	case event.kind == fileMovedFrom || event.kind == fileDeleted:
		h.moved, h.movedCookie = file, event.cookie
		h.removeName(event.name)
	case event.kind == fileWritten:
		file.mayBeWritten, file.hasWriter, file.firstWritePoll = true, true, cmp.Or(file.firstWritePoll, h.pollIndex)
		file.isClosed = false
	case event.kind == fileOpened:
		file.openPoll, file.isClosed, file.isOwnOpenDue = h.pollIndex, file.isClosed && file.isOwnOpenDue, false
		if !h.promptReadAt.IsZero() && h.promptReadAt.Sub(file.exitedAt) <= maxReopenDuration {
			file.hasWriterExited = false
		}
	case event.kind == writerClosed:
		h.recordWriterClose(file)
	case event.kind == readerClosed:
		h.recordReaderClose(file)
	}
}

func (h *directoryHistory) addName(name string, file *fileHistory) {
	h.removeName(name)
	file.name, h.files[name] = name, file
	if name == h.log.name && !file.hasBeenLog {
		file.hasBeenLog, file.predecessor, file.isCopy = true, h.latest, file.mayBeWritten
		if h.latest != nil {
			h.latest.predecessor = nil
		}
		h.latest, h.unopened = file, append(h.unopened, file)
	}
	if file.hasBeenLog {
		h.renameCount++
	}
}

func (h *directoryHistory) removeName(name string) {
	if file := h.files[name]; file != nil {
		delete(h.files, name)
		if file.name = ""; slices.Contains(h.unopened, file) {
			h.renameCount++
		}
	}
}

// recordWriterClose detects the copy that an editor or a filter saves under the log's name: its creator fills and closes it, and
// has read its predecessor, or is not the writer of that.
func (h *directoryHistory) recordWriterClose(file *fileHistory) {
	isFirstFill := file.hasWriter && file.firstFillEvent == 0
	if isFirstFill {
		file.firstFillEvent = h.eventIndex
	}
	// If another process has created the file, a writer that opens it for each line may fill it while logrotate reads the predecessor.
	if previous := file.predecessor; previous != nil && isFirstFill && (file.isNew || previous.hadLastingWriter || previous.hasWriter) {
		isQuick := file.isNew && h.pollIndex-file.creationPoll <= maxCopyPollCount
		file.isSuspect = h.pollIndex-previous.readPoll <= 1 || (isQuick && previous.mayHaveCopy())
		file.fillPoll = h.pollIndex
	}
	// A writer that opens the file for each line keeps it open across at most one poll.
	file.hadLastingWriter, file.hadLongWriter = h.pollIndex-file.openPoll > 1, h.pollIndex-file.openPoll > maxCopyPollCount
	if file.hadLastingWriter {
		file.hasWriterExited, file.exitedAt = true, h.promptReadAt
	}
	file.isNew, file.hasWriter, file.isClosed = false, false, true
}

// recordReaderClose completes recordWriterClose for a program that closes its source last, as cp does.
func (h *directoryHistory) recordReaderClose(file *fileHistory) {
	file.readPoll = h.pollIndex
	if next := h.latest; next != nil && next.predecessor == file && h.pollIndex-next.fillPoll <= 1 {
		next.isSuspect = true
	}
}

// changeLogName follows a link that has moved within the directory at the event linkEvent. Its daemon may have begun the new file just before.
func (h *directoryHistory) changeLogName(name string, linkEvent int) {
	h.log.name = name
	if file := h.files[name]; file != nil && !file.hasBeenLog && file.creationPoll > 0 {
		h.addName(name, file)
		isOld := file.firstWritePoll > 0 && h.pollIndex-file.firstWritePoll > maxCopyPollCount
		file.isCopy = isOld || (file.firstFillEvent > 0 && file.firstFillEvent < linkEvent && file.predecessor.mayHaveCopy())
	}
}
