package sender

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// maxLoggedCauseCount bounds one Log's entries for rejections and warnings.
	maxLoggedCauseCount = 32
	// maxPendingEntryCount bounds the entries that await a blocked log. Later ones are dropped.
	maxPendingEntryCount = 128
	// logFlushTimeout bounds a stopping sender's wait for a blocked log.
	logFlushTimeout = time.Second
)

// Log writes a sender's problems to the default slog logger, and never blocks. It writes each cause once, because an
// entry per event would be a count. The zero value is ready for concurrent use.
type Log struct {
	mutex        sync.Mutex
	loggedCauses []string
	pendingCount int
	// written is closed once the last entry has been written. It is nil before the first.
	written chan struct{}
}

// LogRejection logs the cause of a stream.EventError.
func (l *Log) LogRejection(cause string) {
	// The offset of a syntax error depends on the lengths of the event's values.
	cause, _, _ = strings.Cut(cause, " at byte ")
	l.LogOnce("kalcount: the relay rejected an event", cause)
}

// LogWarning logs the cause of a stream.Warning.
func (l *Log) LogWarning(cause string) {
	l.LogOnce("kalcount: an event does not match the measurement", cause)
}

// LogOnce logs a warning, unless it has logged cause before.
func (l *Log) LogOnce(message, cause string) {
	l.mutex.Lock()
	isNew := len(l.loggedCauses) < maxLoggedCauseCount && !slices.Contains(l.loggedCauses, cause)
	if isNew {
		l.loggedCauses = append(l.loggedCauses, cause)
	}
	l.mutex.Unlock()
	if isNew {
		l.enqueueEntry(slog.LevelWarn, message, "cause", cause)
	}
}

// LogOutage logs the start of an outage, or its end if reason is empty.
func (l *Log) LogOutage(reason string) {
	if reason == "" {
		l.enqueueEntry(slog.LevelInfo, "kalcount: connected to the relay")
	} else {
		l.enqueueEntry(slog.LevelWarn, "kalcount: cannot connect to the relay", "cause", reason)
	}
}

// LogUncounted logs why the relay does not count events, or that it does again if reason is empty.
func (l *Log) LogUncounted(reason string) {
	if reason == "" {
		l.enqueueEntry(slog.LevelInfo, "kalcount: the relay counts events")
	} else {
		l.enqueueEntry(slog.LevelWarn, "kalcount: the relay does not count events", "cause", reason)
	}
}

// enqueueEntry writes an entry after the earlier ones, from another goroutine.
func (l *Log) enqueueEntry(level slog.Level, message string, attributes ...any) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pendingCount == maxPendingEntryCount {
		return
	}
	previous, written := l.written, make(chan struct{})
	l.written = written
	l.pendingCount = l.pendingCount + 1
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

// FlushEntries waits until the entries have been written, for at most logFlushTimeout.
func (l *Log) FlushEntries() {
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
