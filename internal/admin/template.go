package admin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/storage"
)

// nodeTemplate describes a node in the default layout, but for its key.
type nodeTemplate struct {
	cfg config.Config
	// generations is nil if the network file comes later.
	generations network.Generations
	// announcementName is the file that stores the result of announce, which tells others the node's public key.
	announcementName string
	announce         func(identity.PublicKey) ([]byte, error)
	// entry is the zero value for a relay, and lacks the key.
	entry network.Collector
	// creationErr, unless it is nil, is why the template may only match a node that exists.
	creationErr error
}

// ensureNode creates the node in directory, unless that holds one that matches the template.
func (t nodeTemplate) ensureNode(directory string) (announcement []byte, isNew bool, err error) {
	announcement, err = t.createNode(directory)
	if !errors.Is(err, fs.ErrExist) {
		return announcement, true, err
	}
	announcement, mismatch := t.matchNode(directory)
	if mismatch != nil {
		return nil, false, fmt.Errorf("%w, and is neither empty nor the node that these flags describe: %w", err, mismatch)
	}
	return announcement, false, nil
}

func (t nodeTemplate) createNode(directory string) (announcement []byte, err error) {
	err = storage.CreateDirectory(directory, func(directory string) error {
		if t.creationErr != nil {
			return t.creationErr
		}
		path := filepath.Join(directory, config.FileName)
		if err := installed.WriteConfig(path, &t.cfg); err != nil {
			return err
		}
		loaded, err := config.Load(path)
		if err != nil {
			return err
		}
		key, err := installed.GenerateKey(loaded.IdentityKey)
		if err := cmp.Or(err, installed.ProtectConfig(loaded)); err != nil {
			return err
		}
		announcement, err = t.announce(key.Public())
		if err != nil {
			return err
		}
		if t.cfg.Role == config.Relay {
			if err := installed.Open(loaded).SyncRunFiles(key.Public(), -1); err != nil {
				return err
			}
		}
		if t.generations != nil {
			if err := installed.WriteNetwork(loaded.Network, t.generations); err != nil {
				return err
			}
		}
		return storage.CreateFile(filepath.Join(directory, t.announcementName), announcement, 0o644)
	})
	return announcement, err
}

// matchNode returns the announcement of the node in directory, or how that node differs from the template.
func (t nodeTemplate) matchNode(directory string) ([]byte, error) {
	cfg, err := config.Load(filepath.Join(directory, config.FileName))
	if err != nil {
		return nil, err
	}
	key, err := config.LoadKey(cfg.IdentityKey)
	if err := cmp.Or(cfg.RequireRole(t.cfg.Role), err); err != nil {
		return nil, err
	}
	expected, err := t.announce(key.Public())
	if err := cmp.Or(err, cfg.RequireSettings(&t.cfg), t.matchNetwork(cfg)); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, t.announcementName)
	stored, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		// A collector's directory from restore or node add lacks this file, and so does a relay's from a backup of v0.4.0.
		if err := t.matchEntry(cfg, key.Public()); err != nil {
			return nil, err
		}
		return expected, storage.ReplaceFiles(storage.File{Path: path, Data: expected, IsInstalled: true})
	} else if err == nil && !bytes.Equal(bytes.TrimSpace(stored), bytes.TrimSpace(expected)) {
		err = fmt.Errorf("%s is %q, expected %q", t.announcementName, bytes.TrimSpace(stored), bytes.TrimSpace(expected))
	}
	return stored, err
}

// matchEntry requires that a collector's installed files give it the template's name and addresses, now or in the past.
func (t nodeTemplate) matchEntry(cfg *config.Config, key identity.PublicKey) error {
	if cfg.Role == config.Relay {
		return nil
	}
	settings, err := installed.Open(cfg).LoadNetworkSettings()
	if err != nil {
		return err
	}
	var own network.Collector
	for _, generation := range settings.Generations {
		for _, records := range []network.Memberships{nil, settings.Memberships} {
			own = settings.Generations.ResolveCollector(key, generation.Start, records)
			isUnlisted := func(address string) bool { return !slices.Contains(own.ListAddresses(), address) }
			if own.Name == t.entry.Name && !slices.ContainsFunc(t.entry.ListAddresses(), isUnlisted) {
				return nil
			}
		}
	}
	return fmt.Errorf("it is %q at %q, expected %q at %q", own.Name, own.ListAddresses(), t.entry.Name, t.entry.ListAddresses())
}

func (t nodeTemplate) matchNetwork(cfg *config.Config) error {
	if t.generations == nil {
		return nil
	}
	generations, err := config.LoadNetwork(cfg.Network)
	if err == nil && generations[0].ComputeDigest() != t.generations[0].ComputeDigest() {
		err = fmt.Errorf("%s describes another network", cfg.Network)
	}
	return err
}
