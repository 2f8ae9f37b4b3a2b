package installed

import (
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
)

// LoadSettings reads the network file of cfg and, for a collector, the memberships and the approved measurements and rosters.
func LoadSettings(cfg *config.Config) (*node.Settings, error) {
	d := Open(cfg)
	files, err := d.LoadNetwork()
	if err != nil {
		return nil, err
	} else if files.Chain == nil {
		return nil, fmt.Errorf("%s: %w (kalcount network install creates it)", cfg.Network, fs.ErrNotExist)
	}
	settings := &node.Settings{Chain: files.Chain}
	if cfg.Role == config.Relay {
		return settings, nil
	}
	settings.EndorsedChain = files.GetEndorsedChain()
	settings.PendingSuccessor = files.Decision.FindPending(files.Chain)
	if settings.Memberships, err = d.LoadMemberships(); err != nil {
		return nil, err
	}
	for _, kind := range config.ApprovedKinds {
		if err := cfg.AddApprovals(settings, kind); err != nil {
			return nil, err
		}
	}
	return settings, nil
}

// CheckChain returns an error unless chain and the installed memberships give the node with key its role and its slot.
func CheckChain(cfg *config.Config, chain network.Chain, key identity.PublicKey) error {
	if cfg.Role == config.Relay {
		return nil
	}
	hasRole := func(generation *network.Generation) bool {
		return generation.HasCollector(key) && (generation.Tally.PublicKey == key) == (cfg.Role == config.Tally)
	}
	if !slices.ContainsFunc(chain, hasRole) {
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
	own := chain.ResolveCollector(key, time.Now().Unix(), memberships)
	if count := len(own.ListAddresses()); cfg.NodeIndex >= count {
		return fmt.Errorf("node_index is %d, but the last address of %s has index %d: create further nodes with kalcount node add",
			cfg.NodeIndex, own.Name, count-1)
	}
	return nil
}
