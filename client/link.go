package client

import (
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

// reportLine calls the callback for a reply that is an error or a warning, unless a resend has repeated it. locateLine
// runs with the buffer's mutex, and fails for a line that has been discarded.
func (c *Client) reportLine(reply stream.Message, locateLine func(stream.EventError) (Rejection, bool)) {
	var line Rejection
	var isNew bool
	switch reply := reply.(type) {
	case stream.EventError:
		c.runLocked(func() { line, isNew = locateLine(reply) })
		if isNew && line.EventIndex >= c.nextRejectedIndex {
			c.nextRejectedIndex = line.EventIndex + 1
			c.runLocked(func() { c.status.RejectedCount++ })
			c.options.OnRejected(line)
		}
	case stream.Warning:
		c.runLocked(func() { line, isNew = locateLine(stream.EventError(reply)) })
		if isNew && !c.warnedCauses[line.Cause] {
			c.warnedCauses[line.Cause] = true
			c.options.OnWarning(Warning(line))
		}
	}
}
