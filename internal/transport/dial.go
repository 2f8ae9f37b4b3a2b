package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"os"
	"slices"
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

// dial opens a socket. The dialer would divide only a deadline among the addresses of a host name, and none is known
// before the lookup has ended. So if it spends timeout on the first address, each of the others gets timeout here.
func (c *clientConnection) dial(ctx context.Context, timeout time.Duration) (net.Conn, error) {
	if socket := c.dialInTurn(ctx, c.listFallbackAddresses(), timeout); socket != nil {
		return socket, nil
	}
	c.clearFallbackAddresses()
	socket, resolved, err := c.dialAddress(ctx, c.peer.Address, timeout)
	_, port, _ := net.SplitHostPort(c.peer.Address)
	var addresses []string
	for _, address := range resolved {
		addresses = append(addresses, net.JoinHostPort(address.String(), port))
	}
	if err == nil {
		c.setOtherAddresses(slices.DeleteFunc(addresses, func(address string) bool { return address == socket.RemoteAddr().String() }))
	} else if errors.Is(err, os.ErrDeadlineExceeded) && len(addresses) > 1 {
		if socket := c.dialInTurn(ctx, addresses[1:], timeout); socket != nil {
			return socket, nil
		}
	}
	return socket, err
}

// dialInTurn returns a socket to the first of addresses that accepts one, or nil.
func (c *clientConnection) dialInTurn(ctx context.Context, addresses []string, timeout time.Duration) net.Conn {
	for index := 0; index < len(addresses) && ctx.Err() == nil; index++ {
		if socket, _, err := c.dialAddress(ctx, addresses[index], timeout); err == nil {
			c.setOtherAddresses(addresses[index+1:])
			return socket
		}
	}
	return nil
}

// dialAddress also returns the result of the name lookup, if any. That has lookupTimeout, and timeout begins after it.
func (c *clientConnection) dialAddress(ctx context.Context, address string, timeout time.Duration) (socket net.Conn, resolved []net.IPAddr, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(os.ErrDeadlineExceeded) })
	defer timer.Stop()
	socket, err = c.client.dial(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { timer.Reset(lookupTimeout) },
		DNSDone: func(info httptrace.DNSDoneInfo) {
			resolved = info.Addrs
			timer.Reset(timeout)
		},
	}), "tcp", address)
	if cause := context.Cause(ctx); err != nil && cause != nil {
		err = fmt.Errorf("dial: %w", cause)
	}
	return socket, resolved, err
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
