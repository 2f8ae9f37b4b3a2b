package peerserver

import (
	"container/list"
	"net"
	"slices"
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
	s.evictExpired(&s.suspended, 3*s.pollSchedule.Interval+suspensionSlack)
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
		s.evictExpired(&s.handshakes, 2*s.limits.handshakeStallTime)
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

// evictExpired evicts every connection of group that has reached minAge. The caller holds the mutex.
func (s *Server) evictExpired(group *list.List, minAge time.Duration) {
	for isEvicted := true; isEvicted; {
		isEvicted = s.evictOldest(group, minAge)
	}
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
			next.Socket.Close()
		}
		others := slices.DeleteFunc(s.connectionsByKey[connection.peer], func(other *serverConnection) bool { return other == connection })
		s.connectionsByKey[connection.peer] = others
		if len(others) == 0 {
			delete(s.connectionsByKey, connection.peer)
		}
	}
	connection.group.Remove(connection.element)
	connection.group = nil
	connection.sender.Stop()
	connection.stream.Records.Close()
}
