// Package peerserver is the collectors' end of package transport. It admits connections, bounds the resources that
// each peer takes, and suspends the connections of relays that it has no sockets for.
package peerserver

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

const acceptRetryDelay = 50 * time.Millisecond

// Options holds a server's share of the process's file descriptors, and its schedule for suspended connections.
type Options struct {
	// MaxHandshakes bounds the sockets that are not authenticated yet, and MaxRelaySockets those of relays.
	MaxHandshakes, MaxRelaySockets int
	// MaxHeldConnections is the number of relays above which their connections are suspended. It is at most two thirds
	// of MaxRelaySockets in effect.
	MaxHeldConnections int
	// GetPollSchedule is called during handshakes, resumptions and stalled reads.
	GetPollSchedule func() node.PollSchedule
	// GetNetworkUpdate returns what a key that is not listed may learn, or nil. It may be nil itself.
	GetNetworkUpdate func() *protocol.NetworkUpdate
}

// Server authenticates peers and passes their requests to a node.Server.
//
// A response to a relay is encoded after respond has returned, so the handler must not modify it afterwards.
type Server struct {
	handler          node.Server
	logger           *slog.Logger
	tlsConfig        *tls.Config
	limits           limits
	getPollSchedule  func() node.PollSchedule
	getNetworkUpdate func() *protocol.NetworkUpdate

	ctx            context.Context
	cancel         context.CancelFunc
	relayBudget    *budget
	handshakeSlots chan struct{}
	// relayWorkers reads and answers the requests of relays.
	relayWorkers workerPool
	poller       *idlePoller
	// busyCount is the number of relays' connections with a request in progress.
	busyCount atomic.Int64
	calibrate func() time.Duration
	// running counts connections that have a socket, and running handlers.
	running sync.WaitGroup

	// socketCount is the length of relays, and relayCount adds that of suspended.
	socketCount, relayCount atomic.Int64
	// offers maps the wire.ResumptionToken of each open offer to its *serverConnection.
	offers       sync.Map
	pollSchedule atomic.Pointer[datedPollSchedule]

	mutex sync.Mutex
	// Every open *serverConnection is in pending or in one of the lists, which are ordered by age.
	pending                       pendingPool
	relays, suspended, collectors list.List
	// A change of connectionsByKey needs keyMutex too, which precedes a connection's mutex. Either suffices to read it.
	keyMutex         sync.Mutex
	connectionsByKey map[identity.PublicKey][]*serverConnection
	// keyShares has an entry for each relay that has ever connected, and addressShares for each address that was charged.
	keyShares     map[identity.PublicKey]*share
	addressShares map[netip.Prefix]*share
	warnings      map[string]warningState
}

// New returns a server that authenticates with key.
func New(key identity.PrivateKey, handler node.Server, logger *slog.Logger, options Options) *Server {
	server := newServerWithLimits(key, handler, logger, computeLimits(options), options.GetPollSchedule)
	if options.GetNetworkUpdate != nil {
		server.getNetworkUpdate = options.GetNetworkUpdate
	}
	return server
}

func newServerWithLimits(key identity.PrivateKey, handler node.Server, logger *slog.Logger, limits limits, getPollSchedule func() node.PollSchedule) *Server {
	server := &Server{
		handler:          handler,
		logger:           logger,
		poller:           openIdlePoller(),
		limits:           limits,
		getPollSchedule:  getPollSchedule,
		getNetworkUpdate: func() *protocol.NetworkUpdate { return nil },
		pending:          pendingPool{knownAddresses: map[netip.Prefix]int{}},
		relayBudget:      newBudget(limits.relayBudgetSize, limits.minRelayFrameCount),
		handshakeSlots:   make(chan struct{}, limits.maxHandshakes),
		connectionsByKey: map[identity.PublicKey][]*serverConnection{},
		keyShares:        map[identity.PublicKey]*share{},
		addressShares:    map[netip.Prefix]*share{},
		warnings:         map[string]warningState{},
	}
	server.pollSchedule.Store(new(datedPollSchedule))
	server.ctx, server.cancel = context.WithCancel(context.Background())
	certificate := wire.CreateCertificate(key)
	server.calibrate = sync.OnceValue(func() time.Duration { return measureHandshakeInterval(certificate) })
	server.tlsConfig = wire.NewServerConfig(certificate, server.checkPeer)
	return server
}

// Serve accepts connections until Close, which closes listener, and then returns nil. It returns an error only if
// something else closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	defer context.AfterFunc(s.ctx, func() { listener.Close() })()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.beginHandshake(socket)
			// While the CPU is saturated, further connections wait in the kernel, where they have no timeout and take no slot. A backlog of
			// handshakes would delay the answers to probes, and so cause more dials. See journal/bugs/saturated-tally-gets-handshakes.md.
			runtime.Gosched()
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.logWarning("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// Close ends Serve, closes all connections and waits for running handlers. A handler must not call it.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.cancel()
	for _, group := range []*list.List{&s.pending.silent, &s.pending.answered, &s.pending.known, &s.relays, &s.suspended, &s.collectors} {
		for group.Len() > 0 {
			s.evictConnection(group.Front().Value.(*serverConnection))
		}
	}
	s.mutex.Unlock()
	s.running.Wait()
	s.relayWorkers.close()
	s.poller.close()
	return nil
}
