package peerserver

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"reflect"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

func readResponse(t testing.TB, stream *wire.Stream) protocol.Message {
	t.Helper()
	header, err := stream.ReadHeader()
	assert.RequireNoError(t, err)
	response, err := stream.ReadResponse(header, protocol.DecodeMessage)
	assert.RequireNoError(t, err)
	return response
}

func checkEcho(t testing.TB, stream *wire.Stream) {
	t.Helper()
	assert.RequireNoError(t, stream.WriteFrame(1, protocol.EncodeMessage(&protocol.ConflictNotice{Round: 5})))
	if response := readResponse(t, stream); !reflect.DeepEqual(response, &protocol.ConflictNotice{Round: 5}) {
		t.Errorf("the echo is %v", response)
	}
}

func checkClosed(t *testing.T, connection io.Reader) {
	t.Helper()
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the server did not close the connection")
	}
}

func TestOversizedRequestIsRefusedBeforeItsPayload(t *testing.T) {
	_, peer := startServer(t, transporttest.EchoUnlessStatus)
	stream := dialStream(t, transporttest.FirstRelayIndex, peer)
	_, err := stream.TLS.Write(transporttest.EncodeHeader(transporttest.RelayRequestLimit+1, 1))
	assert.RequireNoError(t, err)
	if refusal, _ := readResponse(t, stream).(*protocol.Refusal); refusal == nil || refusal.Code != protocol.Unavailable {
		t.Errorf("refusal is %v", refusal)
	}
	checkClosed(t, stream.TLS)
}

func TestUndecodableRequestIsRefusedAndConnectionContinues(t *testing.T) {
	_, peer := startServer(t, transporttest.EchoUnlessStatus)
	stream := dialStream(t, transporttest.FirstRelayIndex, peer)
	for _, payload := range [][]byte{{}, {0xff}, make([]byte, transporttest.RelayRequestLimit)} {
		assert.RequireNoError(t, stream.WriteFrame(1, payload))
		if refusal, _ := readResponse(t, stream).(*protocol.Refusal); refusal == nil || refusal.Code != protocol.Rejected {
			t.Errorf("refusal is %v", refusal)
		}
	}
	checkEcho(t, stream)
}

func TestOldestConnectionOfKeyIsClosed(t *testing.T) {
	server, peer := startServer(t, transporttest.EchoUnlessStatus)
	var streams []*wire.Stream
	for range maxConnectionsPerKey + 1 {
		streams = append(streams, dialStream(t, transporttest.FirstRelayIndex, peer))
		checkEcho(t, streams[len(streams)-1])
	}
	checkClosed(t, streams[0].TLS)
	for _, stream := range streams[1:] {
		checkEcho(t, stream)
		stream.Records.Close()
	}
	waitUntil(t, "the server has released the connections", func() bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		return server.relays.Len()+len(server.connectionsByKey) == 0
	})
}

func TestRelayConnectionLimitExemptsCollectors(t *testing.T) {
	for _, minTime := range []time.Duration{0, time.Hour} {
		_, peer := startServer(t, transporttest.EchoUnlessStatus, func(l *limits) { l.maxRelayConnections, l.minRelayConnectionTime = 1, minTime })
		collector := dialStream(t, transporttest.CollectorIndex, peer)
		kept := dialStream(t, transporttest.FirstRelayIndex, peer)
		checkEcho(t, kept)
		closed := dialStream(t, transporttest.FirstRelayIndex+1, peer)
		if minTime == 0 {
			kept, closed = closed, kept
		}
		checkClosed(t, closed.TLS)
		checkEcho(t, kept)
		checkEcho(t, collector)
		checkEcho(t, dialStream(t, transporttest.CollectorIndex, peer))
	}
}

func TestSilentSocketsDoNotBlockHandshakes(t *testing.T) {
	server, peer := startServer(t, transporttest.EchoUnlessStatus, func(l *limits) { l.maxHandshakes, l.handshakeStallTime = 2, 10*time.Millisecond })
	for range 6 {
		socket, err := net.Dial("tcp", peer.Address)
		assert.RequireNoError(t, err)
		defer socket.Close()
	}
	checkEcho(t, dialStream(t, transporttest.FirstRelayIndex, peer))
	if handshakeCount, _ := countConnections(server); handshakeCount > 2 {
		t.Errorf("%d handshakes are pending, expected at most 2", handshakeCount)
	}
}

func TestExhaustedBudgetDelaysOnlyLargeRelayRequests(t *testing.T) {
	for _, stallInterval := range []time.Duration{time.Hour, 250 * time.Millisecond} {
		server, peer := startServer(t, transporttest.EchoUnlessStatus, func(l *limits) {
			l.relayBudgetSize = transporttest.RelayRequestLimit
			l.minRelayFrameCount = 1
			l.stallInterval = stallInterval
		})
		stalled := dialStream(t, transporttest.FirstRelayIndex, peer)
		_, err := stalled.TLS.Write(transporttest.EncodeHeader(transporttest.RelayRequestLimit, 1))
		assert.RequireNoError(t, err)
		_, err = stalled.TLS.Write(make([]byte, transporttest.RelayRequestLimit-1))
		assert.RequireNoError(t, err)
		waitUntil(t, "the stalled relay holds the budget", func() bool {
			isFree := server.relayBudget.semaphore.TryAcquire(1)
			if isFree {
				server.relayBudget.semaphore.Release(1)
			}
			return !isFree
		})
		waiting := transporttest.BeginCall(startClient(t, transporttest.FirstRelayIndex+1, nil), peer, transporttest.CreateReport(transporttest.ReportVectorSize), transporttest.Timeout)
		if stallInterval == time.Hour {
			waitUntil(t, "the report waits", func() bool { return server.relayBudget.waiterCount.Load() == 1 })
			checkEcho(t, dialStream(t, transporttest.FirstRelayIndex+2, peer))
			assert.RequireNoError(t, (<-transporttest.BeginCall(startClient(t, transporttest.CollectorIndex, nil), peer, transporttest.CreateReport(transporttest.ReportVectorSize), transporttest.Timeout)).Err)
			stalled.Records.Close()
		}
		assert.RequireNoError(t, (<-waiting).Err)
		checkClosed(t, stalled.TLS)
	}
}

