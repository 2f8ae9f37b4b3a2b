package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// The ports of a cloned tally, relative to the base port.
const cloneHTTPPortOffset, cloneListenPortOffset = 49, 99

// CloneNode copies a relay or a tally node that is not running, with its identity key and state, into a
// new directory. The caller starts and kills the clone. One clone of a tally node can run at a time.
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
	if node.Role != "tally" {
		return clone, nil
	}
	clone.original = node
	clone.URL = fmt.Sprint("http://127.0.0.1:", n.basePort+cloneHTTPPortOffset)
	clone.ListenAddress = fmt.Sprint("127.0.0.1:", n.basePort+cloneListenPortOffset)
	return clone, errors.Join(
		clone.SetConfigValue("listen", clone.ListenAddress),
		clone.SetConfigValue("http_listen", clone.URL[len("http://"):]),
	)
}

// RouteToTally sends a relay's new connections for one tally node to tally, which is that node or its
// clone, in a network with Options.Proxied.
func (n *Node) RouteToTally(tally *Node) {
	link := n.proxies[slices.IndexFunc(n.proxies, func(link *proxy) bool { return link.server == tally || link.server == tally.original })]
	link.destination.Store(tally)
}
