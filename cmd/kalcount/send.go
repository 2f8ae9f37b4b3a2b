package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

const (
	// sendShutdownTimeout bounds the wait for the relay's bye after a signal or a failed start.
	sendShutdownTimeout = 5 * time.Second
	// maxDeniedDialCount is the number of consecutive permission errors, 250 ms apart, that fail the start. One is
	// not enough: a relay that is starting denies access until it has set its socket's group and mode.
	maxDeniedDialCount = 5
	// sourceRenewalInterval bounds the initial wait under one source ID. The relay takes a long run for a daemon.
	// With checkpoint_interval, each renewal in the enroll window uses one of the next round's 32 epochs.
	sourceRenewalInterval = 5 * time.Minute
)

var errSocketAccess = errors.New("this user needs access to the socket's directory and membership in its group (event_socket_group)")

var errRenewalDue = errors.New("the source has waited for renewalInterval")

type dialFunc = func(ctx context.Context, socketPath string) (net.Conn, error)

func newSendCommand() *cobra.Command {
	var socketPath string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "send --socket PATH [FILE]",
		Short: "Send JSON Lines events from a file or a pipe to a relay",
		Long: `Send JSON Lines events from FILE, or from standard input if FILE is absent or "-", to a relay.

The command first waits until the relay is counting. It exits 0 only once the relay has counted
every event in a round. A rejected line is reported on standard error and affects no other line.
A missing field that a statistic reads, or a type that looks misspelled, gets one warning and is no failure.
Line numbers would put a relay's live counts in a log, so those of a pipe are shown only on a terminal.

A relay reports no round until a source has connected. To have it report zeros, send /dev/null.
After a run of 10 minutes or more it waits for a source again. At most 5 minutes of the initial wait count.`,
		Example: `  kalcount send --socket myrelay/events.sock events.jsonl
  echo '{"type":"exit_circuit"}' | kalcount send --socket myrelay/events.sock`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if timeout <= 0 {
				return fmt.Errorf("--timeout is %v, expected a positive duration", timeout)
			}
			s := &eventSender{inputName: "stdin", stdin: command.InOrStdin(), stderr: command.ErrOrStderr(), timeout: timeout, dial: unixsocket.Dial}
			if len(arguments) == 1 && arguments[0] != "-" {
				s.inputName, s.stdin = arguments[0], nil
				// Stat, because opening a FIFO blocks until it has a writer.
				info, err := os.Stat(s.inputName)
				if err != nil {
					return err
				}
				s.isRegularFile = info.Mode().IsRegular()
			} else {
				s.isRegularFile = isRegularFile(s.stdin)
			}
			ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
			defer stop()
			return s.run(ctx, socketPath)
		},
	}
	command.Flags().StringVar(&socketPath, "socket", "", "path of the relay's event socket (required)")
	command.Flags().DurationVar(&timeout, "timeout", time.Minute,
		"longest wait for the relay: to start counting, to free buffer space, and to acknowledge the last event")
	cobra.CheckErr(command.MarkFlagRequired("socket"))
	return command
}

func isRegularFile(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ)
	return err == nil
}

// eventSender is one run of the send command.
type eventSender struct {
	inputName string
	stdin     io.Reader // nil if inputName is a path
	stderr    io.Writer
	timeout   time.Duration
	dial      dialFunc
	source    *client.Client
	lines     lineNumberIndex
	// isRegularFile allows event counts in the output. Those of a pipe can be a relay's live counts, which no log may hold.
	isRegularFile bool
	// hasStarted is set after waitUntilCounting, which prints an outage at the start itself.
	hasStarted atomic.Bool
	// renewalInterval replaces sourceRenewalInterval if it is not zero.
	renewalInterval time.Duration
}

// showsLineNumbers reports whether line numbers, which count events too, are those of a file or go to a terminal.
func (s *eventSender) showsLineNumbers() bool {
	return s.isRegularFile || isTerminal(s.stderr)
}

