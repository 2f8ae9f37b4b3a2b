package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/logfile"
	"github.com/kalvane/kalcount/internal/runfile"
)

// maxDeniedDialCount is the number of consecutive permission errors, 250 ms apart, that fail the start. One is
// not enough: a relay that is starting denies access until it has set its socket's group and mode.
const maxDeniedDialCount = 5

// maxSignalDelay is the time by which a signal to a pipeline may reach this process after the end of its pipe.
const maxSignalDelay = 200 * time.Millisecond

// maxPendingRejectionCount is about a second of the relay's answers to rejected lines.
const maxPendingRejectionCount = 100_000

// recordListingDelay is twice the interval at which a relay lists its run directory.
const recordListingDelay = 2 * time.Second

var errTornInput = errors.New("the input ends within an event, so its writer may have crashed")

var errChangedInput = errors.New("the file has changed since this command started; send a complete file, or use --follow for a log")

var errSocketAccess = errors.New("this user needs access to the socket's directory and membership in its group (event_socket_group)")

// sendBatch sends the input once the relay is counting, and claims no time.
func (s *eventSender) sendBatch(ctx context.Context, socketPath string) (err error) {
	// Only the start is aborted. After it, buffered events are worth retrying for the whole timeout.
	startContext, abortStart := context.WithCancelCause(ctx)
	defer abortStart(nil)
	s.isBatch = true
	options := s.buildOptions()
	options.Batch, options.BlockTimeout, options.Dial = true, s.timeout, detectDeniedAccess(s.dial, abortStart)
	options.OnUncounted = func(string) {} // Close returns the reason.
	// A relay in batch mode must not take the time for one without a batch. Without a run directory, the manual's limits apply.
	startedAt, runDirectory := time.Now(), runfile.FindDirectory(socketPath)
	record := runDirectory.NewBatch(s.inputID, startedAt)
	defer record.Close()
	closeInput, err := s.openFile()
	defer closeInput()
	if s.isRegularFile {
		_ = record.MarkUnsent()
	} else {
		_ = record.MarkRunning(rand.Text())
	}
	if err != nil {
		return err
	}
	// Only the relay knows whether such a record costs the current round. If so, it is not counting, and its reason names the record.
	if s.isRegularFile && runDirectory.AbandonAmbiguousBatches(s.inputID) {
		time.Sleep(recordListingDelay)
	}
	if s.source, err = client.Open(socketPath, options); err != nil {
		return err
	}
	if err := s.waitUntilCounting(startContext); err != nil {
		if !s.isRegularFile {
			defer s.recordFailure(record)
		}
		_ = s.closeSource(ctx, min(s.timeout, sendShutdownTimeout)) // It would repeat err.
		return fmt.Errorf("no event was sent: %w", err)
	}
	s.hasStarted.Store(true)
	if err = s.waitForInput(ctx, record); err == nil && ctx.Err() == nil && !s.isRegularFile && s.inputID != "" {
		select {
		case <-ctx.Done():
		case <-time.After(maxSignalDelay):
		}
	}
	// A signal to a whole pipeline ends its writer too, so the end of a pipe then proves nothing.
	if ctx.Err() != nil && (errors.Is(err, ctx.Err()) || (err == nil && !s.isRegularFile)) {
		err = fmt.Errorf("stopped before the end of %s: %w", s.inputName, context.Cause(ctx))
	}
	if err != nil && s.inputID != "" {
		s.abandonBatch()
	}
	status, inputEndedAt := s.source.GetStatus(), time.Now()
	switch {
	case err == nil:
		_ = record.MarkRunning(status.SourceID)
	case s.isRegularFile && status.SentCount == 0 && ctx.Err() == nil && !errors.Is(err, errChangedInput):
		_ = record.MarkUnsent()
	default:
		_ = record.MarkRunning(rand.Text()) // The goodbye must not complete the batch.
		defer s.recordFailure(record)
	}
	closeErr := s.closeSource(ctx, s.timeout)
	// With its bye the relay has taken over, also if it has not counted every event. A record that remains can only cost a round.
	if err == nil && !errors.Is(closeErr, client.ErrNoBye) && !errors.Is(closeErr, client.ErrRefused) {
		_ = record.Remove()
	} else if err == nil {
		s.waitForNextSecond()
		_ = record.MarkComplete(status.SourceID, inputEndedAt)
	}
	if err == nil && s.inputInfo != nil && !errors.Is(closeErr, client.ErrUncounted) {
		// A file that was written after an attempt at its path is another batch.
		_ = errors.Join(runDirectory.RemoveFailedBatches(s.inputID), runDirectory.RemoveFailedBatchesSince(s.formatPathID(), s.inputInfo.ModTime()))
	}
	return s.summarizeRun(err, closeErr)
}

