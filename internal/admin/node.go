package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"

	"filippo.io/age"

	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
)

// NodeOptions describes a further node of a collector.
type NodeOptions struct {
	Directory, Address string
	Listeners
	// SiblingAddresses is for MoveNode: the other nodes, in slot order, of a keeper whose files precede its growth.
	SiblingAddresses []string
	// IsForced is control.Siblings.IsForced.
	IsForced bool
}

// AddNode creates the directory of a further node of the collector of cfg. An address that the collector lists
// already keeps its slot, and any other gets the next one.
func AddNode(ctx context.Context, output io.Writer, cfg *config.Config, options NodeOptions) error {
	if options.Address == "" {
		return errors.New("address is empty")
	}
	return createSibling(ctx, output, cfg, options, (*control.Node).ReadSiblingsForAddition, func(n *control.Node) (control.NodeChange, error) {
		return n.PlanAddition(options.Address, string(cfg.Role), cfg.Role.GetMaxNodeCount())
	})
}

// ReplaceNode creates the directory of a node that takes over a slot of the collector of cfg. options.Address defaults
// to that of the slot.
func ReplaceNode(ctx context.Context, output io.Writer, cfg *config.Config, slot int, options NodeOptions) error {
	return createSibling(ctx, output, cfg, options, (*control.Node).ReadSiblingsForReplacement, func(n *control.Node) (control.NodeChange, error) {
		return n.PlanReplacement(slot, options.Address)
	})
}

// MoveNode gives the stopped node of cfg the addresses and the listeners of options. It announces them at its start.
func MoveNode(ctx context.Context, output io.Writer, cfg *config.Config, options NodeOptions) error {
	if err := cfg.RequireRole(config.CollectorRoles...); err != nil {
		return err
	}
	if err := config.ValidateNewAddresses(options.SiblingAddresses...); err != nil {
		return err
	}
	return runNodeCommand(ctx, output, cfg, options, func(n *control.Node) error {
		return n.WithLatestGenerations(func() error {
			change, err := n.PlanMove(options.Address, control.Siblings{Addresses: options.SiblingAddresses, IsForced: options.IsForced})
			if err != nil {
				return err
			}
			if err := n.CheckSiblingsKnowAddress(change); err != nil {
				return err
			}
			return saveMove(output, cfg, change, options)
		})
	})
}

// RestoreNode creates options.Directory from the backup at archivePath, which identities decrypt.
func RestoreNode(ctx context.Context, output io.Writer, archivePath string, options NodeOptions, identities ...age.Identity) (*config.Config, error) {
	isPrepared := false
	prepareOnce := func(staged *config.Config) error {
		if isPrepared {
			return nil
		}
		isPrepared = true
		return PrepareRestoredNode(ctx, output, staged, options)
	}
	runRecovery := func(staged *config.Config, command func(*control.Node) error) error {
		// The node can read its siblings only once it has their addresses.
		if len(options.SiblingAddresses) > 0 {
			if err := prepareOnce(staged); err != nil {
				return err
			}
		}
		return runCommand(ctx, output, staged, command)
	}
	return backup.Restore(archivePath, options.Directory, backup.WithIdentities(identities...), backup.WithOutput(output),
		backup.WithCommandRunner(runRecovery), backup.WithPreparation(prepareOnce))
}

// PrepareRestoredNode applies the addresses of options to the node of cfg, or else lets a collector return to that of its backup.
func PrepareRestoredNode(ctx context.Context, output io.Writer, cfg *config.Config, options NodeOptions) error {
	if options.Address != "" || len(options.SiblingAddresses) > 0 {
		return MoveNode(ctx, output, cfg, options)
	} else if cfg.Role == config.Relay {
		return nil
	}
	return runCommand(ctx, output, cfg, (*control.Node).ReclaimAddress)
}

// runNodeCommand is runCommand for a command that changes the addresses of a node that could start.
func runNodeCommand(ctx context.Context, output io.Writer, cfg *config.Config, options NodeOptions, command func(*control.Node) error) error {
	if options.Address != "" {
		if err := config.ValidateNewAddresses(options.Address); err != nil {
			return err
		}
	}
	return runCommand(ctx, output, cfg, func(n *control.Node) error {
		settings, err := installed.LoadSettings(cfg)
		if err != nil {
			return err
		}
		if err := installed.CheckGenerations(cfg, settings.Generations, n.Key.Public()); err != nil {
			return err
		}
		n.AdoptCollectorsClock(settings.Generations)
		return command(n)
	})
}

// createSibling leaves the directory of the new node only if the change that plan returns stays in force.
func createSibling(ctx context.Context, output io.Writer, cfg *config.Config, options NodeOptions,
	readSiblings func(*control.Node) (*control.Reset, error), plan func(*control.Node) (control.NodeChange, error),
) error {
	return runNodeCommand(ctx, output, cfg, options, func(n *control.Node) error {
		directory := installed.Open(cfg)
		if err := directory.ImportEdits((*installed.ApprovedFiles).IsValid); err != nil {
			return err
		}
		reset, err := readSiblings(n)
		if err != nil {
			return err
		}
		var change control.NodeChange
		undo := storage.PrepareUndo(options.Directory)
		err = n.WithLatestGenerations(func() (err error) {
			if change, err = plan(n); err != nil {
				return err
			}
			return writeSibling(cfg, change, options, func() error { return directory.ApplyReset(reset, output) })
		})
		if err != nil {
			return err
		}
		if err := n.ConfirmNodeChange(change); err != nil {
			return errors.Join(err, undo())
		}
		created, err := config.Load(filepath.Join(options.Directory, config.FileName))
		if err != nil {
			return err
		}
		return printSibling(output, change, created)
	})
}

