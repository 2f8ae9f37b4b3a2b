package peerserver

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// holdingServer suspends every idle connection. It keeps the responder of each request for a status, a sync or a grant, and echoes the rest.
type holdingServer struct {
	*Server
	peer           network.Collector
	responders     chan func(protocol.Message)
	handshakeCount atomic.Int64
}

func startHoldingServer(t *testing.T, changeLimits ...func(*limits)) *holdingServer {
	s := &holdingServer{responders: make(chan func(protocol.Message), 1000)}
	handler := func(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
		switch request.(type) {
		case *protocol.StatusRequest, *protocol.SyncRequest, *protocol.UploadRequest:
			s.responders <- respond
		default:
			transporttest.EchoUnlessStatus(peer, request, respond)
		}
	}
	s.Server, s.peer = startServer(t, handler, append(changeLimits, func(l *limits) { l.maxHeldConnections = 0 })...)
	return s
}

// recordingConn passes the first write of a socket to observe.
type recordingConn struct {
	net.Conn
	observeOnce sync.Once
	observe     func(data []byte)
	// ignoresClose stands for a reset that is lost.
	ignoresClose bool
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.observeOnce.Do(func() { c.observe(bytes.Clone(data)) })
	return c.Conn.Write(data)
}

func (c *recordingConn) Close() error {
	if c.ignoresClose {
		return nil
	}
	return c.Conn.Close()
}

// startRelay returns a client with an open status request, and a channel with its first prefaces.
func (s *holdingServer) startRelay(t *testing.T, index int, ignoresClose bool) (client *transport.Client, status <-chan transporttest.Outcome, prefaces chan []byte) {
	prefaces = make(chan []byte, 3)
	observe := func(data []byte) {
		if data[0] != wire.PrefaceRecordType {
			s.handshakeCount.Add(1)
			return
		}
		select {
		case prefaces <- data:
		default:
		}
	}
	client = startClient(t, transporttest.FirstRelayIndex+index, func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		t.Cleanup(func() { socket.Close() })
		return &recordingConn{Conn: socket, observe: observe, ignoresClose: ignoresClose}, nil
	})
	return client, transporttest.BeginCall(client, s.peer, &protocol.StatusRequest{}, transporttest.Timeout), prefaces
}

func (s *holdingServer) countSuspended() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.suspended.Len()
}

func checkReportEcho(t *testing.T, client *transport.Client, peer network.Collector, vectorSize int) {
	t.Helper()
	report := transporttest.CreateReport(vectorSize)
	result := <-transporttest.BeginCall(client, peer, report, transporttest.Timeout)
	if echo, isReport := result.Response.(*protocol.Report); !isReport || !bytes.Equal(echo.Vector, report.Vector) {
		t.Errorf("a report of %d bytes was answered with %T, error %v", vectorSize, result.Response, result.Err)
	}
}

func TestSuspendedConnectionCarriesRequestsAndResponsesWithOneHandshake(t *testing.T) {
	for _, isResetLost := range []bool{false, true} {
		server := startHoldingServer(t)
		client, status, prefaces := server.startRelay(t, 0, isResetLost)
		respond := <-server.responders
		<-prefaces
		checkReportEcho(t, client, server.peer, transporttest.ReportVectorSize)
		respond(&protocol.Status{Token: 7})
		result := <-status
		assert.RequireNoError(t, result.Err)
		if token, count := result.Response.(*protocol.Status).Token, server.handshakeCount.Load(); token != 7 || count != 1 {
			t.Errorf("status has token %d after %d handshakes, expected 7 after 1", token, count)
		}
	}
}

func TestSuspendedConnectionWithoutACallDoesNotPoll(t *testing.T) {
	server := startHoldingServer(t, func(l *limits) { l.stallInterval = 50 * time.Millisecond })
	client, status, prefaces := server.startRelay(t, 0, false)
	(<-server.responders)(&protocol.Status{})
	assert.RequireNoError(t, (<-status).Err)
	waitUntil(t, "the connection is suspended", func() bool { return server.countSuspended() == 1 })
	for len(prefaces) > 0 {
		<-prefaces
	}
	time.Sleep(5 * server.getPollSchedule().Interval)
	if len(prefaces) > 0 {
		t.Error("the client has resumed a connection without a call")
	}
	checkReportEcho(t, client, server.peer, 10)
}

