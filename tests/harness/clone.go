package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// The ports of a cloned tally, relative to the base port.
const cloneHTTPPortOffset, cloneListenPortOffset = 98, 99

// CloneNode copies a relay or the tally that is not running, with its identity key and state, into a
// new directory. The caller starts and kills the clone. One clone of the tally can run at a time.
func (n *Network) CloneNode(node *Node) (*Node, error) {
	directory, err := os.MkdirTemp(n.Directory, node.Name+"-clone-")
	if err != nil {
		return nil, err
	}
	if err := copyDirectory(node.Directory, directory, "."); err != nil {
		return nil, err
	}
	clone := n.newNode(node.Role, filepath.Base(directory), 0)
	node.mutex.Lock()
	clone.binary, clone.openFileLimit = node.binary, node.openFileLimit
	node.mutex.Unlock()
	if node != n.Tally {
		return clone, nil
	}
	clone.URL = fmt.Sprint("http://127.0.0.1:", n.basePort+cloneHTTPPortOffset)
	clone.listenAddress = fmt.Sprint("127.0.0.1:", n.basePort+cloneListenPortOffset)
	return clone, errors.Join(
		clone.SetConfigValue("listen", clone.listenAddress),
		clone.SetConfigValue("http_listen", clone.URL[len("http://"):]),
	)
}

// RouteToTally sends a relay's new connections to tally, which is Network.Tally or its clone, in a
// network with Options.Proxied.
func (n *Node) RouteToTally(tally *Node) {
	link := n.proxies[slices.IndexFunc(n.proxies, func(link *proxy) bool { return link.server.Role == "tally" })]
	link.destination.Store(tally)
}
