package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
)

// NodeOptions describes a further node of a collector.
type NodeOptions struct {
	Directory, Address string
	Listeners
}

// collectorNodes is the installed state of a collector, as one of its nodes has it.
type collectorNodes struct {
	config *config.Config
	key    identity.PrivateKey
	chain  network.Chain
	// collector has the addresses of membership, the latest known record. That has the given version, or is nil.
	collector  network.Collector
	membership *network.Membership
	version    uint64
}

func loadCollectorNodes(cfg *config.Config) (*collectorNodes, error) {
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	settings, settingsErr := cfg.LoadSettings()
	if err := cmp.Or(keyErr, settingsErr); err != nil {
		return nil, err
	}
	if err := cfg.CheckSettings(settings, key.Public()); err != nil {
		return nil, err
	}
	collector, err := cfg.FindOwnCollector(settings.Chain, key.Public())
	nodes := &collectorNodes{config: cfg, key: key, chain: settings.Chain, collector: collector}
	nodes.adoptMembership(settings.Membership)
	return nodes, err
}

func (n *collectorNodes) adoptMembership(offered *network.Membership) {
	if offered.Supersedes(n.membership) && offered.Verify(n.key.Public()) == nil {
		n.collector, n.membership, n.version = n.collector.WithMembership(offered), offered, offered.Version
	}
}

// signMembership returns the next record. The time orders two commands beside different nodes, the second of which has not
// heard of the first.
func (n *collectorNodes) signMembership(addresses []string) *network.Membership {
	return network.SignMembership(n.key, max(n.version+1, uint64(max(time.Now().UnixMilli(), 0))), addresses)
}

// changeNodes calls change, under the lock, with the latest membership that this node or any answering one knows. The
// installed record of a restored node can be older than the one in force.
func changeNodes(cfg *config.Config, options NodeOptions, change func(*collectorNodes) error) error {
	if options.Address != "" {
		if err := config.ValidateNewAddresses(options.Address); err != nil {
			return err
		}
	}
	return cfg.WithLock(func() error {
		nodes, err := loadCollectorNodes(cfg)
		if err != nil {
			return err
		}
		stored, err := loadStoredMemberships(cfg)
		if err != nil {
			return err
		}
		ownAddress := nodes.collector.ListAddresses()[cfg.NodeIndex]
		nodes.adoptMembership(stored[nodes.key.Public()])
		collectors := slices.DeleteFunc(nodes.chain.At(time.Now().Unix()).ListCollectors(), func(other network.Collector) bool { return other.PublicKey == nodes.key.Public() })
		for _, answer := range askCollectors(nodes.key, stored, collectors) {
			if answer.err == nil {
				nodes.adoptMembership(answer.Membership)
			}
		}
		if err := nodes.checkNewAddress(options.Address, stored); err != nil {
			return err
		}
		// A backup can precede the replacement of its own node, which then takes its slot back.
		if addresses := nodes.collector.ListAddresses(); cfg.NodeIndex >= len(addresses) {
			return fmt.Errorf("the nodes of %s are now %q, without node %d", nodes.collector.Name, addresses, cfg.NodeIndex)
		} else if addresses[cfg.NodeIndex] != ownAddress {
			if len(nodes.listRunning(cfg.NodeIndex)) > 0 {
				return fmt.Errorf("the node at %s has replaced node %d at %s: run the command beside another node", addresses[cfg.NodeIndex], cfg.NodeIndex, ownAddress)
			}
			addresses[cfg.NodeIndex] = ownAddress
			nodes.adoptMembership(nodes.signMembership(addresses))
		}
		return change(nodes)
	})
}

// checkNewAddress refuses an address of another present or incoming collector, unless this one lists it already.
func (n *collectorNodes) checkNewAddress(address string, memberships map[identity.PublicKey]*network.Membership) error {
	if address == "" || slices.Contains(n.collector.ListAddresses(), address) {
		return nil
	}
	var others []network.Collector
	for _, generation := range n.chain[slices.Index(n.chain, n.chain.At(time.Now().Unix())):] {
		for _, other := range generation.ListCollectors() {
			others = append(others, other.WithMembership(memberships[other.PublicKey]))
		}
	}
	return checkAddressesAreUnused(network.Collector{Name: n.collector.Name, PublicKey: n.collector.PublicKey, Address: address}, others)
}

