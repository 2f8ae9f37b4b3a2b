// Package transport sends multiplexed requests to collectors. Package peerserver is the other end, which no relay runs.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

const (
	// The dial timeout is dialPeriodCount keepalive periods, up to maxDialTimeout. It is short because the kernel
	// doubles the interval between SYN segments, so a long dial would notice late that the peer is back.
	dialPeriodCount = 3
	maxDialTimeout  = 10 * time.Second
	// clientHandshakeTimeout includes the wait in the accept queue of a server that all relays dial at once.
	clientHandshakeTimeout = 30 * time.Second

	minKeepalivePeriod = time.Second
	maxKeepalivePeriod = time.Minute
	// The stall timeout is stallPeriodCount keepalive periods.
	stallPeriodCount = 2
)

// Client calls collectors, over one connection per collector. It is safe for concurrent use.
type Client struct {
	certificate     tls.Certificate
	dial            DialFunc
	maxResponseSize int64
	decodeResponse  func(payload []byte) (protocol.Message, error)

	// mutex also guards the mutable fields of the connections.
	mutex sync.Mutex
	// connections is nil after Close.
	connections map[endpoint]*clientConnection
}

type endpoint struct {
	key     identity.PublicKey
	address string
}

type clientConnection struct {
	client *Client
	peer   network.Collector
	sender wire.Sender
	stream wire.Stream
	// cancel ends the dial, the handshake and the connection.
	ctx    context.Context
	cancel context.CancelFunc
	// requestWithheld has capacity 1, and wakes the reader of a suspended connection.
	requestWithheld chan struct{}

	// socket is nil until a dial has succeeded, and calls is nil once the connection has failed.
	socket net.Conn
	calls  map[uint64]*call
	// isDialing is set until the first dial has succeeded.
	isDialing bool
	// requestCount omits the requests that expired before they were written.
	lastRequestID, lastAnsweredID, requestCount uint64
	keepalivePeriod                             time.Duration
	// isSuspended is set from an accepted offer until the server lets the client send. Requests then wait in withheld.
	isSuspended bool
	withheld    []wire.OutgoingFrame
}

type call struct {
	done    func(protocol.Message, error)
	timeout time.Duration
	timer   *time.Timer
	// progressCount is that of the connection when the call began.
	progressCount uint64
	// requestSize is 0 until the sender has encoded the request.
	requestSize atomic.Int64
}

// NewClient returns a client that authenticates with key. If dial is nil, it uses Dial.
func NewClient(key identity.PrivateKey, dial DialFunc) *Client {
	if dial == nil {
		dial = Dial
	}
	return &Client{
		certificate: wire.CreateCertificate(key), dial: dial, connections: map[endpoint]*clientConnection{},
		maxResponseSize: protocol.MaxCollectorMessageSize, decodeResponse: protocol.DecodeMessage,
	}
}

// NewRelayClient is NewClient for a relay. It accepts only the answers to a relay's requests, which are far smaller than
// those between collectors, so that a tally cannot fill the memory of a relay's machine with one.
func NewRelayClient(key identity.PrivateKey, dial DialFunc) *Client {
	client := NewClient(key, dial)
	client.maxResponseSize, client.decodeResponse = maxRelayResponseSize, decodeRelayResponse
	return client
}

// Call is node.Runtime.Call. It never blocks, and calls done exactly once, on another goroutine.
//
// The error of a timeout wraps os.ErrDeadlineExceeded. Other calls fail with it only if the connection makes no progress.
func (c *Client) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connections == nil {
		go done(nil, fmt.Errorf("call %s: %w", peer.Name, net.ErrClosed))
		return
	}
	connection := c.connections[endpoint{peer.PublicKey, peer.Address}]
	if connection == nil {
		ctx, cancel := context.WithCancel(context.Background())
		connection = &clientConnection{client: c, peer: peer, ctx: ctx, cancel: cancel, requestWithheld: make(chan struct{}, 1), calls: map[uint64]*call{}, isDialing: true}
		c.connections[endpoint{peer.PublicKey, peer.Address}] = connection
		go connection.connect(min(dialPeriodCount*computeKeepalivePeriod(timeout), maxDialTimeout))
	}
	connection.lastRequestID++
	connection.requestCount++
	requestID := connection.lastRequestID
	timer := time.AfterFunc(timeout, func() { connection.expireCall(requestID) })
	pending := &call{done: done, timeout: timeout, timer: timer, progressCount: connection.stream.Records.GetProgressCount()}
	connection.calls[requestID] = pending
	connection.updateKeepalive()
	frame := wire.OutgoingFrame{RequestID: requestID, Message: request, EncodedSize: &pending.requestSize}
	if !connection.isSuspended {
		connection.sender.Send(frame)
		return
	}
	connection.withheld = append(connection.withheld, frame)
	select {
	case connection.requestWithheld <- struct{}{}:
	default:
	}
}

