package peerserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// recordClientHello returns the first write of a client.
func recordClientHello(t *testing.T) []byte {
	clientSocket, serverSocket := net.Pipe()
	defer serverSocket.Close()
	config := wire.NewClientConfig(wire.CreateCertificate(transporttest.CreateKey(transporttest.UnlistedIndex)), transporttest.AcceptAnyPeer)
	go func() { _ = tls.Client(clientSocket, config).Handshake() }()
	buffer := make([]byte, 1<<14)
	count, err := serverSocket.Read(buffer)
	assert.RequireNoError(t, err)
	return buffer[:count]
}

// holdConnection sends payload from a loopback address and then nothing, and reconnects whenever the server disconnects.
func holdConnection(ctx context.Context, source net.IP, address string, payload []byte) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		if socket, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			stop := context.AfterFunc(ctx, func() { socket.Close() })
			_, _ = socket.Write(payload)
			_, _ = io.Copy(io.Discard, socket)
			stop()
			wire.CloseWithReset(socket)
		}
	}
}

// distantConn delays its first read by a round trip.
type distantConn struct {
	net.Conn
	roundTrip time.Duration
}

func (c *distantConn) Read(data []byte) (int, error) {
	time.Sleep(c.roundTrip)
	c.roundTrip = 0
	return c.Conn.Read(data)
}

// No handshake times out here, so a listed peer connects only if the server evicts the right connections.
func TestUnauthenticatedConnectionsKeepNoListedPeerOut(t *testing.T) {
	const connectionCount = 400
	hello := recordClientHello(t)
	getOneAddress := func(int) net.IP { return net.IPv4(127, 0, 0, 2) }
	getOwnAddress := func(index int) net.IP { return net.IPv4(127, 1, byte(index>>8), byte(index)) }
	for name, test := range map[string]struct {
		getSource          func(index int) net.IP
		payload            []byte
		hasConnectedBefore bool
	}{
		"silent, one address":           {getOneAddress, nil, false},
		"silent, many addresses":        {getOwnAddress, nil, false},
		"partial hello, many addresses": {getOwnAddress, hello[:100], false},
		"whole hello, one address":      {getOneAddress, hello, false},
		"whole hello, many addresses":   {getOwnAddress, hello, true},
	} {
		t.Run(name, func(t *testing.T) {
			server, peer := startServer(t, transporttest.EchoUnlessStatus, func(l *limits) {
				l.handshakeTimeout, l.handshakeStallTime = time.Hour, 100*time.Millisecond
			})
			if test.hasConnectedBefore {
				checkEcho(t, dialStream(t, transporttest.CollectorIndex, peer))
			}
			var holders sync.WaitGroup
			t.Cleanup(holders.Wait)
			for index := range connectionCount {
				holders.Go(func() { holdConnection(t.Context(), test.getSource(index), peer.Address, test.payload) })
				time.Sleep(time.Millisecond)
			}
			waitUntil(t, "the slots are taken", func() bool { return len(server.handshakeSlots) >= testOptions.MaxHandshakes*3/4 })
			time.Sleep(time.Second)
			for range 3 {
				socket, err := net.Dial("tcp", peer.Address)
				assert.RequireNoError(t, err)
				checkEcho(t, createStream(t, transporttest.CollectorIndex, &distantConn{socket, 300 * time.Millisecond}))
			}
		})
	}
}

func TestListedPeersBeyondTheSlotsAreNotEvicted(t *testing.T) {
	_, peer := startServer(t, transporttest.EchoUnlessStatus, func(l *limits) { l.maxHandshakes = 4 })
	var relays sync.WaitGroup
	for index := range 100 {
		socket, err := net.Dial("tcp", peer.Address)
		assert.RequireNoError(t, err)
		relays.Go(func() {
			checkEcho(t, createStream(t, transporttest.FirstRelayIndex+index, &distantConn{socket, 300 * time.Millisecond}))
		})
	}
	relays.Wait()
}
