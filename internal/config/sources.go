package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kalvane/kalcount/internal/stream"
)

const maxSourceCount = 64

// ListSources returns the names of the daemons that feed a relay.
func (c *Config) ListSources() []string {
	if c.Sources != nil || c.SourceMode == BatchSourceMode {
		return c.Sources
	}
	names := make([]string, max(c.SourceCount, 1))
	for index := range names {
		names[index] = "daemon-" + strconv.Itoa(index+1)
	}
	return names
}

// checkSources returns an error that is a predicate of key.
func (c *Config) checkSources() (key string, err error) {
	switch {
	case c.EventTypes != nil && len(c.EventTypes) == 0:
		return "event_types", errors.New("is empty, expected each type of event that the relay's daemons and jobs report")
	case c.SourceCount < 0 || c.SourceCount > maxSourceCount:
		return "source_count", fmt.Errorf("is %d, expected 1 to %d", c.SourceCount, maxSourceCount)
	case len(c.Sources) > maxSourceCount:
		return "sources", fmt.Errorf("has %d names, expected at most %d", len(c.Sources), maxSourceCount)
	case c.Sources != nil && c.SourceCount > len(c.Sources):
		return "source_count", fmt.Errorf("is %d, but sources names %d daemons: name each, or remove source_count", c.SourceCount, len(c.Sources))
	}
	for index, name := range c.Sources {
		if !stream.IsSourceName(name) {
			return "sources", fmt.Errorf("has the name %.40q, expected 1 to 32 lowercase letters, digits and hyphens", name)
		}
		if slices.Contains(c.Sources[:index], name) {
			return "sources", fmt.Errorf("has the name %q twice", name)
		}
	}
	return "", nil
}

// GetRelayFilePath returns the path of a file that a relay keeps beside its configuration, so that it outlives the state
// directory. Several relays can share a directory, so any name of the configuration other than FileName is a prefix.
func (c *Config) GetRelayFilePath(name string) string {
	if filepath.Base(c.Path) != FileName {
		return c.Path + "." + name
	}
	return filepath.Join(filepath.Dir(c.Path), name)
}
