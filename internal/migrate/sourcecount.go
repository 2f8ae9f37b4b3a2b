package migrate

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
)

// SourceCountName names the two files in which releases up to v0.3.0 kept the most daemons that had fed a relay at once: a text
// beside the configuration, and a state file. They stay until the operator resets the sources.
const SourceCountName = "source-count"

// ListSourceCountPaths returns the paths of both files.
func ListSourceCountPaths(cfg *config.Config) []string {
	return []string{cfg.GetRelayFilePath(SourceCountName), filepath.Join(cfg.StateDirectory, SourceCountName)}
}

// ReadSourceCount returns the greater of both numbers, or 0 without either file.
func ReadSourceCount(cfg *config.Config) (int, error) {
	var storedCount int
	_, storedErr := loadFile(installed.Open(cfg).GetState(), SourceCountName, &storedCount)
	path := cfg.GetRelayFilePath(SourceCountName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return storedCount, storedErr
	} else if err := cmp.Or(storedErr, err); err != nil {
		return 0, err
	}
	count, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 16)
	if err != nil {
		return 0, fmt.Errorf("%s has %.40q, expected a number of daemons: correct it, or run kalcount reset-sources", path, text)
	}
	return max(int(count), storedCount), nil
}
