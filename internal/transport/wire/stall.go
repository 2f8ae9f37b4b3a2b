package wire

import (
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// TLS authenticates a record's length only with its last byte. After a corrupted length the reader would wait for bytes
// that nobody sends, while keepalive probes succeed. A frame's header bounds the length of its later records. The
// records of a handshake and the first one of a frame have a timeout instead. See journal/stalled-connections.md.

const (
	// recordOverhead is the content type and the authentication tag that TLS 1.3 adds to a record's plaintext.
	recordOverhead = 17
	// minStallTimeout outlasts three retransmissions on a path with a short round trip.
	minStallTimeout    = 2 * time.Second
	stallCheckInterval = minStallTimeout / 4
)

var (
	errStalledRecord = errors.New("the rest of a TLS record does not arrive")
	errLongRecord    = errors.New("a TLS record is longer than the rest of its frame")
)

// payloadReader reads the payload of a frame. Each target must have the size of the rest of the payload.
type payloadReader struct{ stream *Stream }

func (r payloadReader) Read(target []byte) (int, error) {
	r.stream.Records.maxBodySize = len(target) + recordOverhead
	count, err := r.stream.TLS.Read(target)
	r.stream.Records.maxBodySize = 0
	return count, err
}

// awaitsUnverifiedLength reports whether a corrupted length could be the reason for the next read. A server writes nothing
// until it has the whole ClientHello, which has a length of its own.
func (c *RecordConn) awaitsUnverifiedLength() bool {
	isInsideClientHello := c.hasRead && !c.hasWritten.Load()
	return isInsideClientHello || c.headerCount == recordHeaderSize && c.maxBodySize == 0
}

// readWithStallTimeout reads the socket once. It closes the socket if the stall timeout applies and passes.
func (c *RecordConn) readWithStallTimeout(target []byte) (int, error) {
	if c.GetStallTimeout == nil || !c.awaitsUnverifiedLength() {
		return c.Conn.Read(target)
	}
	read := &pendingRead{socket: c.Conn, getTimeout: c.GetStallTimeout}
	timer := read.scheduleCheck(stallCheckInterval)
	count, err := c.Conn.Read(target)
	timer.Stop()
	if read.hasEnded.Swap(true) {
		return 0, errStalledRecord
	}
	return count, err
}

type pendingRead struct {
	socket     net.Conn
	getTimeout func() time.Duration
	hasEnded   atomic.Bool
}

// scheduleCheck adds up intervals instead of reading the clock, so that a pause of this process does not count against the peer.
func (r *pendingRead) scheduleCheck(elapsed time.Duration) *time.Timer {
	return time.AfterFunc(stallCheckInterval, func() {
		switch {
		case r.hasEnded.Load():
		case elapsed < minStallTimeout || elapsed < r.getTimeout():
			r.scheduleCheck(elapsed + stallCheckInterval)
		case !r.hasEnded.Swap(true):
			r.socket.Close()
		}
	})
}
