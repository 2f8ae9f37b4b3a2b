package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/kalvane/kalcount/internal/storage"
)

// GetRevisionPath returns the file that holds the revision of a kind.
func (c *Config) GetRevisionPath(kind Kind) string {
	return filepath.Join(c.ApprovedDirectory, ".revision-"+string(kind))
}

// LoadRevision returns the time of the latest imported approval in Unix milliseconds, or 0.
func (c *Config) LoadRevision(kind Kind) (int64, error) {
	text, err := os.ReadFile(c.GetRevisionPath(kind))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
}

func (c *Config) formatRevision(kind Kind, numbers ...int64) File {
	return File{c.GetRevisionPath(kind), []byte(strings.Trim(fmt.Sprint(numbers), "[]") + "\n"), true}
}

// WithLock calls change while no other process or goroutine changes the node's installed files. After a success they are
// durable, also those that change has found in place: an interrupted command may have renamed one without a sync.
func (c *Config) WithLock(change func() error) error {
	return c.callLocked(syscall.LOCK_EX, func() error {
		if err := change(); err != nil {
			return err
		}
		return c.syncInstalledFiles()
	})
}

// syncInstalledFiles syncs the directory of each file that a command can skip writing.
func (c *Config) syncInstalledFiles() error {
	if c.Role == Relay {
		return nil
	}
	var syncedDirectories []string
	for _, path := range []string{c.Measurement, c.Roster, c.Membership, c.ApprovedDirectory, c.GetLogPath(MeasurementKind), c.GetLogPath(RosterKind)} {
		directory := filepath.Dir(resolveLinks(path))
		if isMissing(path) || slices.Contains(syncedDirectories, directory) {
			continue
		}
		// No command of this user has written to a directory that it may not read, or that is on a read-only volume.
		if err := storage.SyncDirectory(directory); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
		syncedDirectories = append(syncedDirectories, directory)
	}
	return nil
}

// TryWithLock is WithLock for a node, which must not wait for a command. It then returns an error that wraps
// storage.ErrLocked.
func (c *Config) TryWithLock(change func() error) error {
	return c.callLocked(syscall.LOCK_EX|syscall.LOCK_NB, change)
}

// WithReadLock calls read while nothing changes the installed files.
func (c *Config) WithReadLock(read func() error) error { return c.callLocked(syscall.LOCK_SH, read) }

// TryWithReadLock calls read while nothing changes the installed files. It returns an error that wraps
// storage.ErrLocked instead of waiting for a change.
func (c *Config) TryWithReadLock(read func() error) error {
	return c.callLocked(syscall.LOCK_SH|syscall.LOCK_NB, read)
}

func (c *Config) callLocked(operation int, call func() error) error {
	path := c.ApprovedDirectory
	if c.Role == Relay {
		path = filepath.Dir(c.Network)
	}
	if operation&syscall.LOCK_EX != 0 {
		if err := createReadableDirectory(path); err != nil {
			return err
		}
	}
	return callWithDirectoryLock(path, operation, call)
}

// WithDirectoryLock creates the directory at path if it is missing, and calls change while no other caller locks it.
func WithDirectoryLock(path string, change func() error) error {
	if err := createMissingDirectory(path); err != nil {
		return err
	}
	return callWithDirectoryLock(path, syscall.LOCK_EX, change)
}

func callWithDirectoryLock(path string, operation int, call func() error) error {
	directory, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		// No change has begun.
		return call()
	} else if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), operation); errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("lock %s: %w", path, storage.ErrLocked)
	} else if err != nil {
		return fmt.Errorf("lock %s: %w", path, err)
	}
	// Closing alone would leave the lock with any child process that is between fork and exec.
	defer func() { _ = syscall.Flock(int(directory.Fd()), syscall.LOCK_UN) }()
	return call()
}
