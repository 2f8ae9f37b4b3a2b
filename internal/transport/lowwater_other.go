//go:build !linux

package transport

import "net"

// waitForBytes returns at once: only Linux grows the receive buffer to fit SO_RCVLOWAT.
func waitForBytes(net.Conn, int) {}
