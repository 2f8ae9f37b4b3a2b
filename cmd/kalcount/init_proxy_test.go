package main

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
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
	if repeated, err := runCommandLine(t, initRelayLine+"guard", ""); err != nil || repeated != first {
		t.Errorf("init printed %q, and after the restore %q; error %v", first, repeated, err)
	}
}
