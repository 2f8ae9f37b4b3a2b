package main

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/worker"
)

// runMainVariable makes the test binary run as the kalcount command.
const runMainVariable = "KALCOUNT_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	worker.RunAndExitIfRequested(worker.DrawNoiseSeed, keystore.ServeRoundKey)
	if os.Getenv(runMainVariable) != "" {
		main()
	} else {
		m.Run()
	}
}

// writeExpiredAndValidKeys creates two round key files in directory.
func writeExpiredAndValidKeys(t *testing.T, directory string) {
	assert.RequireNoError(t, os.MkdirAll(directory, 0o700))
	keys, err := keystore.OpenRoundKeys(directory)
	assert.RequireNoError(t, err)
	for _, start := range []int64{time.Now().Unix() - 7200, time.Now().Unix()} {
		_, err = keys.Create(node.KeyID{Times: protocol.Times{ID: protocol.RoundID(start), End: start + 2, Expiry: start + 3600}}, nil)
		assert.RequireNoError(t, err)
	}
	assert.RequireNoError(t, keys.Close())
}

func expectOnlyValidKey(t *testing.T, directory string) {
	t.Helper()
	if keys, err := keystore.ListKeyTimes(directory); err != nil || len(keys) != 1 || keys[0].Expiry < time.Now().Unix() {
		t.Errorf("the keys %v remain with the error %v, expected only the valid one", keys, err)
	}
}

func TestKeeperProcessErasesItsExpiredKeyAfterAFatalError(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	writeExpiredAndValidKeys(t, cfg.RoundKeyDirectory)
	// Reading a directory fails with EISDIR, which is fatal when the ledger opens.
	assert.RequireNoError(t, os.MkdirAll(filepath.Join(cfg.StateDirectory, ledger.MembershipsName), 0o700))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	t.Setenv(runMainVariable, "1")
	output, err := exec.CommandContext(ctx, os.Args[0], "keeper", "--config", cfg.Path).CombinedOutput()
	assert.ExpectError(t, err, "exit status 1")
	if !bytes.Contains(output, []byte("stopping after a fatal error")) {
		t.Errorf("the keeper has logged no fatal error:\n%s", output)
	}
	expectOnlyValidKey(t, cfg.RoundKeyDirectory)
}

func TestKeeperThatCannotRunErasesOnlyItsExpiredKeys(t *testing.T) {
	for name, test := range map[string]struct{ line, fatalError, expectedError string }{
		"unknown key":   {line: `loglevel = "debug"`, expectedError: "loglevel"},
		"invalid value": {line: "audit_retained_rounds = 3650", expectedError: "audit_retained_rounds"},
		"syntax error":  {line: `log_level = "debug`, expectedError: "config.toml"},
		"fatal error":   {fatalError: "input/output error", expectedError: "input/output error"},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := configtest.NewNode(t, config.Keeper, 1)
			// Without the network file, the keeper calls no collector.
			assert.RequireNoError(t, os.Remove(cfg.Network))
			configtest.WriteFile(t, cfg.Path, test.line+"\nround_key_directory = 'volume'\n"+configtest.ReadFile(t, cfg.Path))
			directory := filepath.Join(filepath.Dir(cfg.Path), "volume")
			writeExpiredAndValidKeys(t, directory)
			if test.fatalError != "" {
				t.Setenv("KALCOUNT_KEEPER_FATAL_ERROR", test.fatalError)
			}
			_, err := runCommandLine(t, "keeper --config "+cfg.Path, "")
			assert.ExpectError(t, err, test.expectedError)
			expectOnlyValidKey(t, directory)
		})
	}
}
