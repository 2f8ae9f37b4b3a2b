package client

import (
	"math/rand/v2"

	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/sender"
)

// runLink keeps link connected until the client finishes.
func (c *Client) runLink(link sender.Link) {
	link.SocketPath = c.socketPath
	link.Dial = c.options.Dial
	link.ReportOutage = c.options.OnOutage
	link.ReportUncounted = c.options.OnUncounted
	err := link.Run(c.background)
	c.runLocked(func() { c.finish(err) })
}

// recordCounting applies a welcome or an acknowledgment. The caller holds the buffer's mutex.
func (c *Client) recordCounting(isCounting bool, reason string) {
	c.hasAttempted = true
	c.status.Connected = true
	c.status.Counting = isCounting
	c.status.Reason = ""
	if !isCounting {
		c.status.Reason = "the relay is not counting: " + reason
	}
	c.buffer.NotifyWaiters()
}

// recordDisconnection keeps the relay's last reason if cause is nil. The caller holds the buffer's mutex.
func (c *Client) recordDisconnection(cause error) {
	c.hasAttempted = true
	c.status.Connected = false
	c.status.Counting = false
	c.status.IsDelivered = false
	if cause != nil {
		c.status.Reason = cause.Error()
	}
	c.buffer.NotifyWaiters()
}

// reportLine calls the callback for a reply that is an error or a warning, unless a resend has repeated it. findFrame runs with
// the buffer's mutex. It returns the tick of the frame after a heartbeat and its nextRejectedIndex, or nil for a discarded frame.
func (c *Client) reportLine(reply stream.Message, numbers stream.ReplyNumbers, findFrame func(sequence int64) (tick int64, nextRejectedIndex *int64)) {
	index := numbers.Value
	var tick int64
	var nextRejectedIndex *int64
	switch reply := reply.(type) {
	case stream.EventError:
		isNew := false
		c.runLocked(func() {
			tick, nextRejectedIndex = findFrame(numbers.Sequence)
			if isNew = nextRejectedIndex != nil && index >= *nextRejectedIndex; isNew {
				*nextRejectedIndex = index + 1
				c.rejectionToken = rand.Uint64()
			}
		})
		if isNew {
			c.options.OnRejected(Rejection{Tick: tick, EventIndex: index, Cause: reply.Cause})
		}
	case stream.Warning:
		c.runLocked(func() { tick, nextRejectedIndex = findFrame(numbers.Sequence) })
		if nextRejectedIndex != nil && !c.warnedCauses[reply.Cause] {
			c.warnedCauses[reply.Cause] = true
			c.options.OnWarning(Warning{Tick: tick, EventIndex: index, Cause: reply.Cause})
		}
	}
}
