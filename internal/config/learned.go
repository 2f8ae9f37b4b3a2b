package config

import (
	"github.com/kalvane/kalcount/internal/protocol"
)

// LearnedNetworkFileName is the file beside a relay's configuration that keeps what it has learned of the collectors.
const LearnedNetworkFileName = "learned-network"

func (c *Config) getLearnedNetworkPath() string {
	return c.GetRelayFilePath(LearnedNetworkFileName)
}

// ReadLearnedNetwork implements relay.NetworkBackup.
func (c *Config) ReadLearnedNetwork() (update protocol.NetworkUpdate, err error) {
	_, err = loadRecord(c.getLearnedNetworkPath(), &update)
	return update, err
}

// WriteLearnedNetwork implements relay.NetworkBackup.
func (c *Config) WriteLearnedNetwork(update protocol.NetworkUpdate) error {
	return ReplaceFiles(formatRecord(c.getLearnedNetworkPath(), update))
}
