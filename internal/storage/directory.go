package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrLocked reports a directory that is already in use.
var ErrLocked = errors.New("directory is in use by another kalcount process")

// LockedDirectory is a directory that no other process can lock until Close or the end of this process.
type LockedDirectory struct {
	file *os.File
}

// LockDirectory durably creates a directory with mode 0700 if it is missing, and locks it.
func LockDirectory(path string) (*LockedDirectory, error) {
	if err := createDirectory(filepath.Clean(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return &LockedDirectory{file}, nil
}

// Sync makes the directory's entries durable.
func (d *LockedDirectory) Sync() error { return d.file.Sync() }

// Close releases the lock.
func (d *LockedDirectory) Close() error {
	// Closing alone would leave the lock with any child process that is between fork and exec.
	return errors.Join(syscall.Flock(int(d.file.Fd()), syscall.LOCK_UN), d.file.Close())
}

// createDirectory durably creates path and its missing ancestors.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the entries of the directory at path durable. It is a variable so that a test can observe
// the calls, which leave no trace.
var SyncDirectory = syncFile

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
