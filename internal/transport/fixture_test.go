package transport

import (
	"crypto/tls"
	"encoding/binary"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	testTimeout       = time.Minute
	relayRequestLimit = 200_000
	reportVectorSize  = 81_552
)

// Indexes for createKey. Relays have indexes from firstRelayIndex on.
const (
	serverIndex = iota
	collectorIndex
	unlistedIndex
	firstRelayIndex
)

var collectorKey, unlistedKey = createKey(collectorIndex).Public(), createKey(unlistedIndex).Public()

func createKey(index int) identity.PrivateKey {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(index))
	return identity.NewPrivateKey(seed)
}

type handlerFunc func(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message))

func (handlerFunc) GetRequestLimit(peer identity.PublicKey) int {
	switch peer {
	case collectorKey:
		return protocol.MaxCollectorMessageSize
	case unlistedKey:
		return 0
	}
	return relayRequestLimit
}

func (f handlerFunc) IsCollector(peer identity.PublicKey) bool {
	return f.GetRequestLimit(peer) == protocol.MaxCollectorMessageSize
}

func (f handlerFunc) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	f(peer, request, respond)
}

// echoUnlessStatus returns each request as its response, except that it never answers a StatusRequest.
func echoUnlessStatus(_ identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	switch request := request.(type) {
	case *protocol.StatusRequest:
	case *protocol.Report:
		respond(&protocol.Report{Vector: slices.Clone(request.Vector)})
	default:
		respond(request)
	}
}

var testOptions = ServerOptions{DefaultMaxHeldConnections, func() node.PollSchedule { return node.PollSchedule{Interval: 100 * time.Millisecond} }}

func startServer(t testing.TB, handler handlerFunc, changeLimits ...func(*limits)) (*Server, network.Collector) {
	limits := computeLimits(DefaultMaxHeldConnections)
	for _, change := range changeLimits {
		change(&limits)
	}
	server := newServerWithLimits(createKey(serverIndex), handler, slog.New(slog.DiscardHandler), limits, testOptions.GetPollSchedule)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	return server, serveListener(t, server, listener)
}

func serveListener(t testing.TB, server *Server, listener net.Listener) network.Collector {
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		assert.RequireNoError(t, server.Close())
		assert.RequireNoError(t, <-served)
	})
	return createPeer(listener)
}

func createPeer(listener net.Listener) network.Collector {
	return network.Collector{Name: "tally", Address: listener.Addr().String(), PublicKey: createKey(serverIndex).Public()}
}

func startClient(t testing.TB, keyIndex int, dial DialFunc) *Client {
	client := NewClient(createKey(keyIndex), dial)
	t.Cleanup(func() { client.Close() })
	return client
}

type outcome struct {
	response protocol.Message
	err      error
}

// beginCall returns a channel that is closed after the outcome, so a second call of done panics.
func beginCall(client *Client, peer network.Collector, request protocol.Message, timeout time.Duration) <-chan outcome {
	outcomes := make(chan outcome, 1)
	client.Call(peer, request, timeout, func(response protocol.Message, err error) {
		outcomes <- outcome{response, err}
		close(outcomes)
	})
	return outcomes
}

func createReport(vectorSize int) *protocol.Report {
	report := &protocol.Report{Vector: make([]byte, vectorSize)}
	for index := range report.Vector {
		report.Vector[index] = byte(index + index>>8 + vectorSize)
	}
	return report
}

// dialStream returns an authenticated connection on which a test writes whatever bytes it likes.
func dialStream(t testing.TB, keyIndex int, peer network.Collector, changeConfig ...func(*tls.Config)) *stream {
	socket, err := net.Dial("tcp", peer.Address)
	assert.RequireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	stream := &stream{records: recordConn{Conn: socket}}
	config := newTLSConfig(createCertificate(createKey(keyIndex)), acceptAnyPeer)
	for _, change := range changeConfig {
		change(config)
	}
	stream.tls = tls.Client(&stream.records, config)
	assert.RequireNoError(t, stream.handshake(testTimeout))
	assert.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	return stream
}

func acceptAnyPeer(identity.PublicKey) error { return nil }

func encodeHeader(payloadSize uint32, requestID uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, payloadSize), requestID)
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func countConnections(server *Server) (handshakeCount, authenticatedCount int) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return server.handshakes.Len(), server.relays.Len() + server.collectors.Len()
}
