package daemon

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// statusListeners are opened before a role's state machine is created, and served afterwards.
type statusListeners struct{ socket, metrics net.Listener }

func (d *daemon) listenForStatus(ctx context.Context) (listeners statusListeners, err error) {
	listeners.socket, err = unixsocket.Listen(ctx, d.config.GetStatusSocket(), 0o600, -1)
	if err != nil {
		return listeners, fmt.Errorf("status socket: %w", err)
	}
	d.addCloser(listeners.socket.Close)
	if d.config.MetricsListen != "" {
		listeners.metrics, err = d.listenTCP(ctx, new(net.ListenConfig).Listen, "metrics_listen", d.config.MetricsListen)
	}
	return listeners, err
}

func (d *daemon) serveStatus(listeners statusListeners, getReport func() *status.Report) {
	d.serveConnections(listeners.socket, func(connection net.Conn) { status.Send(connection, getReport()) })
	if listeners.metrics != nil {
		mux := http.NewServeMux()
		status.RegisterHandlers(mux, getReport)
		d.serveHTTP("metrics_listen", listeners.metrics, d.descriptors.Metrics, mux)
	}
}

// buildReport adds what the daemon knows to a role's health.
func (d *daemon) buildReport(health node.Health) *status.Report {
	health.Problems = slices.Concat(health.Problems, d.settings.ListProblems())
	return &status.Report{Role: d.config.Role, PublicKey: d.environment.Key.Public(), Version: status.GetVersion(), Health: health, CorruptLogCount: d.corruptLogCount.Load()}
}
