package wire

import (
	"cmp"
	"errors"
	"net"
	"os"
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

// SuggestsCorruption reports whether err is one with which a read ends after corrupted bytes.
func SuggestsCorruption(err error) bool {
	alert, isNetError := errors.AsType[*net.OpError](err)
	return isNetError && alert.Op == "local error" || errors.Is(err, errStalledRecord) || errors.Is(err, errLongRecord)
}

// payloadReader reads the payload of a frame. Each target must have the size of the rest of the payload.
type payloadReader struct{ stream *Stream }

func (r payloadReader) Read(target []byte) (int, error) {
	r.stream.Records.maxBodySize = len(target) + recordOverhead
	count, err := r.stream.TLS.Read(target)
	r.stream.Records.maxBodySize = 0
	if r.stream.OnPayload != nil && count < len(target) {
		r.stream.OnPayload(count)
	}
	return count, err
}

// awaitsUnverifiedLength reports whether a corrupted length could be the reason for the next read. A server writes nothing
// until it has the whole ClientHello, which has a length of its own.
func (c *RecordConn) awaitsUnverifiedLength() bool {
	isInsideClientHello := c.hasRead && !c.hasWritten.Load()
	return isInsideClientHello || c.headerCount == recordHeaderSize && c.maxBodySize == 0
}

// SetReadDeadline remembers deadline, which readWithStallTimeout replaces for a while. Only the reader calls it.
func (c *RecordConn) SetReadDeadline(deadline time.Time) error {
	c.readDeadline = deadline
	c.isDeadlineDeferred = false
	return c.Conn.SetReadDeadline(deadline)
}

// DeferReadDeadline is SetReadDeadline from the next read of the socket on, so a buffered frame needs no timer.
func (c *RecordConn) DeferReadDeadline(deadline time.Time) {
	c.readDeadline = deadline
	c.isDeadlineDeferred = true
}

// SetDeadline sets the read deadline and the write deadline.
func (c *RecordConn) SetDeadline(deadline time.Time) error {
	return cmp.Or(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// readWithStallTimeout reads the socket. It adds up intervals, so that a pause of this process does not count against the peer.
func (c *RecordConn) readWithStallTimeout(target []byte) (int, error) {
	if c.isDeadlineDeferred {
		_ = c.SetReadDeadline(c.readDeadline) // This fails only on a closed socket, which the read reports.
	}
	if c.GetStallTimeout == nil || !c.awaitsUnverifiedLength() {
		return ReadSocket(c.Conn, target)
	}
	for c.stallTime < minStallTimeout || c.stallTime < c.GetStallTimeout() {
		startTime := time.Now()
		if !c.readDeadline.IsZero() && !startTime.Before(c.readDeadline) {
			return 0, os.ErrDeadlineExceeded
		}
		// Setting a deadline fails only on a closed socket, which the read reports.
		_ = c.Conn.SetReadDeadline(startTime.Add(stallCheckInterval - c.stallTime%stallCheckInterval))
		count, err := ReadSocket(c.Conn, target)
		_ = c.Conn.SetReadDeadline(c.readDeadline)
		c.stallTime += min(time.Since(startTime), stallCheckInterval)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return count, err
		}
	}
	return 0, errStalledRecord
}
