package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/logfile"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/splice"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/sender"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

var errCopyComplete = errors.New("the relay has the whole input")

// followedInput is a logfile.Follower or a logfile.Pipe.
type followedInput interface {
	Rewind()
	CopyTo(ctx context.Context, connection io.Writer) error
	DropReceived(byteCount int64)
}

// followLog copies a stream to the relay until a signal, or until the end of a pipe.
func (s *eventSender) followLog(ctx context.Context) error {
	stopping, interrupted, release := watchSignals(ctx)
	defer release()
	reportError := func(err error) { s.log.LogOnce("kalcount: cannot read the log", err.Error()) }
	if s.inputPath == "" {
		// The daemon may still write its last heartbeat after a signal.
		ended, endInput := context.WithCancel(interrupted)
		defer endInput()
		if s.isTimeoutSet {
			defer context.AfterFunc(stopping, endInput)()
		}
		pipe := &logfile.Pipe{MaxBytes: client.DefaultBufferBytes, Retention: client.DefaultRetention}
		go func() {
			defer endInput()
			input, _ := s.stdin.(*os.File)
			if err := pipe.ReadInput(splice.Reader{File: input}); err != nil {
				reportError(err)
			}
		}()
		return s.copyStream(ended, interrupted, pipe)
	}
	follower, err := logfile.Open(s.inputPath, client.DefaultRetention, reportError)
	if err != nil {
		return err
	}
	defer follower.Close()
	defer context.AfterFunc(stopping, follower.Stop)()
	return s.copyStream(stopping, interrupted, follower)
}

// copyStream returns once the relay has all of input, --timeout after the end of ended, or at the end of interrupted.
func (s *eventSender) copyStream(ended, interrupted context.Context, input followedInput) error {
	fmt.Fprintf(s.stderr, "%s: following\n", s.inputName)
	// systemd then starts the units that are ordered after one with Type=notify.
	if err := notifyServiceManager("READY=1"); err != nil {
		fmt.Fprintf(s.stderr, "cannot report readiness to NOTIFY_SOCKET: %v\n", err)
	}
	ctx, cancel := context.WithCancelCause(interrupted)
	defer cancel(nil)
	defer context.AfterFunc(ended, func() {
		if node.WaitForDelay(ctx, s.timeout) {
			cancel(s.buildTimeoutError())
		}
	})()
	var uncountedReason string
	var attemptErr error
	var hasReceipt, hasAck bool
	// isCopied is set once the current connection has taken the whole input.
	var isCopied atomic.Bool
	link := sender.Link{SocketPath: s.socketPath, Dial: unixsocket.Dial, ReportOutage: s.printOutage, ReportUncounted: s.printUncounted}
	link.BeginAttempt = func() stream.Hello {
		input.Rewind()
		isCopied.Store(false)
		hello := stream.Hello{EndReceipt: true, StopTimeoutMilliseconds: client.DefaultStopTimeout.Milliseconds()}
		if pipe, isPipe := input.(*logfile.Pipe); isPipe {
			hello.RetentionMilliseconds = pipe.Retention.Milliseconds()
		}
		return hello
	}
	link.WriteInput = func(attempt context.Context, connection io.Writer) {
		if input.CopyTo(attempt, connection) != nil {
			return
		}
		isCopied.Store(true)
		go func() {
			if node.WaitForDelay(attempt, sendShutdownTimeout) {
				cancel(errors.New("the relay is connected but has not answered"))
			}
		}()
	}
	link.HandleReply = func(reply stream.Message, numbers stream.ReplyNumbers) {
		attemptErr = nil
		switch reply := reply.(type) {
		case stream.Received:
			if stream.Received(numbers.Value) != stream.EndOfInput {
				hasReceipt = true
				input.DropReceived(numbers.Value)
			} else if isCopied.Load() {
				cancel(errCopyComplete)
			}
		case stream.EventError:
			s.log.LogRejection(reply.Cause)
		case stream.Warning:
			s.log.LogWarning(reply.Cause)
		case stream.Ack:
			if follower, isLog := input.(*logfile.Follower); isLog {
				follower.SetRoundEnd(reply.RoundEndMilliseconds)
			}
			hasAck = true
			uncountedReason = reply.GetUncountedReason()
		}
	}
	link.EndAttempt = func(cause error) {
		attemptErr = cause
		// At a shutdown, the relay may exit as soon as it has the last heartbeat.
		if ended.Err() != nil && hasReceipt && hasOnlyLines(input, 1) {
			cancel(errCopyComplete)
		}
	}
	if err := link.Run(ctx); !errors.Is(err, errCopyComplete) {
		return fmt.Errorf("%s: %w: %w", s.inputName, client.ErrNoBye, cmp.Or(attemptErr, err))
	} else if uncountedReason != "" {
		return fmt.Errorf("%s: the last events were %w: %s", s.inputName, client.ErrUncounted, uncountedReason)
	}
	// A log's open frame is copied again at the next start, but a pipe's is lost.
	_, isPipe := input.(*logfile.Pipe)
	if !hasAck && (hasReceipt || !hasOnlyLines(input, 0)) {
		return fmt.Errorf("%s: the events were %w: the relay has acknowledged no heartbeat; "+
			"send events without heartbeats as a batch, or with --continuous", s.inputName, client.ErrUncounted)
	} else if isPipe && !hasOnlyLines(input, 1) {
		return fmt.Errorf("%s: the last events were %w: no heartbeat follows them", s.inputName, client.ErrUncounted)
	}
	return nil
}

// hasOnlyLines reports whether an input that has ended has at most lineCount lines without a receipt. After a receipt, the first
// of those is a heartbeat.
func hasOnlyLines(input followedInput, lineCount int) bool {
	input.Rewind()
	return input.CopyTo(context.Background(), &lineLimitWriter{remainingCount: lineCount}) == nil
}

// lineLimitWriter discards remainingCount lines, and fails at any further byte.
type lineLimitWriter struct{ remainingCount int }

func (w *lineLimitWriter) Write(data []byte) (int, error) {
	for line := range bytes.Lines(data) {
		if w.remainingCount == 0 {
			return 0, io.ErrShortWrite
		} else if line[len(line)-1] == '\n' {
			w.remainingCount--
		}
	}
	return len(data), nil
}
