package harness

import (
	"sync"
	"sync/atomic"
	"time"
)

// packetSize is the most that a connection sends before the others on its link have their turn.
const packetSize = 1400

// sharedLink is one direction of a node's link, whose rate all its connections share.
type sharedLink struct {
	// bytesPerSecond is 0 without a limit.
	bytesPerSecond atomic.Int64
	mutex          sync.Mutex
	idleTime       time.Time
}

// SetLinkRate limits the sum of the node's connections in each direction, in a network with Options.Proxied. 0 removes the limit.
func (n *Node) SetLinkRate(bytesPerSecond int64) {
	n.uplink.bytesPerSecond.Store(bytesPerSecond)
	n.downlink.bytesPerSecond.Store(bytesPerSecond)
}

func (l *sharedLink) isLimited() bool { return l.bytesPerSecond.Load() > 0 }

func (l *sharedLink) waitForTransfer(byteCount int) {
	rate := l.bytesPerSecond.Load()
	if rate == 0 {
		return
	}
	l.mutex.Lock()
	delay := max(time.Until(l.idleTime), 0) + time.Duration(byteCount)*time.Second/time.Duration(rate)
	l.idleTime = time.Now().Add(delay)
	l.mutex.Unlock()
	time.Sleep(delay)
}