// listRunning returns the addresses of those slots in which the slot's own node answers.
func (n *collectorNodes) listRunning(slots ...int) (running []string) {
	var endpoints []network.Collector
	for _, slot := range slots {
		endpoints = append(endpoints, n.collector.At(n.collector.ListAddresses()[slot]))
	}
	for index, answer := range askNodes(n.key, endpoints, false) {
		if answer.err == nil && answer.Slot == slots[index] {
			running = append(running, answer.node.Address)
		}
	}
	return running
}

// AddNode creates the directory of a further node of the collector of cfg. An address that the collector lists
// already keeps its slot, and any other gets the next one.
func AddNode(output io.Writer, cfg *config.Config, options NodeOptions) error {
	if options.Address == "" {
		return errors.New("address is empty")
	}
	return changeNodes(cfg, options, func(nodes *collectorNodes) error { return nodes.addNode(output, options) })
}

func (n *collectorNodes) addNode(output io.Writer, options NodeOptions) error {
	addresses, role := n.collector.ListAddresses(), n.config.Role
	if slot := slices.Index(addresses, options.Address); slot >= 0 {
		return n.replaceNode(output, slot, options)
	}
	if maxCount := role.GetMaxNodeCount(); len(addresses) >= maxCount {
		return fmt.Errorf("%s has %d nodes, the limit for a %s: to replace one, run kalcount node replace", n.collector.Name, maxCount, role)
	}
	// The new node is not running yet, so the others must make up each majority until it is.
	var slots []int
	var siblings []string
	for slot, address := range addresses {
		if slot != n.config.NodeIndex {
			slots, siblings = append(slots, slot), append(siblings, address)
		}
	}
	running := n.listRunning(slots...)
	if stopped := slices.DeleteFunc(siblings, func(address string) bool { return slices.Contains(running, address) }); len(stopped) > 0 {
		return fmt.Errorf("no node answers at %q with the index of that address: start or replace each first, so that a majority of the nodes stays available", stopped)
	}
	addresses = append(addresses, options.Address)
	if err := cmp.Or(n.checkPendingAddresses(addresses), n.checkWithdrawableAddresses(addresses)); err != nil {
		return err
	}
	return n.createNode(output, addresses, len(addresses)-1, options)
}

// findOverriddenAddresses returns the collector's addresses from the start of the latest generation of chain, if a membership
// of addresses would change one of them, or else nil.
func (n *collectorNodes) findOverriddenAddresses(chain network.Chain, addresses []string) []string {
	entry := chain.FindCollector(n.key.Public(), chain.GetLatest().Start)
	listed := entry.WithMembership(n.membership).ListAddresses()
	if commonCount := min(len(listed), len(addresses)); entry.Name == "" || slices.Equal(listed[:commonCount], addresses[:commonCount]) {
		return nil
	}
	return listed
}

// checkPendingAddresses refuses a membership of addresses that would override those that apply from a successor's start.
func (n *collectorNodes) checkPendingAddresses(addresses []string) error {
	if pending := n.findOverriddenAddresses(n.chain, addresses); pending != nil {
		return fmt.Errorf("generation %d moves %s to %q at %s, which the nodes %q would override: add the node after that",
			len(n.chain), n.collector.Name, pending, config.FormatStart(n.chain.GetLatest()), addresses)
	}
	return nil
}

// checkWithdrawableAddresses refuses a membership of addresses that would override those that apply after a withdrawal.
func (n *collectorNodes) checkWithdrawableAddresses(addresses []string) error {
	if len(listMissingEndorsers(n.chain)) == 0 {
		return nil
	}
	previous := n.findOverriddenAddresses(n.chain[:len(n.chain)-1], addresses)
	if previous == nil {
		return nil
	}
	if hasRound, err := hasRoundOfLatestGeneration(n.config, n.chain); err != nil || hasRound {
		return err
	}
	return fmt.Errorf("generation %d moves %s from %q and has no round at this node, so the nodes %q would outlive its withdrawal: "+
		"add the node once this one has such a round, or after kalcount network install on the fully endorsed or the previous file",
		len(n.chain), n.collector.Name, previous, addresses)
}

