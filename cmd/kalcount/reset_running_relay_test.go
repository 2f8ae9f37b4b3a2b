package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/daemon"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

func TestResetSourcesReturnsOnceTheRunningRelayUsesTheConfiguration(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	dial := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no peer is running") }
	go func() {
		result <- daemon.Run(ctx, cfg, daemon.Options{Logger: slog.New(slog.DiscardHandler), Dial: dial})
	}()
	defer func() {
		cancel()
		assert.RequireNoError(t, <-result)
	}()
	for report := new(status.Report); report.Version == "" && len(result) == 0; time.Sleep(10 * time.Millisecond) {
		var err error
		report, err = status.Fetch(ctx, cfg)
		assert.RequireNoError(t, err)
	}
	runFilePath := filepath.Join(runfile.GetDirectory(cfg.EventSocket), "daemon-1")
	_, err := os.Stat(runFilePath)
	assert.RequireNoError(t, err)
	text, err := os.ReadFile(cfg.Path)
	assert.RequireNoError(t, err)
	configtest.WriteFile(t, cfg.Path, "source_mode = 'batch'\n"+string(text))
	output, err := runCommandLine(t, "reset-sources --config "+cfg.Path, "")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, "need no daemon")
	if _, err := os.Stat(runFilePath); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("after the reset Stat of %s returned %v, expected no file", runFilePath, err)
	}
}

func TestResetSourcesFailsIfTheRunningRelayDoesNotConfirm(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	assert.RequireNoError(t, os.MkdirAll(cfg.StateDirectory, 0o700))
	listener, err := unixsocket.Listen(t.Context(), cfg.GetStatusSocket(), 0o600, -1)
	assert.RequireNoError(t, err)
	defer listener.Close()
	_, err = runCommandLine(t, "reset-sources --config "+cfg.Path, "")
	assert.ExpectError(t, err, "has not reloaded")
}
