// Package config parses and encodes the files that an operator installs: a node's configuration, its identity key,
// the network file and the membership file. Package installed writes them.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/textfile"
)

// FileName is the name that set-up commands give to a configuration file.
const FileName = "config.toml"

// Role is the kind of a node.
type Role string

// The values of Role.
const (
	Relay  Role = "relay"
	Keeper Role = "keeper"
	Tally  Role = "tally"
)

// The values of Config.SourceMode.
const (
	ContinuousSourceMode = "continuous"
	BatchSourceMode      = "batch"
)

// Sets of roles.
var (
	AllRoles       = []Role{Relay, Keeper, Tally}
	CollectorRoles = []Role{Keeper, Tally}
)

// Config is a node's configuration file. In a value that Load returns, defaults are applied, paths are absolute,
// and the fields of other roles are empty. docs/configuration.md describes each key.
type Config struct {
	// Path is the file that Load read.
	Path string `toml:"-"`

	Role           Role       `toml:"role"`
	IdentityKey    string     `toml:"identity_key,omitempty"`
	Network        string     `toml:"network,omitempty"`
	StateDirectory string     `toml:"state_directory,omitempty"`
	LogLevel       slog.Level `toml:"log_level,omitempty"`
	// MetricsListen adds a listener for /metrics and /healthz alone. It is off by default because a relay
	// otherwise accepts no TCP connection; set it where Prometheus runs. See journal/relay-footprint.md.
	MetricsListen string `toml:"metrics_listen,omitempty"`

	Listen            string `toml:"listen,omitempty"`
	HTTPListen        string `toml:"http_listen,omitempty"`
	Measurement       string `toml:"measurement,omitempty"`
	Roster            string `toml:"roster,omitempty"`
	ApprovedDirectory string `toml:"approved_directory,omitempty"`
	RoundKeyDirectory string `toml:"round_key_directory,omitempty"`
	Membership        string `toml:"membership,omitempty"`
	// NodeIndex is the slot of this node among those of its collector.
	NodeIndex int `toml:"node_index,omitempty"`
	// MaxHeldConnections is peerserver.Options.MaxHeldConnections, or 0 for the default.
	MaxHeldConnections int `toml:"max_held_connections,omitempty"`
	// BlockedRelays lists the relays whose reports this node of the tally refuses. A running node reloads it.
	BlockedRelays []identity.PublicKey `toml:"blocked_relays,omitzero"`
	// AuditRetainedRounds is nil for the default. Read it through GetAuditRetainedRounds.
	AuditRetainedRounds *int `toml:"audit_retained_rounds,omitempty"`

	EventSocket string `toml:"event_socket,omitempty"`
	// EventSocketGroup is the name or ID of the group that may connect. It defaults to the process's group.
	EventSocketGroup string `toml:"event_socket_group,omitempty"`
	// Proxy is a URL of the form socks5://HOST:PORT. It hides the relay's address from the collectors, so a bridge needs
	// it. It is off by default because other relays are public. See journal/relay-proxy.md.
	Proxy string `toml:"proxy,omitempty"`
	// These keys declare the daemons that feed a relay: see ListSources.
	Sources     []string `toml:"sources,omitzero"`
	SourceMode  string   `toml:"source_mode,omitempty"`
	SourceCount int      `toml:"source_count,omitempty"`
	// EventTypes lists the types of event that the relay's daemons and jobs report.
	EventTypes []string `toml:"event_types,omitempty"`
	// CheckpointInterval has no effect. It is accepted so that a configuration of v0.1.0 loads.
	CheckpointInterval textfile.Duration `toml:"checkpoint_interval,omitempty"`

	// FollowRoster spares a collector's operator the daily approval of rosters. It is off by default because it lets
	// the holder of one key make bounded changes that no person has checked; set it where relays join and leave more
	// often than the operator can review. See journal/followed-rosters.md.
	FollowRoster *FollowRoster `toml:"follow_roster,omitempty"`
}

// stringKey describes a key of Config that has a string value.
type stringKey struct {
	name         string
	value        *string
	roles        []Role
	defaultValue string
	isOptional   bool
	resolve      func(value string) (string, error)
}

func (c *Config) listStringKeys() []stringKey {
	all, collectors := AllRoles, CollectorRoles
	return []stringKey{
		{"identity_key", &c.IdentityKey, all, "identity.key", false, c.resolvePath},
		{"network", &c.Network, all, "network.toml", false, c.resolvePath},
		{"state_directory", &c.StateDirectory, all, "state", false, c.resolvePath},
		{"metrics_listen", &c.MetricsListen, all, "", true, parseAddress},
		{"listen", &c.Listen, collectors, "", false, parseAddress},
		{"http_listen", &c.HTTPListen, collectors, "", false, parseAddress},
		{"measurement", &c.Measurement, collectors, "measurement.toml", false, c.resolvePath},
		{"roster", &c.Roster, collectors, "roster.csv", false, c.resolvePath},
		{"approved_directory", &c.ApprovedDirectory, collectors, "approved", false, c.resolvePath},
		{"membership", &c.Membership, collectors, MembershipFileName, false, c.resolvePath},
		{"round_key_directory", &c.RoundKeyDirectory, []Role{Keeper}, "round-keys", false, c.resolvePath},
		{"event_socket", &c.EventSocket, []Role{Relay}, "events.sock", false, c.resolvePath},
		{"source_mode", &c.SourceMode, []Role{Relay}, ContinuousSourceMode, false, parseSourceMode},
		{"proxy", &c.Proxy, []Role{Relay}, "", true, parseProxy},
		{"event_socket_group", &c.EventSocketGroup, []Role{Relay}, "", true, nil},
	}
}

