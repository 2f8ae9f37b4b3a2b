package config

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/kalvane/kalcount/internal/network"
)

// Endorsements cover addresses, so a network file with a new address lacks them. The tally keeps the endorsed form of
// each generation, for relays that still have an earlier file.

// GetEndorsedPath returns the file of those generations, which exists only once the network file has lacked one.
func (c *Config) GetEndorsedPath() string {
	return filepath.Join(c.ApprovedDirectory, ".endorsed-"+string(NetworkKind))
}

// loadEndorsedChain returns node.Settings.EndorsedChain for chain.
func (c *Config) loadEndorsedChain(chain network.Chain) (network.Chain, error) {
	endorsed, err := LoadNetwork(c.GetEndorsedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return chain.WithEndorsed(endorsed), err
}

// preserveEndorsements returns the files that a tally must write before it installs the network file with the given text.
func (c *Config) preserveEndorsements(text []byte) ([]File, error) {
	installed, err := LoadNetwork(c.Network)
	if c.Role != Tally || err != nil {
		return nil, nil
	}
	next, parseErr := ParseNetwork(c.Network, text)
	stored, err := c.loadEndorsedChain(installed)
	if err := errors.Join(parseErr, err); err != nil {
		return nil, err
	}
	endorsed := next.WithEndorsed(installed).WithEndorsed(stored)
	if slices.Equal(endorsed, next) {
		return nil, nil
	}
	endorsedText, err := EncodeNetwork(endorsed)
	return []File{{c.GetEndorsedPath(), endorsedText, true}}, err
}
