package peerserver

import (
	"net"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// connectPair returns the two ends of a loopback connection.
func connectPair(t *testing.T) (local *wire.RecordConn, remote net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	defer listener.Close()
	remote, err = net.Dial("tcp", listener.Addr().String())
	assert.RequireNoError(t, err)
	socket, err := listener.Accept()
	assert.RequireNoError(t, err)
	t.Cleanup(func() { remote.Close(); socket.Close() })
	return &wire.RecordConn{Conn: socket}, remote
}

func countWaiting(poller *idlePoller) int {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	return len(poller.waiting)
}

func TestPollerNotifiesOnceAndRetainsNoConnection(t *testing.T) {
	poller := openIdlePoller()
	defer poller.close()
	for name, trigger := range map[string]func(local *wire.RecordConn, remote net.Conn){
		"data":         func(_ *wire.RecordConn, remote net.Conn) { _, _ = remote.Write([]byte{1}) },
		"remote close": func(_ *wire.RecordConn, remote net.Conn) { remote.Close() },
		"local close":  func(local *wire.RecordConn, _ net.Conn) { local.Close() },
	} {
		local, remote := connectPair(t)
		notified := make(chan struct{})
		if !poller.notifyWhenReadable(local, func() { close(notified) }) {
			t.Fatalf("%s: the poller refused an open socket", name)
		}
		trigger(local, remote)
		<-notified
		local.Close() // A second notification would panic.
		if count := countWaiting(poller); count != 0 {
			t.Errorf("%s: the poller holds %d connections, expected 0", name, count)
		}
		if poller.notifyWhenReadable(local, nil) {
			t.Errorf("%s: the poller accepted a closed socket", name)
		}
	}
}

func TestPollerNotifiesOfDataThatArrivedBeforeTheWait(t *testing.T) {
	poller := openIdlePoller()
	local, remote := connectPair(t)
	_, err := remote.Write([]byte{1})
	assert.RequireNoError(t, err)
	for range 3 {
		notified := make(chan struct{})
		if !poller.notifyWhenReadable(local, func() { close(notified) }) {
			t.Fatal("the poller refused an open socket")
		}
		<-notified
	}
	poller.close()
	if poller.notifyWhenReadable(local, nil) {
		t.Error("a closed poller accepted a socket")
	}
}

func TestIdleConnectionsWaitInPoller(t *testing.T) {
	const relayCount = 5
	server, peer := startServer(t, transporttest.EchoUnlessStatus)
	for index := range relayCount {
		checkEcho(t, dialStream(t, transporttest.FirstRelayIndex+index, peer))
	}
	waitUntil(t, "all connections to wait in the poller", func() bool { return countWaiting(server.poller) == relayCount })
}
