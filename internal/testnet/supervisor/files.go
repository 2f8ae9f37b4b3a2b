package supervisor

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// writtenDirectories are those that a node writes to.
var writtenDirectories = []string{layout.StateDirectory, layout.RoundKeyDirectory}

// applyFileFault applies action to the directory of a node that is not running.
func applyFileFault(action workload.Action, nodeDirectory, snapshotDirectory string) error {
	switch action {
	case workload.Wipe:
		return removeNodeFiles(nodeDirectory)
	case workload.Rollback:
		return errors.Join(removeNodeFiles(nodeDirectory), copyNodeFiles(snapshotDirectory, nodeDirectory), os.RemoveAll(snapshotDirectory))
	case workload.Corrupt:
		return forEachFile(filepath.Join(nodeDirectory, layout.StateDirectory), func(path string, data []byte) error {
			if len(data) > 0 {
				data[len(data)/2] ^= 1
			}
			return os.WriteFile(path, data, 0o600)
		})
	}
	return nil
}

func removeNodeFiles(nodeDirectory string) (err error) {
	for _, name := range writtenDirectories {
		err = errors.Join(err, os.RemoveAll(filepath.Join(nodeDirectory, name)))
	}
	return err
}

func copyNodeFiles(from, to string) (err error) {
	for _, name := range writtenDirectories {
		err = errors.Join(err, forEachFile(filepath.Join(from, name), func(path string, data []byte) error {
			destination := filepath.Join(to, path[len(from):])
			return errors.Join(os.MkdirAll(filepath.Dir(destination), 0o700), os.WriteFile(destination, data, 0o600))
		}))
	}
	return err
}

// forEachFile calls visit with the contents of each regular file below directory. It skips files that vanish, and
// a missing directory is empty.
func forEachFile(directory string, visit func(path string, data []byte) error) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var data []byte
			data, err = os.ReadFile(path)
			if err == nil {
				return visit(path, data)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
