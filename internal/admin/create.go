// Package admin implements the operator commands that create and change installed files.
package admin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/textfile"
)

// EntryFileName and RosterLineFileName hold a copy of what CreateCollector and CreateRelays return.
const (
	EntryFileName      = "entry.toml"
	RosterLineFileName = installed.RosterLineFileName
)

const (
	maxRelaysPerMachine = 1000
	defaultHTTPPort     = "7380"
	// bridgeRole is the role of a relay whose address is secret.
	bridgeRole = "bridge"
)

// RelayOptions describes the relays that CreateRelays sets up.
type RelayOptions struct {
	Directory, NetworkPath string
	// Name defaults to the last element of Directory.
	Name, Operator          string
	Roles                   roster.RoleSet
	EventSocketGroup, Proxy string
	// HasUniqueName appends the first digits of each relay's public key to its name.
	HasUniqueName bool
	// Count is the number of relays. If it exceeds 1, their directories and names get the suffixes -1, -2 and so on.
	Count int
}

// CreateRelays creates a directory with a key, a configuration and the network file for each relay, and returns
// the relays' roster lines. After an error, no directory has been created. It keeps those that the same options have
// created, so the command can be repeated.
func CreateRelays(options RelayOptions) (lines []byte, err error) {
	if options.Count < 1 || options.Count > maxRelaysPerMachine {
		return nil, fmt.Errorf("relay count is %d, expected 1 to %d", options.Count, maxRelaysPerMachine)
	}
	generations, err := config.LoadNetwork(options.NetworkPath)
	if err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if options.Count == 1 {
		return createRelayDirectories(options, directory, generations)
	}
	// Another command must not keep a directory that this one removes after an error.
	err = storage.WithDirectoryLock(filepath.Dir(directory), func() error {
		lines, err = createRelayDirectories(options, directory, generations)
		return err
	})
	return lines, err
}

func createRelayDirectories(options RelayOptions, directory string, generations network.Generations) (lines []byte, err error) {
	var undoSteps []func() error
	for number := 1; number <= options.Count; number++ {
		suffix := ""
		if options.Count > 1 {
			suffix = "-" + strconv.Itoa(number)
		}
		announce := func(key identity.PublicKey) ([]byte, error) {
			name := cmp.Or(options.Name, filepath.Base(directory)) + suffix
			if options.HasUniqueName {
				name = fmt.Sprintf("%s-%.8s", name, key)
			}
			return encodeRosterLine(roster.Relay{Name: name, PublicKey: key, Operator: options.Operator, Roles: options.Roles, Weight: 1})
		}
		template := nodeTemplate{
			cfg:         config.Config{Role: config.Relay, EventSocketGroup: options.EventSocketGroup, Proxy: options.Proxy},
			generations: generations, announcementName: RosterLineFileName, announce: announce, creationErr: checkBridgeProxy(options, generations),
		}
		undo := storage.PrepareUndo(directory + suffix)
		line, isNew, err := template.ensureNode(directory + suffix)
		if err != nil {
			for _, undoStep := range undoSteps {
				err = errors.Join(err, undoStep())
			}
			return nil, err
		}
		if isNew {
			undoSteps = append(undoSteps, undo)
		}
		lines = append(lines, line...)
	}
	return lines, nil
}

// checkBridgeProxy refuses a bridge that would reveal its address. A connection to a loopback address reveals none.
func checkBridgeProxy(options RelayOptions, generations network.Generations) error {
	if options.Proxy != "" || !options.Roles.Has(bridgeRole) {
		return nil
	}
	for _, generation := range generations {
		for _, address := range generation.Tally.ListAddresses() {
			if host, _, _ := net.SplitHostPort(address); !net.ParseIP(host).IsLoopback() {
				return fmt.Errorf("the role %s needs --proxy: without it, the first connection reveals this host's address to the tally at %s", bridgeRole, address)
			}
		}
	}
	return nil
}

func encodeRosterLine(relay roster.Relay) ([]byte, error) {
	text, err := encodeRoster(&roster.Roster{Relays: []roster.Relay{relay}})
	_, line, _ := bytes.Cut(text, []byte("\n"))
	return line, err
}

// Listeners holds the addresses on which a collector's node listens. Listen defaults to the port of the node's address on
// every interface, and HTTPListen to port 7380 of 127.0.0.1. With a loopback IP address, both default to that address only.
type Listeners struct{ Listen, HTTPListen, MetricsListen string }

// apply sets the listeners of the node that has the given valid address.
func (l Listeners) apply(cfg *config.Config, address string) {
	host, port, _ := net.SplitHostPort(address)
	if !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	cfg.Listen = cmp.Or(l.Listen, net.JoinHostPort(host, port))
	cfg.HTTPListen = cmp.Or(l.HTTPListen, net.JoinHostPort(cmp.Or(host, "127.0.0.1"), defaultHTTPPort))
	cfg.MetricsListen = l.MetricsListen
}

// CollectorOptions describes the collector that CreateCollector sets up.
type CollectorOptions struct {
	Role config.Role
	// Name defaults to the last element of Directory.
	Directory, Name string
	// Addresses is by slot. Directory gets the node of slot 0.
	Addresses []string
	Listeners
}

// CreateCollector creates a directory with a key and a configuration, and returns the collector's entry.
func CreateCollector(options CollectorOptions) (entry []byte, err error) {
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if count, maxCount := len(options.Addresses), options.Role.GetMaxNodeCount(); count == 0 || count > maxCount {
		return nil, fmt.Errorf("got %d addresses, but a %s has 1 to %d nodes", count, options.Role, maxCount)
	}
	collector := network.Collector{Name: cmp.Or(options.Name, filepath.Base(directory)), Address: options.Addresses[0], OtherAddresses: options.Addresses[1:]}
	if err := cmp.Or(config.ValidateCollector(collector), config.ValidateNewAddresses(options.Addresses...)); err != nil {
		return nil, err
	}
	if err := textfile.ValidateComposed(collector.Name); err != nil {
		return nil, fmt.Errorf("collector name %w", err)
	}
	cfg := config.Config{Role: options.Role}
	options.apply(&cfg, collector.Address)
	announce := func(key identity.PublicKey) ([]byte, error) {
		collector.PublicKey = key
		return config.Entry{Role: options.Role, Collector: collector}.Encode()
	}
	entry, _, err = nodeTemplate{cfg: cfg, announcementName: EntryFileName, announce: announce, entry: collector}.ensureNode(directory)
	return entry, err
}
