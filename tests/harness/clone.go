package harness

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
)

// CloneNode copies a node that is not running, with its identity key and state, into a new directory. A
// collector's clone listens on new addresses. The caller starts and kills the clone.
func (n *Network) CloneNode(node *Node) (*Node, error) {
	directory, err := os.MkdirTemp(n.Directory, node.Name+"-clone-")
	if err != nil {
		return nil, err
	}
	if err := copyDirectory(node.Directory, directory, "."); err != nil {
		return nil, err
	}
	clone := n.newNode(node.Role, filepath.Base(directory))
	node.mutex.Lock()
	clone.openFileLimit = node.openFileLimit
	node.mutex.Unlock()
	if node.Role == "relay" {
		return clone, nil
	}
	clone.original = node
	clone.URL = urlPrefix + n.AllocateAddress()
	clone.ListenAddress = n.AllocateAddress()
	return clone, errors.Join(clone.SetConfigValue("listen", clone.ListenAddress), clone.SetConfigValue("http_listen", clone.getHTTPAddress()))
}

// RouteToTally sends a relay's new connections for one tally node to tally, which is that node or its
// clone, in a network with Options.Proxied.
func (n *Node) RouteToTally(tally *Node) {
	link := n.proxies[slices.IndexFunc(n.proxies, func(link *proxy) bool { return link.server == tally || link.server == tally.original })]
	link.destination.Store(tally)
}
