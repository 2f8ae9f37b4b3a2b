package daemon

import (
	"io"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func addRosterApprovals(t *testing.T, cfg *config.Config, relayCounts ...int) {
	for _, relayCount := range relayCounts {
		_, err := cfg.AddApproved(config.RosterKind, []byte(configtest.FormatRoster(relayCount)))
		assert.RequireNoError(t, err)
	}
}

func TestNodeThatKeepsItsPreviousSettingsAppliesAWithdrawal(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	addRosterApprovals(t, cfg, 13)
	watcher, err := newSettingsWatcher(cfg, configtest.NewKey(1).Public(), slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	configtest.WriteFile(t, cfg.Network, "[[keeper")
	for _, expected := range []int{2, 1} {
		watcher.poll(time.Now())
		watcher.poll(time.Now())
		if count := len(watcher.current.Load().Rosters); count != expected || watcher.problem.Load() == nil {
			t.Errorf("%d rosters are approved with the problem %v, expected %d and a problem", count, watcher.problem.Load(), expected)
		}
		addRosterApprovals(t, cfg, configtest.RelayCount)
	}
}

// siblingRuntime answers the FileRequests of a node from the files of sibling.
type siblingRuntime struct {
	node.Runtime
	sibling *config.Config
}

func (siblingRuntime) Wake() {}

func (r siblingRuntime) Call(_ network.Collector, request protocol.Message, _ time.Duration, done func(protocol.Message, error)) {
	text, err := admin.ReadApprovalFile(r.sibling, request.(*protocol.FileRequest))
	done(&protocol.FileResponse{Text: text}, err)
}

func TestStartedNodeAwaitsTheWithdrawalsOfItsSiblings(t *testing.T) {
	cfg, directory := configtest.NewNode(t, config.Keeper, 1), t.TempDir()
	addRosterApprovals(t, cfg, 13)
	assert.RequireNoError(t, admin.AddNode(t.Context(), io.Discard, cfg, admin.NodeOptions{Directory: directory + "/second", Address: "127.0.0.10:1", Listeners: anyPortListeners}))
	sibling, err := config.Load(filepath.Join(directory, "second", config.FileName))
	assert.RequireNoError(t, err)
	addRosterApprovals(t, sibling, configtest.RelayCount)

	logger := slog.New(slog.DiscardHandler)
	watcher, err := newSettingsWatcher(cfg, configtest.NewKey(1).Public(), logger, nil)
	assert.RequireNoError(t, err)
	env, runtime := nodetest.NewEnvironment(configtest.NewKey(1), nodetest.NewStore(), watcher.current.Load(), nodetest.RoundID.Time())
	env.Runtime = siblingRuntime{runtime, sibling}
	watcher.attachLedger(ledger.Open(env))
	for _, recorder := range watcher.recorders {
		recorder.isReplayed = true
	}
	follower := &siblingFollower{daemon: &daemon{config: cfg, settings: watcher, environment: env, logger: logger}, ledger: watcher.ledger}
	for _, expectedCount := range []int{2, 1} {
		watcher.poll(time.Now())
		watcher.poll(time.Now())
		if settings := watcher.current.Load(); len(settings.Rosters) != expectedCount || settings.AwaitsHistory != (expectedCount == 2) {
			t.Errorf("%d rosters are approved, expected %d, and AwaitsHistory is %t", len(settings.Rosters), expectedCount, settings.AwaitsHistory)
		}
		follower.copyMissedApprovals(t.Context())
	}
}
