package transport

import (
	"context"
	"net"
	"net/http/httptrace"
	"net/url"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/socks"
)

func TestProxyDialNeitherResolvesNorConnectsDirectly(t *testing.T) {
	peer, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	defer peer.Close()
	_, port, _ := net.SplitHostPort(socks.Serve(t, "127.0.0.1:0", map[string]string{"localhost:7300": peer.Addr().String()}))
	dial := NewProxyDial(&url.URL{Scheme: "socks5", Host: "localhost:" + port})
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) {},
		DNSDone:  func(info httptrace.DNSDoneInfo) { t.Errorf("the peer has been resolved to %v", info.Addrs) },
	})
	socket, err := dial(ctx, "tcp", "localhost:7300")
	assert.RequireNoError(t, err)
	defer socket.Close()
	if _, isTCP := socket.(*net.TCPConn); !isTCP {
		t.Errorf("socket is a %T, on which keepalive cannot be set", socket)
	}
	if _, err := dial(ctx, "tcp", peer.Addr().String()); err == nil {
		t.Error("the dial has reached a peer that the proxy refuses")
	}
}

func TestProxyDialEndsWithItsContext(t *testing.T) {
	unresponsiveProxy, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	defer unresponsiveProxy.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{DNSStart: func(httptrace.DNSStartInfo) { cancel() }})
	address := unresponsiveProxy.Addr().String()
	if _, err := NewProxyDial(&url.URL{Scheme: "socks5", Host: address})(ctx, "tcp", address); err == nil {
		t.Error("the dial has succeeded without an answer of the proxy")
	}
}
