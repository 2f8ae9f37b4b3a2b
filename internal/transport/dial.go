package transport

import (
	"context"
	"net"
	"syscall"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

// DialFunc opens a connection, like net.Dialer.DialContext. It must return soon after ctx is done. Keepalive
// applies only to a connection that has the methods of *net.TCPConn.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Dial is the DialFunc for TCP. The client sets keepalive itself.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		wire.TuneSocket(raw)
		return nil
	}}
	return dialer.DialContext(ctx, network, address)
}
