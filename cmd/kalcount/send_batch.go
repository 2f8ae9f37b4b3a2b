package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/stream/runfile"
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
	deadlineAdvice  = "(before the round's end, or the round may not count)"
)

var errEmptyBatchID = errors.New("--batch-id is empty, expected the ID of the earlier attempt")

var errForgottenBatch = errors.New("the relay has lost or dropped the round of the undecided batch without reporting it; send the batch again")

var errSocketAccess = errors.New("this user needs access to the socket's directory and membership in its group (event_socket_group)")

// sendBatch commits the input, or none of it. After a commit it exits, while it still handles signals.
func (s *eventSender) sendBatch(ctx context.Context) error {
	// A job may stop early with status 0 at any signal that it gets. SIGHUP is a stop signal already, except under nohup.
	otherSignals := slices.DeleteFunc(slices.Clone(forwardedSignals), func(number os.Signal) bool { return number == syscall.SIGHUP })
	// A caller's timeout can send SIGALRM, which Go's runtime would ignore.
	otherSignals = append(otherSignals, syscall.SIGALRM)
	stopping, interrupted, release := watchSignals(ctx, otherSignals...)
	defer release()
	hasSignal := watchPendingSignals(append(listStopSignals(), otherSignals...))
	input, err := s.openBatchInput()
	if err != nil {
		return s.explainUnsentBatch(err)
	}
	defer input.close()
	defer runfile.TouchDirectory(s.socketPath)
	hasOwnID, givenID := s.batchIDPath != "" || s.batchID != "", s.batchID
	attempt, err := s.openAttempt(input)
	if err != nil {
		return err
	} else if attempt != nil {
		defer attempt.Close()
	}
	// The ID of --batch-id says nothing about another one.
	isAttemptUsed := attempt != nil && (givenID == "" || attempt.BatchID == "" || attempt.BatchID == givenID)
	recordOutcome := func(isCommitted bool) {
		if isAttemptUsed {
			if err := attempt.Finish(isCommitted); err != nil {
				fmt.Fprintf(s.stderr, "%s: cannot record the outcome for another send of this file: %v\n", s.inputName, err)
				s.stderr.flushBriefly()
			}
		}
	}
	// Nothing may delay the exit after the confirmation, because a command that is killed in between is repeated.
	prepareExit := sync.OnceFunc(func() {
		// Rejected lines are no failure, because the exit status 1 asks for the batch again.
		if s.rejectionToken.Load() != 0 {
			fmt.Fprintf(s.stderr, "%s: committed, but the relay rejected at least one line\n", s.inputName)
		}
		if givenID != "" {
			fmt.Fprintf(s.stderr, "%s: --batch-id counts once: if an earlier attempt has committed it, events added since are not counted\n", s.inputName)
		}
		s.log.FlushEntries()
		s.stderr.flushBriefly()
		if runfile.TouchDirectory(s.socketPath); isAttemptUsed {
			attempt.MarkAnswered()
		}
	})
	// The ID outlasts the confirmation, whose write wakes the relay and so can suspend this process.
	exitCommitted := func() {
		if recordOutcome(true); givenID != "" && !isAttemptUsed {
			runfile.FinishAttempts(s.socketPath, givenID)
		}
		os.Exit(0)
	}
	options := s.buildOptions()
	switch {
	case s.batchIDPath != "":
		options.SaveBatchID = s.newIDSaver()
	case input.isEmpty:
		// The null device can count any number of times, so it needs no confirmation.
		options.SaveBatchID = func(string) error { return nil }
	default:
		options.WrapConfirmation = func(confirm func() bool) {
			// A caller that has sent a signal, such as timeout(1), reports a failure whatever the exit status, and is repeated.
			if prepareExit(); (hasOwnID || !hasSignal() && stopping.Err() == nil) && confirm() {
				exitCommitted()
			}
		}
	}
	if attempt != nil && !hasOwnID {
		// The relay counts without a writable disk too, so a failure only makes the command wait for its outcome.
		options.SaveBatchID = func(id string) error {
			s.isIDSaved.Store(attempt.SaveBatchID(id) == nil)
			return nil
		}
	}
	// An undecided batch can cost its round, and a caller may write its file again before the repeat.
	isRepeat := s.batchID != ""
	s.waitsForOutcome = func() bool {
		return !hasOwnID && !input.isEmpty && (!s.isIDSaved.Load() || !isRepeat && !s.isTimeoutSet)
	}
	if !hasOwnID {
		interrupted = stopping
	}
	err = s.sendInput(stopping, interrupted, input, options)
	// If the earlier command has not confirmed that commit, its round has excluded the relay.
	wasCommitted := errors.Is(err, client.ErrUnknownOutcome) && attempt != nil && attempt.IsAnswered && attempt.BatchID == s.batchID
	if err == nil || wasCommitted {
		prepareExit()
		exitCommitted()
	}
	// No command has confirmed this ID, and none can any more, so no report has the batch.
	if errors.Is(err, client.ErrUnknownOutcome) && !hasOwnID {
		s.batchID, err = "", errForgottenBatch
	}
	if s.batchID == "" {
		recordOutcome(false)
	}
	return s.explainUnsentBatch(err)
}

