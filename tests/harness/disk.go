package harness

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"
)

// writableDirectories are the only directories that a node writes.
var writableDirectories = []string{"state", "round-keys"}

// GetRoundKeyDirectory returns the directory of a keeper's round keys.
func (n *Node) GetRoundKeyDirectory() string { return filepath.Join(n.Directory, "round-keys") }

// Wipe deletes the state and round keys of a node that is not running.
func (n *Node) Wipe() error {
	var err error
	for _, name := range writableDirectories {
		err = errors.Join(err, os.RemoveAll(filepath.Join(n.Directory, name)))
	}
	return err
}

// CorruptState flips one random bit in, or truncates, each file in the state directory of a node that
// is not running, with the given probability per file.
func (n *Node) CorruptState(probability float64) error {
	return filepath.WalkDir(filepath.Join(n.Directory, "state"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || rand.Float64() >= probability {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		if index := rand.IntN(len(content)); rand.IntN(3) == 0 {
			content = content[:index]
		} else {
			content[index] ^= 1 << rand.IntN(8)
		}
		return os.WriteFile(path, content, 0o600)
	})
}

// SaveSnapshot copies the state and round keys of a node that is paused or not running, replacing
// its previous snapshot.
func (n *Node) SaveSnapshot() error {
	if err := os.RemoveAll(n.getSnapshotDirectory()); err != nil {
		return err
	}
	return copyWritableDirectories(n.Directory, n.getSnapshotDirectory())
}

// RestoreSnapshot replaces the state and round keys of a node that is not running with its snapshot.
func (n *Node) RestoreSnapshot() error {
	if _, err := os.Stat(n.getSnapshotDirectory()); err != nil {
		return err
	}
	if err := n.Wipe(); err != nil {
		return err
	}
	return copyWritableDirectories(n.getSnapshotDirectory(), n.Directory)
}

// RestoreState replaces the state of a node that is not running with that of its snapshot, and keeps
// its round keys.
func (n *Node) RestoreState() error {
	if _, err := os.Stat(n.getSnapshotDirectory()); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(n.Directory, "state")); err != nil {
		return err
	}
	return copyDirectory(n.getSnapshotDirectory(), n.Directory, "state")
}

func (n *Node) getSnapshotDirectory() string { return n.Directory + ".snapshot" }

func copyWritableDirectories(source, destination string) error {
	var err error
	for _, name := range writableDirectories {
		err = errors.Join(err, copyDirectory(source, destination, name))
	}
	return err
}

// copyDirectory copies the subdirectory name, if it exists. Unlike os.CopyFS, it skips sockets and
// keeps files private.
func copyDirectory(source, destination, name string) error {
	return fs.WalkDir(os.DirFS(source), name, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(destination, path), 0o700)
		case !entry.Type().IsRegular():
			return nil
		}
		content, err := os.ReadFile(filepath.Join(source, path))
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(destination, path), content, 0o600)
	})
}

// SetConfigValue sets a top-level key of the node's configuration, for its next start.
func (n *Node) SetConfigValue(key string, value any) error {
	return rewriteTOML(n.GetConfigFile(), n.GetConfigFile(), func(config map[string]any) error {
		config[key] = value
		return nil
	})
}

func readTOML(path string) (document map[string]any, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		err = toml.Unmarshal(content, &document)
	}
	return document, err
}

func rewriteTOML(source, destination string, edit func(map[string]any) error) error {
	document, err := readTOML(source)
	if err != nil {
		return err
	}
	if err := edit(document); err != nil {
		return err
	}
	content, err := toml.Marshal(document)
	if err != nil {
		return err
	}
	return ReplaceFile(destination, content)
}

// ReplaceFile writes a file atomically, so that a running node never reloads a part of it.
func ReplaceFile(path string, content []byte) error {
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
