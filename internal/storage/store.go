// Package storage implements node.Store on a directory, with checksummed files and append-only logs.
package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/kalvane/kalcount/internal/node"
)

// temporaryPrefix starts the name of a file that Write has not renamed yet. No valid name starts with a dot.
const temporaryPrefix = ".tmp-"

// Store is a locked state directory. It implements node.Store.
type Store struct {
	// OnCorruption, if set before the first use, is called when OpenLog removes more than an interrupted append.
	OnCorruption func(error)
	// CorruptionRecord, if set before the first use, is the record that then replaces what OpenLog removes.
	// Logs may then have no empty record.
	CorruptionRecord []byte

	path string

	// mutex is held for reading by every operation, so that none is in progress once Close returns.
	mutex sync.RWMutex
	// root is nil after Close.
	root *LockedDirectory

	subdirectoryMutex sync.Mutex
	// durableSubdirectories holds the paths of subdirectories whose entry in root has been synced.
	durableSubdirectories map[string]bool
	// slotFiles has the slotFile of each name whose latest Update has succeeded.
	slotFiles sync.Map
}

var _ node.Store = (*Store)(nil)

// Open locks a state directory, which it creates if necessary, and removes the temporary files of a crashed run.
// If another process holds the directory, the error wraps ErrLocked.
func Open(directory string) (*Store, error) {
	root, err := LockDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("open state directory: %w", err)
	}
	store := &Store{path: filepath.Clean(directory), root: root, durableSubdirectories: map[string]bool{}}
	if err := store.recoverDirectory(store.path); err != nil {
		return nil, errors.Join(fmt.Errorf("recover state directory: %w", err), root.Close())
	}
	return store, nil
}

// OpenForLogs is Open for a directory whose only files of the Store are logs without a subdirectory. It reads and
// changes nothing else in it.
func OpenForLogs(directory string) (*Store, error) {
	root, err := LockDirectory(directory)
	if err != nil {
		return nil, err
	}
	if err := root.Sync(); err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &Store{path: filepath.Clean(directory), root: root, durableSubdirectories: map[string]bool{}}, nil
}

// recoverDirectory removes temporary files and syncs the directory. A process that crashed between a rename and
// the sync of its directory leaves a file that is visible but would not survive a power loss.
func (s *Store) recoverDirectory(path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		entryPath := filepath.Join(path, entry.Name())
		switch {
		case strings.HasPrefix(entry.Name(), temporaryPrefix):
			err = os.Remove(entryPath)
		case entry.IsDir() && path == s.path && entry.Name() != "lost+found":
			err = s.recoverDirectory(entryPath)
			s.durableSubdirectories[entryPath] = true
		}
		if err != nil {
			return err
		}
	}
	return SyncDirectory(path)
}

// Close releases the directory. Later calls fail with an error that wraps fs.ErrClosed, as do appends to its logs.
func (s *Store) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	root := s.root
	if root == nil {
		return nil
	}
	s.root = nil
	return root.Close()
}

// withPath calls operation with the path of name, unless name is invalid or the store is closed.
func (s *Store) withPath(name string, operation func(path string) error) error {
	if !fs.ValidPath(name) || strings.Count(name, "/") > 1 || strings.Contains("/"+name, "/.") {
		return fmt.Errorf(`state file name %q does not have the form "file" or "directory/file"`, name)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.root == nil {
		return fmt.Errorf("state directory %s: %w", s.path, fs.ErrClosed)
	}
	return operation(filepath.Join(s.path, name))
}

// createParent durably creates the directory that contains path.
func (s *Store) createParent(path string) error {
	parent := filepath.Dir(path)
	s.subdirectoryMutex.Lock()
	defer s.subdirectoryMutex.Unlock()
	if parent == s.path || s.durableSubdirectories[parent] {
		return nil
	}
	if err := os.Mkdir(parent, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	err := s.root.Sync()
	s.durableSubdirectories[parent] = err == nil
	return err
}

// Read implements node.Store.
func (s *Store) Read(name string) (data []byte, err error) {
	err = s.withPath(name, func(path string) error {
		content, err := os.ReadFile(path)
		if err != nil {
			return MarkCorruption(err)
		}
		if data, err = parseFile(content); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		if hasSlotLayout(content) {
			// A crashed process may have written the latest version without syncing it.
			return syncFile(path)
		}
		return nil
	})
	return data, err
}

// parseFile returns the data in the content of a file of Write or Update, with the errors of ParseRecord.
func parseFile(content []byte) ([]byte, error) {
	data, err := ParseRecord(content)
	if errors.Is(err, node.ErrCorrupt) && hasSlotLayout(content) {
		_, data, err = parseSlots(content)
	}
	return data, err
}

// Write implements node.Store.
func (s *Store) Write(name string, data []byte) error {
	return s.withPath(name, func(path string) error {
		if err := checkPayloadSize(data); err != nil {
			return err
		}
		return s.replaceFile(path, appendRecordHeader(nil, data), data)
	})
}

// replaceFile atomically and durably gives path the concatenation of head and tail.
func (s *Store) replaceFile(path string, head, tail []byte) error {
	if err := s.createParent(path); err != nil {
		return err
	}
	parent := filepath.Dir(path)
	file, err := os.CreateTemp(parent, temporaryPrefix)
	if err != nil {
		return err
	}
	if _, err = file.Write(head); err == nil {
		_, err = file.Write(tail)
	}
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(parent)
}

// Overwrite implements node.Store.
func (s *Store) Overwrite(name string, data []byte) error {
	return s.withPath(name, func(path string) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if size := int64(RecordHeaderSize + len(data)); info.Size() != size {
			return fmt.Errorf("overwrite %s: the file has %d bytes, expected %d", path, info.Size(), size)
		}
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
		if err != nil {
			return err
		}
		_, err = file.Write(AppendRecord(nil, data))
		return errors.Join(err, file.Close())
	})
}

// Remove implements node.Store.
func (s *Store) Remove(name string) error {
	return s.withPath(name, func(path string) error {
		if err := ignoreNotExist(os.Remove(path)); err != nil {
			return err
		}
		// The file may be missing because of an earlier Remove whose sync failed.
		return ignoreNotExist(SyncDirectory(filepath.Dir(path)))
	})
}

// List implements node.Store.
func (s *Store) List(directory string) (names []string, err error) {
	err = s.withPath(directory, func(path string) error {
		names, err = ListFiles(path)
		return err
	})
	return names, err
}

// ListFiles returns the names of the visible regular files in the directory at path. A missing directory is empty.
func ListFiles(path string) (names []string, _ error) {
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if entry.Type().IsRegular() && !strings.HasPrefix(entry.Name(), ".") {
			names = append(names, entry.Name())
		}
	}
	return names, ignoreNotExist(err)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
