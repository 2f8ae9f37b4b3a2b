package reload

import (
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestNodeThatKeepsItsPreviousSettingsAppliesAWithdrawal(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	installedtest.ApproveRosters(t, cfg, 13)
	watcher, err := NewWatcher(cfg, configtest.NewKey(1).Public(), slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	configtest.WriteFile(t, cfg.Network, "[[keeper")
	for _, expected := range []int{2, 1} {
		watcher.poll(time.Now())
		watcher.poll(time.Now())
		if count := len(watcher.current.Load().Rosters); count != expected || watcher.problem.Load() == nil {
			t.Errorf("%d rosters are approved with the problem %v, expected %d and a problem", count, watcher.problem.Load(), expected)
		}
		assert.ExpectError(t, admin.Approve(t.Context(), io.Discard, cfg, cfg.Roster, admin.ApproveOptions{}), "the approval is stored")
	}
}

func TestStartedNodeAwaitsTheWithdrawalsOfItsSiblings(t *testing.T) {
	cfg, sibling := configtest.NewNode(t, config.Keeper, 1), configtest.NewNode(t, config.Keeper, 1)
	configtest.WriteMembership(t, cfg, network.SignMembership(configtest.NewKey(1), 1, []string{"127.0.0.2:0", "127.0.0.10:0"}))
	installedtest.ApproveRosters(t, cfg, 13)
	installedtest.ApproveRosters(t, sibling, 13, configtest.RelayCount)
	watcher, err := NewWatcher(cfg, configtest.NewKey(1).Public(), slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	env, _ := nodetest.NewEnvironment(configtest.NewKey(1), nodetest.NewStore(), watcher.current.Load(), nodetest.RoundID.Time())
	watcher.AttachLedger(ledger.Open(env), nil)
	for _, expectedCount := range []int{2, 1} {
		watcher.poll(time.Now())
		watcher.poll(time.Now())
		if settings := watcher.current.Load(); len(settings.Rosters) != expectedCount || settings.AwaitsSiblings != (expectedCount == 2) {
			t.Errorf("%d rosters are approved, expected %d, and AwaitsSiblings is %t", len(settings.Rosters), expectedCount, settings.AwaitsSiblings)
		}
		installedtest.CopyFromSibling(t, cfg, sibling)
		watcher.awaitsSiblings.Store(false)
	}
}
