package config

import (
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/textfile"
)

// Entry is a collector's part of a network file. Its operator sends it to whoever assembles that file.
type Entry struct {
	Role Role
	network.Collector
}

type entryFile struct {
	Tally   *collectorTable  `toml:"tally,omitempty"`
	Keepers []collectorTable `toml:"keeper,omitempty"`
}

// Encode returns the entry as it appears in a network file.
func (e Entry) Encode() ([]byte, error) {
	table := newCollectorTable(e.Collector)
	if e.Role == Tally {
		return toml.Marshal(entryFile{Tally: &table})
	}
	return toml.Marshal(entryFile{Keepers: []collectorTable{table}})
}

// LoadEntries reads files that hold one or more entries each.
func LoadEntries(paths []string) (entries []Entry, err error) {
	for _, path := range paths {
		var file entryFile
		if err := textfile.DecodeTOML(path, &file); err != nil {
			return nil, err
		}
		if file.Tally != nil {
			entries = append(entries, Entry{Tally, file.Tally.buildCollector()})
		} else if len(file.Keepers) == 0 {
			return nil, fmt.Errorf("%s: file has no [tally] or [[keeper]] table", path)
		}
		for _, keeper := range file.Keepers {
			entries = append(entries, Entry{Keeper, keeper.buildCollector()})
		}
	}
	return entries, nil
}
