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
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/storage"
)

// The revision file of the network file holds a network.Revision: Number and then Earlier.
// Only a command changes it, so a network file that an operator edits in place stays local. That of an approved
// kind holds the time of the latest imported approval, in Unix milliseconds. See journal/adding-nodes.md.

// GetRevisionPath returns the file that holds the revision of a kind.
func (c *Config) GetRevisionPath(kind Kind) string {
	return filepath.Join(c.ApprovedDirectory, ".revision-"+string(kind))
}

// LoadRevision returns the first number of a revision file, or 0 if no command has installed a file of this kind.
func (c *Config) LoadRevision(kind Kind) (int64, error) {
	revision, err := c.loadRevisionFile(kind)
	return revision.Number, err
}

// LoadNetworkRevision returns a revision that the network file is at least as new as.
func (c *Config) LoadNetworkRevision() (network.Revision, error) {
	return c.loadRevisionFile(NetworkKind)
}

func (c *Config) loadRevisionFile(kind Kind) (network.Revision, error) {
	text, err := os.ReadFile(c.GetRevisionPath(kind))
	if errors.Is(err, fs.ErrNotExist) {
		return network.Revision{}, nil
	} else if err != nil {
		return network.Revision{}, err
	}
	var numbers []int64
	for _, field := range strings.Split(strings.TrimSpace(string(text)), " ") {
		number, err := strconv.ParseInt(field, 10, 64)
		if err != nil {
			return network.Revision{}, fmt.Errorf("%s holds no number: delete it", c.GetRevisionPath(kind))
		}
		numbers = append(numbers, number)
	}
	return network.Revision{Number: numbers[0], Earlier: numbers[1:]}, nil
}

func (c *Config) formatRevision(kind Kind, numbers ...int64) File {
	return File{c.GetRevisionPath(kind), []byte(strings.Trim(fmt.Sprint(numbers), "[]") + "\n"), true}
}

// InstallNetworkText is StoreNetworkText for a command, which follows this node's earlier ones and those in known.
func (c *Config) InstallNetworkText(text []byte, known network.Revision, others ...File) error {
	if c.Role == Relay {
		return ReplaceFiles(append([]File{{c.Network, text, true}}, others...)...)
	}
	previous, err := c.LoadNetworkRevision()
	if err != nil {
		return err
	}
	return c.StoreNetworkText(text, previous.Join(known).NewCommand(time.Now().UnixMilli()), others...)
}

// StoreNetworkText replaces a collector's network file and then others. The caller holds the lock.
func (c *Config) StoreNetworkText(text []byte, revision network.Revision, others ...File) error {
	files, err := c.preserveEndorsements(text)
	if err != nil {
		return err
	}
	revisionFile := c.formatRevision(NetworkKind, append([]int64{revision.Number}, revision.Earlier...)...)
	return ReplaceFiles(slices.Concat(files, []File{{c.Network, text, true}, revisionFile}, others)...)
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
