package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

func TestDialTimeoutExcludesTheLookupOfPackageNet(t *testing.T) {
	const dialTimeout = 50 * time.Millisecond
	dialer := net.Dialer{Resolver: &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		time.Sleep(2 * dialTimeout)
		return nil, errors.New("mock name server is down")
	}}}
	connection := clientConnection{client: &Client{dial: dialer.DialContext}, peer: network.Collector{Address: "tally.invalid.:7300"}}
	_, err := connection.dial(t.Context(), dialTimeout)
	assert.ExpectError(t, err, "mock name server is down")
}

func TestDialTriesTheOtherAddressesOfAHostAfterATimeout(t *testing.T) {
	const reachable = "127.0.0.3:7300"
	var dialed []string
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		if dialed = append(dialed, address); len(dialed) == 1 {
			httptrace.ContextClientTrace(ctx).DNSDone(httptrace.DNSDoneInfo{Addrs: []net.IPAddr{
				{IP: net.IPv4(127, 0, 0, 1)}, {IP: net.IPv6loopback}, {IP: net.IPv4(127, 0, 0, 3)}, {IP: net.IPv4(127, 0, 0, 4)},
			}})
		}
		if address == reachable {
			socket, _ := net.Pipe()
			return socket, nil
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	connection := clientConnection{client: &Client{dial: dial}, peer: network.Collector{Address: "tally.invalid:7300"}}
	socket, err := connection.dial(t.Context(), 10*time.Millisecond)
	assert.RequireNoError(t, err)
	defer socket.Close()
	if expected := []string{"tally.invalid:7300", "[::1]:7300", reachable}; !slices.Equal(dialed, expected) {
		t.Errorf("dialed %q, expected %q", dialed, expected)
	}
}

func TestServerOfProtocol1AndItsClientAreToldToUpgrade(t *testing.T) {
	checkUpgradeNotices(t, "kalcount/1+suspend", "kalcount/1")
}

func TestServerOfProtocol2AndItsClientAreToldToUpgrade(t *testing.T) {
	checkUpgradeNotices(t, "kalcount/2", "kalcount/1")
}

func TestServerOfProtocol3AndItsClientAreToldToUpgrade(t *testing.T) {
	checkUpgradeNotices(t, "kalcount/3", "kalcount/2", "kalcount/1")
}

func checkUpgradeNotices(t *testing.T, serverProtocols ...string) {
	config := wire.NewServerConfig(wire.CreateCertificate(transporttest.CreateKey(transporttest.ServerIndex)), transporttest.AcceptAnyPeer)
	config.NextProtos = serverProtocols
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	assert.RequireNoError(t, err)
	defer listener.Close()
	call := transporttest.BeginCall(startClient(t, transporttest.FirstRelayIndex, nil), transporttest.CreatePeer(listener), &protocol.StatusRequest{}, transporttest.Timeout)
	connection, err := listener.Accept()
	assert.RequireNoError(t, err)
	defer connection.Close()
	assert.ExpectError(t, connection.(*tls.Conn).Handshake(), "upgrade kalcount on this node")
	if err := (<-call).Err; !errors.Is(err, node.ErrOtherProtocol) {
		t.Errorf("the call returned %v, expected %v", err, node.ErrOtherProtocol)
	}
}

func TestDisabledKeyExchangeIsNamed(t *testing.T) {
	_, peer := startServer(t)
	t.Setenv("GODEBUG", "tlsmlkem=0")
	err := (<-transporttest.BeginCall(startClient(t, transporttest.FirstRelayIndex, nil), peer, &protocol.StatusRequest{}, transporttest.Timeout)).Err
	assert.ExpectText(t, node.SuggestAction(err, ""), "Remove tlsmlkem=0")
}
