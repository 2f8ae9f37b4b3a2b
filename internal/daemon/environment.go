package daemon

import (
	"fmt"
	"net/url"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/reload"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/system"
	"github.com/kalvane/kalcount/internal/transport"
)

// openEnvironment locks and migrates the state directory, and loads the installed files.
func (d *daemon) openEnvironment() error {
	key, err := config.LoadKey(d.config.IdentityKey)
	if err != nil {
		return err
	}
	if d.config.CheckpointInterval.Duration != 0 {
		d.logger.Warn("checkpoint_interval has no effect: remove it", "file", d.config.Path)
	}
	store, err := storage.Open(d.config.StateDirectory)
	if err != nil {
		return err
	}
	d.services.AddCloser(store.Close)
	store.OnCorruption = d.reportCorruption
	if err := installed.ClaimState(store, key.Public()); err != nil {
		return fmt.Errorf("state_directory %s: %w", d.config.StateDirectory, err)
	}
	if err := migrate.Run(d.config, store); err != nil {
		return fmt.Errorf("state_directory %s: %w", d.config.StateDirectory, err)
	}
	d.settings, err = reload.NewWatcher(d.config, key.Public(), d.logger, d.options.Settings)
	if err != nil {
		return err
	}
	newClient := transport.NewClient
	if d.config.Role == config.Relay {
		newClient = transport.NewRelayClient
	}
	dial := d.options.Dial
	if d.config.Proxy != "" {
		proxyURL, err := url.Parse(d.config.Proxy)
		if err != nil {
			return err
		}
		dial = transport.NewProxyDial(proxyURL)
	}
	client := newClient(key, dial)
	d.services.AddCloser(client.Close)
	d.runtime = system.NewRuntime(client, d.logger)
	d.environment = &node.Environment{
		Runtime: wrap[node.Runtime](d.options.WrapRuntime, d.runtime), Store: wrap[node.Store](d.options.WrapStore, store),
		Key: key, Logger: d.logger, GetSettings: d.settings.GetSettings,
		NodeIndex: d.config.NodeIndex, DrawNoiseSeed: d.options.DrawNoiseSeed, GetProgressAge: client.GetProgressAge,
		CloseIfSilent:       client.CloseIfSilent,
		AuditRetainedRounds: d.config.GetAuditRetainedRounds(),
	}
	return nil
}

func (d *daemon) reportCorruption(err error) {
	d.logger.Error("a log is corrupt, and the node continues from its intact part: check the disk", "error", err)
	d.corruptLogCount.Add(1)
}
