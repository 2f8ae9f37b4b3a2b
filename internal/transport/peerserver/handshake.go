package peerserver

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

// handshakeAttempt is the state of a connection while it holds a handshake slot.
type handshakeAttempt struct {
	source    netip.Prefix
	startedAt time.Time
	// isKnown is set if the connection is in pendingPool.known, and exceedsShare if its key has no tokens for the handshake.
	isKnown, exceedsShare bool
}

func (s *Server) beginHandshake(socket net.Conn) {
	s.acquireHandshakeSlot()
	connection := &serverConnection{server: s, stream: wire.Stream{Records: wire.RecordConn{Conn: socket}}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		socket.Close()
		<-s.handshakeSlots
		return
	}
	s.evictExpired(&s.suspended, 3*s.pollSchedule.Load().Interval+suspensionMargin)
	attempt := &handshakeAttempt{source: getSourcePrefix(socket.RemoteAddr()), startedAt: time.Now()}
	s.moveToGroup(connection, s.pending.selectList(attempt.source))
	attempt.isKnown = connection.group == &s.pending.known
	ctx, cancel := context.WithCancel(context.Background())
	connection.cancelHandshake = cancel
	s.running.Add(1)
	go func() {
		isListed := connection.identifyPeer(ctx, attempt)
		s.releaseHandshakeSlot(attempt, isListed && !attempt.exceedsShare)
	}()
}

// identifyPeer finds out whether the socket resumes a connection or begins one. An eviction ends ctx.
func (c *serverConnection) identifyPeer(ctx context.Context, attempt *handshakeAttempt) (isListed bool) {
	c.server.updatePollSchedule()
	resumed, err := wire.ReadPreface(&c.stream.Records, c.server.getHandshakeTimeout())
	if err == nil && resumed == nil {
		err = c.runHandshake(ctx, attempt)
	}
	switch {
	case err != nil:
		if errors.Is(err, errOutdatedPeer) {
			c.server.logWarning(err.Error(), "peer", c.peer)
		} else if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
			c.server.logWarning("refused a connection", "error", err)
		}
		c.close()
	case resumed != nil && c.server.transferSocket(c, resumed):
		c.server.waitForRelayLimit()
		return true
	case resumed == nil && c.server.admitConnection(c):
		c.sender.Start(&c.stream, c.startTask)
		c.waitForRequest()
		return true
	default:
		// An unknown token is usual after a restart. The client then connects anew.
		c.close()
	}
	return false
}

// runHandshake authenticates the peer, and assigns the resources of its role.
func (c *serverConnection) runHandshake(ctx context.Context, attempt *handshakeAttempt) (err error) {
	server := c.server
	source := c.stream.Records.RemoteAddr()
	if err := server.waitForAddress(ctx, source); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			server.chargeAddress(source)
		}
	}()
	server.setKeepalive(c.stream.Records.Conn)
	c.stream.Records.GetStallTimeout = server.getStallTimeout
	c.stream.TLS = tls.Server(&c.stream.Records, server.tlsConfig)
	if err := c.stream.Handshake(server.getHandshakeTimeout()); err != nil {
		return err
	}
	state := c.stream.TLS.ConnectionState()
	if c.peer, err = wire.GetPeerKey(state); err != nil {
		return err
	}
	if state.NegotiatedProtocol != wire.ProtocolName {
		c.refuseOutdatedPeer()
		return errOutdatedPeer
	}
	if server.handler.GetRequestLimit(c.peer) == 0 {
		c.refuseUnlistedPeer()
		return newUnlistedError(c.peer)
	}
	c.isRelay = !server.handler.IsCollector(c.peer)
	if c.isRelay {
		c.budget = server.relayBudget
		c.startTask = server.relayWorkers.run
		attempt.exceedsShare = c.chargeHandshake()
	} else {
		c.budget = newBudget(collectorBudgetSize, 1)
		c.startTask = wire.StartTask
		c.handlerSlots = make(chan struct{}, maxCollectorHandlers)
	}
	return nil
}
