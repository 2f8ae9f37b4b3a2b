package logfile

import "slices"

type eventKind int

const (
	fileCreated eventKind = iota
	fileMovedFrom
	fileMovedTo
	fileDeleted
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
	// isCopy is set if the file may hold lines that were not appended to the log.
	isCopy bool
	// isRead is set once another process has read the file.
	isRead bool
	// isNew is set from the file's creation until a writer closes it.
	isNew bool
	// isFilledByCreator is set if that close came at once, after a write, and until the next write.
	isFilledByCreator bool
	// hasWriter is set from a write until a writer closes the file.
	hasWriter bool
	// hasWriterExited is set when a writer that has kept the file open closes it without a last write, as in a crash.
	hasWriterExited bool
	// These are values of directoryHistory.pollIndex: at the creation, when hasWriter was set, and at the last write.
	creationPoll, firstWritePoll, lastWritePoll int
}

// maxCopyPollCount is the most polls after its creation in which a closed file is taken for a copy. Later, its writer is the daemon.
const maxCopyPollCount = 20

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
	moved       *fileHistory
	movedCookie uint32
	pollIndex   int
	// isComplete is set if no event has been missed since the last poll.
	isComplete bool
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
	if event.watchID != h.log.watchID {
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
		if !file.hasWriter {
			file.firstWritePoll = h.pollIndex
		}
		file.mayBeWritten, file.hasWriter, file.isFilledByCreator, file.lastWritePoll = true, true, false, h.pollIndex
	case event.kind == writerClosed:
		h.recordWriterClose(file)
	case event.kind == readerClosed:
		file.isRead = true
		// cp closes its source last.
		if next := h.latest; next != nil && next.predecessor == file && next.isFilledByCreator && h.pollIndex-next.lastWritePoll <= 1 {
			next.isCopy = true
		}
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

// recordWriterClose detects the copy that an editor saves under the log's name: its creator fills and closes it at once, and
// has read its predecessor, or is not the writer of that.
func (h *directoryHistory) recordWriterClose(file *fileHistory) {
	if previous := file.predecessor; previous != nil && file.isNew && file.hasWriter && h.pollIndex-file.creationPoll <= maxCopyPollCount {
		file.isFilledByCreator = true
		file.isCopy = file.isCopy || previous.isRead || previous.hasWriter
	}
	// A writer that opens the file for each line keeps it open across at most one poll.
	if file.hasWriter && file.lastWritePoll < h.pollIndex && h.pollIndex-file.firstWritePoll > 1 {
		file.hasWriterExited = true
	}
	file.isNew, file.hasWriter = false, false
}
