package relay

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/kalvane/kalcount/internal/confine"
)

const (
	// A connection's read buffer grows from minBufferSize to maxBufferSize as reads fill it.
	minBufferSize = 4 << 10
	maxBufferSize = 256 << 10
)

// ServeConnection runs a session on connection until either side ends it, and closes the connection.
// Raw events exist only in its read buffer, from which it erases them as soon as they are counted.
func (r *Relay) ServeConnection(connection net.Conn) {
	writer := &replyWriter{connection: connection}
	writer.mutex.Lock()
	notifications := make(chan struct{}, 1)
	session := r.OpenSession(func() {
		writer.startFlush()
		select {
		case notifications <- struct{}{}:
		default:
		}
	})
	writer.session = session
	writer.mutex.Unlock()
	defer connection.Close()
	defer session.Close()

	buffer := make([]byte, minBufferSize)
	length := 0
	defer func() { clear(buffer) }()
	var err error
	for writer.flush() {
		readCount := 0
		if session.IsWaiting() {
			<-notifications
		} else if err == nil {
			readCount, err = connection.Read(buffer[length:])
		} else {
			break
		}
		session.probeSender(connection)
		confine.Run(func() { buffer, length = consumeBuffer(session, buffer, length+readCount) })
	}
	// A source closes its sending side first, and still reads the replies.
	clear(buffer)
	session.EndInput()
	for writer.flush() {
		<-notifications
	}
}

// probeSender sets hasSenderClosed once after each pause of the relay. An empty write fails only if the peer can no longer read.
func (s *Session) probeSender(connection net.Conn) {
	r := s.relay
	r.mutex.Lock()
	r.observeClock()
	resumedAt := r.clock.resumedAt
	r.mutex.Unlock()
	if resumedAt != s.probedPause {
		_, err := connection.Write(nil)
		s.probedPause, s.hasSenderClosed = resumedAt, err != nil
	}
}

// consumeBuffer counts and erases the complete lines in buffer[:filled]. It returns the buffer for the next read,
// which starts with the length bytes that remain.
func consumeBuffer(session *Session, buffer []byte, filled int) (next []byte, length int) {
	rest := buffer[session.Consume(buffer[:filled]):filled]
	if filled == len(buffer) && len(buffer) < maxBufferSize {
		defer clear(buffer)
		next = make([]byte, 4*len(buffer))
		return next, copy(next, rest)
	}
	length = copy(buffer, rest)
	clear(buffer[length:filled])
	return buffer, length
}

// replyWriter moves a session's output to its connection. A source that does not read blocks only itself.
type replyWriter struct {
	mutex      sync.Mutex
	connection net.Conn
	session    *Session
	buffer     []byte
	// isFlushQueued is set from startFlush until any flush has the mutex.
	isFlushQueued atomic.Bool
}

// startFlush does not block. At most one of its goroutines waits for a write that the source blocks.
func (w *replyWriter) startFlush() {
	if !w.isFlushQueued.Swap(true) {
		go w.flush()
	}
}

// flush returns false once it has closed the connection.
func (w *replyWriter) flush() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isFlushQueued.Store(false)
	var isClosing bool
	w.buffer, isClosing = w.session.TakeOutput(w.buffer)
	if len(w.buffer) > 0 {
		// A source that has exited has still delivered what it wrote. Dropping the part beyond one read would make the
		// round depend on the volume of events, so only the end of the input ends the session.
		_, _ = w.connection.Write(w.buffer)
		clear(w.buffer)
	}
	if isClosing {
		w.connection.Close()
	}
	return !isClosing
}
