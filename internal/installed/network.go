package installed

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/succession"
)

// GetNetworkRecordPath returns the path of the succession.Record.
func (d Directory) GetNetworkRecordPath() string {
	return filepath.Join(d.config.ApprovedDirectory, ".succession")
}

// LoadNetwork implements control.Files. A corrupt record counts as missing: the node copies it again, and without it
// endorses nothing.
func (d Directory) LoadNetwork() (files control.NetworkFiles, err error) {
	if d.config.Role != config.Relay {
		if err := LoadIntactRecord(d.GetNetworkRecordPath(), &files.Record); err != nil {
			return files, err
		}
	}
	if files.Generations, err = config.LoadNetwork(d.config.Network); errors.Is(err, fs.ErrNotExist) {
		return files, nil
	}
	return files, err
}

// IsStillInstalled is node.Settings.IsStillInstalled. A withdrawal leaves a valid file, so an invalid one withdraws nothing.
func (d Directory) IsStillInstalled(digest codec.Digest) bool {
	generations, err := config.LoadNetwork(d.config.Network)
	return err != nil || slices.ContainsFunc(generations, func(generation *network.Generation) bool { return generation.ComputeDigest() == digest })
}

// SaveGenerations implements control.Files.
func (d Directory) SaveGenerations(generations network.Generations) error {
	text, err := config.EncodeNetwork(generations)
	if err != nil {
		return err
	}
	return storage.ReplaceFiles(storage.File{Path: d.config.Network, Data: text, IsInstalled: true})
}

// SaveNetworkRecord implements control.Files.
func (d Directory) SaveNetworkRecord(record succession.Record) error {
	return storage.ReplaceFiles(formatRecord(d.GetNetworkRecordPath(), record))
}

// LoadMemberships implements control.Files.
func (d Directory) LoadMemberships() (network.Memberships, error) {
	return config.LoadMemberships(d.config.Membership)
}

// SaveMemberships implements control.Files.
func (d Directory) SaveMemberships(memberships network.Memberships) error {
	if len(memberships) == 0 {
		return nil
	}
	text, err := config.EncodeMemberships(memberships)
	if err != nil {
		return err
	}
	return storage.ReplaceFiles(storage.File{Path: d.config.Membership, Data: text, IsInstalled: true})
}

// LearnedNetworkFileName is the file beside a relay's configuration that keeps what it has learned of the collectors.
const LearnedNetworkFileName = "learned-network"

// ReadLearnedNetwork implements relay.NetworkBackup. A corrupt file counts as missing.
func (d Directory) ReadLearnedNetwork() (update protocol.NetworkUpdate, err error) {
	err = LoadIntactRecord(d.config.GetRelayFilePath(LearnedNetworkFileName), &update)
	return update, err
}

// WriteLearnedNetwork implements relay.NetworkBackup.
func (d Directory) WriteLearnedNetwork(update protocol.NetworkUpdate) error {
	return storage.ReplaceFiles(formatRecord(d.config.GetRelayFilePath(LearnedNetworkFileName), update))
}
