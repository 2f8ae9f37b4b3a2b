package peerserver

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// trackingListener records the sockets that it accepts.
type trackingListener struct {
	net.Listener
	mutex   sync.Mutex
	sockets []net.Conn
}

func (l *trackingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.sockets = append(l.sockets, socket)
	}
	return socket, err
}

func (l *trackingListener) countOpenSockets() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sockets = slices.DeleteFunc(l.sockets, func(socket net.Conn) bool { return socket.(*net.TCPConn).SetNoDelay(true) != nil })
	return len(l.sockets)
}

func startTrackedServer(t *testing.T, handler transporttest.HandlerFunc, changeLimits func(*limits)) (*Server, network.Collector, *trackingListener) {
	limits := computeLimits(testOptions)
	limits.maxHeldConnections = 0
	changeLimits(&limits)
	getPollSchedule := func() node.PollSchedule { return node.PollSchedule{Interval: 30 * time.Millisecond} }
	server := newServerWithLimits(transporttest.CreateKey(transporttest.ServerIndex), handler, slog.New(slog.DiscardHandler), limits, getPollSchedule)
	listener, err := Listen(t.Context(), "tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	tracking := &trackingListener{Listener: listener}
	return server, transporttest.ServeListener(t, server, tracking), tracking
}

// faultyConn delays some reads and writes, splits some writes, closes the socket at random, and delays some closures.
type faultyConn struct{ net.Conn }

func (c faultyConn) injectFault() {
	switch draw := rand.IntN(400); {
	case draw == 0:
		wire.CloseWithReset(c.Conn)
	case draw < 10:
		time.Sleep(rand.N(15 * time.Millisecond))
	}
}

func (c faultyConn) Read(target []byte) (int, error) {
	c.injectFault()
	return c.Conn.Read(target)
}

func (c faultyConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data[:rand.IntN(min(len(data), 30)+1)])
	if err != nil {
		return count, err
	}
	c.injectFault()
	remainingCount, err := c.Conn.Write(data[count:])
	return count + remainingCount, err
}

func (c faultyConn) Close() error {
	time.AfterFunc(time.Duration(rand.IntN(3))*15*time.Millisecond, func() { c.Conn.Close() })
	return nil
}

// createFaultyDialer does not dial once server is closed, because another process may then get its port.
func createFaultyDialer(server *Server) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if server.ctx.Err() != nil {
			return nil, net.ErrClosed
		}
		socket, err := transport.Dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return faultyConn{socket}, nil
	}
}

// echoAfterDelay answers every request, half of them after the handler has returned.
func echoAfterDelay(_ identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	var response protocol.Message = &protocol.Status{}
	if report, isReport := request.(*protocol.Report); isReport {
		response = &protocol.Report{Vector: slices.Clone(report.Vector)}
	}
	if rand.IntN(2) == 0 {
		respond(response)
	} else {
		time.AfterFunc(rand.N(40*time.Millisecond), func() { respond(response) })
	}
}

// checkCallEnds allows a call to fail with its socket, but not by its timeout, a lost TLS record or a repeated response.
func checkCallEnds(t *testing.T, client *transport.Client, peer network.Collector, request protocol.Message) (isAnswered bool) {
	const timeout = 5 * transporttest.Timeout
	select {
	case result := <-transporttest.BeginCall(client, peer, request, timeout):
		if result.Err != nil {
			if text := result.Err.Error(); strings.Contains(text, "tls: ") || strings.Contains(text, "not pending") {
				t.Errorf("%T failed with a protocol error: %v", request, result.Err)
			}
			return false
		}
		if report, isReport := request.(*protocol.Report); isReport && !bytes.Equal(result.Response.(*protocol.Report).Vector, report.Vector) {
			t.Errorf("the response to a report of %d bytes has another vector", len(report.Vector))
		}
		return true
	case <-time.After(transporttest.Timeout):
		t.Errorf("%T is still pending after %s", request, transporttest.Timeout)
		return false
	}
}

func checkResourcesReleased(t *testing.T, server *Server, listener *trackingListener) {
	waitUntil(t, "all sockets are closed", func() bool { return listener.countOpenSockets() == 0 })
	waitUntil(t, "all handshake slots are free", func() bool { return len(server.handshakeSlots) == 0 })
	if !server.relayBudget.semaphore.TryAcquire(server.relayBudget.size) {
		t.Error("part of relayBudget is still reserved")
	}
	if count := server.busyCount.Load(); count != 0 {
		t.Errorf("%d connections count as busy, expected 0", count)
	}
	server.mutex.Lock()
	defer server.mutex.Unlock()
	offerCount := 0
	for range server.offers.Range {
		offerCount++
	}
	if count := offerCount + len(server.connectionsByKey) + server.suspended.Len() + server.relays.Len(); count != 0 {
		t.Errorf("the server holds %d offers and connections, expected 0", count)
	}
}