// ReplaceNode creates the directory of a node that takes over a slot of the collector of cfg. options.Address defaults
// to that of the slot.
func ReplaceNode(output io.Writer, cfg *config.Config, slot int, options NodeOptions) error {
	return changeNodes(cfg, options, func(nodes *collectorNodes) error { return nodes.replaceNode(output, slot, options) })
}

func (n *collectorNodes) replaceNode(output io.Writer, slot int, options NodeOptions) error {
	addresses := n.collector.ListAddresses()
	switch {
	case slot < 0 || slot >= len(addresses):
		return fmt.Errorf("node index is %d, but the nodes of %s are, from index 0, %q", slot, n.collector.Name, addresses)
	case slot == n.config.NodeIndex:
		return fmt.Errorf("%s belongs to node %d at %s itself: run the command beside another node", n.config.Path, slot, addresses[slot])
	case len(n.listRunning(slot)) > 0:
		return fmt.Errorf("node %d at %s is running: stop it first", slot, addresses[slot])
	}
	addresses[slot] = cmp.Or(options.Address, addresses[slot])
	if err := n.createNode(output, addresses, slot, options); err != nil {
		return err
	}
	// A refusal would leave a failed node unreplaced. See journal/bugs/node-replace-overrides-pending-address.md.
	if pending := n.findOverriddenAddresses(n.chain, addresses); pending != nil && !slices.Equal(addresses, n.collector.ListAddresses()) {
		fmt.Fprintf(output, "Generation %d no longer moves %s to %q. Keep each node at its address, or move it with kalcount node replace.\n", len(n.chain), n.collector.Name, pending)
	}
	return nil
}

// createNode writes the directory of the node in slot, and puts addresses in force. An error says if it has done the latter.
func (n *collectorNodes) createNode(output io.Writer, addresses []string, slot int, options NodeOptions) error {
	membership := n.membership
	if !slices.Equal(addresses, n.collector.ListAddresses()) {
		membership = n.signMembership(addresses)
	}
	if err := config.ValidateCollector(n.collector.WithMembership(membership)); err != nil {
		return err
	}
	previous, err := n.config.LoadMembership()
	if err != nil {
		return err
	}
	// A command that is interrupted after the membership is in force can be repeated, and then keeps the slot.
	err = config.CreateDirectory(options.Directory, func(stagingPath string) error {
		template := *n.config
		template.NodeIndex = slot
		options.apply(&template, addresses[slot])
		created, err := backup.CopyInstalledFiles(&template, stagingPath)
		if err != nil {
			return err
		}
		if err := created.InstallMembership(membership); err != nil {
			return err
		}
		return n.config.InstallMembership(membership)
	})
	if err != nil {
		if installed, _ := n.config.LoadMembership(); installed.Supersedes(previous) {
			return fmt.Errorf("the nodes of %s are now %q, but %s was not created, so repeat the command: %w", n.collector.Name, addresses, options.Directory, err)
		}
		return err
	}
	created, err := config.Load(filepath.Join(options.Directory, config.FileName))
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Created node %d of %s. Its nodes are, from index 0, %q.\n", slot, n.collector.Name, addresses)
	fmt.Fprintf(output, "The directory holds the identity key: move it to the host of %s over a secure channel, and start the node:\n  kalcount %s --config %s\n",
		addresses[slot], created.Role, created.Path)
	if created.Role == config.Keeper {
		fmt.Fprintf(output, "Keep its round keys, in %s, out of every backup and snapshot.\n", created.RoundKeyDirectory)
	}
	if len(addresses) < network.ReplicaCount {
		fmt.Fprintf(output, "Then add another: rounds use only node 0 until there are %d, of which any %d suffice.\n", network.ReplicaCount, node.ComputeMajority(network.ReplicaCount))
	}
	return nil
}
