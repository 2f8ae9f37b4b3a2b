// Package runfile maintains the run files, SOCKET.sources/NAME. Each holds the line "RUN NAME@KEY", in which RUN is the
// ID of the source's latest run. The relay creates and removes the files, and producers overwrite RUN. The directory also has
// the IDs of undecided batches, and of daemons' processes.
package runfile

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/kalvane/kalcount/internal/stream"
)

const (
	directoryMode = 0o770
	fileMode      = 0o660
	maxFileBytes  = 128
	maxLinkCount  = 40
	// daemonPrefix starts the name of the record of a DaemonLock.
	daemonPrefix = "daemon."
	// daemonEndPrefix starts the name of the record of an orphaned daemon's end.
	daemonEndPrefix = "daemon-end."
)

// GetDirectory returns the directory of the run files of the relay that listens on socketPath.
// It follows a symbolic link to the socket, also while the relay is stopped and the socket does not exist.
func GetDirectory(socketPath string) string {
	for range maxLinkCount {
		target, err := os.Readlink(socketPath)
		if err != nil {
			break
		}
		if parent, _ := filepath.Split(socketPath); !filepath.IsAbs(target) {
			target = parent + target
		}
		socketPath = target
	}
	return socketPath + ".sources"
}

// joinPath does not clean the path as filepath.Join does, because ".." after a link is not the link's lexical parent.
func joinPath(directory, name string) string { return directory + "/" + name }

// SyncDirectory gives the relay of socketPath and key exactly the run files of names. It replaces a file that is
// malformed or another relay's, and leaves the runs of the others. The directory and the files get the group groupID,
// unless that is -1. It does DaemonLock.RestoreRun for a daemon that has outlived its supervisor. It writes nothing if
// everything is in order.
func SyncDirectory(socketPath, key string, names []string, groupID int) error {
	directory := GetDirectory(socketPath)
	if err := createGroupDirectory(directory); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// The socket's directory may be shared, and a link there must not lead the relay to another directory.
	handle, err := os.OpenFile(directory, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer handle.Close()
	existingNames, err := handle.Readdirnames(0)
	errs := []error{err, setAccess(handle, directoryMode, groupID)}
	for _, name := range existingNames {
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
		if !slices.Contains(names, name) && !slices.ContainsFunc([]string{attemptPrefix, daemonPrefix, daemonEndPrefix}, hasPrefix) {
			errs = append(errs, os.Remove(joinPath(directory, name)))
		}
	}
	for _, name := range names {
		path := joinPath(directory, name)
		if source := stream.FormatSource(name, key); !keepFile(path, source, groupID) {
			errs = append(errs, createFile(directory, path, source, groupID), handle.Sync())
		}
		// A daemon that has ended since the previous call may have run until now.
		if runID, _ := findOrphanedRun(directory, name); runID != "" {
			restoreRun(path, runID)
		}
	}
	return errors.Join(errs...)
}

// umaskMutex keeps two changes of the process's umask from overlapping.
var umaskMutex sync.Mutex

// createGroupDirectory needs no chmod, which would clear an inherited S_ISGID, or fail under systemd's RestrictSUIDSGID. Files that
// another goroutine creates meanwhile get at most the mode that it has asked for.
func createGroupDirectory(path string) error {
	umaskMutex.Lock()
	defer umaskMutex.Unlock()
	previous := syscall.Umask(0o077)
	defer syscall.Umask(previous)
	syscall.Umask(previous &^ directoryMode)
	return os.Mkdir(path, directoryMode)
}

// keepFile reports whether path is the run file of source, and has or could be given the expected mode and group.
func keepFile(path, source string, groupID int) bool {
	// Daemons can write to the directory, so the entry may be a symbolic link or a FIFO.
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	_, storedSource, err := readFile(file)
	return err == nil && storedSource == source && setAccess(file, fileMode, groupID) == nil
}

// createFile gives the file a random run, because a deleted one may have named a run.
func createFile(directory, path, source string, groupID int) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // The next SyncDirectory removes a temporary file that remains.
	if _, err := fmt.Fprintln(file, generateRunID(), source); err != nil {
		return err
	}
	if err := setAccess(file.File, fileMode, groupID); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// setAccess adds the permissions of mode to file, and sets its group unless groupID is -1.
func setAccess(file *os.File, mode fs.FileMode, groupID int) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if groupID != -1 && int(info.Sys().(*syscall.Stat_t).Gid) != groupID {
		if err := file.Chown(-1, groupID); err != nil {
			return err
		}
	}
	if info.Mode()&mode != mode {
		return file.Chmod(info.Mode().Perm() | mode)
	}
	return nil
}

func readFile(file *os.File) (runID, source string, err error) {
	var content [maxFileBytes]byte
	size, err := file.ReadAt(content[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return "", "", err
	}
	runID, source, _ = strings.Cut(strings.TrimSuffix(string(content[:size]), "\n"), " ")
	if !stream.IsRunID(runID) || source == "" {
		return "", "", fmt.Errorf("run file %s is malformed, expected the line RUN NAME@KEY", file.Name())
	}
	return runID, source, nil
}

func generateRunID() string {
	var id [stream.RunIDLength / 2]byte
	rand.Read(id[:])
	return hex.EncodeToString(id[:])
}
