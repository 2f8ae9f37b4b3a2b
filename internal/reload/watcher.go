// Package reload keeps a running node's settings equal to its installed files, and those equal to its siblings'.
package reload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/succession"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// A relay polls less often: its only file changes a few times a year, and each poll wakes an idle process.
const (
	collectorPollInterval = 250 * time.Millisecond
	relayPollInterval     = 5 * time.Second
	// idlePollInterval applies to a collector with long rounds until its files change.
	idlePollInterval = time.Second
)

// Watcher holds the latest valid settings. Only one goroutine calls poll.
type Watcher struct {
	config    *config.Config
	directory installed.Directory
	key       identity.PublicKey
	logger    *slog.Logger
	// ledger is nil on a relay. It can refuse the generation list of current.
	ledger *ledger.Ledger
	// getCommandState is node.Settings.GetCommandState.
	getCommandState func() node.CommandState

	current atomic.Pointer[node.Settings]
	problem atomic.Pointer[node.Problem]
	// recordingProblem is set while the node cannot record the files in use.
	recordingProblem atomic.Pointer[node.Problem]
	// awaitsSiblings is set from a collector's start until it has tried to copy each sibling's approvals.
	awaitsSiblings atomic.Bool

	// polledFingerprint describes the files at the latest poll, and loadedFingerprint those in current.
	polledFingerprint, loadedFingerprint string
	// After a failed load, unchanged files are read again at retryTime, in case the error was transient.
	retryTime time.Time
}

// NewWatcher loads the settings, unless preloaded holds the present content of the files.
func NewWatcher(cfg *config.Config, key identity.PublicKey, logger *slog.Logger, preloaded *node.Settings) (*Watcher, error) {
	w := &Watcher{config: cfg, directory: installed.OpenNonblocking(cfg), key: key, logger: logger}
	w.polledFingerprint = w.directory.ComputeFingerprint()
	w.loadedFingerprint = w.polledFingerprint
	settings := preloaded
	if settings == nil {
		var err error
		if settings, err = installed.LoadSettings(cfg); err != nil {
			return nil, err
		}
	}
	if err := addBlockedRelays(settings, cfg); err != nil {
		return nil, err
	}
	if err := w.importEdits(func() bool { return true }); errors.Is(err, storage.ErrLocked) {
		w.loadedFingerprint = ""
	} else if err != nil {
		return nil, err
	}
	// Several nodes can share preloaded.
	settings = new(*settings)
	w.attachFileReaders(settings)
	w.current.Store(settings)
	return w, installed.CheckGenerations(cfg, settings.Generations, key)
}

// attachFileReaders lets settings show the commands that have exited since they were loaded.
func (w *Watcher) attachFileReaders(settings *node.Settings) {
	settings.IsStillApproved, settings.IsStillInstalled = w.directory.IsStillApproved, w.directory.IsStillInstalled
	settings.LoadMemberships = w.directory.LoadMemberships
}

// GetSettings is node.Environment.GetSettings.
func (w *Watcher) GetSettings() *node.Settings { return w.current.Load() }

// ListProblems returns why the node keeps its previous settings, or cannot record the files in use.
func (w *Watcher) ListProblems() (problems []node.Problem) {
	for _, problem := range []*node.Problem{w.problem.Load(), w.recordingProblem.Load()} {
		if problem != nil {
			problems = append(problems, *problem)
		}
	}
	return problems
}

// AttachLedger must precede the ledger's first step, and the first request to a collector. getCommandState is that of node.Settings.
func (w *Watcher) AttachLedger(l *ledger.Ledger, getCommandState func() node.CommandState) {
	settings := *w.current.Load()
	settings.GetCommandState, w.getCommandState = getCommandState, getCommandState
	settings.AwaitsSiblings = len(l.ListOwnNodes()) > 1
	w.ledger = l
	w.awaitsSiblings.Store(settings.AwaitsSiblings)
	w.current.Store(&settings)
}

// importEdits stores the valid edits of a collector's configured files if isComplete holds once they are read.
func (w *Watcher) importEdits(isComplete func() bool) error {
	if w.config.Role == config.Relay {
		return nil
	}
	return w.directory.ImportEdits(func(files *installed.ApprovedFiles) bool { return files.IsValid() && isComplete() })
}

// Run polls until ctx ends, and calls onChange after each reload.
func (w *Watcher) Run(ctx context.Context, onChange func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-time.After(unixsocket.ComputeAlignedDelay(w.computePollInterval())):
			if w.poll(now) {
				onChange()
			}
		}
	}
}