// abandonBatch declares a loss if a part of the given input was sent and another was not, because a relay in continuous mode ignores
// the record. It also keeps the input's goroutine, which outlives a signal, from sending a first event.
func (s *eventSender) abandonBatch() {
	if s.firstEventOnce.Do(func() {}); s.hasFirstEvent && s.progress.stopReading() {
		s.source.ReportLoss()
	}
}

// recordFailure is the command's last step, because a pipe takes events for as long as it is open.
func (s *eventSender) recordFailure(record *runfile.Batch) {
	endedAt := time.Now()
	s.waitForNextSecond()
	_ = record.MarkFailed(endedAt)
}

// waitForNextSecond keeps the change time of a record from showing the batch's exact duration, which is proportional to its event count.
func (s *eventSender) waitForNextSecond() {
	if s.inputID != "" {
		time.Sleep(time.Second - time.Duration(time.Now().Nanosecond()))
	}
}

// waitForInput sends the input until it or ctx ends. Meanwhile record names the source, whose ID a clock step changes.
func (s *eventSender) waitForInput(ctx context.Context, record *runfile.Batch) error {
	markRunning := func() { _ = record.MarkRunning(cmp.Or(s.source.GetStatus().SourceID, "refused")) }
	markRunning()
	for result := startInput(s.sendInput); ; {
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
			markRunning()
		}
	}
}

// openFile binds the batch to the regular file that inspectInput has seen, because the next job may reuse its path during a wait.
func (s *eventSender) openFile() (closeFile func(), err error) {
	file, isFile := s.stdin.(*os.File)
	closeFile = func() {}
	if s.isRegularFile && s.stdin == nil {
		if file, err = os.Open(s.inputName); err != nil {
			return closeFile, err
		}
		isFile, closeFile = true, func() { _ = file.Close() } // It has only been read.
	}
	if s.isRegularFile && isFile {
		s.stdin = unchangedFile{file, s.inputInfo}
	}
	return closeFile, nil
}

// unchangedFile reads a file only for as long as it is the expected one, with the same size and modification time.
type unchangedFile struct {
	file     *os.File
	expected os.FileInfo
}

func (f unchangedFile) Read(buffer []byte) (int, error) {
	byteCount, readErr := f.file.Read(buffer)
	actual, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	if !os.SameFile(actual, f.expected) || actual.Size() != f.expected.Size() || !actual.ModTime().Equal(f.expected.ModTime()) {
		return 0, errChangedInput
	}
	return byteCount, readErr
}

// finishRun says goodbye, and adds to err why any event was not counted.
func (s *eventSender) finishRun(ctx context.Context, err error) error {
	return s.summarizeRun(err, s.closeSource(ctx, s.timeout))
}

