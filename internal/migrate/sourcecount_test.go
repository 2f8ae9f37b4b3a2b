package migrate

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/storage"
)

func TestRelaysInOneDirectoryKeepTheGreaterOfTheirOwnSourceCounts(t *testing.T) {
	const storedCount = 3
	directory := t.TempDir()
	var configs []*config.Config
	for index, name := range []string{config.FileName, "relay-1.toml", "relay-2.toml"} {
		cfg := &config.Config{Path: filepath.Join(directory, name), StateDirectory: t.TempDir()}
		paths := ListSourceCountPaths(cfg)
		configtest.WriteFile(t, paths[0], fmt.Sprintln(2*index+2))
		configtest.WriteFile(t, paths[1], string(storage.AppendRecord(nil, codec.Encode(storedCount))))
		configs = append(configs, cfg)
	}
	for index, expected := range []int{storedCount, 4, 6} {
		if count, err := ReadSourceCount(configs[index]); count != expected || err != nil {
			t.Errorf("ReadSourceCount for %s returned %d and %v, expected %d", configs[index].Path, count, err, expected)
		}
	}
}
