package wire

import (
	"net"
	"syscall"
	"time"
)

const keepaliveProbeCount = 7

// SetKeepalive makes a TCP connection fail once its peer has been silent for keepaliveProbeCount+1 periods.
// Errors are ignored: the connection is then closed already, or the timeouts of its calls still apply.
func SetKeepalive(connection net.Conn, period time.Duration) {
	socket, isTCP := connection.(interface {
		syscall.Conn
		SetKeepAliveConfig(net.KeepAliveConfig) error
	})
	if isTCP {
		_ = socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: period, Interval: period, Count: keepaliveProbeCount})
		setUserTimeout(socket, (keepaliveProbeCount+1)*period)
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
