package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/keystore"
)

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
			for _, start := range []int64{time.Now().Unix() - 7200, time.Now().Unix()} {
				configtest.WriteFile(t, filepath.Join(directory, fmt.Sprintf("%d-%d-%d.key", start, start+2, start+3600)), "secret")
			}
			if test.fatalError != "" {
				t.Setenv("KALCOUNT_KEEPER_FATAL_ERROR", test.fatalError)
			}
			_, err := runCommandLine(t, "keeper --config "+cfg.Path, "")
			assert.ExpectError(t, err, test.expectedError)
			if keys, err := keystore.ListKeyTimes(directory); err != nil || len(keys) != 1 || keys[0].Expiry < time.Now().Unix() {
				t.Errorf("the keys %v remain with the error %v, expected only the valid one", keys, err)
			}
		})
	}
}
