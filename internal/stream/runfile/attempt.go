package runfile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"
)

const (
	// attemptPrefix starts the name of each Attempt in the run directory. A source's name has no dot.
	attemptPrefix = "batch."
	// attemptMode leaves the access to the directory, because another member of its group may repeat the batch.
	attemptMode = 0o666
)

var (
	// ErrAttemptRunning reports that another process has the Attempt of the same file.
	ErrAttemptRunning = errors.New("another process is sending this file to the relay")
	// ErrAttemptUnreadable reports an Attempt that exists, and whose ID is unknown.
	ErrAttemptUnreadable = errors.New("cannot read the batch ID of an earlier attempt")
)

// Attempt keeps the batch ID of a regular file until its outcome is known, so that a repeat of the unchanged file counts at most once.
type Attempt struct {
	// BatchID is that of an earlier attempt, or empty.
	BatchID string

	directory string
	file      *os.File
}

// OpenAttempt locks the Attempt of the events in batch from offset on. Another error than those above means that there is none.
func OpenAttempt(socketPath string, batch *os.File, offset int64) (*Attempt, error) {
	info, err := batch.Stat()
	if err != nil {
		return nil, err
	}
	// A size would show the number of events. A device number can change at a reboot, and the change time at a chmod or a rename.
	key := sha256.Sum256(fmt.Append(nil, info.Sys().(*syscall.Stat_t).Ino, readBirthTime(batch), info.ModTime().UnixNano(), offset))
	a := &Attempt{directory: GetDirectory(socketPath)}
	path := joinPath(a.directory, fmt.Sprintf("%s%x", attemptPrefix, key[:16]))
	if a.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, attemptMode); err == nil {
		_ = a.file.Chmod(attemptMode) // Otherwise another user's repeat gets ErrAttemptUnreadable.
	} else if !errors.Is(err, fs.ErrExist) {
		return nil, err
	} else if a.file, err = os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrAttemptUnreadable, err)
	}
	if err := a.lockAndRead(); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

func (a *Attempt) lockAndRead() error {
	lockErr := syscall.Flock(int(a.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	info, statErr := a.file.Stat()
	if errors.Is(lockErr, syscall.EWOULDBLOCK) || statErr == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
		_, _ = a.file.WriteAt([]byte{1}, maxFileBytes) // Without the mark, the repeat is as if it had been the first.
		return ErrAttemptRunning
	}
	content, readErr := io.ReadAll(io.NewSectionReader(a.file, 0, maxFileBytes))
	if err := errors.Join(lockErr, statErr, readErr, a.clearMark()); err != nil {
		return fmt.Errorf("%w: %w", ErrAttemptUnreadable, err)
	}
	if id, _, isComplete := strings.Cut(string(content), "\n"); isComplete {
		a.BatchID = id
	}
	return nil
}

// hasMark reports whether a command has got ErrAttemptRunning since the lock was taken. Its caller will repeat it.
func (a *Attempt) hasMark() bool {
	info, err := a.file.Stat()
	return err == nil && info.Size() > maxFileBytes
}

func (a *Attempt) clearMark() error {
	if a.hasMark() {
		return a.file.Truncate(maxFileBytes)
	}
	return nil
}

// IsDurable reports whether a saved ID outlasts a reboot.
func (a *Attempt) IsDurable() bool { return !isInMemory(a.file) }

// SaveBatchID replaces the saved ID durably.
func (a *Attempt) SaveBatchID(id string) error {
	directory, err := os.Open(a.directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	_, err = a.file.WriteAt([]byte(id+"\n"), 0)
	return errors.Join(err, a.file.Sync(), directory.Sync())
}

// Finish ends the Attempt, so that the file counts again if it is sent again. committedID is empty after a failure. If a command was
// refused meanwhile, it keeps that ID for one more. A removal does not wait for the disk, because a process that is killed between
// it and the exit is repeated without the ID.
func (a *Attempt) Finish(committedID string) error {
	if committedID != "" && a.hasMark() {
		return a.SaveBatchID(committedID)
	}
	return os.Remove(a.file.Name())
}

// Close releases the lock.
func (a *Attempt) Close() { a.file.Close() }
