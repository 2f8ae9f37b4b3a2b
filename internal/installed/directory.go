// Package installed reads and writes the files that a node's operator installs, and the records that the node keeps of them.
package installed

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
)

// OwnerName is the state file that holds the public key of the node. Its first start writes it.
const OwnerName = "owner"

// Directory is the installed files of one node. It implements control.Files.
type Directory struct {
	config *config.Config
	// isNonblocking makes WithLock fail instead of waiting.
	isNonblocking bool
}

// Open returns the directory of cfg for a command.
func Open(cfg *config.Config) Directory { return Directory{config: cfg} }

// OpenNonblocking returns the directory of cfg for the node, which must not wait for a command. Its WithLock returns an
// error that wraps storage.ErrLocked instead.
func OpenNonblocking(cfg *config.Config) Directory {
	return Directory{config: cfg, isNonblocking: true}
}

// WithLock implements control.Files. After a command's success the files are durable, also those that change has found in
// place: an interrupted command may have renamed one without a sync.
func (d Directory) WithLock(change func() error) error {
	if err := storage.CreateReadableDirectory(d.getLockPath()); err != nil {
		return err
	}
	if d.isNonblocking {
		return storage.CallWithFlock(d.getLockPath(), syscall.LOCK_EX|syscall.LOCK_NB, change)
	}
	if err := storage.CallWithFlock(d.getLockPath(), syscall.LOCK_EX, change); err != nil {
		return err
	}
	return d.syncInstalledFiles()
}

// WithReadLock calls read while nothing changes the installed files.
func (d Directory) WithReadLock(read func() error) error {
	return storage.CallWithFlock(d.getLockPath(), syscall.LOCK_SH, read)
}

func (d Directory) getLockPath() string {
	if d.config.Role == config.Relay {
		return filepath.Dir(d.config.Network)
	}
	return d.config.ApprovedDirectory
}

// syncInstalledFiles syncs the directory of each file that a command can skip writing.
func (d Directory) syncInstalledFiles() error {
	c := d.config
	if c.Role == config.Relay {
		return nil
	}
	var syncedDirectories []string
	paths := []string{c.Measurement, c.Roster, c.Membership, c.ApprovedDirectory, d.GetRecordPath(approval.Measurement), d.GetRecordPath(approval.Roster)}
	for _, path := range paths {
		target, err := filepath.EvalSymlinks(path)
		directory := filepath.Dir(target)
		if err != nil || slices.Contains(syncedDirectories, directory) {
			continue
		}
		// No command of this user has written to a directory that it may not read, or that is on a read-only volume.
		err = storage.SyncDirectory(directory)
		isUnwritten := errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
		if err != nil && !isUnwritten {
			return err
		}
		syncedDirectories = append(syncedDirectories, directory)
	}
	return nil
}

// ClaimState refuses the state of another node, whose votes or checkpoint this node would take for its own.
func ClaimState(store node.Store, key identity.PublicKey) error {
	owner, err := store.Read(OwnerName)
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, node.ErrCorrupt):
		return store.Write(OwnerName, key[:])
	case err == nil && !bytes.Equal(owner, key[:]):
		return fmt.Errorf("it belongs to the public key %x, but identity_key has %s: use that key or an empty directory", owner, key)
	}
	return err
}

// HasStarted implements control.Files.
func (d Directory) HasStarted() bool {
	return !IsMissing(filepath.Join(d.config.StateDirectory, OwnerName))
}

// GetState implements control.Files.
func (d Directory) GetState() ledger.StoreReader { return stateReader(d.config.StateDirectory) }

// IsMissing reports whether neither a file nor a link exists at path.
func IsMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// stateReader reads the state directory at its path without the node's lock.
type stateReader string

func (r stateReader) Read(name string) ([]byte, error) {
	return storage.ReadRecordFile(filepath.Join(string(r), name))
}

func (r stateReader) List(directory string) ([]string, error) {
	return storage.ListFiles(filepath.Join(string(r), directory))
}

// LoadIntactRecord is LoadRecord, but counts a corrupt file as missing.
func LoadIntactRecord(path string, value any) error {
	if err := LoadRecord(path, value); !errors.Is(err, node.ErrCorrupt) {
		return err
	}
	return nil
}

// LoadRecord decodes a checksummed file into value, which a missing file leaves unchanged.
func LoadRecord(path string, value any) error {
	data, err := storage.ReadRecordFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if errors.Is(err, node.ErrCorrupt) {
		return fmt.Errorf("%s: %w: replace the node or restore a backup", path, err)
	} else if err != nil {
		return err
	}
	return codec.Decode(data, value)
}

// formatRecord returns the file that LoadRecord reads as value.
func formatRecord(path string, value any) storage.File {
	return storage.File{Path: path, Data: storage.AppendRecord(nil, codec.Encode(value)), IsInstalled: true}
}
