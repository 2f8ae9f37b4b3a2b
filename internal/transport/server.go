package transport

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// warningInterval is the least time between two log entries with the same message.
	warningInterval = 10 * time.Second
)

// ServerOptions says when and for how long a server suspends the connections of relays.
type ServerOptions struct {
	// MaxHeldConnections is the number of relays above which it does. The limit on open files can lower it.
	MaxHeldConnections int
	// GetPollSchedule returns the interval at which a suspended relay collects its responses, and the time until all
	// relays next begin to send a request. No poll is scheduled into that burst, since the request replaces it.
	GetPollSchedule func() (interval, timeToBurst time.Duration)
}

// Server authenticates peers and passes their requests to a node.Server.
//
// A response to a relay is encoded after respond has returned, so the handler must not modify it afterwards.
type Server struct {
	handler         node.Server
	logger          *slog.Logger
	tlsConfig       *tls.Config
	limits          limits
	getPollSchedule func() (interval, timeToBurst time.Duration)

	ctx            context.Context
	cancel         context.CancelFunc
	relayBudget    *budget
	handshakeSlots chan struct{}
	uploadSlots    *semaphore.Weighted
	// relayWorkers reads and answers the requests of relays.
	relayWorkers workerPool
	poller       *idlePoller
	// running counts connections that have a socket, and running handlers.
	running sync.WaitGroup

	mutex sync.Mutex
	// Every open *serverConnection is in one of these lists, which are ordered by age.
	handshakes, relays, suspended, collectors list.List
	offers                                    map[resumptionToken]*serverConnection
	// pollInterval and nextBurst are from the latest call of getPollSchedule.
	pollInterval time.Duration
	nextBurst    time.Time
	// uploadWait is the latest wait for an upload slot.
	uploadWait       time.Duration
	connectionsByKey map[identity.PublicKey][]*serverConnection
	warnings         map[string]warningState
}

type warningState struct {
	lastLogged      time.Time
	suppressedCount int
}

// NewServer returns a server that authenticates with key.
func NewServer(key identity.PrivateKey, handler node.Server, logger *slog.Logger, options ServerOptions) *Server {
	return newServerWithLimits(key, handler, logger, computeLimits(options.MaxHeldConnections), options.GetPollSchedule)
}

func newServerWithLimits(key identity.PrivateKey, handler node.Server, logger *slog.Logger, limits limits, getPollSchedule func() (interval, timeToBurst time.Duration)) *Server {
	server := &Server{
		handler:          handler,
		logger:           logger,
		poller:           openIdlePoller(),
		limits:           limits,
		getPollSchedule:  getPollSchedule,
		uploadSlots:      semaphore.NewWeighted(maxUploadCount),
		offers:           map[resumptionToken]*serverConnection{},
		relayBudget:      newBudget(limits.relayBudgetSize),
		handshakeSlots:   make(chan struct{}, limits.maxHandshakes),
		connectionsByKey: map[identity.PublicKey][]*serverConnection{},
		warnings:         map[string]warningState{},
	}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	server.tlsConfig = newTLSConfig(createCertificate(key), func(peer identity.PublicKey) error {
		if handler.GetRequestLimit(peer) == 0 {
			return fmt.Errorf("public key %s is not listed", peer)
		}
		return nil
	})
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
	for _, group := range []*list.List{&s.handshakes, &s.relays, &s.suspended, &s.collectors} {
		for group.Len() > 0 {
			s.evict(group.Front().Value.(*serverConnection))
		}
	}
	s.mutex.Unlock()
	s.running.Wait()
	s.relayWorkers.close()
	s.poller.close()
	return nil
}

func (s *Server) beginHandshake(socket net.Conn) {
	s.acquireHandshakeSlot()
	connection := &serverConnection{server: s, stream: stream{records: recordConn{Conn: socket}}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		socket.Close()
		<-s.handshakeSlots
		return
	}
	for isEvicted := true; isEvicted; {
		isEvicted = s.evictOldest(&s.suspended, 3*s.pollInterval+suspensionSlack)
	}
	s.moveTo(connection, &s.handshakes)
	s.running.Add(1)
	go connection.authenticate()
}

