package config_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/textfile"
)

const keeperText = "role = 'keeper'\nlisten = ':7300'\nhttp_listen = '[::1]:7380'\n"

func TestConfigRoundTripsWithPathsRelativeToTheFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "relay", "config.toml")
	configtest.WriteFile(t, path, "")
	interval := textfile.Duration{Duration: time.Minute}
	file := config.Config{Role: config.Relay, Network: "../network.toml", LogLevel: slog.LevelWarn, CheckpointInterval: interval}
	assert.RequireNoError(t, installed.WriteConfig(path, &file))
	actual, err := config.Load(path)
	assert.RequireNoError(t, err)
	expected := config.Config{
		Path: path, Role: config.Relay, Network: directory + "/network.toml", IdentityKey: directory + "/relay/identity.key",
		StateDirectory: directory + "/relay/state", EventSocket: directory + "/relay/events.sock", LogLevel: slog.LevelWarn, CheckpointInterval: interval,
		SourceMode: config.ContinuousSourceMode,
	}
	if !reflect.DeepEqual(*actual, expected) {
		t.Errorf("config is %+v, expected %+v", *actual, expected)
	}
	assert.ExpectError(t, actual.RequireRole(config.Keeper), `role is "relay"`)
}

func TestConfigReadsOrdinarySpellingsAlike(t *testing.T) {
	expected, err := config.Parse("config.toml", []byte(keeperText))
	assert.RequireNoError(t, err)
	actual, err := config.Parse("config.toml", []byte("\uFEFF\r\nrole = \"Keeper\"\r\n\r\nhttp_listen='[::1]:7380'\r\nlisten=':7300'\r\nstate_directory='./state/'"))
	assert.RequireNoError(t, err)
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("config is %+v, expected %+v", *actual, *expected)
	}
}

func TestConfigRefusesBadAndUnsafeFiles(t *testing.T) {
	directory := t.TempDir()
	assert.RequireNoError(t, os.Mkdir(directory+"/state", 0o700))
	assert.RequireNoError(t, os.Symlink("state", directory+"/link"))
	for text, expected := range map[string]string{
		"":                                 `config.toml: role is ""`,
		"role = 'tally'":                   "config.toml: listen is missing",
		"role = 'tally'\nlisten = '7300'":  "config.toml:2: listen is \"7300\", expected HOST:PORT",
		"role = 'relay'\nroster = 'a.csv'": "config.toml:2: roster does not apply to a relay",
		"role = 'relay'\ncheckpoint_interval = 5":     "config.toml:2:",
		"role = 'relay'\nlog_level = 'loud'":          "config.toml:2:",
		keeperText + "checkpoint_interval = '1m'":     "config.toml:4: checkpoint_interval does not apply",
		"role = 'relay'\nproxy = 'localhost:9050'":    "config.toml:2: proxy is invalid",
		"role = 'relay'\nproxy = 'http://[::1]:80'":   "expected socks5://HOST:PORT",
		"role = 'relay'\nproxy = 'socks5://[::1]'":    "expected socks5://HOST:PORT",
		keeperText + "proxy = 'socks5://[::1]:9050'":  "proxy does not apply",
		keeperText + "state_dir = 'a'":                `config.toml:4: unknown key "state_dir"`,
		keeperText + "round_key_directory = 'state'":  "must be outside round_key_directory",
		keeperText + "round_key_directory = 'link/a'": "config.toml:4: round_key_directory " + directory + "/link/a must be outside state_directory",
		keeperText + "identity_key = 'state/a.key'":   "config.toml:4: identity_key " + directory + "/state/a.key must be outside state_directory",
		keeperText + "roster = 'round-keys/a.csv'":    "must be outside round_key_directory",
		keeperText + "state_directory = '.'":          "must be outside state_directory",
	} {
		_, err := config.Parse(directory+"/config.toml", []byte(text))
		assert.ExpectError(t, err, expected)
	}
}

func TestKeyFileIsPrivateAndNeverReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "identity.key")
	key, err := installed.GenerateKey(path)
	assert.RequireNoError(t, err)
	_, err = installed.GenerateKey(path)
	assert.ExpectError(t, err, "file exists")
	loaded, err := config.LoadKey(path)
	assert.RequireNoError(t, err)
	info, err := os.Stat(path)
	assert.RequireNoError(t, err)
	if loaded.Public() != key.Public() || info.Mode() != 0o600 {
		t.Errorf("loaded %v with mode %v, expected %v with mode 0600", loaded, info.Mode(), key)
	}

	_, err = config.LoadKey(configtest.WriteFile(t, path, key.Public().String()))
	assert.ExpectError(t, err, "is not an Ed25519 private key")
	assert.RequireNoError(t, os.Chmod(path, 0o644))
	_, err = config.LoadKey(path)
	assert.ExpectError(t, err, "chmod 600")
}
