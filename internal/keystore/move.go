package keystore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// CheckPath fails if another directory than the open one is at the path, as after a late mount.
func (k *RoundKeys) CheckPath() error { return k.withLock(k.checkPath) }

func (k *RoundKeys) checkPath() error {
	opened, openedErr := k.directory.Stat(".")
	current, currentErr := os.Stat(k.path)
	if openedErr == nil && currentErr == nil && !os.SameFile(opened, current) {
		return fmt.Errorf("round_key_directory %s is no longer the directory that this process has opened", k.path)
	}
	return nil
}

// moveCoveredFiles empties the open directory if a mount has covered it, since no later process could erase its keys.
// The keys of a volume that has been unmounted stay on it.
func (k *RoundKeys) moveCoveredFiles() error {
	if k.checkPath() == nil {
		return nil
	}
	opened, openedErr := k.directory.Stat(".")
	current, currentErr := os.Stat(k.path)
	parent, parentErr := os.Stat(k.path + string(filepath.Separator) + "..")
	if err := errors.Join(openedErr, currentErr, parentErr); err != nil {
		return err
	}
	if isSameDevice(current, parent) && !isSameDevice(current, opened) {
		return nil
	}
	destination, err := openExistingRoundKeys(k.path)
	if destination == nil {
		return err
	}
	return errors.Join(moveFiles(k.directory, destination.directory), destination.Close())
}

func isSameDevice(a, b fs.FileInfo) bool {
	return a.Sys().(*syscall.Stat_t).Dev == b.Sys().(*syscall.Stat_t).Dev
}

// moveFilesFrom does nothing if directory is locked: it is then another process's, or that of k under another path.
func (k *RoundKeys) moveFilesFrom(directory string) error {
	source, err := openExistingRoundKeys(directory)
	if source != nil {
		err = errors.Join(moveFiles(source.directory, k.directory), source.Close())
	}
	if err != nil {
		return fmt.Errorf("move the round keys from %s to %s: %w", directory, k.path, err)
	}
	return nil
}

// moveFiles copies the part logs, the keys with their bindings and the escrows, and then erases the originals. It replaces
// no log or key of destination, and leaves none there if a copy fails. After a crash it can be repeated in either direction: the keeper
// merges the logs of one round, and erases all its keys together.
func moveFiles(source, destination *os.Root) error {
	ids, keysErr := listKeyFiles(source.FS())
	logs, logsErr := listFiles(source.FS(), parsePartLogName)
	if err := errors.Join(keysErr, logsErr); err != nil {
		return err
	}
	if copies, err := copyFiles(source, destination, logs, ids); err != nil {
		for _, name := range copies {
			err = errors.Join(err, eraseKeyFile(destination, name))
		}
		return errors.Join(err, syncRoot(destination))
	}
	err := eraseEscrowFiles(source)
	for _, id := range ids {
		err = errors.Join(err, eraseKeyFile(source, formatKeyFileName(id)))
	}
	for _, times := range logs {
		err = errors.Join(err, source.Remove(formatPartLogName(times)))
	}
	return errors.Join(err, syncRoot(source))
}

// copyFiles returns the names of the files, other than bindings, that it has begun to write.
func copyFiles(source, destination *os.Root, logs []protocol.Times, ids []node.KeyID) (copies []string, _ error) {
	exists := func(name string) bool {
		_, err := destination.Lstat(name)
		return err == nil
	}
	for _, times := range logs {
		name := formatPartLogName(times)
		for exists(formatPartLogName(times)) {
			times.Expiry++
		}
		copies = append(copies, formatPartLogName(times))
		if err := copyFile(source, name, destination, formatPartLogName(times)); err != nil {
			return copies, err
		}
	}
	for _, id := range ids {
		name := formatKeyFileName(id)
		for exists(formatKeyFileName(id)) {
			id.Index++
		}
		copies = append(copies, formatKeyFileName(id))
		bindings, err := listBindings(source, name)
		for _, original := range append(bindings, name) {
			if err == nil {
				err = copyFile(source, original, destination, formatKeyFileName(id)+strings.TrimPrefix(original, name))
			}
		}
		if err != nil {
			return copies, err
		}
	}
	escrowCopies, err := copyEscrowFiles(source, destination)
	return append(copies, escrowCopies...), err
}

// copyFile durably copies a file from a memory mapping, so that no secret enters the heap of this process.
func copyFile(source *os.Root, sourceName string, destination *os.Root, destinationName string) error {
	return useKeyFile(source.OpenFile, sourceName, os.O_RDONLY, func(original *os.File, size int64) (err error) {
		var content []byte
		if size > 0 {
			if content, err = syscall.Mmap(int(original.Fd()), 0, int(size), syscall.PROT_READ, syscall.MAP_PRIVATE); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, syscall.Munmap(content)) }()
		}
		return useKeyFile(destination.OpenFile, destinationName, os.O_WRONLY|os.O_CREATE, func(copied *os.File, _ int64) error {
			_, err := copied.Write(content)
			return errors.Join(err, copied.Sync(), syncRoot(destination))
		})
	})
}
