package peerserver

import (
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

// backlogListener has remainingCount connections ready at once. It records how many it has returned that the server has not begun to read.
type backlogListener struct {
	net.Listener
	remainingCount, maxUnreadCount int32
	unreadCount                    atomic.Int32
}

type backlogConn struct {
	net.Conn
	listener *backlogListener
}

func (l *backlogListener) Accept() (net.Conn, error) {
	if l.remainingCount--; l.remainingCount < 0 {
		return nil, net.ErrClosed
	}
	l.maxUnreadCount = max(l.maxUnreadCount, l.unreadCount.Add(1))
	socket, _ := net.Pipe()
	return backlogConn{socket, l}, nil
}

func (l *backlogListener) Close() error { return nil }

func (c backlogConn) Read([]byte) (int, error) {
	c.listener.unreadCount.Add(-1)
	return 0, io.EOF
}

func TestServerAcceptsNoConnectionThatItHasNoCPUTimeFor(t *testing.T) {
	const connectionCount = 256
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	options := testOptions
	options.MaxHandshakes = connectionCount
	server := New(transporttest.CreateKey(transporttest.ServerIndex), transporttest.HandlerFunc(transporttest.EchoUnlessStatus), slog.New(slog.DiscardHandler), options)
	defer server.Close()
	listener := &backlogListener{remainingCount: connectionCount}
	if err := server.Serve(listener); err == nil || listener.maxUnreadCount > connectionCount/8 {
		t.Errorf("Serve has returned %v after a backlog of %d handshakes, expected an error and at most %d", err, listener.maxUnreadCount, connectionCount/8)
	}
}
