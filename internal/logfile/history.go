package logfile

import (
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
	fileAccessed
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
	// hasBeenLog is set once the file has had the log's name. isAdopted is set if no event has shown its creation.
	hasBeenLog, isAdopted bool
	// mayBeWritten is unset from the file's creation until its first write.
	mayBeWritten bool
	// hasOldLines is set if the file was written before it became the log.
	hasOldLines    bool
	isCopyReported bool
	fileActivity
}

// firstPollIndex is far from zero, which stands for no poll.
const firstPollIndex = 100

// directoryHistory follows the files of the log's directory through their renames.
type directoryHistory struct {
	log   watchedName
	files map[string]*fileHistory
	// unopened are the files that have had the log's name, and that the Follower has yet to open, oldest first.
	unopened []*fileHistory
	// watched are those that it has open, by the ID of the watch on their readers.
	watched map[int]*fileHistory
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
		h.files[h.log.name] = &fileHistory{name: h.log.name, isAdopted: true, mayBeWritten: true, fileActivity: fileActivity{firstOpenEvent: h.eventIndex}}
	}
	h.files[h.log.name].hasBeenLog = true
	return h.files[h.log.name]
}

func (h *directoryHistory) handleEvent(event fileEvent) {
	if event.kind == eventsDropped {
		h.reset(h.log)
		for _, file := range h.watched {
			file.isRead = true
		}
	}
	h.eventIndex++
	if file := h.watched[event.watchID]; file != nil {
		h.recordRead(file, event.kind)
	}
	if event.watchID != h.log.watchID {
		return
	}
	switch file := h.files[event.name]; {
	case event.kind == fileCreated:
		h.addName(event.name, &fileHistory{})
	case event.kind == fileMovedTo && h.moved != nil && event.cookie == h.movedCookie:
		h.addName(event.name, h.moved)
	case event.kind == fileMovedTo:
		h.addName(event.name, &fileHistory{isAdopted: true, mayBeWritten: true})
	case file == nil:
	case event.kind == fileMovedFrom || event.kind == fileDeleted:
		h.moved, h.movedCookie = file, event.cookie
		h.removeName(event.name)
	default:
		h.recordActivity(file, event.kind)
	}
}

func (h *directoryHistory) addName(name string, file *fileHistory) {
	h.removeName(name)
	file.name, h.files[name] = name, file
	if name == h.log.name && !file.hasBeenLog {
		file.hasBeenLog, file.hasOldLines, h.unopened = true, file.mayBeWritten, append(h.unopened, file)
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

// changeLogName follows a link that has moved within the directory. Its daemon may have begun the new file just before.
func (h *directoryHistory) changeLogName(name string) {
	h.log.name = name
	if file := h.files[name]; file != nil && !file.hasBeenLog && !file.isAdopted {
		h.addName(name, file)
		file.hasOldLines = file.firstWritePoll > 0 && h.pollIndex-file.firstWritePoll > maxCopyPollCount
	}
}
