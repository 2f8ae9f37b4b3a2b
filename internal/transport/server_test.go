package transport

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
)

func readResponse(t testing.TB, stream *stream) protocol.Message {
	t.Helper()
	header, err := stream.readHeader()
	assert.RequireNoError(t, err)
	response, err := stream.readResponse(header)
	assert.RequireNoError(t, err)
	return response
}

func checkEcho(t testing.TB, stream *stream) {
	t.Helper()
	assert.RequireNoError(t, stream.writeFrame(1, protocol.EncodeMessage(&protocol.Confirmation{Incarnation: 5})))
	if response := readResponse(t, stream); !reflect.DeepEqual(response, &protocol.Confirmation{Incarnation: 5}) {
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
	_, peer := startServer(t, echoUnlessStatus)
	stream := dialStream(t, firstRelayIndex, peer)
	_, err := stream.tls.Write(encodeHeader(relayRequestLimit+1, 1))
	assert.RequireNoError(t, err)
	if refusal, _ := readResponse(t, stream).(*protocol.Refusal); refusal == nil || refusal.Code != protocol.Unavailable {
		t.Errorf("refusal is %v", refusal)
	}
	checkClosed(t, stream.tls)
}

func TestUndecodableRequestIsRefusedAndConnectionContinues(t *testing.T) {
	_, peer := startServer(t, echoUnlessStatus)
	stream := dialStream(t, firstRelayIndex, peer)
	for _, payload := range [][]byte{{}, {0xff}, make([]byte, relayRequestLimit)} {
		assert.RequireNoError(t, stream.writeFrame(1, payload))
		if refusal, _ := readResponse(t, stream).(*protocol.Refusal); refusal == nil || refusal.Code != protocol.Rejected {
			t.Errorf("refusal is %v", refusal)
		}
	}
	checkEcho(t, stream)
}

func TestOldestConnectionOfKeyIsClosed(t *testing.T) {
	server, peer := startServer(t, echoUnlessStatus)
	var streams []*stream
	for range maxConnectionsPerKey + 1 {
		streams = append(streams, dialStream(t, firstRelayIndex, peer))
		checkEcho(t, streams[len(streams)-1])
	}
	checkClosed(t, streams[0].tls)
	for _, stream := range streams[1:] {
		checkEcho(t, stream)
		stream.records.Close()
	}
	waitUntil(t, "the server has released the connections", func() bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		return server.relays.Len()+len(server.connectionsByKey) == 0
	})
}

func TestRelayConnectionLimitSparesCollectors(t *testing.T) {
	for _, minTime := range []time.Duration{0, time.Hour} {
		_, peer := startServer(t, echoUnlessStatus, func(l *limits) { l.maxRelayConnections, l.minRelayConnectionTime = 1, minTime })
		collector, kept := dialStream(t, collectorIndex, peer), dialStream(t, firstRelayIndex, peer)
		checkEcho(t, kept)
		closed := dialStream(t, firstRelayIndex+1, peer)
		if minTime == 0 {
			kept, closed = closed, kept
		}
		checkClosed(t, closed.tls)
		checkEcho(t, kept)
		checkEcho(t, collector)
		checkEcho(t, dialStream(t, collectorIndex, peer))
	}
}

func TestSilentSocketsDoNotBlockHandshakes(t *testing.T) {
	server, peer := startServer(t, echoUnlessStatus, func(l *limits) { l.maxHandshakes, l.handshakeStallTime = 2, 10*time.Millisecond })
	for range 6 {
		socket, err := net.Dial("tcp", peer.Address)
		assert.RequireNoError(t, err)
		defer socket.Close()
	}
	checkEcho(t, dialStream(t, firstRelayIndex, peer))
	if handshakeCount, _ := countConnections(server); handshakeCount > 2 {
		t.Errorf("%d handshakes are pending, expected at most 2", handshakeCount)
	}
}

func TestExhaustedBudgetDelaysOnlyLargeRelayRequests(t *testing.T) {
	for _, stallInterval := range []time.Duration{time.Hour, 250 * time.Millisecond} {
		server, peer := startServer(t, echoUnlessStatus, func(l *limits) { l.relayBudgetSize, l.stallInterval = relayRequestLimit, stallInterval })
		stalled := dialStream(t, firstRelayIndex, peer)
		_, err := stalled.tls.Write(encodeHeader(relayRequestLimit, 1))
		assert.RequireNoError(t, err)
		_, err = stalled.tls.Write(make([]byte, relayRequestLimit-1))
		assert.RequireNoError(t, err)
		waitUntil(t, "the stalled relay holds the budget", func() bool {
			isFree := server.relayBudget.semaphore.TryAcquire(1)
			if isFree {
				server.relayBudget.semaphore.Release(1)
			}
			return !isFree
		})
		waiting := beginCall(startClient(t, firstRelayIndex+1, nil), peer, createReport(reportVectorSize), testTimeout)
		if stallInterval == time.Hour {
			waitUntil(t, "the report waits", func() bool { return server.relayBudget.waiterCount.Load() == 1 })
			checkEcho(t, dialStream(t, firstRelayIndex+2, peer))
			assert.RequireNoError(t, (<-beginCall(startClient(t, collectorIndex, nil), peer, createReport(reportVectorSize), testTimeout)).err)
			stalled.records.Close()
		}
		assert.RequireNoError(t, (<-waiting).err)
		checkClosed(t, stalled.tls)
	}
}

