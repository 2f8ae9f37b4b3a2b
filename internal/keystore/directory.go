package keystore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

// listFiles returns the values of the file names that parse accepts. A missing directory is empty.
func listFiles[Value any](directory fs.FS, parse func(name string) (Value, bool)) (values []Value, _ error) {
	entries, err := fs.ReadDir(directory, ".")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if value, isValid := parse(entry.Name()); isValid {
			values = append(values, value)
		}
	}
	return values, nil
}

func listKeyFiles(directory fs.FS) ([]node.KeyID, error) {
	return listFiles(directory, parseKeyFileName)
}

func syncRoot(root *os.Root) error {
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// isResourceShortage reports whether err is a lack of file descriptors or kernel memory, which says nothing of the disk.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// wrapStorageError marks the error of a write as node.ErrRoundKeyStorage. A shortage of resources is transient, and
// after the deletion of the directory the running workers hold the only copies of the keys.
func wrapStorageError(err error) error {
	if err == nil || isResourceShortage(err) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", node.ErrRoundKeyStorage, err)
}

// formatPartLogName returns START-END-EXPIRY.parts. START has leading zeros, so the pattern START-* matches only a
// round's secrets.
func formatPartLogName(times protocol.Times) string {
	return fmt.Sprintf("%012d-%d-%d.parts", int64(times.ID), times.End, times.Expiry)
}

func parsePartLogName(name string) (times protocol.Times, isPartLog bool) {
	_, _ = fmt.Sscanf(name, "%d-%d-%d", (*int64)(&times.ID), &times.End, &times.Expiry)
	return times, name == formatPartLogName(times)
}

// SetCorruptionHandler sets storage.Store.OnCorruption for the part logs.
func (k *RoundKeys) SetCorruptionHandler(onCorruption func(error)) {
	k.store.OnCorruption = onCorruption
}

// ListPartLogs implements node.RoundKeys.
func (k *RoundKeys) ListPartLogs() ([]protocol.Times, error) {
	return listFiles(os.DirFS(k.path), parsePartLogName)
}

// RemovePartLog implements node.RoundKeys.
func (k *RoundKeys) RemovePartLog(times protocol.Times) error {
	return k.store.Remove(formatPartLogName(times))
}

// ListKeyTimes returns the times of each key file in directory.
func ListKeyTimes(directory string) ([]protocol.Times, error) {
	return listFiles(os.DirFS(directory), func(name string) (protocol.Times, bool) {
		id, isKeyFile := parseKeyFileName(name)
		return id.Times, isKeyFile
	})
}

// EraseExpiredKeys erases the keys in directory for which isExpired holds, and the part logs of rounds that are then
// without a key. It does nothing if directory is missing or another process has locked it.
func EraseExpiredKeys(directory string, isExpired func(protocol.Times) bool) (err error) {
	keys, err := openExistingRoundKeys(directory)
	if keys == nil {
		return err
	}
	defer func() { err = errors.Join(err, keys.Close()) }()
	ids, keysErr := listKeyFiles(keys.directory.FS())
	logs, logsErr := keys.ListPartLogs()
	if err := errors.Join(keysErr, logsErr); err != nil {
		return err
	}
	err = EraseExpiredKeyFiles(directory, isExpired)
	for _, times := range logs {
		if isExpired(times) && !slices.ContainsFunc(ids, func(id node.KeyID) bool { return id.Times.ID == times.ID && !isExpired(id.Times) }) {
			err = errors.Join(err, keys.RemovePartLog(times))
		}
	}
	return err
}

// EraseExpiredKeyFiles is EraseExpiredKeys without the lock and the part logs, for a process whose start hangs and may hold
// that lock.
func EraseExpiredKeyFiles(directory string, isExpired func(protocol.Times) bool) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	ids, err := listKeyFiles(root.FS())
	for _, id := range ids {
		if isExpired(id.Times) {
			err = errors.Join(err, eraseEscrowKeys(root, id.Times.ID), eraseKeyFile(root, formatKeyFileName(id)))
		}
	}
	return errors.Join(err, syncRoot(root), root.Close())
}

// openExistingRoundKeys returns nil without an error if directory is missing or another process has locked it.
func openExistingRoundKeys(directory string) (*RoundKeys, error) {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	keys, err := OpenRoundKeys(directory)
	if errors.Is(err, storage.ErrLocked) {
		return nil, nil
	}
	return keys, err
}
