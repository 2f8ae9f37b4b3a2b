package peerserver

import (
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

var testOptions = Options{
	MaxHandshakes: 128, MaxRelaySockets: 640, MaxHeldConnections: DefaultMaxHeldConnections,
	GetPollSchedule: func() node.PollSchedule { return node.PollSchedule{Interval: 100 * time.Millisecond} },
}

func startServer(t testing.TB, handler transporttest.HandlerFunc, changeLimits ...func(*limits)) (*Server, network.Collector) {
	limits := computeLimits(testOptions)
	for _, change := range changeLimits {
		change(&limits)
	}
	server := newServerWithLimits(transporttest.CreateKey(transporttest.ServerIndex), handler, slog.New(slog.DiscardHandler), limits, testOptions.GetPollSchedule)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	return server, transporttest.ServeListener(t, server, listener)
}

func startClient(t testing.TB, keyIndex int, dial transport.DialFunc) *transport.Client {
	newClient := transport.NewClient
	if keyIndex != transporttest.CollectorIndex {
		newClient = transport.NewSerialClient
	}
	client := newClient(transporttest.CreateKey(keyIndex), dial)
	t.Cleanup(func() { client.Close() })
	return client
}

// dialStream returns an authenticated connection on which a test writes whatever bytes it likes.
func dialStream(t testing.TB, keyIndex int, peer network.Collector, changeConfig ...func(*tls.Config)) *wire.Stream {
	socket, err := net.Dial("tcp", peer.Address)
	assert.RequireNoError(t, err)
	return createStream(t, keyIndex, socket, changeConfig...)
}

func createStream(t testing.TB, keyIndex int, socket net.Conn, changeConfig ...func(*tls.Config)) *wire.Stream {
	t.Cleanup(func() { socket.Close() })
	stream := newClientStream(keyIndex, socket, changeConfig...)
	assert.RequireNoError(t, stream.Handshake(transporttest.Timeout))
	assert.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(transporttest.Timeout)))
	return stream
}

// newClientStream returns a stream whose handshake has not begun.
func newClientStream(keyIndex int, socket net.Conn, changeConfig ...func(*tls.Config)) *wire.Stream {
	stream := &wire.Stream{Records: wire.RecordConn{Conn: socket}}
	config := wire.NewClientConfig(wire.CreateCertificate(transporttest.CreateKey(keyIndex)), transporttest.AcceptAnyPeer)
	for _, change := range changeConfig {
		change(config)
	}
	stream.TLS = tls.Client(&stream.Records, config)
	return stream
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(transporttest.Timeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func countConnections(server *Server) (handshakeCount, authenticatedCount int) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return server.pending.silent.Len() + server.pending.answered.Len() + server.pending.known.Len(), server.relays.Len() + server.collectors.Len()
}

// changeLimits calls change with every mutex under which a running server reads its limits.
func changeLimits(server *Server, change func(*limits)) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	for _, connections := range server.connectionsByKey {
		for _, connection := range connections {
			connection.mutex.Lock()
			defer connection.mutex.Unlock()
		}
	}
	change(&server.limits)
}
