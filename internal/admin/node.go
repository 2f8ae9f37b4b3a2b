package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport"
)

// probeTimeout bounds the wait for a node of which a command must know whether it is running.
const probeTimeout = 3 * time.Second

// NodeOptions describes a further node of a collector.
type NodeOptions struct {
	Directory, Address string
	Listeners
}

// collectorNodes is the installed state of a collector, as one of its nodes has it.
type collectorNodes struct {
	config *config.Config
	key    identity.PrivateKey
	// collector has the addresses of the membership with the given version.
	collector network.Collector
	version   uint64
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
	nodes := &collectorNodes{config: cfg, key: key, collector: collector.WithMembership(settings.Membership)}
	if settings.Membership != nil {
		nodes.version = settings.Membership.Version
	}
	return nodes, err
}

// listRunning returns those of addresses at which a node of the collector answers.
func (n *collectorNodes) listRunning(addresses ...string) (running []string) {
	client := transport.NewClient(n.key, nil)
	defer client.Close()
	errs := make([]chan error, len(addresses))
	for index, address := range addresses {
		errs[index] = make(chan error, 1)
		client.Call(n.collector.At(address), &protocol.SettingsRequest{}, probeTimeout, func(_ protocol.Message, err error) { errs[index] <- err })
	}
	for index, address := range addresses {
		if <-errs[index] == nil {
			running = append(running, address)
		}
	}
	return running
}

// AddNode creates the directory of a further node of the collector of cfg. An address that the collector lists
// already keeps its slot, and any other gets the next one.
func AddNode(output io.Writer, cfg *config.Config, options NodeOptions) error {
	nodes, err := loadCollectorNodes(cfg)
	if err != nil {
		return err
	}
	addresses := nodes.collector.ListAddresses()
	if slot := slices.Index(addresses, options.Address); slot >= 0 {
		return nodes.replaceNode(output, slot, options)
	}
	if maxCount := cfg.Role.GetMaxNodeCount(); len(addresses) >= maxCount {
		return fmt.Errorf("%s has %d nodes, the limit for a %s: to replace one, run kalcount node replace", nodes.collector.Name, maxCount, cfg.Role)
	}
	// The new node is not running yet, so the others must make up each majority until it is.
	if siblings := slices.Delete(slices.Clone(addresses), cfg.NodeIndex, cfg.NodeIndex+1); len(siblings) > 0 {
		running := nodes.listRunning(siblings...)
		if stopped := slices.DeleteFunc(siblings, func(address string) bool { return slices.Contains(running, address) }); len(stopped) > 0 {
			return fmt.Errorf("no node answers at %q: start or replace each first, so that a majority of the nodes stays available", stopped)
		}
	}
	return nodes.createNode(output, append(addresses, options.Address), len(addresses), options)
}

// ReplaceNode creates the directory of a node that takes over a slot of the collector of cfg. options.Address defaults
// to that of the slot.
func ReplaceNode(output io.Writer, cfg *config.Config, slot int, options NodeOptions) error {
	nodes, err := loadCollectorNodes(cfg)
	if err != nil {
		return err
	}
	return nodes.replaceNode(output, slot, options)
}

func (n *collectorNodes) replaceNode(output io.Writer, slot int, options NodeOptions) error {
	addresses := n.collector.ListAddresses()
	switch {
	case slot < 0 || slot >= len(addresses):
		return fmt.Errorf("node index is %d, but the nodes of %s are, from index 0, %q", slot, n.collector.Name, addresses)
	case slot == n.config.NodeIndex:
		return fmt.Errorf("%s belongs to node %d at %s itself: run the command beside another node", n.config.Path, slot, addresses[slot])
	case len(n.listRunning(addresses[slot])) > 0:
		return fmt.Errorf("node %d at %s is running: stop it first", slot, addresses[slot])
	}
	addresses[slot] = cmp.Or(options.Address, addresses[slot])
	return n.createNode(output, addresses, slot, options)
}

// createNode writes the directory of the node in slot, and puts addresses in force. After an error, it has done neither.
func (n *collectorNodes) createNode(output io.Writer, addresses []string, slot int, options NodeOptions) error {
	var membership *network.Membership
	if !slices.Equal(addresses, n.collector.ListAddresses()) {
		// The time orders two commands beside different nodes, the second of which has not heard of the first.
		membership = network.SignMembership(n.key, max(n.version+1, uint64(max(time.Now().UnixMilli(), 0))), addresses)
	}
	if err := config.ValidateCollector(n.collector.WithMembership(membership)); err != nil {
		return err
	}
	var created *config.Config
	err := config.CreateDirectory(options.Directory, func() (err error) {
		template := *n.config
		template.NodeIndex = slot
		options.apply(&template, addresses[slot])
		if created, err = backup.CopyInstalledFiles(&template, options.Directory); err != nil {
			return err
		}
		if err := created.InstallMembership(membership); err != nil {
			return err
		}
		return n.config.InstallMembership(membership)
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Created node %d of %s. Its nodes are, from index 0, %q.\n", slot, n.collector.Name, addresses)
	fmt.Fprintf(output, "The directory holds the identity key: move it to the host of %s over a secure channel, and start the node:\n  kalcount %s --config %s\n",
		addresses[slot], created.Role, created.Path)
	if len(addresses) < network.ReplicaCount {
		fmt.Fprintf(output, "Then add another: rounds use only node 0 until there are %d, of which any %d suffice.\n", network.ReplicaCount, node.ComputeMajority(network.ReplicaCount))
	}
	return nil
}