func TestRequestsThatCrossOffersAreAnswered(t *testing.T) {
	for _, maxWaitingCount := range []int{0, 1000} {
		checkConcurrentRequests(t, startHoldingServer(t, func(l *limits) { l.maxWaitingConnections = maxWaitingCount }))
	}
}

func checkConcurrentRequests(t *testing.T, server *holdingServer) {
	var relays sync.WaitGroup
	const relayCount = 20
	for index := range relayCount {
		client, _, _ := server.startRelay(t, index, false)
		for range 2 {
			relays.Go(func() {
				for size := range 15 {
					checkReportEcho(t, client, server.peer, 2000*size)
					time.Sleep(time.Duration(size*index) * time.Microsecond)
				}
			})
		}
	}
	relays.Wait()
	if count := server.handshakeCount.Load(); count != relayCount {
		t.Errorf("%d handshakes, expected %d", count, relayCount)
	}
}

func TestUnansweredRequestReleasesItsSocket(t *testing.T) {
	server := startHoldingServer(t, func(l *limits) { l.stallInterval = 500 * time.Millisecond })
	client := startClient(t, transporttest.FirstRelayIndex, nil)
	answer := transporttest.BeginCall(client, server.peer, &protocol.SyncRequest{}, transporttest.Timeout)
	respond := <-server.responders
	waitUntil(t, "the connection is suspended", func() bool { return server.countSuspended() == 1 })
	respond(&protocol.Confirmation{})
	assert.RequireNoError(t, (<-answer).Err)
}

func TestFullQueueDefersRequestsAndStillDeliversResponses(t *testing.T) {
	server := startHoldingServer(t, func(l *limits) { l.maxQueuedConnections = 0 })
	client, status, prefaces := server.startRelay(t, 0, false)
	respond := <-server.responders
	<-prefaces
	answer := transporttest.BeginCall(client, server.peer, transporttest.CreateReport(10), transporttest.Timeout)
	for deferredCount := 0; deferredCount < 2; {
		deferredCount += int((<-prefaces)[1])
	}
	respond(&protocol.Status{})
	assert.RequireNoError(t, (<-status).Err)
	select {
	case result := <-answer:
		t.Fatalf("the request ended with %v while the queue was full", result)
	default:
	}
	changeLimits(server.Server, func(l *limits) { l.maxQueuedConnections = 1 })
	assert.RequireNoError(t, (<-answer).Err)
}

// A deferred probe would make the relay leave a node that is only waiting for the keepers.
func TestRelaysThatAwaitAnswersDeferNoRequest(t *testing.T) {
	server := startHoldingServer(t, func(l *limits) { l.maxQueuedConnections, l.stallInterval = 1, time.Hour })
	client, _, prefaces := server.startRelay(t, 0, false)
	<-server.responders
	<-prefaces
	for index := range 3 {
		transporttest.BeginCall(startClient(t, transporttest.FirstRelayIndex+1+index, nil), server.peer, &protocol.SyncRequest{}, transporttest.Timeout)
		<-server.responders
	}
	waitUntil(t, "no request is in progress", func() bool { return server.busyCount.Load() == 0 })
	checkReportEcho(t, client, server.peer, 10)
}

func TestUsedTokenIsRefusedAndClosesNoConnection(t *testing.T) {
	server := startHoldingServer(t)
	client, _, prefaces := server.startRelay(t, 0, false)
	used := <-prefaces
	<-prefaces
	socket, err := net.Dial("tcp", server.peer.Address)
	assert.RequireNoError(t, err)
	defer socket.Close()
	_, err = socket.Write(used)
	assert.RequireNoError(t, errors.Join(err, socket.SetReadDeadline(time.Now().Add(transporttest.Timeout))))
	checkClosed(t, socket)
	checkReportEcho(t, client, server.peer, 10)
	if count := server.handshakeCount.Load(); count != 1 {
		t.Errorf("%d handshakes, expected 1", count)
	}
}

func TestForgottenSuspensionFailsItsCalls(t *testing.T) {
	server := startHoldingServer(t)
	client, status, _ := server.startRelay(t, 0, false)
	waitUntil(t, "a suspended connection is evicted", func() bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		return server.evictOldest(&server.suspended, 0)
	})
	if result := <-status; result.Err == nil {
		t.Errorf("the status request was answered with %v", result.Response)
	}
	checkReportEcho(t, client, server.peer, 10)
}
