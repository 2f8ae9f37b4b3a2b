package transport

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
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
			serverConfig := newTLSConfig(createCertificate(createKey(serverIndex)), acceptAnyPeer)
			clientConfig := newTLSConfig(createCertificate(createKey(firstRelayIndex)), acceptAnyPeer)
			serverConfig.SessionTicketsDisabled, clientConfig.SessionTicketsDisabled = method != "ticket", method != "ticket"
			clientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
			var client, server *stream
			initialCPU, _ := readUsage(b)
			for b.Loop() {
				if client == nil || method != "suspension" {
					client, server = new(stream), new(stream)
					client.tls, server.tls = tls.Client(&client.records, clientConfig), tls.Server(&server.records, serverConfig)
				}
				dialed, err := Dial(b.Context(), "tcp", listener.Addr().String())
				assert.RequireNoError(b, err)
				client.records.replaceSocket(dialed)
				exchangeByte(b, listener, client, server)
				closeWithReset(dialed)
				server.records.Close()
			}
			finalCPU, _ := readUsage(b)
			if isResumed := client.tls.ConnectionState().DidResume; b.N > 1 && isResumed != (method == "ticket") {
				b.Errorf("DidResume is %t", isResumed)
			}
			b.ReportMetric(float64((finalCPU-initialCPU).Microseconds())/float64(b.N), "cpu-us/op")
		})
	}
}

func exchangeByte(b *testing.B, listener net.Listener, client, server *stream) {
	echoed := make(chan error)
	go func() {
		accepted, err := listener.Accept()
		if err == nil {
			server.records.replaceSocket(accepted)
			_, err = io.CopyN(server.tls, server.tls, 1)
		}
		echoed <- err
	}()
	_, err := client.tls.Write([]byte{1})
	assert.RequireNoError(b, err)
	_, err = client.tls.Read(make([]byte, 1))
	assert.RequireNoError(b, err)
	assert.RequireNoError(b, <-echoed)
}
