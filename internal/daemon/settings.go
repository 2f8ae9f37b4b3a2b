package daemon

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A relay polls less often: its only file changes a few times a year, and each poll wakes an idle process.
const (
	collectorPollInterval = 250 * time.Millisecond
	relayPollInterval     = 5 * time.Second
)

// settingsWatcher holds the latest valid settings. Only one goroutine calls poll.
type settingsWatcher struct {
	config *config.Config
	key    identity.PublicKey
	logger *slog.Logger
	// getChain returns the chain in force. A collector's ledger can refuse that of current.
	getChain func() network.Chain

	current atomic.Pointer[node.Settings]
	problem atomic.Pointer[node.Problem]
	// shared describes the files in current to the collector's other nodes.
	shared atomic.Pointer[protocol.SettingsResponse]

	// polledFingerprint describes the files at the latest poll, and loadedFingerprint those in current.
	polledFingerprint, loadedFingerprint string
	// After a failed load, unchanged files are read again at retryTime, in case the error was transient.
	retryTime time.Time
}

// newSettingsWatcher loads the settings, unless preloaded holds the present content of the files.
func newSettingsWatcher(cfg *config.Config, key identity.PublicKey, logger *slog.Logger, preloaded *node.Settings) (_ *settingsWatcher, err error) {
	fingerprint := cfg.FingerprintSettings()
	w := &settingsWatcher{config: cfg, key: key, logger: logger, polledFingerprint: fingerprint, loadedFingerprint: fingerprint}
	w.getChain = func() network.Chain { return w.current.Load().Chain }
	revisions, err := loadRevisions(cfg)
	if err != nil {
		return nil, err
	}
	settings := preloaded
	if settings == nil {
		settings, err = cfg.LoadSettings()
		if err != nil {
			return nil, err
		}
	}
	w.current.Store(settings)
	w.shared.Store(describeSharedFiles(settings, revisions))
	return w, cfg.CheckSettings(settings, key)
}

// run polls until ctx ends, and calls onChange after each reload.
func (w *settingsWatcher) run(ctx context.Context, onChange func()) {
	interval := collectorPollInterval
	if w.config.Role == config.Relay {
		interval = relayPollInterval
	}
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-time.After(interval):
			if w.poll(now) {
				onChange()
			}
		}
	}
}

// poll reloads changed files and reports whether it did. It loads only files that are the same at two successive
// polls and after loading, because the first half of a roster is a valid roster.
func (w *settingsWatcher) poll(now time.Time) bool {
	fingerprint := w.config.FingerprintSettings()
	if fingerprint != w.polledFingerprint {
		w.polledFingerprint, w.retryTime = fingerprint, time.Time{}
		return false
	}
	if fingerprint == w.loadedFingerprint && w.problem.Load() == nil || now.Before(w.retryTime) {
		return false
	}
	revisions, revisionErr := loadRevisions(w.config)
	settings, err := w.loadChecked(now)
	if w.config.FingerprintSettings() != fingerprint {
		return false
	}
	if err := cmp.Or(err, revisionErr); err != nil {
		w.logger.Error("keeping the previous settings", "error", err)
		w.retryTime = now.Add(time.Minute)
		w.problem.Store(&node.Problem{
			Kind: node.SettingsInvalid, Description: "the node keeps its previous settings: " + err.Error(),
			Action: "correct or restore the file before the next restart; the node reloads it by itself",
		})
		return false
	}
	w.loadedFingerprint = fingerprint
	w.current.Store(settings)
	w.shared.Store(describeSharedFiles(settings, revisions))
	w.problem.Store(nil)
	w.logger.Info("reloaded settings", "generations", len(settings.Chain), "measurements", len(settings.Measurements), "rosters", len(settings.Rosters))
	return true
}

func (w *settingsWatcher) loadChecked(now time.Time) (*node.Settings, error) {
	settings, err := w.config.LoadSettings()
	if err != nil {
		return nil, err
	}
	if err := config.CheckHistory(w.getChain(), settings.Chain, now); err != nil {
		return nil, fmt.Errorf("%s: %w", w.config.Network, err)
	}
	return settings, w.config.CheckSettings(settings, w.key)
}
