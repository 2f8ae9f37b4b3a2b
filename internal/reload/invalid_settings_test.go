package reload

import (
	"log/slog"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
)

func TestNodeWithAnInvalidRosterAppliesItsNetworkCommands(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	watcher, err := NewWatcher(cfg, configtest.NewKey(1).Public(), slog.New(slog.DiscardHandler), nil)
	assert.RequireNoError(t, err)
	configtest.WriteFile(t, cfg.Roster, "incomplete,row\n")
	first := configtest.NewGenerations()[0]
	successor := *first
	successor.Start, successor.Previous = time.Now().AddDate(0, 0, 5).Unix(), first.ComputeDigest()
	for _, generations := range []network.Generations{{first, &successor}, {first}} {
		assert.RequireNoError(t, installed.WriteNetwork(cfg.Network, generations))
		watcher.poll(time.Now())
		isChanged := watcher.poll(time.Now())
		if count := len(watcher.GetSettings().Generations); !isChanged || count != len(generations) || watcher.problem.Load() == nil {
			t.Errorf("the node has %d generations and the problem %v, expected %d and a problem", count, watcher.problem.Load(), len(generations))
		}
	}
}
