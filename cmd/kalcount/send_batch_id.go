package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/kalvane/kalcount/internal/stream/runfile"
)

var errIDFileChanged = errors.New("another attempt has created, changed or removed it")

// resumeAttempt makes the unchanged command safe to repeat for a regular file, unless the caller manages the ID. It returns the
// function that saves the ID, which may be nil, and one for the end of the command.
func (s *eventSender) resumeAttempt(input batchInput) (saveID func(id string) error, finish func(result error), err error) {
	finish = func(error) {}
	if s.batchIDPath != "" {
		return s.newIDSaver(), finish, nil
	} else if input.file == nil {
		return nil, finish, nil
	}
	attempt, err := runfile.OpenAttempt(s.socketPath, input.file, input.offset)
	if errors.Is(err, runfile.ErrAttemptRunning) || errors.Is(err, runfile.ErrAttemptUnreadable) {
		return nil, finish, exitError{fmt.Errorf("%s: %w; repeat this command", s.inputName, err), undecidedExitStatus}
	} else if errors.Is(err, runfile.ErrOverlapUnrecorded) {
		const format = "%s: %w\nuse that process's exit status; do not repeat this command, unless the file may count twice"
		return nil, finish, exitError{fmt.Errorf(format, s.inputName, err), undecidedExitStatus}
	} else if err != nil {
		return nil, finish, nil // Like a job, the command then waits for its outcome.
	}
	// The ID of --batch-id says nothing about another one.
	hasOtherID := attempt.BatchID != "" && s.batchID != "" && s.batchID != attempt.BatchID
	if s.batchID == "" {
		if s.batchID = attempt.BatchID; s.batchID != "" && attempt.HasOverlap() {
			const format = "%s: repeating the batch %s of overlapping commands, which counts at most once; to count the file again, touch it\n"
			fmt.Fprintf(s.stderr, format, s.inputName, s.batchID)
		} else if s.batchID != "" {
			fmt.Fprintf(s.stderr, "%s: repeating the undecided batch %s, which counts at most once\n", s.inputName, s.batchID)
		}
		s.isIDSaved.Store(s.batchID != "")
		// The relay counts without a writable disk too, so a failure only makes the command wait for its outcome.
		saveID = func(id string) error {
			s.isIDSaved.Store(attempt.SaveBatchID(id) == nil)
			return nil
		}
		s.isIDVolatile = !attempt.IsDurable()
	}
	return saveID, func(result error) {
		defer attempt.Close()
		// A blocked standard error must not delay the exit after the removal.
		s.log.FlushEntries()
		s.stderr.flush()
		if isDecided := result == nil || s.batchID == ""; isDecided && !hasOtherID {
			if err := attempt.Finish(s.batchID); err != nil {
				fmt.Fprintf(s.stderr, "%s: cannot record the outcome for another send of this file: %v\n", s.inputName, err)
			}
		}
	}, nil
}

// checkIDFile refuses an existing --batch-id-file unless --batch-id has its ID. A repeat replaces an ID whose outcome is
// absent, so an earlier one says nothing about the batch.
func (s *eventSender) checkIDFile() error {
	const format = "--batch-id-file %s exists: to repeat its batch, pass the ID in it as --batch-id; for a new batch, remove it"
	if s.hasOtherIDFile(s.batchID) {
		return exitError{fmt.Errorf(format, s.batchIDPath), undecidedExitStatus}
	}
	return nil
}

func (s *eventSender) hasOtherIDFile(expectedID string) bool {
	if _, err := os.Lstat(s.batchIDPath); err != nil {
		return false
	}
	savedID, _ := os.ReadFile(s.batchIDPath) // An unreadable file matches no ID.
	return expectedID == "" || strings.TrimSpace(string(savedID)) != expectedID
}

// newIDSaver returns a function that syncs an ID to --batch-id-file. It replaces only the ID that this process has last seen there,
// because an overlapping attempt may have taken a new one.
func (s *eventSender) newIDSaver() func(id string) error {
	savedID := s.batchID
	_, statErr := os.Lstat(s.batchIDPath)
	wasSaved := statErr == nil
	return func(id string) error {
		directory, err := os.Open(filepath.Dir(s.batchIDPath))
		if err != nil {
			return err
		}
		defer directory.Close()
		// The lock makes the comparison and the replacement atomic.
		if saved, err := os.Open(s.batchIDPath); err == nil {
			defer saved.Close()
			if syscall.Flock(int(saved.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
				return errIDFileChanged
			}
		}
		// The attempt that has finished the batch may have removed the file.
		if _, err := os.Lstat(s.batchIDPath); s.hasOtherIDFile(savedID) || wasSaved && err != nil {
			return errIDFileChanged
		}
		file, err := renameio.NewPendingFile(s.batchIDPath, renameio.WithTempDir(directory.Name()))
		if err != nil {
			return err
		}
		defer file.Cleanup() //nolint:errcheck // A temporary file that remains is harmless.
		_, err = fmt.Fprintln(file, id)
		if err = errors.Join(err, file.Sync()); err == nil && wasSaved {
			err = file.CloseAtomicallyReplace()
		} else if err == nil {
			err = os.Link(file.Name(), s.batchIDPath)
		}
		if errors.Is(err, fs.ErrExist) {
			return errIDFileChanged
		} else if err != nil {
			return err
		}
		savedID, wasSaved = id, true
		return directory.Sync()
	}
}
