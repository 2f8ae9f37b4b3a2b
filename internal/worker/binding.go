package worker

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
)

// BindProposal implements node.RoundKeys. A binding is an empty file named KEYFILE.DIGEST, so it cannot be torn.
func (k *RoundKeys) BindProposal(id node.KeyID, proposal codec.Digest) error {
	keyPath := k.getKeyPath(id)
	bindingPath := keyPath + "." + proposal.String()
	return k.withLock(func() error {
		if _, err := os.Stat(keyPath); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		paths, err := listBindings(keyPath)
		if err != nil {
			return err
		}
		if len(paths) > 0 && !slices.Contains(paths, bindingPath) {
			return node.ErrRoundKeyBound
		}
		return errors.Join(os.WriteFile(bindingPath, nil, 0o600), k.directory.Sync())
	})
}

func listBindings(keyPath string) (paths []string, err error) {
	directory, keyName := filepath.Split(keyPath)
	entries, err := os.ReadDir(filepath.Clean(directory))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), keyName+".") {
			paths = append(paths, directory+entry.Name())
		}
	}
	return paths, err
}

func removeBindings(keyPath string) error {
	paths, err := listBindings(keyPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}
