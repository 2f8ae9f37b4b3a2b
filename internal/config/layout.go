package config

import (
	"fmt"
	"path/filepath"

	"github.com/kalvane/kalcount/internal/storage"
)

// checkLayout keeps apart the directories that have different lifetimes: the state directory is copied and may
// be discarded, the round key directory is never copied, and installed files are in neither.
func (c *Config) checkLayout() (key string, err error) {
	paths := []struct{ key, path string }{
		{"round_key_directory", c.RoundKeyDirectory}, {"state_directory", c.StateDirectory},
		{"approved_directory", c.ApprovedDirectory}, {"identity_key", c.IdentityKey}, {"network", c.Network},
		{"measurement", c.Measurement}, {"roster", c.Roster}, {"membership", c.Membership},
	}
	for _, directory := range paths[:3] {
		for _, other := range paths {
			areBothSet := other.path != "" && directory.path != ""
			if other.key != directory.key && areBothSet && IsInside(other.path, directory.path) {
				return other.key, fmt.Errorf("%s must be outside %s %s", other.path, directory.key, directory.path)
			}
		}
	}
	return "", nil
}

// CheckOutputPath refuses a command's output file that would make the node's settings invalid.
func (c *Config) CheckOutputPath(path string) error {
	parent := filepath.Dir(path)
	if c.Role != Relay && IsInside(parent, c.ApprovedDirectory) && IsInside(c.ApprovedDirectory, parent) {
		return fmt.Errorf("%s is in approved_directory, where the node takes any other file for an invalid approval: choose another directory", path)
	}
	return nil
}

// IsInside reports whether the absolute path is directory or lies below it, after following symbolic links.
func IsInside(path, directory string) bool {
	relativePath, err := filepath.Rel(storage.ResolveLinks(directory), storage.ResolveLinks(path))
	return err == nil && filepath.IsLocal(relativePath)
}
