package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// GetRelayFilePath returns the path of a file that a relay keeps beside its configuration, so that it outlives the state
// directory. Several relays can share a directory, so any name of the configuration other than FileName is a prefix.
func (c *Config) GetRelayFilePath(name string) string {
	if filepath.Base(c.Path) != FileName {
		return c.Path + "." + name
	}
	return filepath.Join(filepath.Dir(c.Path), name)
}

// GetSourceCountPath returns the file with the most daemons that have fed a relay at once.
func (c *Config) GetSourceCountPath() string { return c.GetRelayFilePath("source-count") }

// ReadSourceCount implements relay.SourceCountBackup.
func (c *Config) ReadSourceCount() (int, error) {
	text, err := os.ReadFile(c.GetSourceCountPath())
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	count, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 16)
	if err != nil {
		return 0, fmt.Errorf("%s has %.40q, expected a number of daemons: correct it, or run kalcount reset-sources", c.GetSourceCountPath(), text)
	}
	return int(count), nil
}

// WriteSourceCount implements relay.SourceCountBackup.
func (c *Config) WriteSourceCount(count int) error {
	if err := ReplaceFile(c.GetSourceCountPath(), fmt.Appendf(nil, "%d\n", count)); err != nil {
		return fmt.Errorf("%w (the file is not needed if config.toml has source_mode = \"continuous\" and source_count = %d)", err, count)
	}
	return nil
}
