package transport

import (
	"net"
	"syscall"
	"time"
)

const (
	minKeepalivePeriod = time.Second
	maxKeepalivePeriod = time.Minute
	// serverKeepalivePeriod only has to release the connections of unreachable peers: clients probe for themselves.
	serverKeepalivePeriod = 2 * time.Minute
	keepaliveProbeCount   = 7
)

// computeKeepalivePeriod returns the probe period that suits a call with the given timeout. A peer that was
// replaced answers the first probe with a reset, so it is noticed after one period.
func computeKeepalivePeriod(timeout time.Duration) time.Duration {
	return min(max((timeout/20).Truncate(time.Second), minKeepalivePeriod), maxKeepalivePeriod)
}

// setKeepalive makes a TCP connection fail once its peer has been silent for keepaliveProbeCount+1 periods.
// Errors are ignored: the connection is then closed already, or the timeouts of its calls still apply.
func setKeepalive(connection net.Conn, period time.Duration) {
	socket, isTCP := connection.(interface {
		syscall.Conn
		SetKeepAliveConfig(net.KeepAliveConfig) error
	})
	if isTCP {
		_ = socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: period, Interval: period, Count: keepaliveProbeCount})
		setUserTimeout(socket, (keepaliveProbeCount+1)*period)
	}
}
