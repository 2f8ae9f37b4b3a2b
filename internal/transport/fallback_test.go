package transport

import (
	"context"
	"net"
	"net/http/httptrace"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

// namedSocket is one end of a pipe that stands for a TCP connection to remote.
type namedSocket struct {
	net.Conn
	remote net.Addr
}

func (s namedSocket) RemoteAddr() net.Addr { return s.remote }

// The mock resolver always puts the IPv6 address first, which accepts TCP and then closes or stays silent.
func TestFailedHandshakeTurnsToTheNextAddressOfTheHost(t *testing.T) {
	for name, isClosed := range map[string]bool{"closed": true, "silent": false} {
		t.Run(name, func(t *testing.T) {
			_, peer := startServer(t)
			working, err := net.ResolveTCPAddr("tcp", peer.Address)
			assert.RequireNoError(t, err)
			_, port, _ := net.SplitHostPort(peer.Address)
			peer.Address = net.JoinHostPort("tally.invalid", port)
			client := startClient(t, transporttest.FirstRelayIndex, func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == working.String() {
					return Dial(ctx, network, address)
				}
				httptrace.ContextClientTrace(ctx).DNSDone(httptrace.DNSDoneInfo{Addrs: []net.IPAddr{{IP: net.IPv6loopback}, {IP: working.IP}}})
				socket, far := net.Pipe()
				if isClosed {
					far.Close()
				}
				return namedSocket{socket, &net.TCPAddr{IP: net.IPv6loopback, Port: working.Port}}, nil
			})
			if (<-transporttest.BeginCall(client, peer, new(protocol.TimeRequest), transporttest.Timeout)).Err == nil {
				t.Fatal("the call to the first address has succeeded")
			}
			assert.RequireNoError(t, (<-transporttest.BeginCall(client, peer, new(protocol.TimeRequest), transporttest.Timeout)).Err)
		})
	}
}
