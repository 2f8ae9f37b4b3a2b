package reload

import (
	"log/slog"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestNodeSignsNoWithdrawnFileBeforeItsReload(t *testing.T) {
	cfg := configtest.NewNode(t, config.Tally, 0)
	installedtest.ApproveRosters(t, cfg, 13)
	watcher, err := NewWatcher(cfg, configtest.NewKey(0).Public(), slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	env, _ := nodetest.NewEnvironment(configtest.NewKey(0), nodetest.NewStore(), nil, nodetest.RoundID.Time())
	env.GetSettings = watcher.GetSettings
	l := ledger.Open(env)
	// The first settings are those of the start, and the second those of a reload.
	for range 2 {
		approvals := l.GetApprovals()
		for _, expected := range []bool{true, false} {
			if maySign := l.MaySignFiles(approvals, 0, approvals.Measurements[0].Digest, approvals.Rosters[1].Digest); maySign != expected {
				t.Errorf("signing the second roster is %t, expected %t", maySign, expected)
			}
			installedtest.ApproveRosters(t, cfg, configtest.RelayCount)
		}
		installedtest.ApproveRosters(t, cfg, 14)
		watcher.poll(time.Now())
		watcher.poll(time.Now())
	}
}

func TestNodeSignsNoSuccessorThatIsWithdrawnOnDisk(t *testing.T) {
	cfg := configtest.NewNode(t, config.Tally, 0)
	installedtest.ApproveRosters(t, cfg, 13)
	generations := configtest.NewGenerations()
	successor := *generations[0]
	successor.Start, successor.Previous = int64(nodetest.RoundID), generations[0].ComputeDigest()
	assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, append(generations, &successor)))
	watcher, err := NewWatcher(cfg, configtest.NewKey(0).Public(), slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	env, _ := nodetest.NewEnvironment(configtest.NewKey(0), nodetest.NewStore(), nil, nodetest.RoundID.Time())
	env.GetSettings = watcher.GetSettings
	l := ledger.Open(env)
	approvals := l.GetApprovals()
	for _, expected := range []bool{true, false} {
		if maySign := l.MaySignFiles(approvals, nodetest.RoundID, approvals.Measurements[0].Digest, approvals.Rosters[0].Digest); maySign != expected {
			t.Errorf("signing the successor's round is %t, expected %t", maySign, expected)
		}
		assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, generations))
	}
}

func TestNodeStartsWithAnEditWhileACommandHoldsTheLock(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	installedtest.ApproveRosters(t, cfg, 13)
	configtest.WriteFile(t, cfg.Roster, configtest.FormatRoster(14))
	var watcher *Watcher
	assert.RequireNoError(t, installed.Open(cfg).WithLock(func() (err error) {
		watcher, err = NewWatcher(cfg, configtest.NewKey(1).Public(), slog.New(slog.DiscardHandler), nil)
		return err
	}))
	watcher.poll(time.Now())
	settings := watcher.GetSettings()
	if !settings.IsStillApproved(approval.Roster, settings.Rosters[len(settings.Rosters)-1].Digest) {
		t.Error("the node has not stored the edit after the command")
	}
}
