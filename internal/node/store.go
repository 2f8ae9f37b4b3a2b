package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
)

// ErrCorrupt reports stored bytes that fail their checksum.
var ErrCorrupt = errors.New("stored data is corrupt")

// Store is a node's state directory. Names have the form "file" or "directory/file". It is safe for concurrent
// use on different names. After an error from a method that writes, the write may or may not have happened.
type Store interface {
	// Read returns what Write or Update stored, or an error that wraps fs.ErrNotExist or ErrCorrupt.
	Read(name string) ([]byte, error)
	// ReadPart is Read for a file of Write, but returns only up to maxSize bytes from offset on, and the size of all. It checks
	// the whole file, without holding the rest in memory.
	ReadPart(name string, offset, maxSize int) (data []byte, totalSize int, _ error)
	// Write replaces a file atomically and durably.
	Write(name string, data []byte) error
	// Update is Write for a file that is replaced often. It reserves space for at least capacity bytes of data. A later
	// Update that fits reuses the file's blocks, so it needs no free space.
	Update(name string, data []byte, capacity int) error
	// Overwrite durably replaces a file of Write whose data has the same length, in its own blocks, to erase that data.
	// It is not atomic: a power loss can leave the file corrupt.
	Overwrite(name string, data []byte) error
	// Remove durably deletes a file or log. A missing one is no error.
	Remove(name string) error
	// List returns the sorted file names in a directory, without the directory. A missing directory is empty.
	List(directory string) ([]string, error)
	// OpenLog opens or creates a log and calls visit for each record, which is valid only during the call.
	// The log is truncated before the first record that is torn or corrupt.
	OpenLog(name string, visit func(position int64, record []byte)) (Log, error)
}

// Log is an append-only sequence of records. It is safe for concurrent use.
type Log interface {
	// Append durably adds records and returns their positions. It does not retain records.
	Append(records [][]byte) ([]int64, error)
	// Read returns the record at a position that Append or OpenLog gave. It may reuse and grow *buffer for it.
	Read(position int64, buffer *[]byte) ([]byte, error)
	// Close releases the log. Later calls fail with an error that wraps fs.ErrClosed.
	Close() error
}

// ExitOnError stops the node if err, the error of a storage operation, is not nil. A restart then recovers from what
// the disk really holds.
func (e *Environment) ExitOnError(err error) {
	if err != nil {
		e.Exit(fmt.Errorf("storage failed: %w", err))
	}
}

// SaveOrExit durably stores the encoding of value, or stops the node.
func (e *Environment) SaveOrExit(name string, value any) {
	e.ExitOnError(e.Store.Write(name, codec.Encode(value)))
}

// DeleteOrExit durably removes a file, or stops the node.
func (e *Environment) DeleteOrExit(name string) { e.ExitOnError(e.Store.Remove(name)) }

// ListFilesOrExit returns the sorted file names in directory, or stops the node.
func (e *Environment) ListFilesOrExit(directory string) []string {
	names, err := e.Store.List(directory)
	e.ExitOnError(err)
	return names
}

// LoadBytesOrExit returns the contents of a file. A corrupt file counts as missing: every role tolerates an old disk,
// and that is what a disk without the file looks like.
func (e *Environment) LoadBytesOrExit(name string) (data []byte, found bool) {
	return e.loadFile(name, ErrCorrupt)
}

// LoadCopyOrExit is LoadBytesOrExit for a file that other collectors have too, and that any reader can request. It also counts
// as missing without read permission.
func (e *Environment) LoadCopyOrExit(name string) (data []byte, found bool) {
	return e.loadFile(name, ErrCorrupt, fs.ErrPermission)
}

func (e *Environment) loadFile(name string, ignoredErrors ...error) (data []byte, found bool) {
	data, err := e.Store.Read(name)
	switch {
	case slices.ContainsFunc(ignoredErrors, func(ignored error) bool { return errors.Is(err, ignored) }):
		e.Logger.Error("ignoring corrupt state file", "file", name, "error", err)
	case !errors.Is(err, fs.ErrNotExist):
		e.ExitOnError(err)
	}
	return data, err == nil
}

// LoadOrExit decodes what SaveOrExit stored into target, and reports whether the file was found.
func (e *Environment) LoadOrExit(name string, target any) bool {
	data, found := e.LoadBytesOrExit(name)
	if found {
		if err := codec.Decode(data, target); err != nil {
			e.Exit(fmt.Errorf("state file %s has a valid checksum but an unknown format: %w", name, err))
		}
	}
	return found
}
