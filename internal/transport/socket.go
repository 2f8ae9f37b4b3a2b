package transport

import (
	"context"
	"net"
	"syscall"
)

// Dial is the DialFunc for TCP. The client sets keepalive itself.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		tuneSocket(raw)
		return nil
	}}
	return dialer.DialContext(ctx, network, address)
}

// Listen returns a TCP listener for Server.Serve. The server sets keepalive itself.
func Listen(ctx context.Context, network, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	// No node dials with multipath TCP, and its listeners allocate two sockets for each connection.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if raw, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		tuneSocket(raw)
	}
	return listener, nil
}

// closeWithReset closes a socket whose bytes the peer has read. One segment does it, and no port stays in TIME-WAIT.
func closeWithReset(connection net.Conn) {
	if socket, isTCP := connection.(interface{ SetLinger(seconds int) error }); isTCP {
		_ = socket.SetLinger(0)
	}
	connection.Close()
}