func TestIncompleteFrameTimesOut(t *testing.T) {
	_, peer := startServer(t, transporttest.EchoUnlessStatus, func(l *limits) { l.stallInterval = time.Millisecond })
	stream := dialStream(t, transporttest.FirstRelayIndex, peer)
	_, err := stream.TLS.Write(transporttest.EncodeHeader(10, 1)[:5])
	assert.RequireNoError(t, err)
	checkClosed(t, stream.TLS)
}

func TestRelayThatDoesNotReadIsDisconnected(t *testing.T) {
	report := transporttest.CreateReport(1 << 20)
	responders := make(chan func(protocol.Message), 1)
	server, peer := startServer(t, func(_ identity.PublicKey, _ protocol.Message, respond func(protocol.Message)) { responders <- respond })
	assert.RequireNoError(t, dialStream(t, transporttest.FirstRelayIndex, peer).WriteFrame(1, protocol.EncodeMessage(&protocol.StatusRequest{})))
	respond := <-responders
	for range 2 * maxQueuedResponseCount {
		respond(report) // This stands for the responses to that many requests, and must not block.
	}
	waitUntil(t, "the connection is closed", func() bool { _, count := countConnections(server); return count == 0 })
}

func TestRunningHandlersAreBoundedAndUnansweredOnesAreNot(t *testing.T) {
	for keyIndex, expectedCount := range map[int]int32{transporttest.CollectorIndex: maxCollectorHandlers, transporttest.FirstRelayIndex: 1} {
		var startedCount atomic.Int32
		release := make(chan struct{})
		_, peer := startServer(t, func(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
			if _, isStatus := request.(*protocol.StatusRequest); isStatus {
				startedCount.Add(1)
				<-release
			}
			transporttest.EchoUnlessStatus(peer, request, respond)
		})
		client := startClient(t, keyIndex, nil)
		for range 2 * maxCollectorHandlers {
			transporttest.BeginCall(client, peer, &protocol.StatusRequest{}, time.Hour)
		}
		waitUntil(t, "the handlers run", func() bool { return startedCount.Load() >= expectedCount })
		checkEcho(t, dialStream(t, transporttest.FirstRelayIndex+1, peer))
		if count := startedCount.Load(); count != expectedCount {
			t.Errorf("%d handlers run, expected %d", count, expectedCount)
		}
		close(release)
		assert.RequireNoError(t, (<-transporttest.BeginCall(client, peer, transporttest.CreateReport(1), transporttest.Timeout)).Err)
	}
}

// changingHandler gives all peers one request limit, and names transporttest.CollectorKey as a collector.
type changingHandler struct {
	transporttest.HandlerFunc
	limit atomic.Int64
}

func (h *changingHandler) GetRequestLimit(identity.PublicKey) int { return int(h.limit.Load()) }

func (*changingHandler) IsCollector(peer identity.PublicKey) bool {
	return peer == transporttest.CollectorKey
}

// exhaustedListener fails its first Accept as if the process had no file descriptor left.
type exhaustedListener struct {
	net.Listener
	hasFailed bool
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestNamedCollectorIsServedAfterAcceptErrorUntilDelisted(t *testing.T) {
	handler := &changingHandler{HandlerFunc: transporttest.EchoUnlessStatus}
	handler.limit.Store(100)
	server := New(transporttest.CreateKey(transporttest.ServerIndex), handler, slog.New(slog.DiscardHandler), testOptions)
	server.limits.maxRelayConnections = 0
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	stream := dialStream(t, transporttest.CollectorIndex, transporttest.ServeListener(t, server, &exhaustedListener{Listener: listener}))
	checkEcho(t, stream)
	handler.limit.Store(0)
	assert.RequireNoError(t, stream.WriteFrame(2, protocol.EncodeMessage(&protocol.ConflictNotice{})))
	if _, err := stream.ReadHeader(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a delisted peer's read returned %v", err)
	}
}

// The memory of an idle connection depends on how crypto/tls grows a private buffer, so a Go release can change it.
func TestIdleConnectionRetainsNoLargeBuffer(t *testing.T) {
	server, peer := startServer(t, transporttest.EchoUnlessStatus)
	assert.RequireNoError(t, (<-transporttest.BeginCall(startClient(t, transporttest.FirstRelayIndex, nil), peer, transporttest.CreateReport(transporttest.ReportVectorSize), transporttest.Timeout)).Err)
	server.mutex.Lock()
	stream := &server.relays.Front().Value.(*serverConnection).stream
	server.mutex.Unlock()
	assert.RequireNoError(t, server.Close())
	capacity := reflect.ValueOf(stream.TLS).Elem().FieldByName("rawInput").FieldByName("buf").Cap()
	if capacity > 2048 || stream.Records.CountBufferedBytes() > 0 {
		t.Errorf("the TLS input buffer has %d bytes, expected at most 2048; %d bytes are buffered", capacity, stream.Records.CountBufferedBytes())
	}
}
