package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/node"
)

const (
	// maxSignalDelay is the time by which a signal to a pipeline may reach this process after the end of its pipe.
	maxSignalDelay = 200 * time.Millisecond
	batchReadBytes = 256 << 10
)

var errChangedInput = errors.New("the file has changed since this command started; send a complete file, or use --follow for a log")

// batchInput is the input of a batch.
type batchInput struct {
	// readEvents returns nil if it has passed the complete input to splitter. It may block beyond the end of ctx.
	readEvents func(ctx context.Context, splitter *lineSplitter) error
	close      func()
	// timeout bounds readEvents.
	timeout time.Duration
}

// sendEvents aborts source unless it has got the complete input before the end of ctx.
func (input batchInput) sendEvents(ctx context.Context, source *client.Client) (err error) {
	timeoutErr := fmt.Errorf("the input has been open for %v; for a daemon, use --continuous", input.timeout)
	ctx, cancel := context.WithTimeoutCause(ctx, input.timeout, timeoutErr)
	defer cancel()
	splitter := &lineSplitter{handleLines: source.SendLines}
	result := make(chan error, 1)
	go func() { result <- input.readEvents(ctx, splitter) }()
	select {
	case err = <-result:
	case <-ctx.Done():
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		source.Abort()
	}
	return err
}

func (s *eventSender) openBatchInput(ctx context.Context) (batchInput, error) {
	input := batchInput{close: func() {}, timeout: s.buildOptions().Retention}
	if s.commandLine != nil {
		return s.startJob(ctx, input)
	}
	file, _ := s.stdin.(*os.File)
	if s.inputPath != "" {
		info, err := os.Stat(s.inputPath)
		if err != nil {
			return input, err
		}
		file = nil
		// A regular file is opened at once, because the next job may reuse its path during a wait.
		if info.Mode().IsRegular() {
			if file, err = os.Open(s.inputPath); err != nil {
				return input, err
			}
			input.close = func() { file.Close() }
		}
	}
	info, err := file.Stat()
	s.isRegularFile = err == nil && info.Mode().IsRegular()
	if !s.isRegularFile {
		input.readEvents = s.readPipe
		return input, nil
	}
	offset, err := file.Seek(0, io.SeekCurrent)
	input.readEvents = func(_ context.Context, splitter *lineSplitter) error { return readFile(file, offset, info, splitter) }
	return input, err
}

// readFile fails unless the file still has the expected size and modification time at its end.
func readFile(file *os.File, offset int64, expected os.FileInfo, splitter *lineSplitter) error {
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	// The decoder's buffers are not erased, so it serves only events that are on a disk anyway.
	text := transform.NewReader(bufio.NewReaderSize(file, batchReadBytes), unicode.BOMOverride(transform.Nop))
	if err := readLines(text, splitter); err != nil {
		return err
	}
	if actual, err := file.Stat(); err != nil || actual.Size() != expected.Size() || !actual.ModTime().Equal(expected.ModTime()) {
		return cmp.Or(err, errChangedInput)
	}
	return splitter.flushPartialLine()
}

func (s *eventSender) readPipe(ctx context.Context, splitter *lineSplitter) error {
	pipe := s.stdin
	if s.inputPath != "" {
		file, err := os.Open(s.inputPath) // This blocks until a FIFO has a writer.
		if err != nil {
			return err
		}
		defer file.Close()
		pipe = file
	}
	if err := readLines(pipe, splitter); err != nil {
		return err
	}
	// A signal to a whole pipeline ends its writer too, so the end of a pipe then proves nothing.
	node.WaitForDelay(ctx, maxSignalDelay)
	return splitter.endPipe()
}

func (s *eventSender) startJob(ctx context.Context, input batchInput) (batchInput, error) {
	job, err := s.prepareChild(ctx)
	if err != nil {
		return input, err
	}
	if err := job.start(); err != nil {
		job.release()
		return input, err
	}
	input.readEvents = func(_ context.Context, splitter *lineSplitter) error {
		go func() {
			// The job's own children can keep the pipe open.
			if <-job.exited; job.failure != nil {
				job.output.Close()
			}
		}()
		if err := readLines(job.output, splitter); err != nil && !errors.Is(err, os.ErrClosed) {
			return err
		}
		<-job.exited
		return cmp.Or(job.failure, splitter.endPipe())
	}
	input.close = func() {
		defer job.release()
		// A job that has got a signal needs time for its own shutdown.
		timer := time.AfterFunc(sendShutdownTimeout, func() {
			job.output.Close()
			_ = job.command.Process.Signal(syscall.SIGTERM) // It fails only after the job's exit.
		})
		defer timer.Stop()
		<-job.exited
	}
	return input, nil
}

func readLines(input io.Reader, splitter *lineSplitter) error {
	for buffer := make([]byte, batchReadBytes); ; {
		size, readErr := input.Read(buffer)
		if err := splitter.splitLines(buffer[:size]); err != nil || errors.Is(readErr, io.EOF) {
			return err
		} else if readErr != nil {
			return readErr
		}
	}
}
