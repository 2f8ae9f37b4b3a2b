// Package layout writes the files of a network: keys, configurations, the network file, measurement and roster.
package layout

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/internal/textfile"
)

// Names in a network directory. Each node has a directory with its name.
const (
	TallyName         = "tally"
	NetworkFile       = "network.toml"
	StateDirectory    = "state"
	RoundKeyDirectory = "round-keys"
	EventSocket       = "events.sock"

	measurementFile = "measurement.toml"
	rosterFile      = "roster.csv"
	keyFile         = "identity.key"
)

// A network uses PortCount ports from its base port. Collector 0 is the tally and collector 1+I is keeper I.
const (
	PortCount = 100
	// CopyCollectorIndex selects the ports of a second tally.
	CopyCollectorIndex = 1 + network.MaxKeeperCount
	tlsPortOffset      = 50
)

// writerCount is the number of node directories written at once. Each waits for several fsyncs.
const writerCount = 64

// Layout describes a network.
type Layout struct {
	Directory string
	BasePort  int
	// CollectorHosts holds the host of the tally, followed by that of each keeper.
	CollectorHosts []string
	Measurement    *measurement.Measurement
	// Relays holds the rows of the roster. Write derives their public keys.
	Relays             []roster.Relay
	CheckpointInterval textfile.Duration
	MaxHeldConnections int
	// DeriveKey returns the seed of the identity key of a node. It returns the same seed for the same name.
	DeriveKey func(name string) [32]byte
}

// FormatCollectorName returns the name of the tally for index 0, and of keeper I for index 1+I.
func FormatCollectorName(index int) string {
	if index == 0 {
		return TallyName
	}
	return workload.FormatKeeperName(index - 1)
}

// GetPath returns the path of a file in the directory of the named node.
func (l *Layout) GetPath(name, file string) string { return filepath.Join(l.Directory, name, file) }

// GetHTTPAddress returns the address of a collector's public HTTP API.
func (l *Layout) GetHTTPAddress(index int) string { return l.formatAddress(index, 0) }

func (l *Layout) formatAddress(index, portOffset int) string {
	return net.JoinHostPort(l.CollectorHosts[index%CopyCollectorIndex], strconv.Itoa(l.BasePort+portOffset+index))
}

// Write creates the shared files, and the directories of the given collectors and relays. It refuses to replace a
// network, and a roster that could never publish.
func (l *Layout) Write(collectorIndexes, relayIndexes []int) (network.Chain, error) {
	generation := &network.Generation{Name: "testnet"}
	for index := range l.CollectorHosts {
		name := FormatCollectorName(index)
		collector := network.Collector{Name: name, Address: l.formatAddress(index, tlsPortOffset), PublicKey: l.deriveKey(name).Public()}
		if index == 0 {
			generation.Tally = collector
		} else {
			generation.Keepers = append(generation.Keepers, collector)
		}
	}
	relays := &roster.Roster{Relays: slices.Clone(l.Relays)}
	for index := range relays.Relays {
		relays.Relays[index].PublicKey = l.deriveKey(relays.Relays[index].Name).Public()
	}
	if err := errors.Join(generation.Validate(), relays.Validate(), l.Measurement.Validate()); err != nil {
		return nil, err
	}
	if _, err := privacy.Calibrate(l.Measurement, relays); err != nil {
		return nil, err
	}
	chain := network.Chain{generation}
	if err := l.writeSharedFiles(chain, relays); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(writerCount)
	for _, index := range collectorIndexes {
		group.Go(func() error { return l.WriteCollector(FormatCollectorName(index), index) })
	}
	for _, index := range relayIndexes {
		group.Go(func() error { return l.WriteRelay(l.Relays[index].Name, index) })
	}
	return chain, group.Wait()
}

func (l *Layout) deriveKey(name string) identity.PrivateKey {
	return identity.NewPrivateKey(l.DeriveKey(name))
}

func (l *Layout) writeSharedFiles(chain network.Chain, relays *roster.Roster) error {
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
		if err := config.ReplaceFile(filepath.Join(l.Directory, name), text.Bytes()); err != nil {
			return err
		}
	}
	return config.WriteNetwork(networkPath, chain)
}

// WriteCollector creates the directory of a collector, or with CopyCollectorIndex of a second tally.
func (l *Layout) WriteCollector(directoryName string, index int) error {
	cfg := config.Config{
		Role: config.Keeper, Listen: l.formatAddress(index, tlsPortOffset), HTTPListen: l.GetHTTPAddress(index),
		Measurement: "../" + measurementFile, Roster: "../" + rosterFile,
	}
	if index%CopyCollectorIndex == 0 {
		cfg.Role, cfg.MaxHeldConnections = config.Tally, l.MaxHeldConnections
	}
	return l.writeNode(directoryName, FormatCollectorName(index%CopyCollectorIndex), cfg)
}

// WriteRelay creates a directory for the relay with the given index.
func (l *Layout) WriteRelay(directoryName string, index int) error {
	return l.writeNode(directoryName, l.Relays[index].Name, config.Config{Role: config.Relay, EventSocket: EventSocket, CheckpointInterval: l.CheckpointInterval})
}

func (l *Layout) writeNode(directoryName, nodeName string, cfg config.Config) error {
	cfg.IdentityKey, cfg.Network = keyFile, "../"+NetworkFile
	if err := os.Mkdir(l.GetPath(directoryName, ""), 0o755); err != nil {
		return err
	}
	if err := config.WriteKey(l.GetPath(directoryName, keyFile), l.deriveKey(nodeName)); err != nil {
		return err
	}
	return cfg.Write(l.GetPath(directoryName, config.FileName))
}
