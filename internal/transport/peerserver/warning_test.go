package peerserver

import (
	"fmt"
	"log/slog"
	"net"
	"strings"
	"syscall"
	"testing"
)

func TestWarningOmitsThePeersAddress(t *testing.T) {
	var log strings.Builder
	server := &Server{logger: slog.New(slog.NewTextHandler(&log, nil)), warnings: map[string]warningState{}}
	own := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7300}
	peer := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: 4000}
	socketErr := &net.OpError{Op: "read", Net: "tcp", Source: own, Addr: peer, Err: syscall.ECONNRESET}
	server.logWarning("refused a connection", "error", fmt.Errorf("handshake: %w", socketErr))
	if text := log.String(); strings.Contains(text, "127.0.0.2") || !strings.Contains(text, "connection reset") {
		t.Errorf("the log is %q, expected the cause without the peer's address", text)
	}
}
