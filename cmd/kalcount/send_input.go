package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"syscall"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/splice"
)

const batchReadBytes = 256 << 10

// compressionSignatures start the files of gzip, bzip2, xz, zstd and zip.
var compressionSignatures = []string{"\x1f\x8b", "BZh", "\xfd7zXZ", "\x28\xb5\x2f\xfd", "PK\x03\x04"}

var (
	errCompressedInput = errors.New("the file is compressed, expected one JSON object per line: send it with a command such as `-- zcat FILE`")
	errChangedInput    = errors.New("the file has changed since this command started; send a complete file, or use --follow for a log")
	errPipedBatch      = errors.New("a batch cannot come from a pipe, socket or terminal, whose end does not show that its writer has succeeded: " +
		"run the job with `kalcount send --socket PATH -- COMMAND`, or send a complete FILE; for a daemon, add --continuous")
)

// batchInput is the input of a batch.
type batchInput struct {
	// readEvents returns nil if it has passed the complete input to splitter.
	readEvents func(splitter *lineSplitter) error
	close      func()
	// timeout bounds readEvents.
	timeout time.Duration
	// file is nil unless the input is a regular file, whose events start at offset.
	file    *os.File
	offset  int64
	isEmpty bool
}

// sendEvents aborts source unless it has got the complete input before the end of ctx.
func (input batchInput) sendEvents(ctx context.Context, source *client.Client) (err error) {
	timeoutErr := fmt.Errorf("the input has been open for %v; for a daemon, use --continuous", input.timeout)
	ctx, cancel := context.WithTimeoutCause(ctx, input.timeout, timeoutErr)
	defer cancel()
	splitter := &lineSplitter{handleLines: source.SendLines}
	result := make(chan error, 1)
	go func() { result <- input.readEvents(splitter) }()
	select {
	case err = <-result:
	case <-ctx.Done():
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		source.Abort()
	}
	return err
}

func (s *eventSender) openBatchInput() (batchInput, error) {
	input := batchInput{close: func() {}, timeout: s.buildOptions().Retention}
	if s.commandLine != nil {
		return s.startJob(input)
	}
	file, _ := s.stdin.(*os.File)
	if s.inputPath != "" {
		// The file is opened at once, because the next job may reuse its path during a wait. A FIFO must not be opened.
		if err := checkBatchFile(os.Stat(s.inputPath)); err != nil {
			return input, err
		}
		var err error
		if file, err = os.Open(s.inputPath); err != nil {
			return input, err
		}
		input.close = func() { file.Close() }
	}
	info, err := file.Stat()
	if err := checkBatchFile(info, err); err != nil {
		return input, err
	}
	if input.isEmpty = !info.Mode().IsRegular(); input.isEmpty {
		input.readEvents = func(*lineSplitter) error { return nil }
		return input, nil
	}
	offset, err := file.Seek(0, io.SeekCurrent)
	input.file, input.offset = file, offset
	input.readEvents = func(splitter *lineSplitter) error { return readFile(file, offset, info, splitter) }
	return input, err
}

// checkBatchFile accepts only an input whose end proves that the batch is complete: a regular file, or the null device.
func checkBatchFile(info os.FileInfo, statErr error) error {
	switch {
	case statErr != nil || info.Mode().IsRegular() || isNullDevice(info):
		return statErr
	case info.IsDir():
		return syscall.EISDIR
	}
	return errPipedBatch
}

// isNullDevice compares device numbers, because a container's standard input can be its host's /dev/null.
func isNullDevice(info os.FileInfo) bool {
	null, err := os.Stat(os.DevNull)
	return err == nil && info.Mode().Type() == null.Mode().Type() && info.Sys().(*syscall.Stat_t).Rdev == null.Sys().(*syscall.Stat_t).Rdev
}

// readFile fails unless the file still has the expected size and modification time at its end.
func readFile(file *os.File, offset int64, expected os.FileInfo, splitter *lineSplitter) error {
	// The position of standard input stays, for a repeat that shares it.
	events := bufio.NewReaderSize(io.NewSectionReader(splice.Reader{File: file}, offset, math.MaxInt64-offset), batchReadBytes)
	// The relay would reject every line, and take the batch for one without events.
	for _, signature := range compressionSignatures {
		if start, err := events.Peek(len(signature)); err != nil && !errors.Is(err, io.EOF) {
			return err
		} else if string(start) == signature {
			return errCompressedInput
		}
	}
	// The garbage collector erases the decoder's buffers.
	text := transform.NewReader(events, unicode.BOMOverride(transform.Nop))
	if err := readLines(text, splitter); err != nil {
		return err
	}
	if actual, err := file.Stat(); err != nil || actual.Size() != expected.Size() || !actual.ModTime().Equal(expected.ModTime()) {
		return cmp.Or(err, errChangedInput)
	}
	return splitter.flushPartialLine()
}

func (s *eventSender) startJob(input batchInput) (batchInput, error) {
	job, err := s.prepareChild(os.Pipe)
	if err != nil {
		return input, err
	}
	if err := job.start(); err != nil {
		job.release()
		return input, err
	}
	input.readEvents = func(splitter *lineSplitter) error {
		go func() {
			// The job's own children can keep the pipe open.
			if <-job.exited; job.failure != nil {
				job.output.Close()
			}
		}()
		if err := readLines(splice.Reader{File: job.output}, splitter); err != nil && !errors.Is(err, os.ErrClosed) {
			return err
		}
		<-job.exited
		var err error
		confine.Run(func() { err = splitter.endPipe() })
		return cmp.Or(job.failure, err)
	}
	input.close = func() {
		defer job.release()
		// A job that has got a signal needs time for its own shutdown.
		timer := time.AfterFunc(sendShutdownTimeout, func() {
			job.output.Close()
			job.sendSignal(syscall.SIGTERM)
		})
		defer timer.Stop()
		<-job.exited
	}
	return input, nil
}

func readLines(input io.Reader, splitter *lineSplitter) error {
	for buffer := make([]byte, batchReadBytes); ; {
		size, readErr := input.Read(buffer)
		var err error
		if confine.Run(func() { err = splitter.splitLines(buffer[:size]) }); err != nil || errors.Is(readErr, io.EOF) {
			return err
		} else if readErr != nil {
			return readErr
		}
	}
}