// Load reads and validates a configuration file. It does not open the files that the configuration names.
func Load(path string) (*Config, error) {
	text, err := textfile.Read(path, textfile.MaxTOMLBytes)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse is Load for the text of the file at path.
func Parse(path string, text []byte) (*Config, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	c := &Config{Path: absolutePath}
	if err := textfile.ParseTOML(path, text, c); err != nil {
		return nil, err
	}
	key, err := "proxy", checkEmptyProxy(text)
	if err == nil {
		key, err = c.resolve()
	}
	if err != nil {
		// The header lets FindTOMLLine locate top-level keys; it shifts every line by one.
		if line := textfile.FindTOMLLine(append([]byte("[root]\n"), text...), "root", 0, key) - 1; line > 0 {
			path += ":" + strconv.Itoa(line)
		}
		return nil, fmt.Errorf("%s: %s %w", path, key, err)
	}
	return c, nil
}

// resolve applies defaults and makes paths absolute. An error is a predicate of the returned key.
func (c *Config) resolve() (key string, err error) {
	c.Role = Role(strings.ToLower(string(c.Role)))
	if !slices.Contains(AllRoles, c.Role) {
		return "role", fmt.Errorf("is %.40q, expected relay, keeper or tally", c.Role)
	}
	if key := c.findKeyOfOtherRole(); key != "" {
		return key, fmt.Errorf("does not apply to a %s", c.Role)
	}
	if count := c.GetAuditRetainedRounds(); count < 0 || count > maxAuditRetainedRounds {
		return "audit_retained_rounds", fmt.Errorf("is %d, expected 0 to %d", count, maxAuditRetainedRounds)
	}
	if c.NodeIndex < 0 || c.NodeIndex >= c.Role.GetMaxNodeCount() {
		return "node_index", fmt.Errorf("is %d, expected 0 to %d", c.NodeIndex, c.Role.GetMaxNodeCount()-1)
	}
	if key, err := c.checkSources(); err != nil {
		return key, err
	}
	if c.MaxHeldConnections < 0 {
		return "max_held_connections", fmt.Errorf("is %d, expected a positive number", c.MaxHeldConnections)
	}
	for _, key := range c.listStringKeys() {
		value := cmp.Or(*key.value, key.defaultValue)
		switch applies := slices.Contains(key.roles, c.Role); {
		case !applies && *key.value != "":
			err = fmt.Errorf("does not apply to a %s", c.Role)
		case applies && value == "" && !key.isOptional:
			err = errors.New("is missing")
		case applies && value != "" && key.resolve != nil:
			*key.value, err = key.resolve(value)
		}
		if err != nil {
			return key.name, err
		}
	}
	if c.FollowRoster != nil {
		if key, err := c.FollowRoster.resolve(); err != nil {
			return "follow_roster." + key, err
		}
	}
	return c.checkLayout()
}

// findKeyOfOtherRole returns a key that is set and does not apply to the role, or "". It omits those of listStringKeys.
func (c *Config) findKeyOfOtherRole() string {
	for _, key := range []struct {
		name           string
		isSet, applies bool
	}{
		{"checkpoint_interval", c.CheckpointInterval.Duration != 0, c.Role == Relay},
		{"max_held_connections", c.MaxHeldConnections != 0, c.Role == Tally},
		{"blocked_relays", len(c.BlockedRelays) > 0, c.Role == Tally},
		{"audit_retained_rounds", c.AuditRetainedRounds != nil, c.Role != Relay},
		{"node_index", c.NodeIndex != 0, c.Role != Relay},
		{"source_count", c.SourceCount != 0, c.Role == Relay},
		{"sources", c.Sources != nil, c.Role == Relay},
		{"event_types", c.EventTypes != nil, c.Role == Relay},
		{"follow_roster", c.FollowRoster != nil, c.Role != Relay},
	} {
		if key.isSet && !key.applies {
			return key.name
		}
	}
	return ""
}

func (c *Config) resolvePath(path string) (string, error) {
	if filepath.IsAbs(path) {
		return filepath.Clean(path), nil
	}
	return filepath.Join(filepath.Dir(c.Path), path), nil
}

func parseSourceMode(text string) (string, error) {
	if mode := strings.ToLower(text); mode == ContinuousSourceMode || mode == BatchSourceMode {
		return mode, nil
	}
	return "", fmt.Errorf("is %.40q, expected %s or %s", text, ContinuousSourceMode, BatchSourceMode)
}

func parseAddress(address string) (string, error) {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return "", fmt.Errorf(`is %.80q, expected HOST:PORT such as "192.0.2.1:7300"`, address)
	}
	return address, nil
}

// Encode returns the text of a file with the fields that are set. Paths are written as they are.
func (c *Config) Encode() ([]byte, error) { return toml.Marshal(c) }

// RequireRole returns an error unless the node has one of roles.
func (c *Config) RequireRole(roles ...Role) error {
	if slices.Contains(roles, c.Role) {
		return nil
	}
	return fmt.Errorf("%s: role is %q, but this command applies to %q", c.Path, c.Role, roles)
}

// GetStatusSocket returns the path of the socket on which a running node reports its status.
func (c *Config) GetStatusSocket() string { return filepath.Join(c.StateDirectory, "status.sock") }
