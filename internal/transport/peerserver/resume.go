package peerserver

import (
	"math/rand/v2"
	"time"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

// transferSocket gives the socket of accepted to the connection that its preface names, and reports whether there is one.
func (s *Server) transferSocket(accepted *serverConnection, resumed *wire.Resumption) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offered, _ := s.offers.Load(resumed.Token)
	c, isOffered := offered.(*serverConnection)
	if !isOffered || accepted.group == nil || c.nextSocket != nil {
		return false
	}
	s.offers.Delete(resumed.Token)
	accepted.group.Remove(accepted.element)
	if c.group == &s.suspended {
		s.moveToGroup(c, &s.relays)
		go c.resume(resumed)
	} else {
		c.nextSocket = resumed
		c.stream.Records.Close()
		s.running.Done()
	}
	return true
}

// waitForRelayLimit returns once relays have at most maxRelayConnections sockets. The caller holds a handshake slot,
// which accounts for one socket beyond that. After stallInterval the oldest sockets are closed, as in admitConnection.
func (s *Server) waitForRelayLimit() {
	startTime := time.Now()
	enforceLimit := func() (isExceeded bool) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.relays.Len() <= s.limits.maxRelayConnections {
			return false
		}
		return time.Since(startTime) < s.limits.stallInterval || !s.evictOldest(&s.relays, s.limits.minRelayConnectionTime)
	}
	for int(s.socketCount.Load()) > s.limits.maxRelayConnections && enforceLimit() {
		time.Sleep(acceptRetryDelay)
	}
}

// lacksSockets reports whether a further request in progress would use up the sockets. Relays that only wait for an answer give
// up theirs above maxWaitingConnections, and do not count as busy.
func (s *Server) lacksSockets() bool {
	return s.busyCount.Load() >= int64(s.limits.maxQueuedConnections) ||
		2*int(s.socketCount.Load()) > s.limits.maxWaitingConnections+s.limits.maxRelayConnections
}

// resume continues on a new socket. It sends the deferred responses, and then either lets the client send or offers
// the next suspension.
func (c *serverConnection) resume(resumed *wire.Resumption) {
	server, state := c.server, &c.suspension
	c.stream.Records.ReplaceSocket(resumed.Socket)
	if server.handler.GetRequestLimit(c.peer) == 0 {
		resumed.Socket.Close()
		c.close()
		return
	}
	c.waitForTokens(1)
	server.updatePollSchedule()

	c.mutex.Lock()
	isDeferred := resumed.HasRequests && server.lacksSockets()
	c.setBusy(resumed.HasRequests && !isDeferred)
	frames := c.closeSuspensionOffer()
	// An answered status request is followed by a new one, and an unanswered request is waited for without a socket.
	hasNothingToSend := !resumed.HasRequests && state.heldCount > 0
	switch {
	case c.group == nil:
		resumed.Socket.Close()
	case isDeferred:
		delay := server.limits.stallInterval
		frames = append(frames, c.createSuspensionOffer(delay-rand.N(delay/2+1)))
	case hasNothingToSend && c.canOfferSuspension():
		frames = append(frames, c.createSuspensionOffer(0))
	default:
		// The first request must not meet an offer.
		state.isServing = resumed.HasRequests
		frames = append(frames, wire.CreateControlFrame(nil))
	}
	c.sender.Send(frames...)
	isAttached := state.offeredAt.IsZero()
	c.mutex.Unlock()

	if isAttached {
		server.setKeepalive(resumed.Socket)
	}
	go c.readRequest(time.Now().Add(server.limits.stallInterval))
}
