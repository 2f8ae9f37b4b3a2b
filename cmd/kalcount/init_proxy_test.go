package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
)

const initRelayLine = "init relay --dir node --network network.toml --operator alice --roles "

// enterDirectoryWithNetwork changes to a directory whose network.toml has the tally at tallyAddress.
func enterDirectoryWithNetwork(t *testing.T, tallyAddress string) {
	t.Chdir(t.TempDir())
	generations := configtest.NewGenerations()
	generations[0].Tally.Address = tallyAddress
	assert.RequireNoError(t, installed.WriteNetwork("network.toml", generations))
}

func TestRepeatedInitRefusesAProxyThatTheNodeLacks(t *testing.T) {
	for _, firstFlags := range []string{"", " --proxy socks5://user:secret@127.0.0.1:1"} {
		enterDirectoryWithNetwork(t, "127.0.0.1:7300")
		for range 2 {
			_, err := runCommandLine(t, initRelayLine+"guard"+firstFlags, "")
			assert.RequireNoError(t, err)
		}
		_, err := runCommandLine(t, initRelayLine+"guard --proxy socks5://user:secret@127.0.0.1:2", "")
		assert.RequireError(t, err, "proxy")
		if strings.Contains(err.Error(), "secret") {
			t.Errorf("the error %q has the password", err)
		}
	}
}

func TestInitRefusesAnEmptyProxy(t *testing.T) {
	enterDirectoryWithNetwork(t, "127.0.0.1:7300")
	_, err := runCommandLine(t, initRelayLine+"guard --proxy=", "")
	assert.ExpectError(t, err, "--proxy is empty")
}

func TestNewBridgeOfARemoteTallyNeedsAProxy(t *testing.T) {
	enterDirectoryWithNetwork(t, "tally.invalid:7300")
	_, err := runCommandLine(t, initRelayLine+"bridge", "")
	assert.ExpectError(t, err, "the role bridge needs --proxy")
	if !installed.IsMissing("node") {
		t.Error("the refused command has created the directory")
	}
	// The last command is that of a container whose configuration has the proxy.
	for _, flags := range []string{" --proxy socks5://127.0.0.1:9050/", " --proxy socks5://127.0.0.1:9050/", ""} {
		_, err = runCommandLine(t, initRelayLine+"bridge"+flags, "")
		assert.RequireNoError(t, err)
	}
}

func TestInitAcceptsARestoredNode(t *testing.T) {
	enterDirectoryWithNetwork(t, "127.0.0.1:7300")
	first, err := runCommandLine(t, initRelayLine+"guard", "")
	assert.RequireNoError(t, err)
	_, err = runCommandLine(t, "backup --config node/config.toml --output node.tar.gz", "")
	assert.RequireNoError(t, errors.Join(err, os.RemoveAll("node")))
	_, err = runCommandLine(t, "restore --dir node node.tar.gz", "")
	assert.RequireNoError(t, err)
	_, err = runCommandLine(t, initRelayLine+"exit", "")
	assert.ExpectError(t, err, "roster-line.csv is")
	// A backup of v0.4.0 lacks the file.
	assert.RequireNoError(t, os.Remove("node/roster-line.csv"))
	if repeated, err := runCommandLine(t, initRelayLine+"guard", ""); err != nil || repeated != first {
		t.Errorf("init printed %q, and after the restore %q; error %v", first, repeated, err)
	}
}

func TestInitMakesAConfigurationWithAPasswordPrivate(t *testing.T) {
	enterDirectoryWithNetwork(t, "127.0.0.1:7300")
	_, err := runCommandLine(t, initRelayLine+"bridge --proxy socks5://user:secret@127.0.0.1:1", "")
	info, statErr := os.Stat("node/config.toml")
	assert.RequireNoError(t, errors.Join(err, statErr))
	if info.Mode().Perm() != 0o600 {
		t.Errorf("config.toml has mode %04o, expected 0600", info.Mode().Perm())
	}
}

func TestInitWritesOnlyTheEntryOfARestoredCollector(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	generations := configtest.NewGenerations()
	generations[0].Keepers[0].Address = "a.invalid:7300"
	assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, generations))
	line := "init keeper --listen 127.0.0.1:0 --http-listen 127.0.0.1:0 --dir " + filepath.Dir(cfg.Path)
	for _, flags := range []string{" --name other --address a.invalid:7300", " --name keeper-a --address other.invalid:7300"} {
		_, err := runCommandLine(t, line+flags, "")
		assert.ExpectError(t, err, `it is "keeper-a" at ["a.invalid:7300"]`)
	}
	_, err := runCommandLine(t, line+" --name keeper-a --address a.invalid:7300", "")
	assert.RequireNoError(t, err)
}
