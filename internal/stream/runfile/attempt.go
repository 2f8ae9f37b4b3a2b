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

	"golang.org/x/sys/unix"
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
	var status unix.Stat_t
	if err := unix.Fstat(int(batch.Fd()), &status); err != nil {
		return nil, err
	}
	// A size would show the number of events, and a device number can change at a reboot.
	key := sha256.Sum256(fmt.Append(nil, status.Ino, status.Ctim.Nano(), offset))
	a := &Attempt{directory: GetDirectory(socketPath)}
	path := joinPath(a.directory, fmt.Sprintf("%s%x", attemptPrefix, key[:16]))
	var err error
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
		return ErrAttemptRunning
	}
	content, readErr := io.ReadAll(io.NewSectionReader(a.file, 0, maxFileBytes))
	if err := errors.Join(lockErr, statErr, readErr); err != nil {
		return fmt.Errorf("%w: %w", ErrAttemptUnreadable, err)
	}
	a.BatchID, _, _ = strings.Cut(string(content), "\n")
	return nil
}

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

// Remove ends the Attempt, so that the file counts again if it is sent again. It does not wait for the disk, because a process that is
// killed between the removal and its exit is repeated without the ID.
func (a *Attempt) Remove() error { return os.Remove(a.file.Name()) }

// Close releases the lock.
func (a *Attempt) Close() { a.file.Close() }
