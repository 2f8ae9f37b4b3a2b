package backup

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

func TestBackupOfANewCollectorFailsDuringItsCatchUp(t *testing.T) {
	defer func(original time.Duration) { catchUpTimeout = original }(catchUpTimeout)
	catchUpTimeout = 0
	cfg := configtest.NewNode(t, config.Keeper, 1)
	first := configtest.NewGenerations()[0]
	successor := *first
	successor.Start, successor.Previous = 100, first.ComputeDigest()
	assert.RequireNoError(t, errors.Join(installed.WriteNetwork(cfg.Network, network.Generations{first, &successor}), os.MkdirAll(cfg.StateDirectory, 0o700)))
	listener, err := unixsocket.Listen(t.Context(), cfg.GetStatusSocket(), 0o600, -1)
	assert.RequireNoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			problem := node.Problem{Kind: node.CatchingUp, Description: "Unknown period.", Action: "Wait."}
			status.Send(connection, &status.Report{History: new(status.History), Health: node.Health{Problems: []node.Problem{problem}}})
		}
	}()
	assert.ExpectError(t, Create(cfg, t.TempDir()+"/backup.tar.gz"), "catching up: Unknown period. Wait. Keep the file, and back up again once kalcount status")
}

func TestBackupIsNotWrittenAmongTheApprovedFiles(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, os.MkdirAll(cfg.ApprovedDirectory, 0o755))
	assert.ExpectError(t, Create(cfg, cfg.ApprovedDirectory+"/backup.tar.gz"), "is in approved_directory")
	_, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
}
