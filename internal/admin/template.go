package admin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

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
		path := filepath.Join(directory, config.FileName)
		if err := installed.WriteConfig(path, &t.cfg); err != nil {
			return err
		}
		loaded, err := config.Load(path)
		if err != nil {
			return err
		}
		key, err := installed.GenerateKey(loaded.IdentityKey)
		if err != nil {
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

// matchNode returns the stored announcement of the node in directory, or how that node differs from the template.
func (t nodeTemplate) matchNode(directory string) ([]byte, error) {
	cfg, err := config.Load(filepath.Join(directory, config.FileName))
	if err != nil {
		return nil, err
	}
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	stored, storedErr := os.ReadFile(filepath.Join(directory, t.announcementName))
	if err := cmp.Or(cfg.RequireRole(t.cfg.Role), keyErr, storedErr); err != nil {
		return nil, err
	}
	expected, err := t.announce(key.Public())
	if err != nil {
		return nil, err
	}
	for _, setting := range []struct{ name, actual, expected string }{
		{t.announcementName, string(bytes.TrimSpace(stored)), string(bytes.TrimSpace(expected))},
		{"event_socket_group", cfg.EventSocketGroup, t.cfg.EventSocketGroup},
		{"listen", cfg.Listen, t.cfg.Listen},
		{"http_listen", cfg.HTTPListen, t.cfg.HTTPListen},
		{"metrics_listen", cfg.MetricsListen, t.cfg.MetricsListen},
	} {
		if setting.expected != "" && setting.actual != setting.expected {
			return nil, fmt.Errorf("%s is %q, expected %q", setting.name, setting.actual, setting.expected)
		}
	}
	if t.generations == nil {
		return stored, nil
	}
	generations, err := config.LoadNetwork(cfg.Network)
	if err == nil && generations[0].ComputeDigest() != t.generations[0].ComputeDigest() {
		err = fmt.Errorf("%s describes another network", cfg.Network)
	}
	return stored, err
}
