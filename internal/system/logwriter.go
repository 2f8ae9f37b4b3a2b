package system

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"
)

// logWriteTimeout bounds the time for which a reader that has stopped reading delays a node.
const logWriteTimeout = 100 * time.Millisecond

// NewLogger returns a logger that writes text to standard error.
func NewLogger(level slog.Level) *slog.Logger {
	return slog.New(slog.NewTextHandler(&logWriter{output: os.Stderr}, &slog.HandlerOptions{Level: level}))
}

// logWriter drops log entries while its output is blocked: state machines log while they hold their locks. It is not
// safe for concurrent use, which slog's handlers do not need.
type logWriter struct {
	output io.Writer
	// blockedWrite is closed when the write that has exceeded logWriteTimeout returns.
	blockedWrite chan struct{}
	droppedCount int
}

// Write never fails, because there is nowhere to report that.
func (w *logWriter) Write(entry []byte) (int, error) {
	if w.blockedWrite != nil {
		select {
		case <-w.blockedWrite:
		default:
			w.droppedCount++
			return len(entry), nil
		}
	}
	data := bytes.Clone(entry)
	written := make(chan struct{})
	if w.droppedCount > 0 {
		data = fmt.Appendf(nil, "level=WARN msg=\"dropped log entries while standard error was blocked\" count=%d\n%s", w.droppedCount, entry)
	}
	w.blockedWrite = nil
	w.droppedCount = 0
	go func() {
		defer close(written)
		_, _ = w.output.Write(data)
	}()
	select {
	case <-written:
	case <-time.After(logWriteTimeout):
		w.blockedWrite = written
	}
	return len(entry), nil
}
