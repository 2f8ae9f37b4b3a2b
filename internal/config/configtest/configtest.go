// Package configtest writes the installed files of a small network for tests.
package configtest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
)

// RelayCount is the number of relays in the roster that NewNode writes.
const RelayCount = 12

// NewKey returns the key with the given number: 0 is the tally's, 1 and 2 the keepers', and 100+I that of relay I.
func NewKey(number int) identity.PrivateKey {
	return identity.NewPrivateKey([32]byte{byte(number), byte(number >> 8)})
}

// NewCollector returns a collector with the key of the given number, at a loopback address with port 0.
func NewCollector(name string, keyNumber int) network.Collector {
	return network.Collector{Name: name, Address: fmt.Sprintf("127.0.0.%d:0", keyNumber+1), PublicKey: NewKey(keyNumber).Public()}
}

// NewGenerations returns the network that NewNode installs.
func NewGenerations() network.Generations {
	return network.Generations{{Name: "test", Tally: NewCollector("tally", 0), Keepers: []network.Collector{NewCollector("keeper-a", 1), NewCollector("keeper-b", 2)}}}
}

// FormatRoster returns a roster file with relayCount relays of different operators.
func FormatRoster(relayCount int) string {
	lines := []string{"name,public_key,operator,roles"}
	for index := range relayCount {
		lines = append(lines, fmt.Sprintf("relay-%d,%s,operator-%[1]d,guard exit", index, NewKey(100+index).Public()))
	}
	return strings.Join(lines, "\n") + "\n"
}

// NewNode writes a node's files, in the default layout and with the default measurement, to a temporary directory.
func NewNode(t *testing.T, role config.Role, keyNumber int) *config.Config {
	t.Helper()
	path := filepath.Join(t.TempDir(), config.FileName)
	file := config.Config{Role: role}
	if role != config.Relay {
		file.Listen, file.HTTPListen = "127.0.0.1:0", "127.0.0.1:0"
	}
	assert.RequireNoError(t, installed.WriteConfig(path, &file))
	cfg, err := config.Load(path)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, installed.WriteKey(cfg.IdentityKey, NewKey(keyNumber)))
	assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, NewGenerations()))
	if role != config.Relay {
		WriteFile(t, cfg.Measurement, measurement.DefaultTOML)
		WriteFile(t, cfg.Roster, FormatRoster(RelayCount))
	}
	return cfg
}

// WriteFile writes text to path, creating its directory, and returns path.
func WriteFile(t *testing.T, path, text string) string {
	t.Helper()
	assert.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	assert.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// ReadFile returns the text of the file at path.
func ReadFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	assert.RequireNoError(t, err)
	return string(data)
}

// WriteMembership makes membership the only record in the membership file of cfg.
func WriteMembership(t *testing.T, cfg *config.Config, membership *network.Membership) {
	t.Helper()
	text, err := config.EncodeMemberships(network.Memberships{membership})
	assert.RequireNoError(t, err)
	WriteFile(t, cfg.Membership, string(text))
}
