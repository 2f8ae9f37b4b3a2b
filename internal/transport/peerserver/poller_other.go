//go:build !linux

package peerserver

import "github.com/kalvane/kalcount/internal/transport/wire"

// idlePoller exists only on Linux. Elsewhere each idle connection has a goroutine.
type idlePoller struct{}

func openIdlePoller() *idlePoller { return nil }

func (*idlePoller) close() {}

func (*idlePoller) notifyWhenReadable(*wire.RecordConn, func()) (isWaiting bool) { return false }
