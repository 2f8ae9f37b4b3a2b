// Package layout writes the files of a network: keys, configurations, the network file, measurement and roster.
package layout

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/parallel"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// Names in a network directory. Each node has a directory with its name.
const (
	NetworkFile       = "network.toml"
	StateDirectory    = "state"
	RoundKeyDirectory = "round-keys"
	EventSocket       = "events.sock"

	measurementFile = "measurement.toml"
	rosterFile      = "roster.csv"
	keyFile         = "identity.key"
)

// writerCount is the number of node directories written at once. Each waits for several fsyncs.
const writerCount = 64

// Layout describes a network.
type Layout struct {
	workload.Topology
	Directory string
	BasePort  int
	// Hosts holds the address of each machine.
	Hosts       []string
	Measurement *measurement.Measurement
	// Relays holds the rows of the roster. Write derives their public keys.
	Relays []roster.Relay
	// IsBatchMode makes the relays declare no source, instead of one.
	IsBatchMode        bool
	MaxHeldConnections int
	// DeriveKey returns the seed of the identity key of a relay or collector. It returns the same seed for the same name.
	DeriveKey func(name string) [32]byte
}

// GetPath returns the path of a file in the directory of the named node.
func (l *Layout) GetPath(name, file string) string { return filepath.Join(l.Directory, name, file) }

// BuildGenerations returns the content of the network file.
func (l *Layout) BuildGenerations() network.Generations {
	collectors := make([]network.Collector, 1+l.KeeperCount)
	for _, node := range l.ListNodes() {
		collector := &collectors[node.Collector]
		address := l.formatAddress(node, l.findPortIndex(node), tlsPortOffset)
		if node.Index == 0 {
			*collector = network.Collector{Name: node.GetName(), Address: address, PublicKey: l.DeriveIdentity(node.GetName()).Public()}
		} else {
			collector.OtherAddresses = append(collector.OtherAddresses, address)
		}
	}
	return network.Generations{{Name: "testnet", Tally: collectors[0], Keepers: collectors[1:]}}
}

// Write creates the shared files, and the directories of the given collector nodes and relays. It refuses to replace
// a network, and a roster that could never publish.
func (l *Layout) Write(nodes []workload.Node, relayIndexes []int) error {
	generations := l.BuildGenerations()
	relays := &roster.Roster{Relays: slices.Clone(l.Relays)}
	parallel.ForRanges(len(relays.Relays), func(start, end int) {
		for index := start; index < end; index++ {
			relays.Relays[index].PublicKey = l.DeriveIdentity(relays.Relays[index].Name).Public()
		}
	})
	if err := errors.Join(generations.GetLatest().Validate(), relays.Validate(), l.Measurement.Validate()); err != nil {
		return err
	}
	if _, err := privacy.Calibrate(l.Measurement, relays); err != nil {
		return err
	}
	if err := l.writeSharedFiles(generations, relays); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(writerCount)
	for _, node := range nodes {
		group.Go(func() error { return l.writeCollector(node.GetName(), node, l.findPortIndex(node)) })
	}
	for _, index := range relayIndexes {
		group.Go(func() error { return l.WriteRelay(l.Relays[index].Name, index) })
	}
	return group.Wait()
}

// DeriveIdentity returns the identity key of the named relay or collector.
func (l *Layout) DeriveIdentity(name string) identity.PrivateKey {
	return identity.NewPrivateKey(l.DeriveKey(name))
}

func (l *Layout) writeSharedFiles(generations network.Generations, relays *roster.Roster) error {
	networkPath := filepath.Join(l.Directory, NetworkFile)
	if _, err := os.Lstat(networkPath); err == nil {
		return fmt.Errorf("%s already holds a network: remove it or choose another directory", l.Directory)
	}
	if err := os.MkdirAll(l.Directory, 0o755); err != nil {
		return err
	}
	for name, write := range map[string]func(io.Writer) error{measurementFile: l.Measurement.WriteTOML, rosterFile: relays.WriteCSV} {
		var text bytes.Buffer
		if err := write(&text); err != nil {
			return err
		}
		if err := storage.ReplaceFile(filepath.Join(l.Directory, name), text.Bytes()); err != nil {
			return err
		}
	}
	return installed.WriteNetwork(networkPath, generations)
}

// WriteTallyCopy creates the directory of a second copy of a tally node, with ports of its own.
func (l *Layout) WriteTallyCopy(directoryName string, node workload.Node) error {
	return l.writeCollector(directoryName, node, len(l.ListNodes())+node.Index)
}

func (l *Layout) writeCollector(directoryName string, node workload.Node, portIndex int) error {
	cfg := config.Config{
		Role: config.Keeper, NodeIndex: node.Index, Measurement: "../" + measurementFile, Roster: "../" + rosterFile,
		Listen: l.formatAddress(node, portIndex, tlsPortOffset), HTTPListen: l.formatAddress(node, portIndex, 0),
	}
	if node.GetRole() == workload.Tally {
		cfg.Role = config.Tally
		cfg.MaxHeldConnections = l.MaxHeldConnections
	}
	return l.writeNode(directoryName, node.GetCollectorName(), cfg)
}

// WriteRelay creates a directory for the relay with the given index.
func (l *Layout) WriteRelay(directoryName string, index int) error {
	name := l.Relays[index].Name
	cfg := config.Config{Role: config.Relay, EventSocket: EventSocket}
	if err := l.writeNode(directoryName, name, cfg); err != nil || l.IsBatchMode {
		return err
	}
	cfg.EventSocket = l.GetPath(directoryName, EventSocket)
	return installed.Open(&cfg).SyncRunFiles(l.DeriveIdentity(name).Public(), -1)
}

func (l *Layout) writeNode(directoryName, keyName string, cfg config.Config) error {
	cfg.IdentityKey, cfg.Network = keyFile, "../"+NetworkFile
	text, err := cfg.Encode()
	if err != nil {
		return err
	}
	if cfg.Role == config.Relay && l.IsBatchMode {
		// The documented line has double quotes, and Encode writes single ones.
		text = fmt.Appendf(text, "source_mode = %q\n", config.BatchSourceMode)
	}
	if err := os.Mkdir(l.GetPath(directoryName, ""), 0o755); err != nil {
		return err
	}
	if err := installed.WriteKey(l.GetPath(directoryName, keyFile), l.DeriveIdentity(keyName)); err != nil {
		return err
	}
	return storage.ReplaceFile(l.GetPath(directoryName, config.FileName), text)
}
