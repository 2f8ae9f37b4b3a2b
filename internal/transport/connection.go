package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

type clientConnection struct {
	client   *Client
	peer     network.Collector
	endpoint endpoint
	sender   wire.Sender
	stream   wire.Stream
	// cancel ends the dial, the handshake and the connection.
	ctx    context.Context
	cancel context.CancelFunc
	// requestDeferred has capacity 1, and wakes the reader of a suspended connection.
	requestDeferred chan struct{}

	// socket is nil until a dial has succeeded, and calls is nil once the connection has failed.
	socket net.Conn
	calls  map[uint64]*call
	// isDialing is set until the first dial has succeeded.
	isDialing bool
	// isHandshaking is set from then until the handshake has succeeded. otherAddresses holds those of the peer's host name
	// that may be tried if it does not.
	isHandshaking  bool
	otherAddresses []string
	// requestCount omits the requests that expired before they were written.
	lastRequestID, lastAnsweredID, requestCount uint64
	// keepalivePeriod and pollTimeout are the values from which the socket's options were last set.
	keepalivePeriod, pollTimeout time.Duration
	// isSuspended is set from an accepted offer until the server lets the client send. Requests then wait in deferred.
	isSuspended bool
	deferred    []wire.OutgoingFrame
	// progressAt is the time of the latest progress frame or part of a response other than a poll's, and uploadProgress is from the former.
	progressAt     time.Time
	uploadProgress wire.Progress
	// receivedAt is the time of the latest part of any frame, or of the handshake's end. It is zero before that.
	receivedAt time.Time
	// pollRoundTrip is the longest time in which a recent poll was answered.
	pollRoundTrip time.Duration
	// idleTimer is nil until a bulk connection has been without a call.
	idleTimer *time.Timer
	// arrivingID is the request ID of the response that is being read. Only the reader uses it.
	arrivingID uint64
}

type call struct {
	done    func(protocol.Message, error)
	sentAt  time.Time
	timeout time.Duration
	// timer fires at or before deadline, which progress moves.
	timer    *time.Timer
	deadline time.Time
	// progressCount is that of the connection when deadline was set.
	progressCount uint64
	// failsAlone is set if the timeout says nothing about the connection.
	failsAlone bool
	// isPoll is set for the requests that collectors repeat at all times, whose responses show no progress of other work.
	isPoll bool
	// requestSize is 0 until the sender has encoded the request.
	requestSize atomic.Int64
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
	stream.OnPayload = c.recordDownloadProgress
	stream.TLS = tls.Client(&stream.Records, wire.NewClientConfig(c.client.certificate, c.checkPeer))
	if err := stream.Handshake(c.beginHandshake()); err != nil {
		c.fail(explainTLSError(err))
		return
	}
	c.endHandshake()
	c.sender.Start(stream, wire.StartTask)
	// A new goroutine does not keep the large stack of the handshake.
	go func() { c.fail(c.readResponses(stream)) }()
}

// attachSocket makes socket that of the connection. If the connection has failed, it closes socket.
func (c *clientConnection) attachSocket(socket net.Conn) {
	c.stream.Records.ReplaceSocket(socket)
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.socket = socket
	c.isDialing = false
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
	c.receivedAt = time.Now()
	if pending := c.calls[requestID]; pending != nil && pending.isPoll {
		c.pollRoundTrip = max(c.receivedAt.Sub(pending.sentAt), c.pollRoundTrip*3/4)
	}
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
		c.scheduleIdleClose()
		go call.done(response, err)
	}
}

func (c *clientConnection) explainError(cause error) error {
	return fmt.Errorf("call %s at %s: %w", c.peer.Name, c.peer.Address, cause)
}

// computeKeepalivePeriod returns the probe period that suits a call with the given timeout. A peer that was
// replaced answers the first probe with a reset, so it is noticed after one period. A timeout below that of the polls is only an
// estimate, and must not close a connection that a full link delays. The caller holds the mutex.
func (c *Client) computeKeepalivePeriod(timeout time.Duration) time.Duration {
	return min(max((max(timeout, c.pollTimeout)/20).Truncate(time.Second), minKeepalivePeriod), maxKeepalivePeriod)
}

// updateKeepalive adopts the period of the pending call with the shortest timeout, and the client's pollTimeout. The caller holds the mutex.
func (c *clientConnection) updateKeepalive() {
	if c.socket == nil || len(c.calls) == 0 {
		return
	}
	period := maxKeepalivePeriod
	for _, call := range c.calls {
		period = min(period, c.client.computeKeepalivePeriod(call.timeout))
	}
	if period != c.keepalivePeriod || c.pollTimeout != c.client.pollTimeout {
		c.keepalivePeriod = period
		c.pollTimeout = c.client.pollTimeout
		wire.SetKeepalive(c.socket, period, period, c.pollTimeout)
	}
}

func (c *clientConnection) getStallTimeout() time.Duration {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	return max(stallPeriodCount*c.keepalivePeriod, c.client.pollTimeout/2)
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
	delete(c.client.connections, c.endpoint)
	// An idle bulk connection on the same path would otherwise fail only at its next call.
	for _, other := range c.client.listConnections(c.peer) {
		if other != nil && other.endpoint.connectionIndex > 0 && len(other.calls) == 0 {
			other.failLocked(cause)
		}
	}
	if c.isHandshaking {
		c.recordHandshakeFailure()
	}
	if c.idleTimer != nil {
		c.idleTimer.Stop()
	}
	c.sender.Stop()
	c.cancel()
	if c.socket != nil {
		go c.socket.Close()
	}
	err := c.explainError(cause)
	for _, call := range c.calls {
		call.timer.Stop()
		go call.done(nil, err)
	}
	c.calls = nil
}
