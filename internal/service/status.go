package service

import (
	"context"
	"fmt"
	"net"
	"net/http"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// StatusListeners are opened before a role's state machine is created, and served afterwards.
type StatusListeners struct {
	socket, metrics net.Listener
	// RefreshStatus, unless nil, precedes each report on the socket, and returns further problems for it.
	RefreshStatus func() []node.Problem
}

// ListenOnStatusSocket opens the socket that kalcount status reads. The caller closes it.
func ListenOnStatusSocket(ctx context.Context, cfg *config.Config) (net.Listener, error) {
	listener, err := unixsocket.Listen(ctx, cfg.GetStatusSocket(), 0o600, -1)
	if err != nil {
		return nil, fmt.Errorf("status socket: %w", err)
	}
	return listener, nil
}

// ListenForStatus opens the status socket, and metrics_listen if it is set.
func (g *Group) ListenForStatus(ctx context.Context, cfg *config.Config) (listeners StatusListeners, err error) {
	listeners.socket, err = ListenOnStatusSocket(ctx, cfg)
	if err != nil {
		return listeners, err
	}
	g.AddCloser(listeners.socket.Close)
	if cfg.MetricsListen != "" {
		listeners.metrics, err = g.ListenTCP(ctx, new(net.ListenConfig).Listen, "metrics_listen", cfg.MetricsListen)
	}
	return listeners, err
}

// ServeStatus answers on listeners with the result of getReport. maxConnections applies to metrics_listen.
func (g *Group) ServeStatus(listeners StatusListeners, maxConnections int, getReport func() *status.Report) {
	g.ServeConnections(listeners.socket, func(connection net.Conn) {
		var problems []node.Problem
		if listeners.RefreshStatus != nil {
			problems = listeners.RefreshStatus()
		}
		report := getReport()
		report.Problems = append(report.Problems, problems...)
		status.Send(connection, report)
	})
	if listeners.metrics != nil {
		mux := http.NewServeMux()
		status.RegisterHandlers(mux, getReport)
		g.StartHTTP("metrics_listen", listeners.metrics, maxConnections, mux)
	}
}
