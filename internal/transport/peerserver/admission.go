package peerserver

import (
	"container/list"
	"slices"
	"time"
)

// admitConnection registers an authenticated connection, and reports whether it may stay open.
func (s *Server) admitConnection(connection *serverConnection) (isAdmitted bool) {
	var isFull bool
	defer func() {
		if isFull {
			s.logWarning("relays must take turns to connect: raise the limit on open files (LimitNOFILE)", "connection_limit", s.limits.maxRelayConnections)
		}
	}()
	s.updatePollSchedule()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connection.group == nil {
		return false
	}
	maxCount := maxConnectionsPerKey
	if !connection.isRelay {
		maxCount = maxConnectionsPerCollector
	}
	if others := s.connectionsByKey[connection.peer]; len(others) >= maxCount {
		s.evictConnection(selectEvicted(others))
	}
	group := &s.collectors
	if connection.isRelay {
		group = &s.relays
		isFull = group.Len() >= s.limits.maxRelayConnections
		if isFull && !s.evictOldest(group, s.limits.minRelayConnectionTime) {
			return false
		}
	}
	s.moveToGroup(connection, group)
	connection.cancelHandshake = nil
	connection.handle = new(connectionHandle)
	connection.handle.Store(connection)
	s.keyMutex.Lock()
	defer s.keyMutex.Unlock()
	s.connectionsByKey[connection.peer] = append(s.connectionsByKey[connection.peer], connection)
	return true
}

// selectEvicted returns the oldest of a key's connections, but spares one that has had a request in progress, for up to
// maxProtectionTime. Otherwise many processes with one key would evict each other before any had an answer.
// The caller holds the mutex.
func selectEvicted(connections []*serverConnection) *serverConnection {
	var protected *serverConnection
	for _, connection := range connections {
		if connection.isProtected.Load() {
			if time.Since(connection.protectedAt) >= maxProtectionTime {
				return connection
			}
			protected = connection
		}
	}
	if oldest := connections[0]; protected == nil && oldest.isRelay && oldest.hasRequestInProgress() {
		protected, oldest.protectedAt = oldest, time.Now()
		oldest.isProtected.Store(true)
	}
	if protected == connections[0] {
		return connections[1]
	}
	return connections[0]
}

func (c *serverConnection) hasRequestInProgress() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.suspension.isServing || c.suspension.promptCount > 0
}

// moveToGroup makes connection the newest of group, or of none if that is nil. The caller holds the mutex.
func (s *Server) moveToGroup(connection *serverConnection, group *list.List) {
	if connection.group != nil {
		connection.group.Remove(connection.element)
	}
	if group != nil {
		connection.element = group.PushBack(connection)
		connection.joinedAt = time.Now()
	}
	s.socketCount.Store(int64(s.relays.Len()))
	s.relayCount.Store(int64(s.relays.Len() + s.suspended.Len()))
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.group = group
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
	if oldest == nil || time.Since(oldest.Value.(*serverConnection).joinedAt) < minAge {
		return false
	}
	s.evictConnection(oldest.Value.(*serverConnection))
	return true
}

// evictConnection unregisters and closes a connection, unless that has been done. The caller holds the mutex.
func (s *Server) evictConnection(connection *serverConnection) {
	if connection.group == nil {
		return
	}
	s.moveToGroup(connection, nil)
	connection.sender.Stop()
	if connection.cancelHandshake != nil {
		connection.cancelHandshake()
	} else {
		connection.handle.Store(nil)
		connection.mutex.Lock()
		connection.closeSuspensionOffer()
		connection.endTransfer()
		connection.mutex.Unlock()
		if next := connection.nextSocket; next != nil {
			next.Socket.Close()
		}
		s.keyMutex.Lock()
		defer s.keyMutex.Unlock()
		others := slices.DeleteFunc(s.connectionsByKey[connection.peer], func(other *serverConnection) bool { return other == connection })
		s.connectionsByKey[connection.peer] = others
		if len(others) == 0 {
			delete(s.connectionsByKey, connection.peer)
		}
	}
	connection.stream.Records.Close()
}
