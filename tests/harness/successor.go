package harness

import (
	"errors"
	"os"
	"path/filepath"
)

// SeparateNetworkFiles gives each node its own copy of the network file, which the `network` commands then change for that node alone.
func (n *Network) SeparateNetworkFiles() error {
	content, err := os.ReadFile(n.GetNetworkFile())
	for _, node := range n.ListNodes() {
		err = errors.Join(err, ReplaceFile(filepath.Join(node.Directory, "network.toml"), content), node.SetConfigValue("network", "network.toml"))
	}
	return err
}

// DetachCollector moves the directories and addresses of a collector that has not started to new nodes, which the caller starts and
// kills. The collector's own nodes get new addresses, at which InitCollector and Add create it again with a new key.
func (n *Network) DetachCollector(collector *Node) (detached []*Node, err error) {
	detached = make([]*Node, len(collector.Siblings))
	for index, node := range collector.Siblings {
		moved := n.newNode(node.Role, node.Name+"-leaving")
		moved.URL = node.URL
		moved.ListenAddress = node.ListenAddress
		moved.Siblings = detached
		node.URL, node.ListenAddress = urlPrefix+n.AllocateAddress(), n.AllocateAddress()
		detached[index] = moved
		err = errors.Join(err, os.Rename(node.Directory, moved.Directory))
	}
	return detached, err
}

// InitCollector runs `kalcount init` for node 0 of a collector, with the addresses of all its nodes, and returns the path of its entry.
func (n *Node) InitCollector() (string, error) {
	arguments := []string{"init", n.Role, "--dir", n.Directory, "--http-listen", n.getHTTPAddress()}
	for _, sibling := range n.Siblings {
		arguments = append(arguments, "--address", sibling.ListenAddress)
	}
	_, err := n.RunKalcount(arguments...)
	return filepath.Join(n.Directory, "entry.toml"), err
}
