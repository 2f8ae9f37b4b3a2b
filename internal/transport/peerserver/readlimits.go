package peerserver

import (
	"errors"
	"net"
	"time"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

var errSlowSender = errors.New("peer sends its request too slowly")

// getStallTimeout returns half a sync timeout, which is at most a quarter of the grace period.
func (s *Server) getStallTimeout() time.Duration { return s.getPollSchedule().Interval / 2 }

// getHandshakeTimeout grows with the schedule, because a handshake that a full link has delayed would only be repeated.
func (s *Server) getHandshakeTimeout() time.Duration {
	return max(s.limits.handshakeTimeout, s.pollSchedule.Load().Interval/2)
}

// setKeepalive limits TCP's backoff to a sync interval, which is at most a tenth of the grace period.
func (s *Server) setKeepalive(socket net.Conn) {
	wire.SetKeepalive(socket, keepalivePeriod, s.pollSchedule.Load().Interval/5, 0)
}

const maxCheckCount = checksPerStallInterval * baseStallCount

// readLimit is the state of limitReadTime. Only the connection's reader uses it.
type readLimit struct {
	remainingCount, progressCount uint64
	holdsSharedBudget             bool
}

// limitReadTime bounds the time for which a frame makes no progress. It counts intervals instead of setting one deadline,
// so that a pause of this process does not count against the peer.
func (c *serverConnection) limitReadTime(holdsSharedBudget bool) {
	records := &c.stream.Records
	c.readLimit = readLimit{maxCheckCount, records.GetProgressCount(), holdsSharedBudget}
	if records.OnTimeout == nil {
		records.OnTimeout = c.checkReadProgress
	}
	c.extendReadDeadline()
}

func (c *serverConnection) extendReadDeadline() {
	c.stream.Records.DeferReadDeadline(time.Now().Add(c.server.limits.stallInterval / checksPerStallInterval))
}

func (c *serverConnection) checkReadProgress() error {
	records := &c.stream.Records
	limit := &c.readLimit
	receivedSize := records.GetProgressCount() - limit.progressCount
	limit.progressCount += receivedSize
	limit.remainingCount = min(limit.remainingCount-1+checksPerStallInterval*receivedSize/bytesPerStallInterval, maxCheckCount)
	isSlow := receivedSize+uint64(countUnreadBytes(records.Conn)) < minBytesPerCheck
	isBlockingOthers := limit.holdsSharedBudget && (c.budget.waiterCount.Load() > 0 || c.share.waiterCount.Load() > 0)
	if limit.remainingCount == 0 || isSlow && isBlockingOthers {
		return errSlowSender
	}
	c.extendReadDeadline()
	return nil
}
