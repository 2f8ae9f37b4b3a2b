package peerserver

import (
	"context"
	"net"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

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
		wire.TuneSocket(raw)
	}
	return listener, nil
}
