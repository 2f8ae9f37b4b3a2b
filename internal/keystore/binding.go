package keystore

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
)

// BindProposal implements node.RoundKeys. A binding is an empty file named KEYFILE.DIGEST, so it cannot be torn.
func (k *RoundKeys) BindProposal(id node.KeyID, proposal codec.Digest) error {
	keyName := formatKeyFileName(id)
	bindingName := keyName + "." + proposal.String()
	return k.withLock(func() error {
		if _, err := k.directory.Stat(keyName); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		names, err := listBindings(k.directory, keyName)
		if err != nil {
			return wrapStorageError(err)
		}
		if len(names) > 0 && !slices.Contains(names, bindingName) {
			return node.ErrRoundKeyBound
		}
		return wrapStorageError(errors.Join(k.directory.WriteFile(bindingName, nil, 0o600), syncRoot(k.directory)))
	})
}

func listBindings(root *os.Root, keyName string) ([]string, error) {
	return listFiles(root.FS(), func(name string) (string, bool) { return name, strings.HasPrefix(name, keyName+".") })
}

func removeBindings(root *os.Root, keyName string) error {
	names, err := listBindings(root, keyName)
	for _, name := range names {
		err = errors.Join(err, root.Remove(name))
	}
	return err
}
