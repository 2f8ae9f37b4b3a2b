package daemon

import (
	"os"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/status"
)

func TestRelayCreatesARemovedRunDirectoryAgain(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	startNode(t, cfg, isolatedOptions)
	path := string(runfile.FindDirectory(cfg.EventSocket))
	assert.RequireNoError(t, os.Remove(path))
	waitForReport(t, cfg, func(*status.Report) bool {
		info, err := os.Stat(path)
		return err == nil && info.Mode().Perm() == 0o770
	})
}
