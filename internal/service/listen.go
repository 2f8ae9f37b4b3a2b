package service

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/httpserver"
)

const acceptRetryDelay = 100 * time.Millisecond

// ServeConnections calls serve on a new goroutine for each connection, until the node stops.
func (g *Group) ServeConnections(listener net.Listener, serve func(net.Conn)) {
	g.AddCloser(listener.Close)
	g.Go(func() {
		for {
			connection, err := listener.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				g.logger.Warn("cannot accept a connection", "error", err)
				time.Sleep(acceptRetryDelay)
			default:
				g.connections.Go(func() { serve(connection) })
			}
		}
	})
}

// ListenFunc is the method of a net.ListenConfig.
type ListenFunc func(ctx context.Context, network, address string) (net.Listener, error)

// ListenTCP opens a listener that is closed when the node stops.
func (g *Group) ListenTCP(ctx context.Context, listen ListenFunc, configKey, address string) (net.Listener, error) {
	listener, err := listen(ctx, "tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("%s: %w; each node on this machine needs its own %s in config.toml", configKey, err, configKey)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", configKey, err)
	}
	g.AddCloser(listener.Close)
	return listener, nil
}

// StartHTTP serves handler until the node stops.
func (g *Group) StartHTTP(configKey string, listener net.Listener, maxConnections int, handler http.Handler) {
	server := httpserver.New(maxConnections, handler)
	server.ErrorLog = slog.NewLogLogger(g.logger.Handler(), slog.LevelWarn)
	g.Start(configKey, func() error { return server.Serve(listener) }, server.Close)
}