func (s *eventSender) run(ctx context.Context, socketPath string) (err error) {
	// Only the start is aborted. After it, buffered events are worth retrying for the whole timeout.
	startContext, abortStart := context.WithCancelCause(ctx)
	defer abortStart(nil)
	options := client.Options{
		BlockTimeout:   s.timeout,
		ConnectTimeout: min(s.timeout, client.DefaultConnectTimeout),
		Retention:      max(s.timeout, client.DefaultRetention),
		Dial:           detectDeniedAccess(s.dial, abortStart),
		OnOutage:       s.printOutage,
	}
	// Otherwise the client logs each cause once, without a line number.
	if s.showsLineNumbers() {
		options.OnRejected, options.OnWarning = s.printRejection, s.printWarning
	}
	s.source, err = client.Open(socketPath, options)
	if err != nil {
		return err
	}
	if err := s.waitUntilCounting(startContext, socketPath, options); err != nil {
		_ = s.closeSource(ctx, min(s.timeout, sendShutdownTimeout)) // It would repeat err.
		return fmt.Errorf("no event was sent: %w", err)
	}
	s.hasStarted.Store(true)

	// A read from a pipe cannot be interrupted, so a signal abandons this goroutine.
	inputDone := make(chan error, 1)
	go func() { inputDone <- s.sendInput() }()
	select {
	case err = <-inputDone:
	case <-ctx.Done():
		err = fmt.Errorf("stopped before the end of %s: %w", s.inputName, context.Cause(ctx))
	}
	if errors.Is(err, client.ErrRefused) {
		err = nil // Close returns it too.
	}
	err = errors.Join(err, s.closeSource(ctx, s.timeout))

	status := s.source.GetStatus()
	switch {
	case status.RejectedCount == 0 && (err == nil || !s.isRegularFile):
		return err
	case !s.isRegularFile:
		return errors.Join(err, fmt.Errorf("%s: the relay rejected at least one line", s.inputName))
	}
	return errors.Join(err, fmt.Errorf("%s: events sent: %d, rejected: %d, possibly in no round: %d, not acknowledged: %d",
		s.inputName, status.SentCount, status.RejectedCount, status.UncountedCount, status.DiscardedCount))
}

// detectDeniedAccess wraps dial, and calls abort after maxDeniedDialCount consecutive permission errors.
// The client dials from one goroutine.
func detectDeniedAccess(dial dialFunc, abort context.CancelCauseFunc) dialFunc {
	deniedCount := 0
	return func(ctx context.Context, socketPath string) (net.Conn, error) {
		connection, err := dial(ctx, socketPath)
		deniedCount++
		if !errors.Is(err, fs.ErrPermission) {
			deniedCount = 0
		}
		if deniedCount == maxDeniedDialCount {
			abort(errSocketAccess)
		}
		return connection, err
	}
}

func (s *eventSender) waitUntilCounting(ctx context.Context, socketPath string, options client.Options) error {
	if status := s.source.GetStatus(); !status.Counting {
		fmt.Fprintf(s.stderr, "waiting up to %v: %s\n", s.timeout, status.Reason)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, s.timeout, fmt.Errorf("--timeout %v expired", s.timeout))
	defer cancel()
	for {
		sourceContext, cancelSource := context.WithTimeoutCause(ctx, cmp.Or(s.renewalInterval, sourceRenewalInterval), errRenewalDue)
		err := s.source.WaitUntilCounting(sourceContext)
		cancelSource()
		if !errors.Is(err, errRenewalDue) {
			return err
		}
		if err := s.source.Close(ctx); err != nil {
			return err
		}
		renewed, err := client.Open(socketPath, options)
		if err != nil {
			return err
		}
		s.source = renewed
	}
}

// closeSource says goodbye and waits for timeout, or for sendShutdownTimeout once ctx has ended.
func (s *eventSender) closeSource(ctx context.Context, timeout time.Duration) error {
	closeContext, cancel := context.WithTimeoutCause(context.Background(), timeout, fmt.Errorf("--timeout %v expired", timeout))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(sendShutdownTimeout, cancel) })()
	return s.source.Close(closeContext)
}

