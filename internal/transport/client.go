// Package transport sends multiplexed requests to collectors. Package peerserver is the other end, which no relay runs.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"sync"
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
	// It grows to handshakePeriodCount keepalive periods, because a handshake that a full link has delayed would only be repeated.
	clientHandshakeTimeout, handshakePeriodCount = 30 * time.Second, 5

	minKeepalivePeriod = time.Second
	maxKeepalivePeriod = time.Minute
	// The stall timeout is stallPeriodCount keepalive periods. Between collectors it is at least half of pollTimeout, as at the server.
	stallPeriodCount = 2
)

// Client calls collectors, over one connection per node, and further ones for bulk requests. It is safe for concurrent use.
type Client struct {
	certificate     tls.Certificate
	dial            DialFunc
	maxResponseSize int64
	isSerial        bool
	decodeResponse  func(payload []byte) (protocol.Message, error)

	// mutex also guards the mutable fields of the connections.
	mutex sync.Mutex
	// connections is nil after Close.
	connections map[endpoint]*clientConnection
	// fallbacks has an entry for each host name of which one address has failed a handshake.
	fallbacks map[endpoint]*fallback
	// pollTimeout is that of the latest protocol.SyncRequest, which follows the schedule.
	pollTimeout time.Duration
}

type endpoint struct {
	key     identity.PublicKey
	address string
	// connectionIndex is 0, or from 1 to maxBulkConnectionCount for bulk requests.
	connectionIndex int
}

// NewClient returns a client that authenticates with key. If dial is nil, it uses Dial.
func NewClient(key identity.PrivateKey, dial DialFunc) *Client {
	if dial == nil {
		dial = Dial
	}
	return &Client{
		certificate: wire.CreateCertificate(key), dial: dial, connections: map[endpoint]*clientConnection{},
		fallbacks:       map[endpoint]*fallback{},
		maxResponseSize: protocol.MaxCollectorMessageSize, decodeResponse: protocol.DecodeMessage,
	}
}

// NewSerialClient is NewClient without connections for bulk requests. A tally has memory and sockets for one connection per relay.
func NewSerialClient(key identity.PrivateKey, dial DialFunc) *Client {
	client := NewClient(key, dial)
	client.isSerial = true
	return client
}

// NewRelayClient is NewSerialClient for a relay. It accepts only the answers to a relay's requests, which are far smaller than
// those between collectors, so that a tally cannot fill the memory of a relay's machine with one.
func NewRelayClient(key identity.PrivateKey, dial DialFunc) *Client {
	client := NewSerialClient(key, dial)
	client.maxResponseSize = maxRelayResponseSize
	client.decodeResponse = decodeRelayResponse
	return client
}

// Call is node.Runtime.Call. It never blocks, and calls done exactly once, on another goroutine.
//
// The error of a timeout wraps os.ErrDeadlineExceeded. Other calls fail with it only if the connection makes no progress.
func (c *Client) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	isBulk := !c.isSerial && isBulkRequest(request)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connections == nil {
		go done(nil, fmt.Errorf("call %s: %w", peer.Name, net.ErrClosed))
		return
	}
	switch request.(type) {
	case *protocol.SyncRequest:
		c.pollTimeout = timeout
	case *protocol.RegisterRequest:
		timeout = max(timeout, c.computeMinTimeout(peer))
	}
	target := endpoint{key: peer.PublicKey, address: peer.Address}
	if isBulk {
		target.connectionIndex = c.selectBulkIndex(peer)
	}
	connection := c.connections[target]
	if connection == nil {
		ctx, cancel := context.WithCancel(context.Background())
		connection = &clientConnection{
			client: c, peer: peer, endpoint: target, ctx: ctx, cancel: cancel,
			requestDeferred: make(chan struct{}, 1), calls: map[uint64]*call{}, isDialing: true,
		}
		c.connections[target] = connection
		go connection.connect(min(dialPeriodCount*c.computeKeepalivePeriod(timeout), maxDialTimeout))
	}
	connection.lastRequestID++
	connection.requestCount++
	requestID := connection.lastRequestID
	now := time.Now()
	pending := &call{done: done, sentAt: now, timeout: timeout, deadline: now.Add(timeout), progressCount: connection.stream.Records.GetProgressCount()}
	switch request.(type) {
	case *protocol.RegisterRequest:
		// A register's timeout is an estimate that a few losses exceed. The polls on the same connection detect a dead path.
		pending.failsAlone = !isBulk
	case *protocol.SyncRequest, *protocol.ProgressRequest:
		pending.isPoll = true
	}
	pending.timer = time.AfterFunc(timeout, func() { connection.expireCall(requestID) })
	connection.calls[requestID] = pending
	connection.updateKeepalive()
	frame := wire.OutgoingFrame{RequestID: requestID, Message: request, EncodedSize: &pending.requestSize}
	if !connection.isSuspended {
		connection.sender.Send(frame)
		return
	}
	connection.deferred = append(connection.deferred, frame)
	select {
	case connection.requestDeferred <- struct{}{}:
	default:
	}
}

// GetProgressAge is node.Environment.GetProgressAge.
func (c *Client) GetProgressAge(peer network.Collector) (age time.Duration, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var latest time.Time
	for _, connection := range c.listConnections(peer) {
		if connection != nil && connection.progressAt.After(latest) {
			latest = connection.progressAt
		}
	}
	return time.Since(latest), !latest.IsZero()
}

// CloseIfSilent is node.Environment.CloseIfSilent. A dial and a handshake have timeouts of their own.
func (c *Client) CloseIfSilent(peer network.Collector, timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.listConnections(peer) {
		if connection != nil && !connection.receivedAt.IsZero() && time.Since(connection.receivedAt) >= timeout {
			connection.failLocked(fmt.Errorf("nothing has arrived for %s: %w", timeout, os.ErrDeadlineExceeded))
		}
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
