package runfile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// attemptPrefix starts the name of each Attempt in the run directory. A source's name has no dot.
	attemptPrefix = "batch."
	// attemptMode leaves the access to the directory, because another member of its group may repeat the batch.
	attemptMode = 0o666
	// The file of an Attempt is only its lock. Its state is in symbolic links with these suffixes, because a short one needs no free block.
	idSuffix, pendingSuffix, overlapSuffix = ".id", ".pending", ".overlap"
	// answeredSuffix replaces idSuffix once the relay has answered that the batch has committed.
	answeredSuffix = ".answered"
	// committedState takes the place of the ID of a batch that has committed after an overlap.
	committedState = "committed"
)

var (
	// ErrAttemptRunning reports that another process has the Attempt of the same file.
	ErrAttemptRunning = errors.New("another process is sending this file to the relay")
	// ErrOverlapUnrecorded replaces ErrAttemptRunning if the other process cannot be told to keep its ID.
	ErrOverlapUnrecorded = errors.New("another process is sending this file to the relay, and this command cannot record the overlap")
	// ErrAttemptUnreadable reports an Attempt that exists, and whose ID is unknown.
	ErrAttemptUnreadable = errors.New("cannot read the batch ID of an earlier attempt")
	// ErrCommitted reports a file that one of several overlapping commands has committed.
	ErrCommitted = errors.New("one of several overlapping commands has committed this file")
	// ErrMayHaveChanged replaces ErrCommitted if the file has its modification time of then, and another change time.
	ErrMayHaveChanged = fmt.Errorf("%s, or an earlier content with its modification time", ErrCommitted.Error())

	errAttemptFinished = errors.New("the lock has been removed")
)

// removeLock is a variable for tests.
var removeLock = os.Remove

// Attempt keeps the batch ID of a regular file until its outcome is known, so that a repeat of the unchanged file keeps the batch's round.
// An ID may get lost, because the relay does not report a round with an unconfirmed batch.
type Attempt struct {
	// BatchID is that of an earlier attempt, or empty.
	BatchID string
	// IsAnswered is set if that attempt has learned of the commit, and so may have confirmed it.
	IsAnswered bool

	directory string
	file      *os.File
	// version is the batch's change time, which precedes the saved state. A program can restore a modification time.
	version string
}

// OpenAttempt locks the Attempt of the events in batch from offset on. Another error than those above means that there is none.
func OpenAttempt(socketPath string, batch *os.File, offset int64) (*Attempt, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(batch.Fd()), &status)
	if err != nil {
		return nil, err
	}
	// A size would show the number of events. A device number can change at a reboot, and the change time at a chmod or a rename.
	key := sha256.Sum256(fmt.Append(nil, status.Ino, ReadBirthTime(batch), status.Mtim.Nano(), offset))
	a := &Attempt{directory: GetDirectory(socketPath), version: fmt.Sprintf("%x ", status.Ctim.Nano())}
	path := joinPath(a.directory, fmt.Sprintf("%s%x", attemptPrefix, key[:16]))
	if a.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, attemptMode); err == nil {
		_ = a.file.Chmod(attemptMode) // Otherwise another user's repeat gets ErrAttemptUnreadable.
	} else if !errors.Is(err, fs.ErrExist) {
		return nil, err
	} else if a.file, err = os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0); errors.Is(err, fs.ErrNotExist) {
		return OpenAttempt(socketPath, batch, offset)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrAttemptUnreadable, err)
	}
	if err := a.lockAndRead(status.Size <= offset); err != nil {
		if a.Close(); errors.Is(err, errAttemptFinished) {
			return OpenAttempt(socketPath, batch, offset)
		}
		return nil, err
	}
	return a, nil
}

