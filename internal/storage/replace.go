package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// File is the new content of a path.
type File struct {
	Path string
	Data []byte
	// IsInstalled marks a file that a node reads. If it is new, it gets mode 0644 regardless of the umask.
	IsInstalled bool
}

// ReplaceFile is ReplaceFiles for one file that no node reads.
func ReplaceFile(path string, data []byte) error { return ReplaceFiles(File{Path: path, Data: data}) }

// ReplaceFiles writes public files durably, in order and each atomically, so that a running node never reads a part of
// one. It replaces the target of a symbolic link, and keeps a file's owner and mode. A new file has the owner that inheritOwner gives.
// No file changes before all new
// contents are on disk, and a later error names the files that have changed.
func ReplaceFiles(files ...File) error {
	var pendingFiles []*renameio.PendingFile
	for _, file := range files {
		pending, err := stageFile(file)
		if err != nil {
			return fmt.Errorf("write %s: %w", file.Path, err)
		}
		defer func() { _ = pending.Cleanup() }()
		pendingFiles = append(pendingFiles, pending)
	}
	var replacedPaths []string
	for index, pending := range pendingFiles {
		err := pending.CloseAtomicallyReplace()
		if err == nil {
			replacedPaths = append(replacedPaths, files[index].Path)
			err = SyncDirectory(filepath.Dir(pending.Name()))
		}
		if err != nil && len(replacedPaths) > 0 {
			return fmt.Errorf("%w, after replacing %q: correct that and repeat the command", err, replacedPaths)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// CheckReplaceable returns the error that ReplaceFiles would meet before it changes file.
func CheckReplaceable(file File) error {
	pending, err := stageFile(file)
	if err != nil {
		return fmt.Errorf("write %s: %w", file.Path, err)
	}
	return pending.Cleanup()
}

// stageFile writes and syncs a temporary file in the directory of file.
func stageFile(file File) (*renameio.PendingFile, error) {
	if existing, err := os.Stat(file.Path); err == nil && !existing.Mode().IsRegular() {
		return nil, errors.New("it exists and is not a regular file")
	}
	path := ResolveLinks(file.Path)
	directory := filepath.Dir(path)
	permissions := renameio.WithPermissions(0o644)
	if file.IsInstalled {
		permissions = renameio.WithStaticPermissions(0o644)
	}
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), permissions, renameio.WithExistingPermissions())
	if err != nil {
		return nil, err
	}
	if replaced, statErr := os.Stat(path); statErr == nil {
		err = preserveOwner(pending.File, replaced, directory)
	} else {
		err = inheritOwner(pending.Name())
	}
	if err == nil {
		_, err = pending.Write(file.Data)
	}
	if err = errors.Join(err, pending.Sync()); err != nil {
		return nil, errors.Join(err, pending.Cleanup())
	}
	return pending, nil
}

func getOwner(info fs.FileInfo) (userID, groupID int) {
	stat := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}

// preserveOwner gives file the owner of replaced. If this process may not, it fails unless the mode grants read access
// without ownership, or the process owns directory.
func preserveOwner(file *os.File, replaced fs.FileInfo, directory string) error {
	userID, groupID := getOwner(replaced)
	if file.Chown(userID, groupID) == nil {
		return nil
	}
	hasGroupAccess := file.Chown(-1, groupID) == nil && replaced.Mode()&0o040 != 0
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	if directoryUserID, _ := getOwner(info); hasGroupAccess || replaced.Mode()&0o004 != 0 || os.Geteuid() == userID || os.Geteuid() == directoryUserID {
		return nil
	}
	return fmt.Errorf("its owner, user ID %d, would lose access: run the command as that user", userID)
}

// inheritOwner gives path the owner of its directory if this process is root.
func inheritOwner(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	info, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	if userID, groupID := getOwner(info); userID != 0 {
		return os.Lchown(path, userID, groupID)
	}
	return nil
}

// createMissingDirectory durably creates path and its missing ancestors, with the owner that inheritOwner gives.
func createMissingDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createMissingDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return errors.Join(inheritOwner(path), SyncDirectory(filepath.Dir(path)))
}

// CreateReadableDirectory is createMissingDirectory for installed files, and so ignores the umask.
func CreateReadableDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createMissingDirectory(path); err != nil {
		return err
	}
	return os.Chmod(path, 0o755)
}

// ResolveLinks follows the symbolic links in the longest prefix of path that exists.
func ResolveLinks(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	if parent := filepath.Dir(path); parent != path {
		return filepath.Join(ResolveLinks(parent), filepath.Base(path))
	}
	return path
}
