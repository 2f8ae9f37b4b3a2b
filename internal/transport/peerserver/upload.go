package peerserver

import (
	"sync"
	"time"
)

// waitForUploadSlot paces the resumed relays' requests by the rate at which they arrive, so that a burst does not
// overflow the link. It returns false at once if the queue would use up the sockets.
func (c *serverConnection) waitForUploadSlot() bool {
	server, startTime := c.server, time.Now()
	server.mutex.Lock()
	// Relays that only wait for an answer give up their sockets above maxWaitingConnections, and must not fill the queue.
	isFull := server.meter.busyCount.Load() > int64(server.limits.maxQueuedConnections) ||
		2*server.relays.Len() > server.limits.maxWaitingConnections+server.limits.maxRelayConnections
	server.mutex.Unlock()
	if isFull || server.uploadSlots.Acquire(server.ctx, 1) != nil {
		return false
	}
	release := sync.OnceFunc(func() { server.uploadSlots.Release(1) })
	timer := time.AfterFunc(server.limits.stallInterval, release)
	c.releaseUploadSlot = func() {
		timer.Stop()
		release()
	}
	server.mutex.Lock()
	server.uploadWait = time.Since(startTime)
	server.mutex.Unlock()
	return true
}

func (c *serverConnection) endUpload() {
	if c.releaseUploadSlot != nil {
		c.releaseUploadSlot()
		c.releaseUploadSlot = nil
	}
}