// isOnEveryMachine reports whether any machine can listen on host.
func isOnEveryMachine(host string) bool {
	address := net.ParseIP(host)
	return host == "" || host == "localhost" || address.IsLoopback() || address.IsUnspecified()
}

func saveMove(output io.Writer, cfg *config.Config, change control.NodeChange, options NodeOptions) error {
	moved := backup.RelocateConfig(*cfg)
	if options.Address != "" {
		keepListener := func(key, listener string) string {
			if host, _, _ := net.SplitHostPort(listener); isOnEveryMachine(host) {
				return listener
			}
			fmt.Fprintf(output, "Dropped %s = %q, which names the former host. Set it again in %s.\n", key, listener, config.FileName)
			return ""
		}
		if options.MetricsListen == "" {
			options.MetricsListen = keepListener("metrics_listen", cfg.MetricsListen)
		}
		// The default follows the address.
		var defaults config.Config
		if (Listeners{}).apply(&defaults, cfg.Listen); options.HTTPListen == "" && cfg.HTTPListen != defaults.HTTPListen {
			options.HTTPListen = keepListener("http_listen", cfg.HTTPListen)
		}
		options.apply(moved, options.Address)
		// A custom port or interface belongs to the former address, so only the operator can tell whether it still applies.
		if options.Listen == "" && moved.Listen != cfg.Listen {
			fmt.Fprintf(output, "Replaced listen = %q by %q, for the new address. To use another, set it in %s.\n", cfg.Listen, moved.Listen, config.FileName)
		}
	}
	text, err := moved.Encode()
	if err != nil {
		return err
	}
	if err := storage.ReplaceFiles(storage.File{Path: cfg.Path, Data: text, IsInstalled: true}); err != nil {
		return err
	}
	if err := installed.Open(cfg).SaveMemberships(change.Memberships); err != nil {
		return err
	}
	fmt.Fprintf(output, "This is node %d of %s. Its nodes are, from index 0, %q.\n",
		change.Slot, change.Collector.Name, change.Collector.ListAddresses())
	return nil
}

// writeSibling writes the directory of the new node, and puts the change in force. An error says if it has done the latter. It calls
// prepareSource once it can create the directory.
func writeSibling(cfg *config.Config, change control.NodeChange, options NodeOptions, prepareSource func() error) error {
	directory := installed.Open(cfg)
	addresses := change.Collector.ListAddresses()
	previous, err := directory.LoadMemberships()
	if err := cmp.Or(err, config.ValidateCollector(change.Collector)); err != nil {
		return err
	}
	// A command that is interrupted after the membership is in force can be repeated, and then keeps the slot.
	err = storage.CreateDirectory(options.Directory, func(stagingPath string) error {
		if err := prepareSource(); err != nil {
			return err
		}
		template := *cfg
		template.NodeIndex = change.Slot
		options.apply(&template, addresses[change.Slot])
		created, err := backup.CopyInstalledFiles(&template, stagingPath)
		if err != nil {
			return err
		}
		if err := installed.Open(created).SaveMemberships(change.Memberships); err != nil {
			return err
		}
		return directory.SaveMemberships(change.Memberships)
	})
	if err != nil {
		if stored, _ := directory.LoadMemberships(); slices.ContainsFunc(stored, previous.Accepts) {
			return fmt.Errorf("the nodes of %s are now %q, but %s was not created, so repeat the command: %w",
				change.Collector.Name, addresses, options.Directory, err)
		}
	}
	return err
}

func printSibling(output io.Writer, change control.NodeChange, created *config.Config) error {
	addresses := change.Collector.ListAddresses()
	fmt.Fprintf(output, "Created node %d of %s. Its nodes are, from index 0, %q.\n", change.Slot, change.Collector.Name, addresses)
	fmt.Fprintf(output, "The directory holds the identity key: move it to the host of %s over a secure channel, and start the node:\n  kalcount %s --config %s\n",
		addresses[change.Slot], created.Role, created.Path)
	if created.Role == config.Keeper {
		fmt.Fprintf(output, "Keep its round keys, in %s, out of every backup and snapshot.\n", created.RoundKeyDirectory)
	}
	if len(addresses) < network.ReplicaCount {
		fmt.Fprintf(output, "Then add another: rounds use only node 0 until there are %d, of which any %d suffice.\n", network.ReplicaCount, node.ComputeMajority(network.ReplicaCount))
	} else {
		fmt.Fprintln(output, "Then take a new backup, so that a restored node knows these addresses.")
	}
	return backup.WriteRelocations(output, created)
}
