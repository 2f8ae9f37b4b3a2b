package peerserver

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// maxConnectionsPerKey leaves room for two copies of a node, each with a dead connection that the server has
	// not noticed yet. One more closes the oldest.
	maxConnectionsPerKey = 4
	// maxProtectionTime suffices for an enrollment and a report, and then gives another process of the key its turn.
	maxProtectionTime = 30 * time.Second
	// maxConnectionsPerCollector replaces it for a collector, whose up to 16 nodes share one key and have up to 5 connections each.
	maxConnectionsPerCollector = 16 * 5 * maxConnectionsPerKey
	// maxCollectorHandlers is the number of handlers that run at once for a collector's connection. For a relay's
	// it is one. A handler that has returned does not count, whether or not it has responded.
	maxCollectorHandlers = 64
	// collectorBudgetSize bounds the requests that are being read or handled for one connection of a collector.
	collectorBudgetSize = 2 * protocol.MaxCollectorMessageSize
	// A connection with more unsent responses than this is closed: its peer is not reading.
	maxQueuedResponseCount = 1024
	maxQueuedResponseSize  = 4 * protocol.MaxCollectorMessageSize

	// keepalivePeriod only has to release the connections of unreachable peers: clients probe for themselves.
	keepalivePeriod = 2 * time.Minute
	// A frame may take baseStallCount stall intervals to arrive. Each bytesPerStallInterval that arrive restore one of them.
	baseStallCount        = 20
	bytesPerStallInterval = 768
	// While others wait for its budget, a relay must deliver minBytesPerCheck between two checks: 16 KiB per second.
	checksPerStallInterval = 3
	minBytesPerCheck       = 16 << 10
	// maxAwaitedSize bounds the bytes of a relay's frame that the kernel collects before the frame takes the budget.
	// After a grant the bound is maxGrantedAwaitedSize, because the grants bound the sum, and more uploads are in flight than fit
	// in the budget.
	maxAwaitedSize, maxGrantedAwaitedSize = 96 << 10, 3 << 20
	// The payload of an oversized frame is discarded if it has at most maxDiscardedSize bytes and arrives within
	// discardTimeout. Otherwise the connection is closed after that time, in which the peer reads the refusal.
	maxDiscardedSize = 1 << 20
	discardTimeout   = time.Second

	// DefaultMaxHeldConnections is two thirds of the sockets for relays under a limit of 20,000 open files.
	DefaultMaxHeldConnections = 12000
	// A suspended connection is closed after three sync timeouts and suspensionMargin.
	suspensionMargin = time.Minute
)

// limits holds the limits that follow from Options, or that tests lower.
type limits struct {
	// maxHandshakes bounds the connections that are not authenticated yet. At the limit, the next one waits until
	// a handshake ends, or until each slot has wasted handshakeStallTime. See pendingPool.
	maxHandshakes      int
	handshakeStallTime time.Duration
	// handshakeTimeout is the least bound of the wait for the first bytes of a connection, and then of the handshake.
	handshakeTimeout time.Duration
	// maxRelayConnections bounds the sockets of authenticated relays. At the limit, a new
	// connection replaces the oldest if that has lasted minRelayConnectionTime, so that relays take turns.
	maxRelayConnections    int
	minRelayConnectionTime time.Duration
	// With more than maxHeldConnections relays, idle connections are suspended. With more than maxQueuedConnections
	// requests in progress, one that resumes in order to send is told to return later. With more than
	// maxWaitingConnections sockets of relays, a connection is suspended after each request, answered or not.
	maxHeldConnections, maxQueuedConnections, maxWaitingConnections int
	// relayBudgetSize bounds the requests of all relays that are being read or handled, unless minRelayFrameCount
	// of them are larger.
	relayBudgetSize, minRelayFrameCount int64
	keyTokenRate, addressTokenRate      rate.Limit
	// stallInterval is the unit of a frame's timeouts, and bounds each wait for a relay whose socket another may need.
	stallInterval time.Duration
}

func computeLimits(options Options) limits {
	return limits{
		maxHandshakes:          options.MaxHandshakes,
		handshakeStallTime:     time.Second,
		handshakeTimeout:       10 * time.Second,
		maxRelayConnections:    options.MaxRelaySockets,
		maxHeldConnections:     min(options.MaxHeldConnections, options.MaxRelaySockets*2/3),
		maxQueuedConnections:   options.MaxRelaySockets * 3 / 4,
		maxWaitingConnections:  options.MaxRelaySockets * 7 / 8,
		minRelayConnectionTime: 5 * time.Second,
		relayBudgetSize:        16 << 20,
		minRelayFrameCount:     32,
		keyTokenRate:           keyTokenRate,
		addressTokenRate:       addressTokenRate,
		stallInterval:          3 * time.Second,
	}
}
