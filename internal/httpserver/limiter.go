package httpserver

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"time"
)

// At the limit, a connection may be evicted once it has been in its state for these times per slot. That bounds the
// evictions to 1,000 or 250 per second at any limit, and with 512 slots it leaves a request 0.5 s to arrive.
const (
	minWaitingTimePerSlot = time.Millisecond
	minActiveTimePerSlot  = 4 * time.Millisecond
)

// connectionLimiter bounds the connections of an http.Server. At the limit, a new connection replaces the oldest of
// those that wait for a request, or of those that have one if they are more. Slow clients thus lock nobody out, and
// idle ones do not cut off a download.
type connectionLimiter struct {
	maxCount int
	// released has capacity 1, and wakes the new connection that waits for a slot.
	released chan struct{}

	mutex sync.Mutex
	// waiting and active hold a *limitedConnection for each connection, ordered by its latest change of state.
	waiting, active list.List
	connections     map[net.Conn]*limitedConnection
}

type limitedConnection struct {
	socket   net.Conn
	group    *list.List
	element  *list.Element
	joinedAt time.Time
}

func newConnectionLimiter(maxCount int) *connectionLimiter {
	return &connectionLimiter{maxCount: max(maxCount, 1), released: make(chan struct{}, 1), connections: map[net.Conn]*limitedConnection{}}
}

// trackState is http.Server.ConnState. The server's accept loop calls it with StateNew, and so waits for a slot.
func (l *connectionLimiter) trackState(socket net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if state == http.StateNew {
		l.waitForSlot()
	} else if !l.remove(socket) || state == http.StateClosed || state == http.StateHijacked {
		select {
		case l.released <- struct{}{}:
		default:
		}
		return
	}
	connection := &limitedConnection{socket: socket, group: &l.waiting, joinedAt: time.Now()}
	if state == http.StateActive {
		connection.group = &l.active
	}
	connection.element, l.connections[socket] = connection.group.PushBack(connection), connection
}

func (l *connectionLimiter) remove(socket net.Conn) (wasTracked bool) {
	connection, wasTracked := l.connections[socket]
	if wasTracked {
		connection.group.Remove(connection.element)
		delete(l.connections, socket)
	}
	return wasTracked
}

// waitForSlot releases the mutex while it waits.
func (l *connectionLimiter) waitForSlot() {
	for len(l.connections) >= l.maxCount {
		group := &l.waiting
		minTimePerSlot := minWaitingTimePerSlot
		if l.active.Len() > l.waiting.Len() {
			group = &l.active
			minTimePerSlot = minActiveTimePerSlot
		}
		oldest := group.Front().Value.(*limitedConnection)
		delay := time.Until(oldest.joinedAt.Add(minTimePerSlot * time.Duration(l.maxCount)))
		if delay <= 0 {
			l.remove(oldest.socket)
			oldest.socket.Close()
			continue
		}
		l.mutex.Unlock()
		select {
		case <-l.released:
		case <-time.After(delay):
		}
		l.mutex.Lock()
	}
}
