package peerserver

import (
	"errors"
	"time"
)

var errSlowSender = errors.New("peer sends its request too slowly")

func (c *serverConnection) limitRequestRate() {
	now := time.Now()
	if earliest := now.Add(-relayRequestBurst * relayRequestInterval); c.nextRequestTime.Before(earliest) {
		c.nextRequestTime = earliest
	}
	c.nextRequestTime = c.nextRequestTime.Add(relayRequestInterval)
	time.Sleep(c.nextRequestTime.Sub(now))
}

// getStallTimeout returns half a poll interval, which is at most a quarter of the grace period.
func (s *Server) getStallTimeout() time.Duration { return s.getPollSchedule().Interval / 2 }

// limitReadTime bounds the time to read payloadSize bytes. It counts intervals instead of setting one deadline,
// so that a pause of this process does not count against the peer.
func (c *serverConnection) limitReadTime(payloadSize int64, holdsSharedBudget bool) {
	records := &c.stream.Records
	extendDeadline := func() error { return records.SetReadDeadline(time.Now().Add(c.server.limits.stallInterval)) }
	remainingCount := baseStallCount + payloadSize/bytesPerStallInterval
	records.OnTimeout = func(hasProgressed bool) error {
		remainingCount--
		isBlockingOthers := holdsSharedBudget && !hasProgressed && c.budget.waiterCount.Load() > 0
		if remainingCount == 0 || isBlockingOthers {
			return errSlowSender
		}
		return extendDeadline()
	}
	_ = extendDeadline() // This fails only on a closed socket, which the read reports.
}
