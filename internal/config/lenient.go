package config

import (
	"bytes"
	"cmp"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/textfile"
)

// LoadKeeperPaths returns the paths and node_index of a keeper whose file Load may refuse. It decodes each line by itself,
// and uses the default of a setting whose line is invalid. The result serves only to erase expired round keys.
func LoadKeeperPaths(path string) *Config {
	c := new(Config)
	data, _ := textfile.Read(path, textfile.MaxTOMLBytes)
	text, _ := textfile.DecodeText(path, data)
	for line := range bytes.Lines(text) {
		_ = toml.Unmarshal(line, c)
	}
	absolutePath, _ := filepath.Abs(path)
	c.Path = cmp.Or(absolutePath, path)
	c.Role = Keeper
	paths := []*string{&c.IdentityKey, &c.Network, &c.StateDirectory, &c.Membership, &c.RoundKeyDirectory}
	for _, key := range c.listStringKeys() {
		if slices.Contains(paths, key.value) {
			*key.value, _ = c.resolvePath(cmp.Or(*key.value, key.defaultValue))
		}
	}
	return c
}
