package peerserver

import (
	"errors"
	"time"
)

var errSlowSender = errors.New("peer sends its request too slowly")

// getStallTimeout returns half a poll interval, which is at most a quarter of the grace period.
func (s *Server) getStallTimeout() time.Duration { return s.getPollSchedule().Interval / 2 }

// limitReadTime bounds the time for which a frame makes no progress. It counts intervals instead of setting one deadline,
// so that a pause of this process does not count against the peer.
func (c *serverConnection) limitReadTime(holdsSharedBudget bool) {
	records := &c.stream.Records
	extendDeadline := func() {
		records.DeferReadDeadline(time.Now().Add(c.server.limits.stallInterval / checksPerStallInterval))
	}
	const maxCheckCount = checksPerStallInterval * baseStallCount
	remainingCount, progress := uint64(maxCheckCount), records.GetProgressCount()
	records.OnTimeout = func() error {
		receivedSize := records.GetProgressCount() - progress
		progress += receivedSize
		remainingCount = min(remainingCount-1+checksPerStallInterval*receivedSize/bytesPerStallInterval, maxCheckCount)
		isSlow := receivedSize+uint64(countUnreadBytes(records.Conn)) < minBytesPerCheck
		isBlockingOthers := holdsSharedBudget && (c.budget.waiterCount.Load() > 0 || c.share.waiterCount.Load() > 0)
		if remainingCount == 0 || isSlow && isBlockingOthers {
			return errSlowSender
		}
		extendDeadline()
		return nil
	}
	extendDeadline()
}