func TestIncompleteFrameTimesOut(t *testing.T) {
	_, peer := startServer(t, echoUnlessStatus, func(l *limits) { l.stallInterval = time.Millisecond })
	stream := dialStream(t, firstRelayIndex, peer)
	_, err := stream.tls.Write(encodeHeader(10, 1)[:5])
	assert.RequireNoError(t, err)
	checkClosed(t, stream.tls)
}

func TestRelayThatDoesNotReadIsDisconnected(t *testing.T) {
	report := createReport(1 << 20)
	responders := make(chan func(protocol.Message), 1)
	server, peer := startServer(t, func(_ identity.PublicKey, _ protocol.Message, respond func(protocol.Message)) { responders <- respond })
	assert.RequireNoError(t, dialStream(t, firstRelayIndex, peer).writeFrame(1, protocol.EncodeMessage(&protocol.StatusRequest{})))
	respond := <-responders
	for range 2 * maxQueuedResponseCount {
		respond(report) // This stands for the responses to that many requests, and must not block.
	}
	waitUntil(t, "the connection is closed", func() bool { _, count := countConnections(server); return count == 0 })
}

func TestRunningHandlersAreBoundedAndUnansweredOnesAreNot(t *testing.T) {
	for keyIndex, expectedCount := range map[int]int32{collectorIndex: maxCollectorHandlers, firstRelayIndex: 1} {
		var startedCount atomic.Int32
		release := make(chan struct{})
		_, peer := startServer(t, func(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
			if _, isStatus := request.(*protocol.StatusRequest); isStatus {
				startedCount.Add(1)
				<-release
			}
			echoUnlessStatus(peer, request, respond)
		})
		client := startClient(t, keyIndex, nil)
		for range 2 * maxCollectorHandlers {
			beginCall(client, peer, &protocol.StatusRequest{}, time.Hour)
		}
		waitUntil(t, "the handlers run", func() bool { return startedCount.Load() >= expectedCount })
		checkEcho(t, dialStream(t, firstRelayIndex+1, peer))
		if count := startedCount.Load(); count != expectedCount {
			t.Errorf("%d handlers run, expected %d", count, expectedCount)
		}
		close(release)
		assert.RequireNoError(t, (<-beginCall(client, peer, createReport(1), testTimeout)).err)
	}
}

// changingHandler gives all peers one request limit, and names collectorKey as a collector.
type changingHandler struct {
	handlerFunc
	limit atomic.Int64
}

func (h *changingHandler) GetRequestLimit(identity.PublicKey) int { return int(h.limit.Load()) }

func (*changingHandler) IsCollector(peer identity.PublicKey) bool { return peer == collectorKey }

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
	handler := &changingHandler{handlerFunc: echoUnlessStatus}
	handler.limit.Store(100)
	server := NewServer(createKey(serverIndex), handler, slog.New(slog.DiscardHandler), testOptions)
	server.limits.maxRelayConnections = 0
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	stream := dialStream(t, collectorIndex, serveListener(t, server, &exhaustedListener{Listener: listener}))
	checkEcho(t, stream)
	handler.limit.Store(0)
	assert.RequireNoError(t, stream.writeFrame(2, protocol.EncodeMessage(&protocol.Confirmation{})))
	if _, err := stream.readHeader(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a delisted peer's read returned %v", err)
	}
}

// The memory of an idle connection depends on how crypto/tls grows a private buffer, so a Go release can change it.
func TestIdleConnectionRetainsNoLargeBuffer(t *testing.T) {
	server, peer := startServer(t, echoUnlessStatus)
	assert.RequireNoError(t, (<-beginCall(startClient(t, firstRelayIndex, nil), peer, createReport(reportVectorSize), testTimeout)).err)
	server.mutex.Lock()
	stream := &server.relays.Front().Value.(*serverConnection).stream
	server.mutex.Unlock()
	assert.RequireNoError(t, server.Close())
	capacity := reflect.ValueOf(stream.tls).Elem().FieldByName("rawInput").FieldByName("buf").Cap()
	if capacity > 2048 || stream.records.input != nil {
		t.Errorf("the TLS input buffer has %d bytes, expected at most 2048; socket buffer %p", capacity, stream.records.input)
	}
}