func (s *eventSender) sendInput() error {
	if s.stdin != nil {
		return s.sendLines(s.stdin)
	}
	file, err := os.Open(s.inputName)
	if err != nil {
		return err
	}
	defer file.Close()
	return s.sendLines(file)
}

func (s *eventSender) sendLines(input io.Reader) error {
	// The start of a line that overflows this buffer is enough for the relay to reject it.
	reader := bufio.NewReaderSize(erasingReader{input}, 4*tick.MaxLineBytes)
	var eventIndex, previousLineNumber int64
	for lineNumber := int64(1); ; lineNumber++ {
		line, readErr := reader.ReadSlice('\n')
		isTruncated := errors.Is(readErr, bufio.ErrBufferFull)
		if readErr != nil && !isTruncated && !errors.Is(readErr, io.EOF) {
			return s.formatLineError(lineNumber, readErr)
		}
		if !isTruncated {
			line = bytes.TrimRight(bytes.TrimPrefix(line, []byte("\ufeff")), " \t\r\n")
		}
		if len(line) > 0 {
			if eventIndex == 0 || lineNumber != previousLineNumber+1 {
				status := s.source.GetStatus()
				s.lines.addRun(lineRun{eventIndex, lineNumber}, status.SentCount-status.PendingCount)
			}
			if _, err := s.source.Send(line); err != nil {
				return s.formatLineError(lineNumber, err)
			}
			eventIndex, previousLineNumber = eventIndex+1, lineNumber
		}
		for errors.Is(readErr, bufio.ErrBufferFull) {
			_, readErr = reader.ReadSlice('\n')
		}
		if errors.Is(readErr, io.EOF) {
			return nil
		}
		if readErr != nil {
			return s.formatLineError(lineNumber, readErr)
		}
	}
}

func (s *eventSender) formatLineError(lineNumber int64, err error) error {
	if !s.showsLineNumbers() {
		return fmt.Errorf("%s: %w", s.inputName, err)
	}
	return fmt.Errorf("%s:%d: %w", s.inputName, lineNumber, err)
}

// erasingReader clears its target before it waits for input. A bufio.Reader passes all of its buffer except the
// unread bytes, so no line that has been sent stays there.
type erasingReader struct{ io.Reader }

func (r erasingReader) Read(target []byte) (int, error) {
	clear(target)
	return r.Reader.Read(target)
}

func (s *eventSender) printOutage(reason string) {
	if reason != "" && s.hasStarted.Load() {
		fmt.Fprintf(s.stderr, "reconnecting: %s\n", reason)
	}
}

func (s *eventSender) printRejection(rejection client.Rejection) {
	if lineNumber, ok := s.lines.findLineNumber(rejection.EventIndex); ok {
		fmt.Fprintf(s.stderr, "%s:%d: %s\n", s.inputName, lineNumber, rejection.Cause)
	} else {
		fmt.Fprintf(s.stderr, "%s: a line that is no longer buffered: %s\n", s.inputName, rejection.Cause)
	}
}

func (s *eventSender) printWarning(warning client.Warning) {
	warning.Cause = "warning: " + warning.Cause
	s.printRejection(client.Rejection(warning))
}

// lineRun is the start of a sequence of events on consecutive lines.
type lineRun struct{ eventIndex, lineNumber int64 }

// lineNumberIndex maps unacknowledged events to their input lines, which blank lines shift.
type lineNumberIndex struct {
	mutex sync.Mutex
	runs  []lineRun
}

// addRun appends run and removes the runs that end before firstPendingIndex.
func (x *lineNumberIndex) addRun(run lineRun, firstPendingIndex int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for len(x.runs) > 1 && x.runs[1].eventIndex <= firstPendingIndex {
		x.runs = x.runs[1:]
	}
	x.runs = append(x.runs, run)
}

func (x *lineNumberIndex) findLineNumber(eventIndex int64) (int64, bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	following, _ := slices.BinarySearchFunc(x.runs, eventIndex+1, func(run lineRun, index int64) int {
		return cmp.Compare(run.eventIndex, index)
	})
	if following == 0 {
		return 0, false
	}
	run := x.runs[following-1]
	return run.lineNumber + eventIndex - run.eventIndex, true
}