func (a *Attempt) lockAndRead(isEmpty bool) error {
	lockErr := syscall.Flock(int(a.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	isLocked := errors.Is(lockErr, syscall.EWOULDBLOCK)
	if isLocked {
		if err := syscall.Symlink("1", a.file.Name()+overlapSuffix); err != nil && !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%w: %w", ErrOverlapUnrecorded, err)
		}
	}
	// Finish looks for the mark after it has removed the lock, so a command that finds the lock after its mark may repeat.
	info, statErr := a.file.Stat()
	if statErr == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
		return errAttemptFinished
	} else if isLocked {
		return ErrAttemptRunning
	}
	state, readErr := os.Readlink(a.file.Name() + idSuffix)
	if errors.Is(readErr, fs.ErrNotExist) {
		state, readErr = os.Readlink(a.file.Name() + answeredSuffix)
		a.IsAnswered = readErr == nil
	}
	if err := errors.Join(lockErr, statErr, ignoreAbsence(readErr)); err != nil {
		return fmt.Errorf("%w: %w", ErrAttemptUnreadable, err)
	}
	switch id, isCurrent := strings.CutPrefix(state, a.version); {
	case isEmpty && strings.HasSuffix(state, " "+committedState):
		// An empty batch can count any number of times. It has the entries of any other, which would otherwise show an event.
	case isCurrent && id == committedState:
		return ErrCommitted
	case strings.HasSuffix(state, " "+committedState):
		return ErrMayHaveChanged
	case isCurrent:
		a.BatchID = id
	}
	return nil
}

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// SaveBatchID replaces the saved ID durably.
func (a *Attempt) SaveBatchID(id string) error {
	directory, err := os.Open(a.directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	pendingPath := a.file.Name() + pendingSuffix
	_ = os.Remove(pendingPath) // A killed process may have left it. Symlink reports a failure.
	if err := os.Symlink(a.version+id, pendingPath); err != nil {
		return err
	}
	return errors.Join(os.Rename(pendingPath, a.file.Name()+idSuffix), directory.Sync())
}

// MarkAnswered precedes the confirmation of the saved ID.
func (a *Attempt) MarkAnswered() {
	_ = os.Rename(a.file.Name()+idSuffix, a.file.Name()+answeredSuffix) // There may be no ID. Finish reports a failing disk.
}

// Finish records the outcome, so that the file counts again if it is sent again. Once any command has got ErrAttemptRunning, the number
// of repeats that follow is unknown, so a commit gives them all ErrCommitted instead.
func (a *Attempt) Finish(isCommitted bool) error {
	var err error
	if !a.hasOverlap() {
		err = removeLock(a.file.Name())
	}
	if isCommitted && a.hasOverlap() {
		if err := a.SaveBatchID(committedState); err != nil {
			return err
		}
		return ignoreAbsence(os.Remove(a.file.Name() + answeredSuffix))
	}
	// This comes last, because a process that is killed between it and the exit is repeated without the ID.
	return errors.Join(err, ignoreAbsence(os.Remove(a.file.Name()+idSuffix)), ignoreAbsence(os.Remove(a.file.Name()+answeredSuffix)))
}

// FinishAttempts finishes each Attempt that has saved batchID, which a command without an Attempt has committed. It skips one that is
// locked, or whose overlapping commands may still be repeated.
func FinishAttempts(socketPath, batchID string) {
	directory := GetDirectory(socketPath)
	entries, _ := os.ReadDir(directory) // This user may have no access, and then has saved no ID.
	for _, entry := range entries {
		path := joinPath(directory, entry.Name())
		if state, _ := os.Readlink(path); !strings.HasPrefix(entry.Name(), attemptPrefix) || !strings.HasSuffix(state, " "+batchID) {
			continue
		}
		file, err := os.OpenFile(strings.TrimSuffix(path, filepath.Ext(path)), os.O_RDWR|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
		if err != nil {
			continue
		}
		if a := (&Attempt{directory: directory, file: file}); syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil && !a.hasOverlap() {
			_ = a.Finish(true) // The file's next command then says that it repeats this batch.
		}
		file.Close()
	}
}

// TouchDirectory changes the run directory's times as an Attempt does. Every batch calls it, because a job may send a file only if it has
// events, and the times would then show the last of those.
func TouchDirectory(socketPath string) {
	path := joinPath(GetDirectory(socketPath), attemptPrefix+"touch")
	// Without access, an Attempt changes no time either. The removal also takes the entry of a killed process.
	_ = os.Symlink("1", path)
	_ = os.Remove(path)
}

func (a *Attempt) hasOverlap() bool {
	_, err := os.Lstat(a.file.Name() + overlapSuffix)
	return err == nil
}

// Close releases the lock.
func (a *Attempt) Close() { a.file.Close() }
