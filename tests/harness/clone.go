package harness

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
)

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
	clone.URL = fmt.Sprint("http://127.0.0.1:", n.clonePort)
	clone.ListenAddress = fmt.Sprint("127.0.0.1:", n.clonePort+listenPortOffset)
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

// RestoreBackup runs `kalcount backup` on a relay, which may be running, and `kalcount restore` into a
// new directory. The caller starts and kills the restored relay.
func (n *Network) RestoreBackup(relay *Node) (*Node, error) {
	directory, err := os.MkdirTemp(n.Directory, relay.Name+"-backup-")
	if err != nil {
		return nil, err
	}
	archive := filepath.Join(directory, "backup.tar.gz")
	restored := n.newNode(relay.Role, filepath.Base(directory)+"-restored")
	return restored, errors.Join(
		n.runCommand("backup", "--config", relay.GetConfigFile(), "--output", archive),
		n.runCommand("restore", "--dir", restored.Directory, archive),
	)
}

// ReplaceNode deletes the directory of a collector's node that is not running, and creates a new one
// with `kalcount node replace` beside the next node. The addresses stay the same.
func (n *Network) ReplaceNode(node *Node) error {
	if err := os.RemoveAll(node.Directory); err != nil {
		return err
	}
	index := slices.Index(node.Siblings, node)
	return n.runCommand("node", "replace", "--config", node.Siblings[(index+1)%len(node.Siblings)].GetConfigFile(),
		"--index", strconv.Itoa(index), "--dir", node.Directory, "--listen", node.ListenAddress, "--http-listen", node.URL[len("http://"):])
}

func (n *Network) runCommand(arguments ...string) error {
	if output, err := exec.Command(n.Binaries.Kalcount, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("kalcount %q: %w: %s", arguments, err, output)
	}
	return nil
}