// acquireHandshakeSlot evicts only when handshakes have stopped ending. While they still end, the old ones are
// more likely slowed by load than silent, and evicting them would add their repetition to that load.
func (s *Server) acquireHandshakeSlot() {
	for {
		select {
		case s.handshakeSlots <- struct{}{}:
			return
		case <-time.After(s.limits.handshakeStallTime):
		}
		s.mutex.Lock()
		for isEvicted := true; isEvicted; {
			isEvicted = s.evictOldest(&s.handshakes, 2*s.limits.handshakeStallTime)
		}
		s.mutex.Unlock()
	}
}

// admit registers an authenticated connection, and reports whether it may stay open.
func (s *Server) admit(connection *serverConnection, isCollector bool) (isAdmitted bool) {
	var isFull bool
	defer func() {
		if isFull {
			s.logWarning("relays must take turns to connect: upgrade them, or raise the limit on open files (LimitNOFILE)", "connection_limit", s.limits.maxRelayConnections)
		}
	}()
	s.updatePollSchedule()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connection.group == nil {
		return false
	}
	if others := s.connectionsByKey[connection.peer]; len(others) >= maxConnectionsPerKey {
		s.evict(others[0])
	}
	group := &s.collectors
	if !isCollector {
		group = &s.relays
		isFull = group.Len() >= s.limits.maxRelayConnections
		if isFull && !s.evictOldest(group, s.limits.minRelayConnectionTime) {
			return false
		}
	}
	s.moveTo(connection, group)
	connection.handle = &connectionHandle{connection}
	s.connectionsByKey[connection.peer] = append(s.connectionsByKey[connection.peer], connection)
	return true
}

// moveTo makes connection the newest of group. The caller holds the mutex.
func (s *Server) moveTo(connection *serverConnection, group *list.List) {
	if connection.group != nil {
		connection.group.Remove(connection.element)
	}
	connection.group, connection.element, connection.joined = group, group.PushBack(connection), time.Now()
}

// evictOldest evicts the oldest connection of group if it has reached minAge. The caller holds the mutex.
func (s *Server) evictOldest(group *list.List, minAge time.Duration) (isEvicted bool) {
	oldest := group.Front()
	if oldest == nil || time.Since(oldest.Value.(*serverConnection).joined) < minAge {
		return false
	}
	s.evict(oldest.Value.(*serverConnection))
	return true
}

// evict unregisters and closes a connection, unless that has been done. The caller holds the mutex.
func (s *Server) evict(connection *serverConnection) {
	if connection.group == nil {
		return
	}
	if connection.group != &s.handshakes {
		connection.handle.connection = nil
		connection.closeOffer()
		if next := connection.suspension.next; next != nil {
			next.socket.Close()
		}
		others := slices.DeleteFunc(s.connectionsByKey[connection.peer], func(other *serverConnection) bool { return other == connection })
		s.connectionsByKey[connection.peer] = others
		if len(others) == 0 {
			delete(s.connectionsByKey, connection.peer)
		}
	}
	connection.group.Remove(connection.element)
	connection.group = nil
	connection.sender.stop()
	connection.stream.records.Close()
}

// logWarning logs each message at most once per warningInterval, so that peers cannot fill the log.
func (s *Server) logWarning(message string, attributes ...any) {
	s.mutex.Lock()
	state := s.warnings[message]
	isDue := time.Since(state.lastLogged) >= warningInterval
	if isDue {
		s.warnings[message] = warningState{lastLogged: time.Now()}
	} else {
		s.warnings[message] = warningState{state.lastLogged, state.suppressedCount + 1}
	}
	s.mutex.Unlock()
	if isDue {
		s.logger.Warn(message, append(attributes, "suppressed_count", state.suppressedCount)...)
	}
}