// The server closes once a random number of calls have been answered, so the others are in arbitrary states.
func TestCallsEndAndResourcesAreReleasedUnderRandomFaults(t *testing.T) {
	const relayCount = 12
	for _, maxHeldCount := range []int{0, relayCount, 2 * relayCount, DefaultMaxHeldConnections} {
		server, peer, listener := startTrackedServer(t, echoAfterDelay, func(l *limits) {
			l.maxHeldConnections = maxHeldCount
			l.maxQueuedConnections = 6
			l.maxWaitingConnections = 8
			l.maxRelayConnections = relayCount + 2
			l.stallInterval = 10 * time.Millisecond
			l.minRelayConnectionTime = 20 * time.Millisecond
			l.relayBudgetSize = transporttest.RelayRequestLimit
			l.minRelayFrameCount = 1
		})
		answers := make(chan struct{})
		var callers sync.WaitGroup
		for index := range relayCount {
			client := startClient(t, transporttest.FirstRelayIndex+index, createFaultyDialer(server))
			for _, request := range []protocol.Message{&protocol.StatusRequest{}, transporttest.CreateReport(index), transporttest.CreateReport(5000 * index)} {
				callers.Go(func() {
					for ; server.ctx.Err() == nil; time.Sleep(rand.N(20 * time.Millisecond)) {
						if checkCallEnds(t, client, peer, request) {
							select {
							case answers <- struct{}{}:
							case <-server.ctx.Done():
							}
						}
					}
				})
			}
		}
		for range 100 + rand.IntN(100) {
			<-answers
		}
		assert.RequireNoError(t, server.Close())
		callers.Wait()
		checkResourcesReleased(t, server, listener)
	}
}

// FuzzResumedSocket writes arbitrary bytes after a valid preface, as one who has read the token on the network could.
func FuzzResumedSocket(f *testing.F) {
	f.Add([]byte{}, true)
	f.Add([]byte{23, 3, 3}, false)
	f.Add(append([]byte{23, 3, 3, 0, 30}, make([]byte, 30)...), true)
	f.Add(append([]byte{wire.PrefaceRecordType, 0, 0, 0, wire.TokenSize}, make([]byte, wire.TokenSize)...), false)
	f.Fuzz(func(t *testing.T, data []byte, hasRequests bool) {
		server, peer, listener := startTrackedServer(t, func(_ identity.PublicKey, request protocol.Message, _ func(protocol.Message)) {
			if _, isStatus := request.(*protocol.StatusRequest); !isStatus {
				t.Errorf("the handler received %T", request)
			}
		}, func(l *limits) { l.stallInterval = 2 * transporttest.Timeout })
		socket := resumeSocket(t, peer, suspendStream(t, transporttest.FirstRelayIndex, peer), hasRequests)
		_, _ = socket.Write(data)
		_ = socket.(*net.TCPConn).CloseWrite()
		if _, err := new(bytes.Buffer).ReadFrom(socket); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the server keeps a socket that the client has closed")
		}
		assert.RequireNoError(t, server.Close())
		checkResourcesReleased(t, server, listener)
	})
}

// suspendStream connects, sends a status request and accepts the offer that follows.
func suspendStream(t *testing.T, keyIndex int, peer network.Collector) wire.ResumptionToken {
	stream := dialStream(t, keyIndex, peer)
	assert.RequireNoError(t, stream.WriteFrame(1, protocol.EncodeMessage(&protocol.StatusRequest{})))
	defer stream.Records.Close()
	for {
		header, err := stream.ReadHeader()
		assert.RequireNoError(t, err)
		message, err := stream.ReadControl(header)
		assert.RequireNoError(t, err)
		if message.Offer.RequestCount == 1 {
			return message.Offer.Token
		}
	}
}

func resumeSocket(t *testing.T, peer network.Collector, token wire.ResumptionToken, hasRequests bool) net.Conn {
	socket, err := net.Dial("tcp", peer.Address)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	assert.RequireNoError(t, errors.Join(socket.SetDeadline(time.Now().Add(transporttest.Timeout)), (&wire.Resumption{Socket: socket, Token: token, HasRequests: hasRequests}).WritePreface()))
	return socket
}
