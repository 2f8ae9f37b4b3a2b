package transport

import (
	"context"
	"fmt"
	"net"
	"net/http/httptrace"
	"net/url"

	"golang.org/x/net/proxy"
)

// NewProxyDial returns a DialFunc that connects only to the SOCKS5 proxy at proxyURL, and passes it each address unresolved.
func NewProxyDial(proxyURL *url.URL) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		// The trace in ctx would take the addresses of the proxy's host for those of the peer.
		untraced, cancel := context.WithCancel(context.Background())
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		socket, err := Dial(untraced, network, proxyURL.Host)
		if err != nil {
			return nil, fmt.Errorf("proxy: %w", err)
		}
		// The proxy looks up the name and may have to build a circuit, so it gets lookupTimeout.
		if trace := httptrace.ContextClientTrace(ctx); trace != nil {
			trace.DNSStart(httptrace.DNSStartInfo{})
		}
		dialer, err := proxy.FromURL(proxyURL, connectedDialer{socket})
		if err == nil {
			_, err = dialer.(proxy.ContextDialer).DialContext(ctx, network, address)
		}
		if err != nil {
			socket.Close()
			return nil, fmt.Errorf("proxy: %w", err)
		}
		// Unlike the library's wrapper, socket has the methods that keepalive needs.
		return socket, nil
	}
}

// connectedDialer is a proxy.Dialer that returns an open socket.
type connectedDialer struct{ socket net.Conn }

func (d connectedDialer) Dial(_, _ string) (net.Conn, error) { return d.socket, nil }

// DialContext keeps the library from calling Dial on a goroutine that races with the end of the context.
func (d connectedDialer) DialContext(context.Context, string, string) (net.Conn, error) {
	return d.socket, nil
}
