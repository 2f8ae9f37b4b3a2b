package wire

import (
	"net"
	"syscall"
	"time"
)

const (
	keepaliveProbeCount = 7
	// The bound of TCP's backoff is between these. The second is the kernel's own.
	minBackoffLimit, maxBackoffLimit = 2 * time.Second, 2 * time.Minute
)

// SetKeepalive makes a TCP connection fail once its peer has been silent for keepaliveProbeCount+1 periods, and for minTimeout.
// It bounds the interval between retransmissions by backoffLimit, so that a relay does not miss a deadline long after a burst has ended.
// That limit must grow with the schedule, because only the backoff relieves a full link.
// Errors are ignored: the connection is then closed already, or the timeouts of its calls still apply.
func SetKeepalive(connection net.Conn, period, backoffLimit, minTimeout time.Duration) {
	socket, isTCP := connection.(interface {
		syscall.Conn
		SetKeepAliveConfig(net.KeepAliveConfig) error
	})
	if !isTCP {
		return
	}
	_ = socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: period, Interval: period, Count: keepaliveProbeCount})
	if raw, err := socket.SyscallConn(); err == nil {
		setUserTimeout(raw, max((keepaliveProbeCount+1)*period, minTimeout))
		setMaxRetransmissionTimeout(raw, min(max(backoffLimit, minBackoffLimit), maxBackoffLimit))
	}
}

// CloseWithReset closes a socket whose bytes the peer has read. One segment does it, and no port stays in TIME-WAIT.
func CloseWithReset(connection net.Conn) {
	if socket, isTCP := connection.(interface{ SetLinger(seconds int) error }); isTCP {
		_ = socket.SetLinger(0)
	}
	connection.Close()
}

// minBulkFrameSize exceeds TCP's initial window.
const minBulkFrameSize = 16 << 10

// prepareBulkWrite precedes the write of size bytes.
func (c *RecordConn) prepareBulkWrite(size int) {
	c.socketMutex.Lock()
	socket, isTCP := c.Conn.(syscall.Conn)
	c.socketMutex.Unlock()
	if isTCP {
		restartCongestionControl(socket, size)
	}
}
