package peerserver

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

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
	s.evictExpired(&s.suspended, 3*s.pollSchedule.Interval+suspensionMargin)
	s.moveToGroup(connection, &s.handshakes)
	s.running.Add(1)
	go connection.identifyPeer()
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
		s.evictExpired(&s.handshakes, 2*s.limits.handshakeStallTime)
		s.mutex.Unlock()
	}
}

// identifyPeer holds a handshake slot while it finds out whether the socket resumes a connection or begins one.
func (c *serverConnection) identifyPeer() {
	defer func() { <-c.server.handshakeSlots }()
	resumed, err := wire.ReadPreface(&c.stream.Records, c.server.limits.handshakeTimeout)
	if err == nil && resumed == nil {
		err = c.runHandshake()
	}
	switch {
	case err != nil:
		if errors.Is(err, errOutdatedPeer) {
			c.server.logWarning(err.Error(), "address", c.stream.Records.RemoteAddr(), "peer", c.peer)
		} else if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
			c.server.logWarning("refused a connection", "address", c.stream.Records.RemoteAddr(), "error", err)
		}
		c.close()
	case resumed != nil && c.server.transferSocket(c, resumed):
		c.server.waitForRelayLimit()
	case resumed == nil && c.server.admitConnection(c):
		c.sender.Start(&c.stream, c.startTask)
		c.waitForRequest()
	default:
		// An unknown token is usual after a restart. The client then connects anew.
		c.close()
	}
}

// runHandshake authenticates the peer, and assigns the resources of its role.
func (c *serverConnection) runHandshake() (err error) {
	server, source := c.server, c.stream.Records.RemoteAddr()
	if err := server.waitForAddress(source); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			server.chargeAddress(source)
		}
	}()
	wire.SetKeepalive(c.stream.Records.Conn, keepalivePeriod)
	c.stream.Records.GetStallTimeout = server.getStallTimeout
	c.stream.TLS = tls.Server(&c.stream.Records, server.tlsConfig)
	if err := c.stream.Handshake(server.limits.handshakeTimeout); err != nil {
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
		c.budget, c.startTask = server.relayBudget, server.relayWorkers.run
		c.chargeHandshake()
	} else {
		c.budget, c.startTask, c.handlerSlots = newBudget(collectorBudgetSize, 1), wire.StartTask, make(chan struct{}, maxCollectorHandlers)
	}
	return nil
}
