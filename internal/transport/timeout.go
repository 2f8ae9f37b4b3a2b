package transport

import (
	"fmt"
	"os"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

const (
	// minUploadSize is the size from which the transfer of a request can explain why later ones get no response.
	minUploadSize = wire.SocketBufferSize
	// maxTimePerByte is the time that one byte of progress adds to a deadline. It corresponds to 2 kbit/s.
	maxTimePerByte = 4 * time.Millisecond
	// minRoundTripCount allows for a dial, a handshake and the request.
	minRoundTripCount = 4
)

// computeMinTimeout returns the least timeout of a register's request to peer. The register's own estimate begins at seconds and
// falls back there, so on a full link or a long path each attempt would repeat a transfer. The caller holds the mutex.
func (c *Client) computeMinTimeout(peer network.Collector) time.Duration {
	if connection := c.listConnections(peer)[0]; connection != nil {
		return min(minRoundTripCount*connection.pollRoundTrip, c.pollTimeout)
	}
	return 0
}

// recordUploadProgress restarts the timeouts of the request that the server is receiving, and of those behind it.
func (c *clientConnection) recordUploadProgress(progress wire.Progress) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	size := progress.ReceivedSize
	if progress.RequestID == c.uploadProgress.RequestID {
		size -= c.uploadProgress.ReceivedSize
	}
	c.uploadProgress = progress
	c.progressAt = time.Now()
	c.receivedAt = c.progressAt
	c.extendDeadlines(progress.RequestID, size)
}

// recordDownloadProgress restarts the timeouts of all calls, since any response may be behind the one that is arriving.
func (c *clientConnection) recordDownloadProgress(size int) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	c.receivedAt = time.Now()
	if pending := c.calls[c.arrivingID]; pending == nil || !pending.isPoll {
		c.progressAt = time.Now()
	}
	c.extendDeadlines(0, size)
}

// extendDeadlines applies size bytes of progress to the calls from firstRequestID on. The caller holds the mutex.
func (c *clientConnection) extendDeadlines(firstRequestID uint64, size int) {
	now := time.Now()
	for requestID, pending := range c.calls {
		if requestID >= firstRequestID && size > 0 {
			elapsed := pending.timeout - pending.deadline.Sub(now)
			pending.deadline = pending.deadline.Add(min(elapsed, time.Duration(size)*maxTimePerByte))
			pending.progressCount = c.stream.Records.GetProgressCount()
		}
	}
}

// expireCall fails a call at its deadline. It closes the connection only if the path appears to be dead, because
// some calls wait for hours and would otherwise stay on it.
func (c *clientConnection) expireCall(requestID uint64) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	expired := c.calls[requestID]
	if expired == nil {
		return
	}
	if remaining := time.Until(expired.deadline); remaining > 0 {
		expired.timer.Reset(remaining)
		return
	}
	cause := fmt.Errorf("no response within %s: %w", expired.timeout, os.ErrDeadlineExceeded)
	hasProgressed := c.stream.Records.GetProgressCount() != expired.progressCount
	// The first dial has timeouts of its own, and a slow name lookup may outlast any number of calls.
	if !hasProgressed && !expired.failsAlone && !c.isDialing && !c.isBehindUpload(requestID) {
		c.failLocked(cause)
		return
	}
	if c.sender.Cancel(requestID) {
		c.requestCount--
	}
	c.endCall(requestID, nil, c.explainError(cause))
}

// isBehindUpload reports whether an earlier, large request may still be in transit. The timeout of that call then
// decides on the connection. The caller holds the mutex.
func (c *clientConnection) isBehindUpload(requestID uint64) bool {
	for otherID, other := range c.calls {
		if c.lastAnsweredID < otherID && otherID < requestID && other.requestSize.Load() >= minUploadSize {
			return true
		}
	}
	return false
}