func (s *eventSender) summarizeRun(err, closeErr error) error {
	if errors.Is(err, client.ErrRefused) {
		err = nil // Close returns it too.
	}
	err = errors.Join(err, closeErr)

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
// The client's calls do not overlap.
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

func (s *eventSender) waitUntilCounting(ctx context.Context) error {
	if status := s.source.GetStatus(); !status.Counting {
		fmt.Fprintf(s.stderr, "waiting up to %v: %s\n", s.timeout, status.Reason)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, s.timeout, fmt.Errorf("--timeout %v expired", s.timeout))
	defer cancel()
	err := s.source.WaitUntilCounting(ctx)
	if errors.Is(err, client.ErrNeedsSource) {
		return fmt.Errorf("%w\nto send a daemon's log, use --follow; for a pipe straight from a daemon, use --continuous", err)
	}
	return err
}

// startInput calls sendInput from a goroutine, which the caller may abandon: a read from a pipe cannot be interrupted.
func startInput(sendInput func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- sendInput() }()
	return result
}

func (s *eventSender) sendInput() error {
	if s.stdin != nil {
		return s.sendLines(s.stdin, nil)
	}
	file, err := os.Open(s.inputName)
	if err != nil {
		return err
	}
	defer file.Close()
	return s.sendLines(file, nil)
}

// sendLines calls checkLine, unless that is nil, before it sends a line.
func (s *eventSender) sendLines(input io.Reader, checkLine func(line []byte)) error {
	// The decoder's buffers are not erased, so it serves only events that are on a disk anyway.
	if s.isRegularFile {
		input = transform.NewReader(bufio.NewReaderSize(input, logfile.ReadBytes), unicode.BOMOverride(transform.Nop))
	}
	var eventIndex, lineNumber, previousLineNumber int64
	var sendErr error
	splitter := logfile.Splitter{HandleLine: func(line []byte) {
		if sendErr != nil {
			return
		}
		if lineNumber++; len(line) == 0 {
			return
		}
		if eventIndex == 0 || lineNumber != previousLineNumber+1 {
			status := s.source.GetStatus()
			s.lines.addRun(lineRun{eventIndex, lineNumber}, status.SentCount-status.PendingCount)
		}
		if checkLine != nil {
			checkLine(line)
		}
		sendErr = s.sendLine(line)
		eventIndex, previousLineNumber = eventIndex+1, lineNumber
	}}
	buffer := make([]byte, logfile.ReadBytes)
	for isPaced := s.isBatch; ; isPaced = isPaced && s.waitForRejections() {
		if pipe, isFile := input.(*os.File); isFile && eventIndex > 0 && !splitter.HasPartialLine() && !s.progress.waitForBytes(pipe) {
			return client.ErrClosed
		}
		byteCount, readErr := input.Read(buffer)
		splitter.Split(buffer[:byteCount])
		clear(buffer[:byteCount])
		if !s.isBatch {
			splitter.FlushObject()
		}
		isAtEnd := errors.Is(readErr, io.EOF)
		isTorn := isAtEnd && !s.isRegularFile && splitter.HasTornLine()
		if isAtEnd {
			splitter.Flush()
		}
		switch {
		case sendErr != nil:
			return s.formatLineError(lineNumber, sendErr)
		case isTorn:
			return s.formatLineError(lineNumber, errTornInput)
		case isAtEnd:
			s.progress.setIdle(true, nil)
			return nil
		case readErr != nil:
			return s.formatLineError(lineNumber+1, readErr)
		}
	}
}

// waitForRejections keeps a batch from running far ahead of a relay that rejects its lines, which is slow. Its ticks would arrive after
// the report deadline. It reports false after the timeout.
func (s *eventSender) waitForRejections() bool {
	for deadline := time.Now().Add(s.timeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		status := s.source.GetStatus()
		rejectedShare := float64(status.RejectedCount) / float64(max(status.SentCount-status.PendingCount, status.RejectedCount, 1))
		if float64(status.PendingCount)*rejectedShare <= maxPendingRejectionCount {
			return true
		}
	}
	return false
}

// sendLine ignores a discard, which the relay detects and Close reports.
func (s *eventSender) sendLine(line []byte) error {
	if s.firstEventOnce.Do(func() { s.hasFirstEvent = true }); !s.hasFirstEvent {
		return client.ErrClosed
	}
	if _, err := s.source.Send(line); err != nil && !errors.Is(err, client.ErrDiscarded) {
		return err
	}
	return nil
}
