package peerserver

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// BenchmarkReconnection measures the CPU time, at both ends, of one byte each way on a new socket: after a full
// handshake, after a handshake with a session ticket, and on a suspended connection. The product uses no tickets;
// see journal/suspended-connections.md.
func BenchmarkReconnection(b *testing.B) {
	for _, method := range []string{"handshake", "ticket", "suspension"} {
		b.Run(method, func(b *testing.B) {
			listener, err := Listen(b.Context(), "tcp", "127.0.0.1:0")
			assert.RequireNoError(b, err)
			defer listener.Close()
			serverConfig := wire.NewClientConfig(wire.CreateCertificate(transporttest.CreateKey(transporttest.ServerIndex)), transporttest.AcceptAnyPeer)
			clientConfig := wire.NewClientConfig(wire.CreateCertificate(transporttest.CreateKey(transporttest.FirstRelayIndex)), transporttest.AcceptAnyPeer)
			serverConfig.SessionTicketsDisabled = method != "ticket"
			clientConfig.SessionTicketsDisabled = method != "ticket"
			clientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
			var client, server *wire.Stream
			initialCPU, _ := readUsage(b)
			for b.Loop() {
				if client == nil || method != "suspension" {
					client, server = new(wire.Stream), new(wire.Stream)
					client.TLS = tls.Client(&client.Records, clientConfig)
					server.TLS = tls.Server(&server.Records, serverConfig)
				}
				dialed, err := transport.Dial(b.Context(), "tcp", listener.Addr().String())
				assert.RequireNoError(b, err)
				client.Records.ReplaceSocket(dialed)
				exchangeByte(b, listener, client, server)
				wire.CloseWithReset(dialed)
				server.Records.Close()
			}
			finalCPU, _ := readUsage(b)
			if isResumed := client.TLS.ConnectionState().DidResume; b.N > 1 && isResumed != (method == "ticket") {
				b.Errorf("DidResume is %t", isResumed)
			}
			b.ReportMetric(float64((finalCPU-initialCPU).Microseconds())/float64(b.N), "cpu-us/op")
		})
	}
}

func exchangeByte(b *testing.B, listener net.Listener, client, server *wire.Stream) {
	echoed := make(chan error)
	go func() {
		accepted, err := listener.Accept()
		if err == nil {
			server.Records.ReplaceSocket(accepted)
			_, err = io.CopyN(server.TLS, server.TLS, 1)
		}
		echoed <- err
	}()
	_, err := client.TLS.Write([]byte{1})
	assert.RequireNoError(b, err)
	_, err = client.TLS.Read(make([]byte, 1))
	assert.RequireNoError(b, err)
	assert.RequireNoError(b, <-echoed)
}