// Close closes all connections. Pending and later calls fail with an error that wraps net.ErrClosed.
func (c *Client) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.connections {
		connection.failLocked(net.ErrClosed)
	}
	c.connections = nil
	return nil
}

func (c *clientConnection) connect(dialTimeout time.Duration) {
	socket, err := c.dial(c.ctx, dialTimeout)
	if err != nil {
		c.fail(err)
		return
	}
	c.attachSocket(socket)
	stream := &c.stream
	stream.Records.GetStallTimeout = c.getStallTimeout
	stream.TLS = tls.Client(&stream.Records, wire.NewClientConfig(c.client.certificate, c.checkPeer))
	if err := stream.Handshake(clientHandshakeTimeout); err != nil {
		c.fail(explainTLSError(err))
		return
	}
	c.sender.Start(stream, wire.StartTask)
	// A new goroutine does not keep the large stack of the handshake.
	go func() { c.fail(c.readResponses(stream)) }()
}

// attachSocket makes socket that of the connection. If the connection has failed, it closes socket.
func (c *clientConnection) attachSocket(socket net.Conn) {
	c.stream.Records.ReplaceSocket(socket)
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.socket, c.isDialing = socket, false
	c.updateKeepalive()
	if c.calls == nil {
		socket.Close()
	}
}

func (c *clientConnection) checkPeer(key identity.PublicKey) error {
	if key != c.peer.PublicKey {
		return fmt.Errorf("peer has public key %s, expected %s", key, c.peer.PublicKey)
	}
	return nil
}

// completeCall ignores the response to a call that has expired.
func (c *clientConnection) completeCall(requestID uint64, response protocol.Message) (wasRequested bool) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.lastAnsweredID = max(c.lastAnsweredID, requestID)
	c.endCall(requestID, response, nil)
	return requestID <= c.lastRequestID
}

// endCall does nothing unless the call is pending. The caller holds the mutex.
func (c *clientConnection) endCall(requestID uint64, response protocol.Message, err error) {
	if call, isPending := c.calls[requestID]; isPending {
		delete(c.calls, requestID)
		call.timer.Stop()
		c.updateKeepalive()
		go call.done(response, err)
	}
}

func (c *clientConnection) describeError(cause error) error {
	return fmt.Errorf("call %s at %s: %w", c.peer.Name, c.peer.Address, cause)
}

// computeKeepalivePeriod returns the probe period that suits a call with the given timeout. A peer that was
// replaced answers the first probe with a reset, so it is noticed after one period.
func computeKeepalivePeriod(timeout time.Duration) time.Duration {
	return min(max((timeout/20).Truncate(time.Second), minKeepalivePeriod), maxKeepalivePeriod)
}

// updateKeepalive adopts the period of the pending call with the shortest timeout. The caller holds the mutex.
func (c *clientConnection) updateKeepalive() {
	if c.socket == nil || len(c.calls) == 0 {
		return
	}
	period := maxKeepalivePeriod
	for _, call := range c.calls {
		period = min(period, computeKeepalivePeriod(call.timeout))
	}
	if period != c.keepalivePeriod {
		c.keepalivePeriod = period
		wire.SetKeepalive(c.socket, period)
	}
}

func (c *clientConnection) getStallTimeout() time.Duration {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	return stallPeriodCount * c.keepalivePeriod
}

func (c *clientConnection) fail(cause error) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.failLocked(cause)
}

// failLocked closes the connection and fails its calls. Only the first cause counts.
func (c *clientConnection) failLocked(cause error) {
	if c.calls == nil {
		return
	}
	delete(c.client.connections, endpoint{c.peer.PublicKey, c.peer.Address})
	c.sender.Stop()
	c.cancel()
	if c.socket != nil {
		go c.socket.Close()
	}
	err := c.describeError(cause)
	for _, call := range c.calls {
		call.timer.Stop()
		go call.done(nil, err)
	}
	c.calls = nil
}
