package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/migrate"
)

func TestResetSourcesDeletesTheRememberedNumber(t *testing.T) {
	t.Chdir(t.TempDir())
	configtest.WriteFile(t, "config.toml", "role = \"relay\"\nnetwork = \"network.toml\"\nsource_count = 2\n")
	path := filepath.Join("state", migrate.SourceCountName)
	assert.RequireNoError(t, os.Mkdir("state", 0o700))
	configtest.WriteFile(t, path, "3")
	// The second run finds no file.
	for range 2 {
		output, err := runCommandLine(t, "reset-sources --config config.toml", "")
		assert.RequireNoError(t, err)
		assert.ExpectText(t, output, "daemon-1, daemon-2")
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("Stat of %s returned %v, expected no file", path, err)
		}
	}
}

func TestResetSourcesRemovesBothRecords(t *testing.T) {
	t.Chdir(t.TempDir())
	configtest.WriteFile(t, "config.toml", "role = \"relay\"\nnetwork = \"network.toml\"\nsource_mode = \"batch\"\n")
	cfg, err := config.Load("config.toml")
	assert.RequireNoError(t, err)
	configtest.WriteFile(t, migrate.ListSourceCountPaths(cfg)[0], "2\n")
	if count, err := migrate.ReadSourceCount(cfg); count != 2 || err != nil {
		t.Fatalf("ReadSourceCount returned %d and %v, expected 2", count, err)
	}
	output, err := runCommandLine(t, "reset-sources --config config.toml", "")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, "need no daemon")
	if count, err := migrate.ReadSourceCount(cfg); count != 0 || err != nil {
		t.Errorf("after the reset ReadSourceCount returned %d and %v, expected 0", count, err)
	}
}
