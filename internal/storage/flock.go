package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// WithDirectoryLock creates the directory at path if it is missing, and calls change while no other caller locks it.
func WithDirectoryLock(path string, change func() error) error {
	if err := createMissingDirectory(path); err != nil {
		return err
	}
	return CallWithFlock(path, syscall.LOCK_EX, change)
}

// CallWithFlock calls call under the flock(2) operation on the directory at path, or without a lock if that is missing.
func CallWithFlock(path string, operation int, call func() error) error {
	directory, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		// No change has begun.
		return call()
	} else if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), operation); errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("lock %s: %w", path, ErrLocked)
	} else if err != nil {
		return fmt.Errorf("lock %s: %w", path, err)
	}
	// Closing alone would leave the lock with any child process that is between fork and exec.
	defer func() { _ = syscall.Flock(int(directory.Fd()), syscall.LOCK_UN) }()
	return call()
}