func (w *Watcher) computePollInterval() time.Duration {
	switch {
	case w.config.Role == config.Relay:
		return relayPollInterval
	case w.ledger != nil && w.isLoaded() && !w.awaitsSiblings.Load() && w.ledger.GetTiming().SyncInterval == protocol.MaxSyncInterval:
		return idlePollInterval
	}
	return collectorPollInterval
}

// isLoaded reports whether the settings are those of the latest poll.
func (w *Watcher) isLoaded() bool {
	return w.polledFingerprint == w.loadedFingerprint && w.current.Load().AwaitsSiblings == w.awaitsSiblings.Load()
}

// poll reloads changed files and reports whether it did. It loads only files that are the same at two successive
// polls and after loading, because the first half of a roster is a valid roster.
func (w *Watcher) poll(now time.Time) bool {
	fingerprint := w.directory.ComputeFingerprint()
	if fingerprint != w.polledFingerprint {
		w.polledFingerprint = fingerprint
		w.retryTime = time.Time{}
		return false
	}
	if w.isLoaded() && w.problem.Load() == nil || now.Before(w.retryTime) {
		return false
	}
	isStable := func() bool { return w.directory.ComputeFingerprint() == fingerprint }
	settings, err := w.loadChecked()
	if !isStable() {
		return false
	}
	if err == nil {
		err = w.importEdits(isStable)
	}
	if errors.Is(err, storage.ErrLocked) {
		return false
	} else if err != nil {
		w.logger.Error("keeping the previous settings", "error", err)
		w.retryTime = now.Add(time.Minute)
		w.problem.Store(&node.Problem{
			Kind: node.SettingsInvalid, Description: "the node keeps its previous settings: " + err.Error(),
			Action: "correct or restore the file before the next restart; the node reloads it by itself",
		})
		return w.config.Role != config.Relay && w.applyCommands(isStable)
	}
	w.loadedFingerprint = fingerprint
	w.current.Store(settings)
	w.problem.Store(nil)
	w.logger.Info("reloaded settings", "generations", len(settings.Generations), "measurements", len(settings.Measurements), "rosters", len(settings.Rosters))
	return true
}

func (w *Watcher) loadChecked() (*node.Settings, error) {
	// Files that are read after the copy from the siblings have its withdrawals.
	awaitsSiblings := w.awaitsSiblings.Load()
	settings, err := installed.LoadSettings(w.config)
	if err == nil {
		err = addBlockedRelays(settings, w.config)
	}
	if err != nil {
		return nil, err
	}
	previous := w.current.Load()
	settings.AwaitsSiblings = awaitsSiblings
	settings.GetCommandState = w.getCommandState
	w.attachFileReaders(settings)
	// Rounds still refer to the previous copy of a roster.
	for index, approved := range settings.Rosters {
		settings.Rosters[index].Content = cmp.Or(node.FindApproved(previous.Rosters, approved.Digest), approved.Content)
	}
	return settings, w.checkGenerations(settings.Generations)
}

func (w *Watcher) checkGenerations(loaded network.Generations) error {
	generations := w.current.Load().Generations
	if w.ledger != nil {
		generations = w.ledger.GetGenerations()
	}
	if err := succession.CheckReplacement(generations, loaded); err != nil {
		return fmt.Errorf("%s: %w", w.config.Network, err)
	}
	return installed.CheckGenerations(w.config, loaded, w.key)
}

// applyCommands is for a collector that cannot load all of its settings. It applies what a command has confirmed, whatever another
// file holds: the withdrawals, and the network files if those are valid. It reports whether the settings have changed.
func (w *Watcher) applyCommands(isStable func() bool) bool {
	previous := w.current.Load()
	next := w.directory.ApplyWithdrawals(previous)
	isChanged := len(next.Measurements)+len(next.Rosters) < len(previous.Measurements)+len(previous.Rosters)
	if loaded, err := w.directory.LoadNetworkSettings(); err == nil && w.checkGenerations(loaded.Generations) == nil && isStable() {
		hashNetwork := func(s *node.Settings) codec.Digest {
			return codec.HashValue([]any{s.Generations, s.EndorsedGenerations, s.PendingSuccessor, s.Memberships})
		}
		isChanged = isChanged || hashNetwork(loaded) != hashNetwork(previous)
		next.Generations, next.EndorsedGenerations = loaded.Generations, loaded.EndorsedGenerations
		next.PendingSuccessor, next.Memberships = loaded.PendingSuccessor, loaded.Memberships
	}
	if isChanged {
		w.current.Store(next)
	}
	return isChanged
}
