package config_test

import (
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
)

func TestRelaysInOneDirectoryKeepTheirOwnSourceCounts(t *testing.T) {
	directory := t.TempDir()
	names := []string{config.FileName, "relay-1.toml", "relay-2.toml"}
	for index, name := range names {
		assert.RequireNoError(t, (&config.Config{Path: filepath.Join(directory, name)}).WriteSourceCount(index+2))
	}
	for index, name := range names {
		if count, err := (&config.Config{Path: filepath.Join(directory, name)}).ReadSourceCount(); count != index+2 || err != nil {
			t.Errorf("ReadSourceCount for %s returned %d and %v, expected %d", name, count, err, index+2)
		}
	}
}
