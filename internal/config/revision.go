package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/storage"
)

// A revision is the time, in Unix milliseconds, at which a command wrote a file whose name has no version: the network
// file, or the latest imported approval. Only a command raises it, so a network file that an operator edits in place stays local.
// See journal/adding-nodes.md.

// GetRevisionPath returns the file that holds the revision of a kind.
func (c *Config) GetRevisionPath(kind Kind) string {
	return filepath.Join(c.ApprovedDirectory, ".revision-"+string(kind))
}

// LoadRevision returns 0 if no command has installed a file of this kind. The files are at least as new as the result.
func (c *Config) LoadRevision(kind Kind) (int64, error) {
	text, err := os.ReadFile(c.GetRevisionPath(kind))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	revision, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s holds no number: delete it", c.GetRevisionPath(kind))
	}
	return revision, nil
}

func (c *Config) formatRevision(kind Kind, revision int64) File {
	return File{c.GetRevisionPath(kind), fmt.Appendln(nil, revision), true}
}

// InstallNetworkText replaces the network file and then others. A revision of 0 stands for a new one, which the
// collector's other nodes follow even if this one has missed an earlier command. The caller holds the lock.
func (c *Config) InstallNetworkText(text []byte, revision int64, others ...File) error {
	files, err := c.preserveEndorsements(text)
	if err != nil {
		return err
	}
	files = append(files, File{c.Network, text, true})
	if c.Role != Relay {
		previous, err := c.LoadRevision(NetworkKind)
		if err != nil {
			return err
		}
		if revision == 0 {
			revision = max(previous+1, time.Now().UnixMilli())
		}
		files = append(files, c.formatRevision(NetworkKind, revision))
	}
	return ReplaceFiles(append(files, others...)...)
}

// WithLock calls change while no other process or goroutine changes the node's installed files.
func (c *Config) WithLock(change func() error) error { return c.callLocked(syscall.LOCK_EX, change) }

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
