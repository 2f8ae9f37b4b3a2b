// Package transporttest holds the keys, handlers and messages that the tests of transport and peerserver share.
package transporttest

import (
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Timeouts and sizes of the tests.
const (
	Timeout           = time.Minute
	RelayRequestLimit = 200_000
	ReportVectorSize  = 81_552
)

// Indexes for CreateKey. Relays have indexes from FirstRelayIndex on.
const (
	ServerIndex = iota
	CollectorIndex
	UnlistedIndex
	FirstRelayIndex
)

// CollectorKey and UnlistedKey are the keys that HandlerFunc does not take for relays.
var (
	CollectorKey = CreateKey(CollectorIndex).Public()
	UnlistedKey  = CreateKey(UnlistedIndex).Public()
)

// CreateKey returns the same key for the same index.
func CreateKey(index int) identity.PrivateKey {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(index))
	return identity.NewPrivateKey(seed)
}

// HandlerFunc is a node.Server that lists every key but UnlistedKey.
type HandlerFunc func(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message))

// GetRequestLimit implements node.Server.
func (HandlerFunc) GetRequestLimit(peer identity.PublicKey) int {
	switch peer {
	case CollectorKey:
		return protocol.MaxCollectorMessageSize
	case UnlistedKey:
		return 0
	}
	return RelayRequestLimit
}

// IsCollector implements node.Server.
func (f HandlerFunc) IsCollector(peer identity.PublicKey) bool {
	return f.GetRequestLimit(peer) == protocol.MaxCollectorMessageSize
}

// Handle implements node.Server.
func (f HandlerFunc) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	f(peer, request, respond)
}

// EchoUnlessStatus returns each request as its response, except that it never answers a StatusRequest.
func EchoUnlessStatus(_ identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	switch request := request.(type) {
	case *protocol.StatusRequest:
	case *protocol.Report:
		respond(&protocol.Report{Vector: slices.Clone(request.Vector)})
	default:
		respond(request)
	}
}

// Server is the part of peerserver.Server that ServeListener uses. Importing it would be a cycle in its own tests.
type Server interface {
	Serve(listener net.Listener) error
	Close() error
}

// ServeListener runs server until the test ends.
func ServeListener(t testing.TB, server Server, listener net.Listener) network.Collector {
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() {
		assert.RequireNoError(t, server.Close())
		assert.RequireNoError(t, <-served)
	})
	return CreatePeer(listener)
}

// CreatePeer returns the collector with the key of ServerIndex at the address of listener.
func CreatePeer(listener net.Listener) network.Collector {
	return network.Collector{Name: "tally", Address: listener.Addr().String(), PublicKey: CreateKey(ServerIndex).Public()}
}

// Client is the part of transport.Client that BeginCall uses.
type Client interface {
	Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error))
}

// Outcome is the result of a call.
type Outcome struct {
	Response protocol.Message
	Err      error
}

// BeginCall returns a channel that is closed after the outcome, so a second call of done panics.
func BeginCall(client Client, peer network.Collector, request protocol.Message, timeout time.Duration) <-chan Outcome {
	outcomes := make(chan Outcome, 1)
	client.Call(peer, request, timeout, func(response protocol.Message, err error) {
		outcomes <- Outcome{response, err}
		close(outcomes)
	})
	return outcomes
}

// CreateReport returns a report whose vector depends on vectorSize.
func CreateReport(vectorSize int) *protocol.Report {
	report := &protocol.Report{Vector: make([]byte, vectorSize)}
	for index := range report.Vector {
		report.Vector[index] = byte(index + index>>8 + vectorSize)
	}
	return report
}

// AcceptAnyPeer is a checkPeer argument of wire.NewClientConfig.
func AcceptAnyPeer(identity.PublicKey) error { return nil }

// EncodeHeader returns the header of a frame.
func EncodeHeader(payloadSize uint32, requestID uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, payloadSize), requestID)
}
