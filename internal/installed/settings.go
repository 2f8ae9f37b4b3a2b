package installed

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"golang.org/x/sys/unix"
)

// LoadSettings reads the network file of cfg and, for a collector, the memberships and the approved measurements and rosters.
func LoadSettings(cfg *config.Config) (*node.Settings, error) {
	d := Open(cfg)
	settings, err := d.LoadNetworkSettings()
	if err != nil || cfg.Role == config.Relay {
		return settings, err
	}
	for _, kind := range approval.Kinds {
		if err := cmp.Or(d.checkNames(), d.addApprovals(settings, kind)); err != nil {
			return nil, err
		}
	}
	return settings, nil
}

// LoadNetworkSettings is LoadSettings without the measurements and the rosters.
func (d Directory) LoadNetworkSettings() (*node.Settings, error) {
	files, err := d.LoadNetwork()
	if err != nil {
		return nil, err
	} else if files.Generations == nil {
		return nil, fmt.Errorf("%s: %w (kalcount network install creates it)", d.config.Network, fs.ErrNotExist)
	}
	if d.config.Role == config.Relay {
		return &node.Settings{Generations: files.Generations}, nil
	}
	settings := files.BuildSettings()
	if settings.Memberships, err = d.LoadMemberships(); err != nil {
		return nil, err
	}
	return settings, nil
}

// addApprovals omits the files that a sibling has yet to supply. Only the latest approval must be valid, so that approving
// a corrected file is enough.
func (d Directory) addApprovals(settings *node.Settings, kind approval.Kind) error {
	files, err := d.LoadApprovedFiles(kind)
	if err := cmp.Or(err, files.EditErr); err != nil {
		return err
	} else if len(files.Log) == 0 {
		return fmt.Errorf("%s: %w (kalcount approve creates it)", d.GetConfiguredPath(kind), fs.ErrNotExist)
	}
	files.AddToSettings(settings, kind, func(digest codec.Digest) approval.Content {
		_, content, loadErr := files.LoadFile(digest)
		if digest == files.Log.FindLatest().Digest && !errors.Is(loadErr, fs.ErrNotExist) {
			err = loadErr
		}
		return content
	})
	return err
}

// ApplyWithdrawals returns a copy of previous without the files that have been withdrawn since. It is for a node that
// cannot load its settings. Without a readable record, the ledger's file in use is the only one that the node signs.
func (d Directory) ApplyWithdrawals(previous *node.Settings) *node.Settings {
	settings := *previous
	settings.Measurements = removeWithdrawn(d, approval.Measurement, previous.Measurements)
	settings.Rosters = removeWithdrawn(d, approval.Roster, previous.Rosters)
	return &settings
}

func removeWithdrawn[Content any](d Directory, kind approval.Kind, previous []node.Approved[Content]) []node.Approved[Content] {
	files, _ := d.LoadApprovedFiles(kind) // The caller reports the error of LoadSettings.
	signable := files.ListSignable()
	return slices.DeleteFunc(slices.Clone(previous), func(file node.Approved[Content]) bool { return !slices.Contains(signable, file.Digest) })
}

// ComputeFingerprint returns a value that changes with a file that LoadSettings reads, and with a tally's config.toml. It opens no file.
func (d Directory) ComputeFingerprint() string {
	var fingerprint strings.Builder
	paths := []string{d.config.Network}
	if d.config.Role != config.Relay {
		fmt.Fprintln(&fingerprint, d.checkNames())
		paths = append(paths, d.config.Membership, d.GetNetworkRecordPath())
		for _, kind := range approval.Kinds {
			paths = append(paths, d.GetConfiguredPath(kind), d.GetRecordPath(kind))
			textPaths, _ := d.ListPaths(textNamePattern, string(kind)) // A shorter list changes the fingerprint too.
			paths = append(paths, textPaths...)
		}
	}
	if d.config.Role == config.Tally {
		paths = append(paths, d.config.Path)
	}
	for _, path := range paths {
		fmt.Fprintln(&fingerprint, path, fingerprintFile(path))
	}
	return fingerprint.String()
}

// fingerprintFile includes the inode and the change time, because tools can set the modification time.
func fingerprintFile(path string) string {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return err.Error()
	}
	return fmt.Sprint(stat.Dev, stat.Ino, stat.Size, stat.Mtim, stat.Ctim, stat.Mode)
}

// CheckGenerations returns an error unless generations and the installed memberships give the node with key its role and its slot.
func CheckGenerations(cfg *config.Config, generations network.Generations, key identity.PublicKey) error {
	if cfg.Role == config.Relay {
		return nil
	}
	hasRole := func(generation *network.Generation) bool {
		return generation.HasCollector(key) && (generation.Tally.PublicKey == key) == (cfg.Role == config.Tally)
	}
	if !slices.ContainsFunc(generations, hasRole) {
		return fmt.Errorf("network file does not list the public key %s of %s as a %s", key, cfg.IdentityKey, cfg.Role)
	}
	memberships, err := Open(cfg).LoadMemberships()
	if err != nil {
		return err
	}
	for _, membership := range memberships {
		if err := membership.Verify(key); err != nil {
			return fmt.Errorf("%s: %w", cfg.Membership, err)
		}
	}
	own := generations.ResolveCollector(key, time.Now().Unix(), memberships)
	if count := len(own.ListAddresses()); cfg.NodeIndex >= count {
		return fmt.Errorf("node_index is %d, but the last address of %s has index %d: create further nodes with kalcount node add",
			cfg.NodeIndex, own.Name, count-1)
	}
	return nil
}
