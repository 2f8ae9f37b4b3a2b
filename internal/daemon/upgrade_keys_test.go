package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/status"
)

func TestUpgradedKeeperWaitsForTheKeysOfItsPartLogs(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	parts := filepath.Join(cfg.StateDirectory, migrate.LegacyPartDirectory)
	name := protocol.RoundID(time.Now().Add(time.Hour).Unix()).String()
	assert.RequireNoError(t, errors.Join(os.MkdirAll(parts, 0o700), os.WriteFile(filepath.Join(parts, name), nil, 0o600)))
	defer startNode(t, cfg, isolatedOptions)()
	waitForReport(t, cfg, func(report *status.Report) bool {
		return len(report.Problems) == 1 && strings.Contains(report.Problems[0].Action, "previous round_key_directory")
	})
	assert.RequireNoError(t, os.RemoveAll(parts))
	waitForReport(t, cfg, func(report *status.Report) bool { return len(report.Rosters) > 0 })
}
