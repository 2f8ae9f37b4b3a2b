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

// openAttempt takes up the ID of an undecided command for the same regular file. It returns nil if the input is no such file, if the
// caller saves the ID, or if the run directory is not writable.
func (s *eventSender) openAttempt(input batchInput) (*runfile.Attempt, error) {
	if s.batchIDPath != "" || input.file == nil {
		return nil, nil
	}
	attempt, err := runfile.OpenAttempt(s.socketPath, input.file, input.offset)
	var advice string
	switch {
	case errors.Is(err, runfile.ErrCommitted):
		// This command may be a repeat or a deliberate second batch. The status 0 would confirm the latter, which has not counted.
		advice = ", and this command has sent nothing; do not repeat it, or touch the file to count it again"
	case errors.Is(err, runfile.ErrMayHaveChanged):
		advice = "; if it has new events, touch it and repeat this command"
	case errors.Is(err, runfile.ErrAttemptRunning) || errors.Is(err, runfile.ErrAttemptUnreadable):
		advice = "; repeat this command"
	case errors.Is(err, runfile.ErrOverlapUnrecorded):
		advice = "\nuse that process's exit status; do not repeat this command, unless the file may count twice"
	case err != nil:
		return nil, nil
	}
	if err != nil {
		return nil, exitError{fmt.Errorf("%s: %w%s", s.inputName, err, advice), undecidedExitStatus}
	}
	if s.batchID == "" && attempt.BatchID != "" {
		s.batchID = attempt.BatchID
		s.isIDSaved.Store(true)
		fmt.Fprintf(s.stderr, "%s: repeating the undecided batch %s, which counts at most once\n", s.inputName, s.batchID)
	}
	return attempt, nil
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
