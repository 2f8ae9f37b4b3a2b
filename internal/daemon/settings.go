package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/succession"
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
	// recorders is empty on a relay.
	recorders []*usageRecorder

	current atomic.Pointer[node.Settings]
	problem atomic.Pointer[node.Problem]
	// awaitsSiblings is set from a collector's start until it has tried to copy each sibling's approvals.
	awaitsSiblings atomic.Bool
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
		settings, err = installed.LoadSettings(cfg)
		if err != nil {
			return nil, err
		}
	}
	shared, err := describeSharedFiles(cfg)
	if err != nil {
		return nil, err
	}
	initial := *settings
	initial.AwaitsHistory = w.awaitsHistory()
	w.current.Store(&initial)
	w.shared.Store(&shared)
	return w, installed.CheckChain(cfg, settings.Chain, key)
}

// attachLedger must precede the ledger's first step, and the first request to a collector, which until then may approve
// files that the state of an earlier release has retired.
func (w *settingsWatcher) attachLedger(l *ledger.Ledger) {
	w.ledger = l
	w.awaitsSiblings.Store(len(l.ListOwnNodes()) > 1)
	for _, kind := range config.ApprovedKinds {
		w.recorders = append(w.recorders, newUsageRecorder(w.config, kind, l, w.logger))
	}
	w.poll(time.Now())
	w.poll(time.Now())
}

// awaitsHistory returns node.Settings.AwaitsHistory for settings that are loaded now.
func (w *settingsWatcher) awaitsHistory() bool {
	return w.config.Role != config.Relay && (w.ledger == nil || w.awaitsSiblings.Load() || slices.ContainsFunc(w.recorders, func(r *usageRecorder) bool { return !r.isReplayed }))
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
	for _, recorder := range w.recorders {
		recorder.poll(now)
	}
	fingerprint := w.config.FingerprintSettings()
	if fingerprint != w.polledFingerprint {
		w.polledFingerprint, w.retryTime = fingerprint, time.Time{}
		return false
	}
	if fingerprint == w.loadedFingerprint && w.current.Load().AwaitsHistory == w.awaitsHistory() && w.problem.Load() == nil || now.Before(w.retryTime) {
		return false
	}
	shared, sharedErr := describeSharedFiles(w.config)
	settings, err := w.loadChecked()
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
		previous := w.current.Load()
		if w.config.Role == config.Relay {
			return false
		}
		reduced := w.config.ApplyWithdrawals(previous)
		isReduced := len(reduced.Measurements)+len(reduced.Rosters) < len(previous.Measurements)+len(previous.Rosters)
		if isReduced {
			w.current.Store(reduced)
		}
		return isReduced
	}
	w.loadedFingerprint = fingerprint
	w.current.Store(settings)
	w.shared.Store(&shared)
	w.problem.Store(nil)
	w.logger.Info("reloaded settings", "generations", len(settings.Chain), "measurements", len(settings.Measurements), "rosters", len(settings.Rosters))
	return true
}

func (w *settingsWatcher) loadChecked() (*node.Settings, error) {
	settings, err := installed.LoadSettings(w.config)
	if err != nil {
		return nil, err
	}
	previous := w.current.Load()
	settings.AwaitsHistory = w.awaitsHistory()
	// Rounds still refer to the previous copy of a roster.
	for index, approved := range settings.Rosters {
		settings.Rosters[index].Content = cmp.Or(node.FindApproved(previous.Rosters, approved.Digest), approved.Content)
	}
	chain := previous.Chain
	if w.ledger != nil {
		chain = w.ledger.GetChain()
	}
	if err := succession.CheckReplacement(chain, settings.Chain); err != nil {
		return nil, fmt.Errorf("%s: %w", w.config.Network, err)
	}
	return settings, installed.CheckChain(w.config, settings.Chain, w.key)
}
