// Package installed reads and writes the files that a node's operator installs, and the records that the node keeps of them.
package installed

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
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

// WithLock implements control.Files.
func (d Directory) WithLock(change func() error) error {
	if d.isNonblocking {
		return d.config.TryWithLock(change)
	}
	return d.config.WithLock(change)
}

// HasStarted implements control.Files.
func (d Directory) HasStarted() bool {
	return !isMissing(filepath.Join(d.config.StateDirectory, OwnerName))
}

// GetState implements control.Files.
func (d Directory) GetState() ledger.StoreReader { return stateReader(d.config.StateDirectory) }

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// stateReader reads the state directory at its path without the node's lock.
type stateReader string

func (r stateReader) Read(name string) ([]byte, error) {
	return readRecord(filepath.Join(string(r), name))
}

func (r stateReader) List(directory string) (names []string, _ error) {
	entries, err := os.ReadDir(filepath.Join(string(r), directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if entry.Type().IsRegular() && !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func readRecord(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return storage.ParseRecord(data)
}

// LoadRecord decodes a checksummed file into value, which a missing file leaves unchanged.
func LoadRecord(path string, value any) error {
	data, err := readRecord(path)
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
func formatRecord(path string, value any) config.File {
	return config.File{Path: path, Data: storage.AppendRecord(nil, codec.Encode(value)), IsInstalled: true}
}
