package peerserver

import (
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// progressInterval is below the time after which a relay probes an unresponsive node.
const progressInterval = 400 * time.Millisecond

// maxUnacknowledgedSize is about that of five progress frames. Further ones would only lengthen the queue of a full link.
const maxUnacknowledgedSize = 350

// transfer is a request of several records that has not been read completely. The connection's mutex guards it.
type transfer struct {
	requestID uint64
	// startCount is the connection's progress count at the end of the request's first record.
	startCount uint64
	timer      *time.Timer
	// reportedSize is that of the latest progress frame, and has been the same for idleCount of them.
	reportedSize, idleCount int
}

// beginTransfer starts the progress frames, by which the client tells a slow link from a dead server.
func (c *serverConnection) beginTransfer(header wire.FrameHeader) {
	records := &c.stream.Records
	current := &transfer{requestID: header.RequestID, startCount: records.GetProgressCount() - uint64(records.CountBufferedBytes())}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current.timer = time.AfterFunc(progressInterval, func() { c.reportProgress(current) })
	c.transfer = current
}

// reportProgress continues for stallInterval after the latest byte, because a gap of that length is usual after a packet loss.
func (c *serverConnection) reportProgress(current *transfer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.transfer != current {
		return
	}
	current.idleCount++
	if size := c.countReceivedBytes(); size > current.reportedSize {
		current.reportedSize = size
		current.idleCount = 0
	}
	isMoving := time.Duration(current.idleCount)*progressInterval < c.server.limits.stallInterval
	if isMoving && !c.sender.HasUnwrittenFrames() && countUnacknowledgedBytes(c.stream.Records.Conn) < maxUnacknowledgedSize {
		c.sender.Send(wire.CreateProgressFrame(wire.Progress{RequestID: current.requestID, ReceivedSize: current.reportedSize}))
	}
	current.timer.Reset(progressInterval)
}

// endTransfer stops the progress frames. The caller holds the connection's mutex.
func (c *serverConnection) endTransfer() {
	if c.transfer != nil {
		c.transfer.timer.Stop()
		c.transfer = nil
		c.hasGrant.Store(false)
	}
}

// countReceivedBytes includes the bytes of the transfer that the kernel holds. The caller holds the connection's mutex.
func (c *serverConnection) countReceivedBytes() int {
	if c.transfer == nil {
		return 0
	}
	records := &c.stream.Records
	return wire.FirstRecordPayloadSize + int(records.GetProgressCount()-c.transfer.startCount) + countUnreadBytes(records.Conn)
}

// CountReceivedBytes is node.Environment.CountReceivedBytes.
func (s *Server) CountReceivedBytes(peer identity.PublicKey) (size int) {
	s.keyMutex.Lock()
	defer s.keyMutex.Unlock()
	for _, connection := range s.connectionsByKey[peer] {
		connection.mutex.Lock()
		size = max(size, connection.countReceivedBytes())
		connection.mutex.Unlock()
	}
	return size
}
