package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/storage"
)

// createRoundKey stores a key whose round starts offset after now, and expires an hour later.
func createRoundKey(t *testing.T, cfg *config.Config, offset time.Duration) {
	keys, err := keystore.OpenRoundKeys(cfg.RoundKeyDirectory)
	assert.RequireNoError(t, err)
	start := time.Now().Add(offset).Unix()
	_, err = keys.Create(node.KeyID{Times: protocol.Times{ID: protocol.RoundID(start), End: start + 60, Expiry: start + 3600}}, nil)
	assert.RequireNoError(t, errors.Join(err, keys.Close()))
}

func TestFailedStartErasesOnlyExpiredKeys(t *testing.T) {
	for name, causeFailure := range map[string]func(*testing.T, *config.Config){
		"port in use": func(t *testing.T, cfg *config.Config) {
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			assert.RequireNoError(t, err)
			t.Cleanup(func() { listener.Close() })
			cfg.HTTPListen = listener.Addr().String()
		},
		"no state directory": func(t *testing.T, cfg *config.Config) {
			assert.RequireNoError(t, errors.Join(os.RemoveAll(cfg.StateDirectory), os.Symlink("unmounted/state", cfg.StateDirectory)))
		},
		"new key directory cannot be created": func(t *testing.T, cfg *config.Config) {
			store, err := storage.Open(cfg.StateDirectory)
			assert.RequireNoError(t, err)
			keys, err := keystore.OpenRecordedRoundKeys(cfg.RoundKeyDirectory, filepath.Dir(cfg.Path), store, func(protocol.Times) bool { return false })
			assert.RequireNoError(t, err)
			cfg.RoundKeyDirectory = filepath.Join(t.TempDir(), "link")
			assert.RequireNoError(t, errors.Join(keys.Close(), store.Close(), os.Symlink("unmounted/keys", cfg.RoundKeyDirectory)))
		},
		"no identity key": func(t *testing.T, cfg *config.Config) { assert.RequireNoError(t, os.Remove(cfg.IdentityKey)) },
	} {
		t.Run(name, func(t *testing.T) {
			cfg := configtest.NewNode(t, config.Keeper, 1)
			createRoundKey(t, cfg, -2*time.Hour)
			createRoundKey(t, cfg, time.Hour)
			directory := cfg.RoundKeyDirectory
			causeFailure(t, cfg)
			err := Run(t.Context(), cfg, isolatedOptions)
			if paths, _ := filepath.Glob(filepath.Join(directory, "*.key")); err == nil || len(paths) != 1 {
				t.Errorf("Run returns %v and leaves the keys %q, expected an error and one key", err, paths)
			}
		})
	}
}

func TestFailedStartLogsItsErrorBeforeItWaits(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	options := isolatedOptions
	var output strings.Builder
	options.Logger = slog.New(slog.NewTextHandler(&output, nil))
	createRoundKey(t, cfg, -2*time.Hour)
	cfg.IdentityKey += ".missing"
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	assert.ExpectError(t, Run(ctx, cfg, options), ".missing")
	assert.ExpectText(t, output.String(), "cannot start", ".missing")
}

func TestKeeperDoesNotWaitForKeysThatAFailedStartHasErased(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	lagging := isolatedOptions
	lagging.WrapRuntime = func(runtime node.Runtime) node.Runtime { return laggingRuntime{runtime} }
	createRoundKey(t, cfg, -2*time.Hour)
	startNode(t, cfg, lagging)()
	failing := *cfg
	failing.IdentityKey += ".missing"
	assert.ExpectError(t, Run(t.Context(), &failing, isolatedOptions), ".missing")
	startNode(t, cfg, lagging)
	if report, err := status.Fetch(t.Context(), cfg); err != nil || strings.Contains(report.Headline, "waiting for its round keys") {
		t.Errorf("the report is %+v with error %v, expected a running keeper", report, err)
	}
}

// laggingRuntime has a wall clock that is a day behind.
type laggingRuntime struct{ node.Runtime }

func (r laggingRuntime) Now() time.Time { return r.Runtime.Now().Add(-24 * time.Hour) }

func TestFailedStartErasesNoKeyThatTheOtherCollectorsFindValid(t *testing.T) {
	tallyOptions := isolatedOptions
	addresses := make(chan string, 1)
	tallyOptions.WrapRuntime = func(runtime node.Runtime) node.Runtime { return laggingRuntime{runtime} }
	tallyOptions.WrapListener = func(listener net.Listener) net.Listener {
		addresses <- listener.Addr().String()
		return listener
	}
	startNode(t, configtest.NewNode(t, config.Tally, 0), tallyOptions)
	cfg := configtest.NewNode(t, config.Keeper, 1)
	options := isolatedOptions
	tallyAddress := <-addresses
	options.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, tallyAddress)
	}
	createRoundKey(t, cfg, -48*time.Hour)
	createRoundKey(t, cfg, -2*time.Hour)
	cfg.HTTPListen = tallyAddress
	err := Run(t.Context(), cfg, options)
	if paths, _ := filepath.Glob(filepath.Join(cfg.RoundKeyDirectory, "*.key")); err == nil || len(paths) != 1 {
		t.Errorf("Run returns %v and leaves the keys %q, expected an error and one key", err, paths)
	}

	// The key's deadline has passed by the raw clock.
	keys, err := keystore.ListKeyTimes(cfg.RoundKeyDirectory)
	assert.RequireNoError(t, err)
	store, err := storage.Open(cfg.StateDirectory)
	assert.RequireNoError(t, err)
	deadlines := node.KeyDeadlines{Deadlines: []node.KeyDeadline{{Round: keys[0].ID, Expiry: keys[0].Expiry}}}
	assert.RequireNoError(t, errors.Join(store.Write(node.KeyDeadlinesName, codec.Encode(deadlines)), store.Close()))
	err = Run(t.Context(), cfg, options)
	if keys, _ := keystore.ListKeyTimes(cfg.RoundKeyDirectory); err == nil || len(keys) != 0 {
		t.Errorf("Run returns %v and leaves %d keys, expected an error and none", err, len(keys))
	}
}

func TestKeeperWaitsForItsKeyVolume(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	createRoundKey(t, cfg, time.Hour)
	startNode(t, cfg, isolatedOptions)()
	volume := cfg.RoundKeyDirectory + ".detached"
	assert.RequireNoError(t, errors.Join(os.Rename(cfg.RoundKeyDirectory, volume), os.Mkdir(cfg.RoundKeyDirectory, 0o700)))
	isWaiting := func(report *status.Report) bool {
		return len(report.Problems) == 1 && strings.Contains(report.Problems[0].Action, "Mount their volume")
	}
	for _, mountsVolume := range []bool{false, true} {
		stop := startNode(t, cfg, isolatedOptions)
		waitForReport(t, cfg, isWaiting)
		if mountsVolume {
			paths, err := filepath.Glob(filepath.Join(volume, "*.key"))
			assert.RequireNoError(t, errors.Join(err, os.Rename(paths[0], filepath.Join(cfg.RoundKeyDirectory, filepath.Base(paths[0])))))
			waitForReport(t, cfg, func(report *status.Report) bool { return len(report.Rosters) > 0 })
		}
		stop()
	}
}

func TestPortInUseNamesTheSettingToChange(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	defer listener.Close()
	cfg := configtest.NewNode(t, config.Keeper, 1)
	cfg.HTTPListen = listener.Addr().String()
	assert.ExpectError(t, Run(t.Context(), cfg, isolatedOptions), "needs its own http_listen in config.toml")
}
