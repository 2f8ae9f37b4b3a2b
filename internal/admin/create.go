// Package admin implements the operator commands that create and change installed files.
package admin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/textfile"
)

// EntryFileName and RosterLineFileName hold a copy of what CreateCollector and CreateRelays return.
const (
	EntryFileName      = "entry.toml"
	RosterLineFileName = "roster-line.csv"
)

const (
	maxRelaysPerMachine = 1000
	defaultHTTPPort     = "7380"
)

// RelayOptions describes the relays that CreateRelays sets up.
type RelayOptions struct {
	Directory, NetworkPath string
	// Name defaults to the last element of Directory.
	Name, Operator   string
	Roles            roster.Role
	EventSocketGroup string
	// Count is the number of relays. If it exceeds 1, their directories and names get the suffixes -1, -2 and so on.
	Count int
}

// CreateRelays creates a directory with a key, a configuration and the network file for each relay, and returns
// the relays' roster lines. After an error, no directory has been created. While the last directory is missing, it keeps
// the earlier ones that the same options have created, so that an interrupted command can be repeated.
func CreateRelays(options RelayOptions) (lines []byte, err error) {
	if options.Count < 1 || options.Count > maxRelaysPerMachine {
		return nil, fmt.Errorf("relay count is %d, expected 1 to %d", options.Count, maxRelaysPerMachine)
	}
	chain, err := config.LoadNetwork(options.NetworkPath)
	if err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if options.Count == 1 {
		return createRelayDirectories(options, directory, chain)
	}
	// Another command must not keep a directory that this one removes after an error.
	err = storage.WithDirectoryLock(filepath.Dir(directory), func() error {
		lines, err = createRelayDirectories(options, directory, chain)
		return err
	})
	return lines, err
}

func createRelayDirectories(options RelayOptions, directory string, chain network.Chain) (lines []byte, err error) {
	var created []string
	isIncomplete := options.Count > 1 && isMissing(directory+"-"+strconv.Itoa(options.Count))
	for number := 1; number <= options.Count; number++ {
		suffix := ""
		if options.Count > 1 {
			suffix = "-" + strconv.Itoa(number)
		}
		relay := roster.Relay{Name: cmp.Or(options.Name, filepath.Base(directory)) + suffix, Operator: options.Operator, Roles: options.Roles, Weight: 1}
		cfg := config.Config{Role: config.Relay, EventSocketGroup: options.EventSocketGroup}
		announce := func(key identity.PublicKey) ([]byte, error) {
			relay.PublicKey = key
			return encodeRosterLine(relay)
		}
		if line := findCreatedRelay(directory+suffix, cfg, chain, announce); line != nil && isIncomplete {
			lines = append(lines, line...)
			continue
		}
		line, err := createNode(directory+suffix, cfg, chain, RosterLineFileName, announce)
		if err != nil {
			for _, path := range created {
				err = errors.Join(err, os.RemoveAll(path))
			}
			return nil, err
		}
		created, lines = append(created, directory+suffix), append(lines, line...)
	}
	return lines, nil
}

// findCreatedRelay returns the roster line of the relay in directory, or nil unless createNode with the same arguments has
// created it and it has never run.
func findCreatedRelay(directory string, expected config.Config, chain network.Chain, announce func(identity.PublicKey) ([]byte, error)) []byte {
	cfg, err := config.Load(filepath.Join(directory, config.FileName))
	if err != nil || cfg.Role != expected.Role || cfg.EventSocketGroup != expected.EventSocketGroup || !isMissing(cfg.StateDirectory) {
		return nil
	}
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	installed, networkErr := config.LoadNetwork(cfg.Network)
	storedLine, lineErr := os.ReadFile(filepath.Join(directory, RosterLineFileName))
	if cmp.Or(keyErr, networkErr, lineErr) != nil || codec.HashValue(installed) != codec.HashValue(chain) {
		return nil
	}
	if line, err := announce(key.Public()); err != nil || !bytes.Equal(line, storedLine) {
		return nil
	}
	return storedLine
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
	return createNode(directory, cfg, nil, EntryFileName, func(key identity.PublicKey) ([]byte, error) {
		collector.PublicKey = key
		return config.Entry{Role: options.Role, Collector: collector}.Encode()
	})
}

// createNode creates a node's directory in the default layout, and returns and stores the text that announces
// its public key. chain is nil if the network file comes later.
func createNode(directory string, cfg config.Config, chain network.Chain, announcementName string, announce func(identity.PublicKey) ([]byte, error)) (announcement []byte, err error) {
	err = storage.CreateDirectory(directory, func(directory string) error {
		path := filepath.Join(directory, config.FileName)
		if err := cfg.Write(path); err != nil {
			return err
		}
		loaded, err := config.Load(path)
		if err != nil {
			return err
		}
		key, err := config.GenerateKey(loaded.IdentityKey)
		if err != nil {
			return err
		}
		announcement, err = announce(key.Public())
		if err != nil {
			return err
		}
		if cfg.Role == config.Relay {
			if err := loaded.SyncRunFiles(key.Public(), -1); err != nil {
				return err
			}
		}
		if chain != nil {
			if err := config.WriteNetwork(loaded.Network, chain); err != nil {
				return err
			}
		}
		return storage.CreateFile(filepath.Join(directory, announcementName), announcement, 0o644)
	})
	return announcement, err
}

// isMissing reports whether no file exists at path.
func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
