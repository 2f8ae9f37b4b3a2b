package client

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"
)

const (
	// maxLoggedCauseCount bounds one Client's log entries for rejections and warnings.
	maxLoggedCauseCount = 32
	// maxPendingEntryCount bounds the entries that await a blocked log. Later ones are dropped.
	maxPendingEntryCount = 128
	// logFlushTimeout bounds a stopping Client's wait for a blocked log.
	logFlushTimeout = time.Second
)

// defaultLog provides the default callbacks of Options, which never block. An entry has neither the tick nor the index of its
// event, which is a count.
type defaultLog struct {
	mutex        sync.Mutex
	loggedCauses map[string]bool
	pendingCount int
	// written is closed once the last entry has been written. It is nil before the first.
	written chan struct{}
}

func (l *defaultLog) logRejection(rejection Rejection) {
	// The offset of a syntax error depends on the lengths of the event's values.
	cause, _, _ := strings.Cut(rejection.Cause, " at byte ")
	l.logOnce("kalcount: the relay rejected an event", cause)
}

func (l *defaultLog) logWarning(warning Warning) {
	l.logOnce("kalcount: an event does not match the measurement", warning.Cause)
}

// logOnce needs no mutex for loggedCauses, because the callbacks do not overlap.
func (l *defaultLog) logOnce(message, cause string) {
	if !l.loggedCauses[cause] && len(l.loggedCauses) < maxLoggedCauseCount {
		l.loggedCauses[cause] = true
		l.enqueueEntry(slog.LevelWarn, message, "cause", cause)
	}
}

func (l *defaultLog) logOutage(reason string) {
	if reason == "" {
		l.enqueueEntry(slog.LevelInfo, "kalcount: connected to the relay")
	} else {
		l.enqueueEntry(slog.LevelWarn, "kalcount: cannot connect to the relay", "cause", reason)
	}
}

func (l *defaultLog) logUncounted(reason string) {
	if reason == "" {
		l.enqueueEntry(slog.LevelInfo, "kalcount: the relay counts events")
	} else {
		l.enqueueEntry(slog.LevelWarn, "kalcount: the relay does not count events", "cause", reason)
	}
}

// enqueueEntry writes an entry after the earlier ones, from another goroutine.
func (l *defaultLog) enqueueEntry(level slog.Level, message string, attributes ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pendingCount == maxPendingEntryCount {
		return
	}
	previous, written := l.written, make(chan struct{})
	l.written, l.pendingCount = written, l.pendingCount+1
	go func() {
		defer close(written)
		if previous != nil {
			<-previous
		}
		slog.Log(context.Background(), level, message, attributes...)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.pendingCount--
	}()
}

// flushEntries waits until the entries have been written, for at most logFlushTimeout.
func (l *defaultLog) flushEntries() {
	l.mutex.Lock()
	written := l.written
	l.mutex.Unlock()
	if written != nil {
		select {
		case <-written:
		case <-time.After(logFlushTimeout):
		}
	}
}
