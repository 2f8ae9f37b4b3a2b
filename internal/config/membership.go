package config

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/textfile"
)

// MembershipFileName is the default of Config.Membership.
const MembershipFileName = "membership.toml"

type membershipFile struct {
	Version   uint64   `toml:"version" comment:"Written by kalcount node add and kalcount node replace. An edit invalidates the signature."`
	Addresses []string `toml:"addresses"`
	Signature string   `toml:"signature"`
	// FormerAddresses has the lists of the latest superseded records, oldest first. Signature does not cover it.
	FormerAddresses [][]string `toml:"former_addresses,omitempty"`
}

const maxFormerListCount = 16

// LoadMembership returns nil if the collector has never added or replaced a node.
func (c *Config) LoadMembership() (*network.Membership, error) {
	var file membershipFile
	if err := textfile.DecodeTOML(c.Membership, &file); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	signature, err := hex.DecodeString(file.Signature)
	if err != nil {
		return nil, fmt.Errorf("%s: signature: %w", c.Membership, err)
	}
	return &network.Membership{Version: file.Version, Addresses: file.Addresses, Signature: signature}, nil
}

// LoadFormerAddresses returns the lists of up to maxFormerListCount records that InstallMembership has replaced.
func (c *Config) LoadFormerAddresses() ([][]string, error) {
	var file membershipFile
	if err := textfile.DecodeTOML(c.Membership, &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return file.FormerAddresses, nil
}

// InstallMembership stores membership, unless the installed record is the same or a later one. The caller holds the lock.
func (c *Config) InstallMembership(membership *network.Membership) error {
	installed, err := c.LoadMembership()
	if err != nil || !membership.Supersedes(installed) {
		return err
	}
	formerLists, err := c.LoadFormerAddresses()
	if err != nil {
		return err
	}
	if installed != nil {
		formerLists = append(formerLists, installed.Addresses)
		formerLists = formerLists[max(len(formerLists)-maxFormerListCount, 0):]
	}
	text, err := toml.Marshal(membershipFile{membership.Version, membership.Addresses, hex.EncodeToString(membership.Signature), formerLists})
	if err != nil {
		return err
	}
	var written membershipFile
	if err := textfile.ParseTOML(c.Membership, text, &written); err != nil || !slices.Equal(written.Addresses, membership.Addresses) {
		return fmt.Errorf("%s cannot hold the addresses %q", c.Membership, membership.Addresses)
	}
	return ReplaceFiles(File{c.Membership, text, true})
}

// GetMaxNodeCount returns the number of nodes that a collector of this role may have.
func (r Role) GetMaxNodeCount() int {
	if r == Keeper {
		return network.ReplicaCount
	}
	return network.MaxTallyNodeCount
}

// FindOwnCollector returns the entry that lists key in this node's role, with the addresses that the network file gives it now.
func (c *Config) FindOwnCollector(chain network.Chain, key identity.PublicKey) (network.Collector, error) {
	hasRole := func(generation *network.Generation) bool {
		return c.Role == Tally && generation.Tally.PublicKey == key || c.Role == Keeper && generation.FindKeeper(key) >= 0
	}
	if slices.ContainsFunc(chain, hasRole) {
		return chain.FindCollector(key, time.Now().Unix()), nil
	}
	return network.Collector{}, fmt.Errorf("network file does not list the public key %s of %s as a %s", key, c.IdentityKey, c.Role)
}

// CheckChain is CheckSettings for a chain that is about to be installed.
func (c *Config) CheckChain(chain network.Chain, key identity.PublicKey) error {
	if c.Role == Relay {
		return nil
	}
	membership, err := c.LoadMembership()
	if err != nil {
		return err
	}
	return c.CheckSettings(&node.Settings{Chain: chain, Membership: membership}, key)
}

// CheckSettings returns an error unless settings give a collector's node with the given key its role and its slot.
func (c *Config) CheckSettings(settings *node.Settings, key identity.PublicKey) error {
	if c.Role == Relay {
		return nil
	}
	own, err := c.FindOwnCollector(settings.Chain, key)
	if err != nil {
		return err
	}
	if settings.Membership != nil {
		if err := settings.Membership.Verify(key); err != nil {
			return fmt.Errorf("%s: %w", c.Membership, err)
		}
	}
	if count := len(own.WithMembership(settings.Membership).ListAddresses()); c.NodeIndex >= count {
		return fmt.Errorf("node_index is %d, but the last address of %s has index %d: create further nodes with kalcount node add", c.NodeIndex, own.Name, count-1)
	}
	return nil
}
