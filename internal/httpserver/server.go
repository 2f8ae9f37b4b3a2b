// Package httpserver builds an HTTP server that slow or idle clients cannot block.
package httpserver

import (
	"net/http"
	"time"
)

const (
	maxHTTPHeaderBytes = 16 << 10
	httpReadTimeout    = 10 * time.Second
	httpIdleTimeout    = 30 * time.Second
	// httpWriteTimeout lets a slow reader download the result of a large network.
	httpWriteTimeout = 5 * time.Minute
)

// New returns a server for handler with at most maxConnections connections.
func New(maxConnections int, handler http.Handler) *http.Server {
	return &http.Server{
		Handler:     handler,
		ReadTimeout: httpReadTimeout, WriteTimeout: httpWriteTimeout, IdleTimeout: httpIdleTimeout,
		MaxHeaderBytes: maxHTTPHeaderBytes,
		ConnState:      newConnectionLimiter(maxConnections).trackState,
	}
}
