package harness

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
)

// The methods for a collector's nodes spread that collector's addresses, so they need a network without Options.Proxied.

// RunCommand runs a kalcount command with the node's configuration. Its error includes the output.
func (n *Node) RunCommand(arguments ...string) (string, error) {
	return n.RunKalcount(append(arguments, "--config", n.GetConfigFile())...)
}

// RunKalcount is RunCommand for a command without --config.
func (n *Node) RunKalcount(arguments ...string) (string, error) {
	output, err := n.NewCommand(arguments...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("kalcount %q: %w: %s", arguments, err, output)
	}
	return string(output), err
}

func (n *Node) getBackupFile() string { return n.Directory + ".tar.gz" }

// SaveBackup runs `kalcount backup` on a node that may be running, replacing its previous archive.
func (n *Node) SaveBackup() error {
	removalError := os.RemoveAll(n.getBackupFile())
	_, err := n.RunCommand("backup", "--output", n.getBackupFile())
	return errors.Join(removalError, err)
}

// RestoreBackup replaces the directory of a node that is not running by `kalcount restore` of the archive of original.
func (n *Node) RestoreBackup(original *Node) error {
	removalError := os.RemoveAll(n.Directory)
	_, err := n.RunKalcount("restore", "--dir", n.Directory, original.getBackupFile())
	return errors.Join(removalError, err)
}

// CloneFromBackup restores a new backup of a relay into a new directory. The caller starts and kills the clone.
func (n *Network) CloneFromBackup(relay *Node) (*Node, error) {
	clone := n.newNode(relay.Role, fmt.Sprint(relay.Name, "-restored-", relay.restoreCount.Add(1)))
	return clone, errors.Join(relay.SaveBackup(), clone.RestoreBackup(relay))
}

// UnlistNode removes a collector's node and all later ones from the network file, and deletes its directory,
// before any node has started. Node.Add creates it again.
func (n *Network) UnlistNode(node *Node) error {
	return errors.Join(os.RemoveAll(node.Directory), rewriteTOML(n.GetNetworkFile(), n.GetNetworkFile(), func(document map[string]any) error {
		for _, entry := range listCollectorEntries(document) {
			addresses, _ := entry["addresses"].([]any)
			if index := slices.Index(addresses, any(node.ListenAddress)); index >= 0 {
				entry["addresses"] = addresses[:index]
			}
		}
		return nil
	}))
}

// Add creates the directory of an unlisted node with `kalcount node add`.
func (n *Node) Add() error { return n.createBesideSibling("add", "--address", n.ListenAddress) }

// Replace deletes the directory of a node that is not running, and creates a new one with `kalcount node
// replace`. An empty address keeps the old one. The HTTP address stays the same.
func (n *Node) Replace(address string) error {
	arguments := []string{"replace", "--index", strconv.Itoa(slices.Index(n.Siblings, n))}
	if address != "" {
		n.ListenAddress = address
		arguments = append(arguments, "--address", address)
	}
	return errors.Join(os.RemoveAll(n.Directory), n.createBesideSibling(arguments...))
}

// createBesideSibling runs `kalcount node` with the configuration of the next node that is running.
func (n *Node) createBesideSibling(arguments ...string) error {
	index := slices.Index(n.Siblings, n)
	for _, sibling := range slices.Concat(n.Siblings[index+1:], n.Siblings[:index]) {
		if sibling.GetProcessID() != 0 {
			_, err := sibling.RunCommand(slices.Concat([]string{"node"}, arguments, []string{"--dir", n.Directory, "--http-listen", n.getHTTPAddress()})...)
			return err
		}
	}
	return fmt.Errorf("no sibling of %s is running", n.Name)
}