func (s *eventSender) sendInput(stopping, interrupted context.Context, input batchInput, options client.Options) error {
	stopping, abort := context.WithCancelCause(stopping)
	defer abort(nil)
	options.Batch = true
	options.BlockTimeout = s.timeout
	options.Dial = detectDeniedAccess(unixsocket.Dial, abort)
	options.OnOutage = func(string) {} // commitBatch prints the reason.
	if input.file != nil {
		options.BufferBytes = fileBufferBytes
	}
	for attemptCount := 1; ; attemptCount++ {
		options.BatchID = s.batchID
		source, err := client.Open(s.socketPath, options)
		if err != nil {
			return err
		}
		if err = input.sendEvents(stopping, source); err == nil {
			err = s.commitBatch(stopping, interrupted, source)
		}
		s.batchID = source.GetStatus().BatchID
		// A file that exceeds the client's buffer is read again after a round's end or the relay's restart.
		if input.file == nil || !errors.Is(err, client.ErrDiscarded) || attemptCount == maxFileAttemptCount {
			return err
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
	return s.closeSource(stopping, aborted, source)
}

// explainUnsentBatch gives a batch's failure its exit status, and says what to do.
func (s *eventSender) explainUnsentBatch(err error) error {
	switch {
	case err == nil || s.isContinuous || s.isFollowing:
		return err
	case errors.Is(err, client.ErrUnknownOutcome):
		const advice = "a repeat cannot decide this batch; do not send it as a new one, unless it may count twice"
		return exitError{fmt.Errorf("%s: %w\n%s", s.inputName, err, advice), undecidedExitStatus}
	case errors.Is(err, errIDFileChanged):
		const format = "--batch-id-file %s: %w; if it exists, repeat the batch with the ID in it as --batch-id"
		return exitError{fmt.Errorf(format, s.batchIDPath, errIDFileChanged), undecidedExitStatus}
	case s.batchID != "" && s.isIDSaved.Load():
		const format = "%s: %w\nrepeat this command with the unchanged file, or with the same events and --batch-id %s " + deadlineAdvice
		return exitError{fmt.Errorf(format, s.inputName, err, s.batchID), undecidedExitStatus}
	case s.batchID != "" && s.batchIDPath == "":
		const format = "%s: %w\nrepeat this command with the same events and --batch-id %s " + deadlineAdvice
		return exitError{fmt.Errorf(format, s.inputName, err, s.batchID), undecidedExitStatus}
	case s.batchID != "":
		return exitError{fmt.Errorf("%s: %w\nrepeat this command with the same events and --batch-id %s", s.inputName, err, s.batchID), undecidedExitStatus}
	case errors.Is(err, errEmptyBatchID):
		return exitError{err, undecidedExitStatus}
	}
	return exitError{fmt.Errorf("%s: no event was counted: %w", s.inputName, err), 1}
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
