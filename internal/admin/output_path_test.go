package admin

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
)

func TestNetworkFileIsNotWrittenAmongTheApprovedFiles(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, os.MkdirAll(cfg.ApprovedDirectory, 0o755))
	tally := configtest.NewGenerations()[0].Tally
	serveReport(t, cfg, &status.Report{Health: node.Health{Nodes: []node.CollectorNodes{{PublicKey: tally.PublicKey, Addresses: tally.ListAddresses()}}}})
	path := filepath.Join(cfg.ApprovedDirectory, "next.toml")
	assert.ExpectError(t, ExportNetwork(t.Context(), io.Discard, cfg, path), "is in approved_directory")
	assert.ExpectError(t, ProposeSuccessor(t.Context(), io.Discard, cfg, path, Proposal{RoundsAhead: MinRoundsAhead}), "is in approved_directory")
	_, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
}
