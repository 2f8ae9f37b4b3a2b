package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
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
	// ledger is nil on a relay. It can refuse the chain of current.
	ledger *ledger.Ledger
	// recordedDigests holds the file in use that Config.RecordUsage was last given, and restoredDigests the one at the start.
	recordedDigests, restoredDigests map[config.Kind]codec.Digest
	// usageRetryTime is when a failed Config.RecordUsage is repeated.
	usageRetryTime time.Time

	current atomic.Pointer[node.Settings]
	problem atomic.Pointer[node.Problem]
	// shared describes the files in current to the collector's other nodes.
	shared atomic.Pointer[sharedFiles]

	// polledFingerprint describes the files at the latest poll, and loadedFingerprint those in current.
	polledFingerprint, loadedFingerprint string
	// After a failed load, unchanged files are read again at retryTime, in case the error was transient.
	retryTime time.Time
}

// newSettingsWatcher loads the settings, unless preloaded holds the present content of the files.
func newSettingsWatcher(cfg *config.Config, key identity.PublicKey, logger *slog.Logger, preloaded *node.Settings) (_ *settingsWatcher, err error) {
	fingerprint := cfg.FingerprintSettings()
	w := &settingsWatcher{config: cfg, key: key, logger: logger, polledFingerprint: fingerprint, loadedFingerprint: fingerprint}
	settings := preloaded
	if settings == nil {
		settings, err = cfg.LoadSettings()
		if err != nil {
			return nil, err
		}
	}
	shared, err := describeSharedFiles(cfg)
	if err != nil {
		return nil, err
	}
	w.current.Store(settings)
	w.shared.Store(&shared)
	return w, cfg.CheckSettings(settings, key)
}

// attachLedger must precede the first request to a collector, which until then may approve files that the state of an
// earlier release has retired.
func (w *settingsWatcher) attachLedger(l *ledger.Ledger) {
	measurementInUse, rosterInUse := l.GetFilesInUse()
	w.ledger, w.recordedDigests = l, map[config.Kind]codec.Digest{}
	w.restoredDigests = map[config.Kind]codec.Digest{config.MeasurementKind: measurementInUse.Digest, config.RosterKind: rosterInUse.Digest}
	w.poll(time.Now())
	w.poll(time.Now())
}

// recordUsage copies the ledger's files in use to the installed files.
func (w *settingsWatcher) recordUsage(now time.Time) {
	record := func(kind config.Kind, digest codec.Digest, content config.Content, round protocol.RoundID) {
		if digest == w.recordedDigests[kind] || now.Before(w.usageRetryTime) {
			return
		}
		if err := w.config.RecordUsage(kind, content, round, digest == w.restoredDigests[kind]); err == nil {
			w.recordedDigests[kind] = digest
		} else if !errors.Is(err, storage.ErrLocked) {
			w.logger.Error("cannot record the file in use for backups: let the node write to approved_directory", "kind", kind, "error", err)
			w.usageRetryTime = now.Add(time.Minute)
		}
	}
	measurementInUse, rosterInUse := w.ledger.GetFilesInUse()
	if measurementInUse.Content != nil {
		record(config.MeasurementKind, measurementInUse.Digest, measurementInUse.Content, measurementInUse.Round)
	}
	if rosterInUse.Content != nil {
		record(config.RosterKind, rosterInUse.Digest, rosterInUse.Content.Roster, rosterInUse.Round)
	}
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
	if w.ledger != nil {
		w.recordUsage(now)
	}
	fingerprint := w.config.FingerprintSettings()
	if fingerprint != w.polledFingerprint {
		w.polledFingerprint, w.retryTime = fingerprint, time.Time{}
		return false
	}
	if fingerprint == w.loadedFingerprint && w.problem.Load() == nil || now.Before(w.retryTime) {
		return false
	}
	shared, sharedErr := describeSharedFiles(w.config)
	settings, err := w.loadChecked(now)
	// A change of several files may have paused between two of them.
	isChanging := errors.Is(w.config.TryWithReadLock(func() error { return nil }), storage.ErrLocked)
	if isChanging || w.config.FingerprintSettings() != fingerprint {
		return false
	}
	if err := cmp.Or(err, sharedErr); err != nil {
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
	w.shared.Store(&shared)
	w.problem.Store(nil)
	w.logger.Info("reloaded settings", "generations", len(settings.Chain), "measurements", len(settings.Measurements), "rosters", len(settings.Rosters))
	return true
}

func (w *settingsWatcher) loadChecked(now time.Time) (*node.Settings, error) {
	settings, err := w.config.LoadSettings()
	if err != nil {
		return nil, err
	}
	previous := w.current.Load()
	// Rounds still refer to the previous copy of a roster.
	for index, approved := range settings.Rosters {
		settings.Rosters[index].Content = cmp.Or(node.FindApproved(previous.Rosters, approved.Digest), approved.Content)
	}
	chain := previous.Chain
	if w.ledger != nil {
		chain = w.ledger.GetChain()
	}
	if err := admin.CheckHistory(w.config, chain, settings.Chain, now); err != nil {
		return nil, fmt.Errorf("%s: %w", w.config.Network, err)
	}
	return settings, w.config.CheckSettings(settings, w.key)
}
