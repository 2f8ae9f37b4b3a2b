package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// lookupTimeout outlasts the system resolver's attempts at several dead name servers.
const lookupTimeout = time.Minute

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

// dial opens a socket. A name lookup has lookupTimeout, and timeout begins after it.
func (c *clientConnection) dial(ctx context.Context, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(os.ErrDeadlineExceeded) })
	defer timer.Stop()
	socket, err := c.client.dial(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { timer.Reset(lookupTimeout) },
		DNSDone:  func(httptrace.DNSDoneInfo) { timer.Reset(timeout) },
	}), "tcp", c.peer.Address)
	if cause := context.Cause(ctx); err != nil && cause != nil {
		return nil, fmt.Errorf("dial: %w", cause)
	}
	return socket, err
}

// explainTLSError adds the cause that an error of crypto/tls stands for. That package exports no values for them.
func explainTLSError(err error) error {
	const badCertificate, noApplicationProtocol = tls.AlertError(42), tls.AlertError(120)
	if alert, isNetError := errors.AsType[*net.OpError](err); isNetError && alert.Op == "remote error" {
		switch alert.Err.Error() {
		case badCertificate.Error():
			return node.ErrKeyNotListed
		case noApplicationProtocol.Error():
			return node.ErrOtherProtocol
		}
	}
	if strings.HasSuffix(err.Error(), "no supported elliptic curves for ECDHE") {
		return node.ErrKeyExchangeDisabled
	}
	return err
}
