package daemon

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

// serveConnections calls serve on a new goroutine for each connection, until the node stops.
func (d *daemon) serveConnections(listener net.Listener, serve func(net.Conn)) {
	d.addCloser(listener.Close)
	d.services.Go(func() {
		for {
			connection, err := listener.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				d.logger.Warn("cannot accept a connection", "error", err)
				time.Sleep(acceptRetryDelay)
			default:
				d.connections.Go(func() { serve(connection) })
			}
		}
	})
}

type listenFunc func(ctx context.Context, network, address string) (net.Listener, error)

// listenTCP opens a listener that is closed when the node stops.
func (d *daemon) listenTCP(ctx context.Context, listen listenFunc, configKey, address string) (net.Listener, error) {
	listener, err := listen(ctx, "tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("%s: %w; each node on this machine needs its own %s in config.toml", configKey, err, configKey)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", configKey, err)
	}
	d.addCloser(listener.Close)
	return listener, nil
}

// serveHTTP serves handler until the node stops.
func (d *daemon) serveHTTP(configKey string, listener net.Listener, maxConnections int, handler http.Handler) {
	server := httpserver.New(maxConnections, handler)
	server.ErrorLog = slog.NewLogLogger(d.logger.Handler(), slog.LevelWarn)
	d.startService(configKey, func() error { return server.Serve(listener) }, server.Close)
}
