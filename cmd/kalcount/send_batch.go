package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/stream/sender"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

const (
	// undecidedExitStatus says that the batch may have committed.
	undecidedExitStatus = 3
	// maxDeniedDialCount is the number of consecutive permission errors, 250 ms apart, that fail a batch. One is
	// not enough: a relay that is starting denies access until it has set its socket's group and mode.
	maxDeniedDialCount = 5
	// fileBufferBytes is small because a file can be read again.
	fileBufferBytes = 16 << 20
	// maxFileAttemptCount bounds the readings of a large file, because one that takes longer than a round never commits.
	maxFileAttemptCount = 3
	// waitNoticeDelay is the wait for the relay after which the command prints its reason.
	waitNoticeDelay = 200 * time.Millisecond
)

var errEmptyBatchID = errors.New("--batch-id is empty, expected the ID of the earlier attempt")

var errSocketAccess = errors.New("this user needs access to the socket's directory and membership in its group (event_socket_group)")

// sendBatch commits the input, or none of it.
func (s *eventSender) sendBatch(ctx context.Context) error {
	stopping, interrupted, release := watchSignals(ctx)
	defer release()
	input, err := s.openBatchInput(ctx)
	if err != nil {
		return s.explainUnsentBatch(err)
	}
	defer input.close()
	stopping, abort := context.WithCancelCause(stopping)
	defer abort(nil)
	options := s.buildOptions()
	options.Batch = true
	options.BlockTimeout = s.timeout
	options.Dial = detectDeniedAccess(unixsocket.Dial, abort)
	options.OnOutage = func(string) {} // commitBatch prints the reason.
	if s.isRegularFile {
		options.BufferBytes = fileBufferBytes
	}
	if s.batchIDPath != "" {
		options.SaveBatchID = s.newIDSaver()
	}
	for attemptCount := 1; ; attemptCount++ {
		options.BatchID = s.batchID
		source, err := client.Open(s.socketPath, options)
		if err != nil {
			return s.explainUnsentBatch(err)
		}
		if err = input.sendEvents(stopping, source); err == nil {
			err = s.commitBatch(stopping, interrupted, source)
		}
		s.batchID = source.GetStatus().BatchID
		// A file that exceeds the client's buffer is read again after a round's end or the relay's restart.
		if !s.isRegularFile || !errors.Is(err, client.ErrDiscarded) || attemptCount == maxFileAttemptCount {
			return s.explainUnsentBatch(err)
		}
	}
}

func (s *eventSender) commitBatch(stopping, interrupted context.Context, source *client.Client) error {
	aborted, abort := context.WithCancelCause(interrupted)
	defer abort(nil)
	defer context.AfterFunc(stopping, func() {
		if !source.GetStatus().IsDelivered {
			abort(context.Cause(stopping))
		}
	})()
	notice := time.AfterFunc(min(s.timeout/2, waitNoticeDelay), func() {
		if reason := source.GetStatus().Reason; reason != "" {
			fmt.Fprintf(s.stderr, "waiting up to %v: %s\n", s.timeout, reason)
		}
	})
	defer notice.Stop()
	err := s.closeSource(stopping, aborted, source)
	// Rejected lines are no failure, because the exit status 1 asks for the batch again.
	if status := source.GetStatus(); err == nil && status.RejectedCount > 0 && s.isRegularFile {
		fmt.Fprintf(s.stderr, "%s: committed, but the relay rejected %d of %d lines\n", s.inputName, status.RejectedCount, status.SentCount)
	} else if err == nil && status.RejectedCount > 0 {
		fmt.Fprintf(s.stderr, "%s: committed, but the relay rejected at least one line\n", s.inputName)
	}
	return err
}

// explainUnsentBatch gives a batch's failure its exit status, and says what to do.
func (s *eventSender) explainUnsentBatch(err error) error {
	switch {
	case err == nil || s.isContinuous || s.isFollowing:
		return err
	case s.batchID != "":
		return exitError{fmt.Errorf("%s: %w\nrepeat this command with --batch-id %s", s.inputName, err, s.batchID), undecidedExitStatus}
	case errors.Is(err, errEmptyBatchID):
		return exitError{err, undecidedExitStatus}
	case errors.Is(err, fs.ErrExist):
		return s.buildExistingIDError()
	}
	return exitError{fmt.Errorf("%s: no event was counted: %w", s.inputName, err), 1}
}

// checkIDFile refuses an existing --batch-id-file unless --batch-id has its ID. A repeat replaces an ID whose outcome is
// absent, so an earlier one says nothing about the batch.
func (s *eventSender) checkIDFile() error {
	if _, err := os.Lstat(s.batchIDPath); err == nil {
		savedID, _ := os.ReadFile(s.batchIDPath) // An unreadable file matches no ID.
		if s.batchID == "" || strings.TrimSpace(string(savedID)) != s.batchID {
			return s.buildExistingIDError()
		}
	}
	return nil
}

func (s *eventSender) buildExistingIDError() error {
	const format = "--batch-id-file %s exists: to repeat its batch, pass the ID in it as --batch-id; for a new batch, remove it"
	return exitError{fmt.Errorf(format, s.batchIDPath), undecidedExitStatus}
}

// newIDSaver returns a function that syncs an ID to --batch-id-file. It replaces only an earlier ID of the same batch.
func (s *eventSender) newIDSaver() func(id string) error {
	mayReplace := s.batchID != ""
	return func(id string) error {
		directory, err := os.Open(filepath.Dir(s.batchIDPath))
		if err != nil {
			return err
		}
		defer directory.Close()
		file, err := renameio.NewPendingFile(s.batchIDPath, renameio.WithTempDir(directory.Name()))
		if err != nil {
			return err
		}
		defer file.Cleanup() //nolint:errcheck // A temporary file that remains is harmless.
		_, err = fmt.Fprintln(file, id)
		if err := errors.Join(err, file.Sync()); err != nil {
			return err
		}
		if mayReplace {
			return errors.Join(file.CloseAtomicallyReplace(), directory.Sync())
		}
		mayReplace = true
		return errors.Join(os.Link(file.Name(), s.batchIDPath), directory.Sync())
	}
}

// detectDeniedAccess wraps dial, and calls abort after maxDeniedDialCount consecutive permission errors.
// The client's calls do not overlap.
func detectDeniedAccess(dial sender.DialFunc, abort context.CancelCauseFunc) sender.DialFunc {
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
