package harness

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"
)

// Options describes a network for NewNetwork.
type Options struct {
	RelayCount, KeeperCount int
	// TallyNodeCount and KeeperNodeCount are 1 if they are 0.
	TallyNodeCount, KeeperNodeCount            int
	RoundDuration, ReportGrace, PublishTimeout time.Duration
	// Measurement is the text of the measurement file; empty selects the default measurement.
	Measurement string
	// HasDaemons makes each relay declare one source. Otherwise the relays take only batches.
	HasDaemons bool
	// Proxied routes every connection between nodes through a proxy, which Node.SetLinkMode needs.
	Proxied bool
}

// Network is the output of `kalcount-testnet init` and the processes that run in it.
type Network struct {
	Binaries  Binaries
	Directory string
	// Tally and Keepers hold node 0 of each collector. Node.Siblings leads to the others.
	Tally   *Node
	Keepers []*Node
	Relays  []*Node

	addresses *AddressBlock
}

// NewNetwork writes a network on its own loopback subnet and starts nothing. When the test ends, its processes
// are killed and its directory is removed; the directory of a failed test is kept and logged.
func NewNetwork(t testing.TB, options Options) *Network {
	t.Helper()
	network := &Network{Binaries: GetBinaries(t)}
	directory := createTestDirectory(t)
	network.Directory = filepath.Join(directory, "net")
	network.addresses = ReserveAddresses(t)
	arguments := []string{
		"init", "--dir", network.Directory, "--base-port", strconv.Itoa(network.addresses.basePort),
		"--relays", strconv.Itoa(options.RelayCount), "--keepers", strconv.Itoa(options.KeeperCount),
		"--round-duration", options.RoundDuration.String(), "--report-grace", options.ReportGrace.String(),
		"--publish-timeout", options.PublishTimeout.String(),
		"--tally-nodes", strconv.Itoa(max(options.TallyNodeCount, 1)), "--keeper-nodes", strconv.Itoa(max(options.KeeperNodeCount, 1)),
	}
	if options.HasDaemons {
		arguments = append(arguments, "--source-mode", "continuous")
	}
	if options.Measurement != "" {
		path := filepath.Join(directory, "measurement.toml")
		if err := os.WriteFile(path, []byte(options.Measurement), 0o600); err != nil {
			t.Fatal(err)
		}
		arguments = append(arguments, "--measurement", path)
	}
	if output, err := exec.Command(network.Binaries.Testnet, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("kalcount-testnet init: %v\n%s", err, output)
	}
	if err := network.rewriteHosts(); err != nil {
		t.Fatal(err)
	}

	network.Tally = network.loadCollector(t, "tally", "tally", options.TallyNodeCount)
	for index := range options.KeeperCount {
		network.Keepers = append(network.Keepers, network.loadCollector(t, "keeper", fmt.Sprint("keeper-", index), options.KeeperNodeCount))
	}
	for index := range options.RelayCount {
		network.Relays = append(network.Relays, network.newNode("relay", fmt.Sprint("relay-", index)))
	}
	t.Cleanup(network.KillAll)
	if options.Proxied {
		if err := network.insertProxies(t); err != nil {
			t.Fatal(err)
		}
	}
	return network
}

func (n *Network) newNode(role, name string) *Node {
	return &Node{Role: role, Name: name, Directory: filepath.Join(n.Directory, name), binary: n.Binaries.Kalcount}
}

// loadCollector reads the addresses of a collector's nodes from their configurations, and returns node 0.
func (n *Network) loadCollector(t testing.TB, role, name string, nodeCount int) *Node {
	nodes := make([]*Node, max(nodeCount, 1))
	for index := range nodes {
		node := n.newNode(role, name)
		if index > 0 {
			node = n.newNode(role, fmt.Sprint(name, "-node-", index))
		}
		config, err := readTOML(node.GetConfigFile())
		if err != nil {
			t.Fatal(err)
		}
		node.URL = fmt.Sprint(urlPrefix, config["http_listen"])
		node.ListenAddress = fmt.Sprint(config["listen"])
		node.Siblings, nodes[index] = nodes, node
	}
	return nodes[0]
}

// GetNetworkFile returns the path of the file that pins the collectors.
func (n *Network) GetNetworkFile() string { return filepath.Join(n.Directory, "network.toml") }

// listCollectorEntries returns the tables of the tally and the keepers in a network file.
func listCollectorEntries(document map[string]any) (entries []map[string]any) {
	for _, entry := range append([]any{document["tally"]}, document["keeper"].([]any)...) {
		entries = append(entries, entry.(map[string]any))
	}
	return entries
}

// ListCollectors returns every node of the tally, and then of each keeper.
func (n *Network) ListCollectors() []*Node {
	nodes := slices.Clone(n.Tally.Siblings)
	for _, keeper := range n.Keepers {
		nodes = append(nodes, keeper.Siblings...)
	}
	return nodes
}

// ListNodes returns the collectors' nodes and then the relays.
func (n *Network) ListNodes() []*Node { return append(n.ListCollectors(), n.Relays...) }

// FindNode returns the node with the given name, or nil.
func (n *Network) FindNode(name string) *Node {
	nodes := n.ListNodes()
	if index := slices.IndexFunc(nodes, func(node *Node) bool { return node.Name == name }); index >= 0 {
		return nodes[index]
	}
	return nil
}

// StartAll starts every node.
func (n *Network) StartAll() error {
	var err error
	for _, node := range n.ListNodes() {
		err = errors.Join(err, node.Start())
	}
	return err
}

// KillAll kills and reaps every running node.
func (n *Network) KillAll() {
	for _, node := range n.ListNodes() {
		node.Kill()
	}
}
