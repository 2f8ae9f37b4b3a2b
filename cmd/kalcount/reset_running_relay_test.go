package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/daemon"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// fetchBatchWelcome returns the relay's answer to the hello of a batch.
func fetchBatchWelcome(t *testing.T, cfg *config.Config) tick.Welcome {
	connection, err := unixsocket.Dial(t.Context(), cfg.EventSocket)
	assert.RequireNoError(t, err)
	defer connection.Close()
	start := time.Now().Unix()
	_, err = connection.Write(tick.Append(nil, tick.Hello{Version: tick.Version, Source: "a", Batch: true, Start: start, Acknowledged: start - 1}))
	assert.RequireNoError(t, err)
	buffer := make([]byte, 4096)
	length, err := connection.Read(buffer)
	assert.RequireNoError(t, err)
	reply, err := tick.Parse([]byte(strings.TrimSpace(string(buffer[:length]))))
	assert.RequireNoError(t, err)
	return reply.(tick.Welcome)
}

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
	if welcome := fetchBatchWelcome(t, cfg); !welcome.NeedsSource {
		t.Fatalf("before the reset the welcome is %+v, expected NeedsSource", welcome)
	}
	text, err := os.ReadFile(cfg.Path)
	assert.RequireNoError(t, err)
	configtest.WriteFile(t, cfg.Path, "source_mode = 'batch'\n"+string(text))
	output, err := runCommandLine(t, "reset-sources --config "+cfg.Path, "")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, output, "need no daemon")
	if welcome := fetchBatchWelcome(t, cfg); welcome.NeedsSource {
		t.Errorf("after the reset the welcome is %+v, expected no NeedsSource", welcome)
	}
}

func TestResetSourcesFailsIfTheRunningRelayDoesNotConfirm(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	assert.RequireNoError(t, os.MkdirAll(cfg.StateDirectory, 0o700))
	listener, err := unixsocket.Listen(t.Context(), cfg.GetStatusSocket(), 0o600, -1)
	assert.RequireNoError(t, err)
	defer listener.Close()
	_, err = runCommandLine(t, "reset-sources --config "+cfg.Path, "")
	assert.ExpectError(t, err, "has not confirmed")
}
