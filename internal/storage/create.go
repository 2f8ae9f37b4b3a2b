package storage

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/kalvane/kalcount/internal/codec"
)

// A command's new file or directory gets its name only once it is complete and durable. So after a kill or a power loss it
// is either whole or absent, and the command can be repeated.

// stagingPrefix starts the name of output that is being written. Its writer holds a lock on it.
const stagingPrefix = ".kalcount-partial-"

// completeName is the subdirectory that holds the complete entries of an existing directory until they have moved there.
const completeName = ".kalcount-complete"

// CreateFile durably writes a file that must not exist, with the owner that inheritOwner gives.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	return CreateFileWith(path, mode, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// CreateFileWith is CreateFile for the content that write produces.
func CreateFileWith(path string, mode fs.FileMode, write func(io.Writer) error) error {
	stagingPath, err := prepareStaging("open", path)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(stagingPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: errors.Unwrap(err)}
	}
	defer file.Close()
	defer os.Remove(stagingPath)
	lockStaging(file)
	if err := errors.Join(write(file), inheritOwner(stagingPath), file.Sync()); err != nil {
		return err
	}
	// Unlike a rename, a link replaces no file that a concurrent command has created. Some file systems have none.
	if err := os.Link(stagingPath, path); errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "open", Path: path, Err: syscall.EEXIST}
	} else if err != nil {
		if err := os.Rename(stagingPath, path); err != nil {
			return err
		}
	}
	_ = os.Remove(stagingPath) // A later command removes what remains.
	return syncCreated(path)
}

// CreateDirectory creates a node's directory, which must be missing or empty, from the one that populate fills. It makes every
// entry durable, with the owner that inheritOwner gives. An error of populate leaves path as it was.
func CreateDirectory(path string, populate func(stagingPath string) error) error {
	return CreateDirectoryAround(path, nil, populate)
}

// CreateDirectoryAround is CreateDirectory for a path that may hold the subdirectories, such as mount points, for whose names isKept
// holds after populate. isKept may be nil.
func CreateDirectoryAround(path string, isKept func(name string) bool, populate func(stagingPath string) error) error {
	path = filepath.Clean(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return WithDirectoryLock(path, func() error { return fillDirectory(path, isKept, populate) })
	}
	return createStagedDirectory(path, populate)
}

// fillDirectory keeps path itself, which may be a mount point, and moves the entries of a complete subdirectory into it. If
// an interrupted command has left that subdirectory, it finishes the move, and fails as for any directory that is not empty.
func fillDirectory(path string, isKept func(name string) bool, populate func(stagingPath string) error) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !isContent(entry) })
	refuseEntry := func(isRefused func(fs.DirEntry) bool) error {
		if index := slices.IndexFunc(entries, isRefused); index >= 0 {
			return fmt.Errorf("%w (it holds %s)", &fs.PathError{Op: "mkdir", Path: path, Err: syscall.EEXIST}, entries[index].Name())
		}
		return nil
	}
	completePath := filepath.Join(path, completeName)
	err = refuseEntry(func(entry fs.DirEntry) bool {
		return isKept == nil || entry.Type().IsRegular() || entry.Name() == completeName
	})
	if err == nil {
		err = createStagedDirectory(completePath, func(stagingPath string) error {
			if err := populate(stagingPath); err != nil {
				return err
			}
			return refuseEntry(func(entry fs.DirEntry) bool {
				_, err := os.Lstat(filepath.Join(stagingPath, entry.Name()))
				return err == nil || !isKept(entry.Name())
			})
		})
	}
	return cmp.Or(moveEntries(completePath, path), err)
}

// isContent reports whether a directory with entry is in use, unlike a new file system.
func isContent(entry fs.DirEntry) bool {
	return entry.Name() != "lost+found" && !strings.HasPrefix(entry.Name(), stagingPrefix)
}

// PrepareUndo returns a function that undoes a later CreateDirectory of path that has succeeded.
func PrepareUndo(path string) (undo func() error) {
	if _, err := os.Lstat(path); err != nil {
		return func() error { return os.RemoveAll(path) }
	}
	return func() error {
		entries, err := os.ReadDir(path)
		for _, entry := range entries {
			if isContent(entry) {
				err = errors.Join(err, os.RemoveAll(filepath.Join(path, entry.Name())))
			}
		}
		return err
	}
}

// moveEntries empties and removes source, if it exists.
func moveEntries(source, target string) error {
	entries, err := os.ReadDir(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.Rename(filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name())))
	}
	return errors.Join(err, SyncDirectory(target), os.Remove(source))
}

func createStagedDirectory(path string, populate func(stagingPath string) error) error {
	if err := createMissingDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	stagingPath, err := prepareStaging("mkdir", path)
	if err != nil {
		return err
	}
	if err := os.Mkdir(stagingPath, 0o755); err != nil {
		return &fs.PathError{Op: "mkdir", Path: path, Err: errors.Unwrap(err)}
	}
	defer os.RemoveAll(stagingPath)
	directory, err := os.Open(stagingPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	lockStaging(directory)
	if err := populate(stagingPath); err != nil {
		return err
	}
	if err := filepath.WalkDir(stagingPath, finishEntry); err != nil {
		return err
	}
	if err := os.Rename(stagingPath, path); err != nil {
		return err
	}
	return syncCreated(path)
}

func syncCreated(path string) error {
	if err := SyncDirectory(filepath.Dir(path)); err != nil {
		return errors.Join(err, os.RemoveAll(path))
	}
	return nil
}

// finishEntry is a fs.WalkDirFunc that sets the owner of an entry, and syncs it. Any file is synced as a directory is.
func finishEntry(path string, _ fs.DirEntry, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(inheritOwner(path), SyncDirectory(path))
}

// prepareStaging returns an unused path beside path, which must not exist. It removes what an interrupted command has left
// of the same output, which may hold a private key.
func prepareStaging(operation, path string) (stagingPath string, err error) {
	if _, err := os.Lstat(path); err == nil {
		return "", &fs.PathError{Op: operation, Path: path, Err: syscall.EEXIST}
	}
	directory := filepath.Dir(path)
	prefix := stagingPrefix + codec.HashBytes([]byte(filepath.Base(path))).String()[:8] + "-"
	if !strings.Contains(directory, stagingPrefix) {
		entries, _ := os.ReadDir(directory)
		for _, entry := range entries {
			if strings.HasPrefix(entry.Name(), prefix) && (entry.IsDir() || entry.Type().IsRegular()) {
				removeUnlocked(filepath.Join(directory, entry.Name()))
			}
		}
	}
	return filepath.Join(directory, prefix+rand.Text()), nil
}

// lockStaging ignores an error, since removeUnlocked then fails to lock too.
func lockStaging(file *os.File) { _ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX) }

func removeUnlocked(path string) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	if syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil {
		_ = os.RemoveAll(path)
	}
}
