//go:build !linux

package transport

// idlePoller exists only on Linux. Elsewhere each idle connection has a goroutine.
type idlePoller struct{}

func openIdlePoller() *idlePoller { return nil }

func (*idlePoller) close() {}

func (*idlePoller) notifyWhenReadable(*recordConn, func()) (isWaiting bool) { return false }
