package transport

import (
	"fmt"
	"os"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

// minUploadSize is the size from which the transfer of a request can explain why later ones get no response.
const minUploadSize = wire.SocketBufferSize

// expireCall fails a call at its timeout. It closes the connection only if the path appears to be dead, because
// some calls wait for hours and would otherwise stay on it.
func (c *clientConnection) expireCall(requestID uint64) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	expired := c.calls[requestID]
	if expired == nil {
		return
	}
	cause := fmt.Errorf("no response within %s: %w", expired.timeout, os.ErrDeadlineExceeded)
	hasProgressed := c.stream.Records.GetProgressCount() != expired.progressCount
	// The first dial has timeouts of its own, and a slow name lookup may outlast any number of calls.
	if !hasProgressed && !c.isDialing && !c.isBehindUpload(requestID) {
		c.failLocked(cause)
		return
	}
	if c.sender.Cancel(requestID) {
		c.requestCount--
	}
	c.endCall(requestID, nil, c.describeError(cause))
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
