//go:build !linux

package peerserver

import "net"

// waitForBytes returns at once: only Linux grows the receive buffer to fit SO_RCVLOWAT.
func waitForBytes(net.Conn, int) {}

// countUnreadBytes returns 0, which stands for an unknown count.
func countUnreadBytes(net.Conn) int { return 0 }

// countUnacknowledgedBytes returns 0, which stands for an unknown count.
func countUnacknowledgedBytes(net.Conn) int { return 0 }
