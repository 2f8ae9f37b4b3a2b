package peerserver

import (
	"errors"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// beginRequest reads a frame header and reserves memory for the payload.
func (c *serverConnection) beginRequest() {
	c.limitReadTime(false)
	header, err := c.stream.ReadHeader()
	if err != nil {
		c.endRequest(err)
		return
	}
	requestLimit := c.server.handler.GetRequestLimit(c.peer)
	// The handshake has chosen the connection's limits by the peer's role, so a peer with another role must connect again.
	if requestLimit == 0 || c.isRelay == c.server.handler.IsCollector(c.peer) {
		c.close()
		return
	}
	c.waitForTokens(1 + int(largestRequestCost*header.PayloadSize/int64(requestLimit)))
	cost := c.budget.computeCost(header.PayloadSize)
	switch {
	case header.PayloadSize > int64(requestLimit):
		c.endRequest(c.refuseOversized(header, requestLimit))
	case header.PayloadSize <= wire.RecordPayloadSize-wire.FrameHeaderSize:
		// The payload is in memory already, so a status request need not wait behind reports.
		c.serveRequest(header, 0)
	default:
		c.beginTransfer(header)
		if c.isRelay && countUnreadBytes(c.stream.Records.Conn) < c.computeAwaitedSize(header) {
			go c.waitForPayload(header, cost)
		} else {
			c.serveWithinBudget(header, cost)
		}
	}
}

// serveWithinBudget runs on a worker. A request takes the budget only there, so that none holds it in the workers' queue.
func (c *serverConnection) serveWithinBudget(header wire.FrameHeader, cost int64) {
	if c.tryAcquireBudget(cost) {
		c.serveRequest(header, cost)
	} else {
		go c.waitForBudget(header, cost)
	}
}

// waitForPayload lets a relay's payload arrive before it takes the shared budget. Otherwise the few relays that wait
// for a retransmission hold all of it. See journal/scale.md.
func (c *serverConnection) waitForPayload(header wire.FrameHeader, cost int64) {
	// This fails only on a closed socket, which the read reports.
	_ = c.stream.Records.SetReadDeadline(time.Now().Add(baseStallCount * c.server.limits.stallInterval))
	waitForBytes(c.stream.Records.Conn, c.computeAwaitedSize(header))
	c.startTask(func() { c.serveWithinBudget(header, cost) })
}

// computeAwaitedSize returns a lower bound for the bytes of a frame that follow its first
// record and have not left the socket. Ciphertext is longer than plaintext.
func (c *serverConnection) computeAwaitedSize(header wire.FrameHeader) int {
	limit := int64(maxAwaitedSize)
	if c.hasGrant.Load() {
		limit = maxGrantedAwaitedSize
	}
	return int(min(header.PayloadSize-(wire.RecordPayloadSize-wire.FrameHeaderSize), limit)) - c.stream.Records.CountBufferedBytes()
}

// waitForBudget leaves the payload in the kernel, where TCP flow control bounds it.
func (c *serverConnection) waitForBudget(header wire.FrameHeader, cost int64) {
	if c.acquireBudget(cost) != nil {
		c.close()
		return
	}
	wire.GrowStack()
	c.serveRequest(header, cost)
}

// serveRequest reads and handles a request, and then releases cost bytes of the budget.
func (c *serverConnection) serveRequest(header wire.FrameHeader, cost int64) {
	c.limitReadTime(cost > 0 && c.isRelay)
	var request protocol.Message
	var releaseRequest func()
	err := c.stream.ReadPayload(header, func(payload []byte) (err error) {
		if c.isRelay {
			if err := protocol.CheckRelayRequest(payload); err != nil {
				return err
			}
		}
		request, releaseRequest, err = decodeRequest(payload)
		return err
	})
	// The call is deferred because node.Runtime.Exit may end the handler's goroutine.
	defer func() { c.endRequest(err) }()
	respond := c.createResponder(header.RequestID, request)
	handle := func() {
		defer c.releaseBudget(cost)
		defer releaseRequest()
		c.server.handler.Handle(c.peer, request, respond)
	}
	switch {
	case err != nil:
		c.releaseBudget(cost)
		if errors.Is(err, wire.ErrUndecodable) {
			respond(protocol.Refuse(protocol.Rejected, "%.300v", err))
			err = nil
		}
	case c.isRelay:
		handle()
	default:
		c.handlerSlots <- struct{}{}
		c.server.running.Go(func() {
			defer func() { <-c.handlerSlots }()
			handle()
		})
	}
}

// endRequest closes the connection after an error, and otherwise waits for the next request.
func (c *serverConnection) endRequest(err error) {
	if errors.Is(err, errSlowSender) {
		c.server.logWarning("closed the connection of a slow peer", "peer", c.peer)
	} else if wire.SuggestsCorruption(err) {
		c.server.logWarning("closed a connection with a corrupted or stalled request", "peer", c.peer, "error", err)
	}
	c.stream.Records.OnTimeout = nil
	if err != nil {
		c.close()
		return
	}
	c.waitForRequest()
}

// refuseOversized answers before the payload has arrived.
func (c *serverConnection) refuseOversized(header wire.FrameHeader, requestLimit int) error {
	c.server.logWarning("refused an oversized request", "peer", c.peer, "size", header.PayloadSize, "limit", requestLimit)
	// The refusal is not final, because the limit rises when the collector learns of a larger measurement.
	refusal := protocol.Refuse(protocol.Unavailable, "request of %d bytes exceeds the limit of %d", header.PayloadSize, requestLimit)
	c.createResponder(header.RequestID, nil)(refusal)
	if header.PayloadSize > maxDiscardedSize {
		sleep(c.server.ctx, discardTimeout)
		return refusal
	}
	c.stream.Records.OnTimeout = nil
	if err := c.stream.Records.SetReadDeadline(time.Now().Add(discardTimeout)); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, c.stream.TLS, header.PayloadSize)
	return err
}

// createResponder ends the transfer of request, which may be nil, and returns its respond function.
// A handler may keep it for hours or drop it.
func (c *serverConnection) createResponder(requestID uint64, request protocol.Message) func(protocol.Message) {
	kind := classifyRequest(request)
	isCollector := !c.isRelay
	handle := c.handle
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endTransfer()
	c.suspension.countUnanswered(kind, 1)
	if kind != heldRequest {
		_, c.suspension.expectsRequest = request.(*protocol.TimeRequest)
	}
	return func(response protocol.Message) {
		frame := wire.OutgoingFrame{RequestID: requestID, Message: response}
		// The tally answers all relays at once while it holds a lock, so those responses are encoded later.
		if isCollector {
			frame = wire.OutgoingFrame{RequestID: requestID, Payload: protocol.EncodeMessage(response)}
		}
		if connection := handle.Load(); connection != nil {
			connection.sendResponse(kind, frame)
		}
	}
}

func (c *serverConnection) sendResponse(kind requestKind, frame wire.OutgoingFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.suspension.countUnanswered(kind, -1)
	if upload, isUpload := frame.Message.(*protocol.UploadResponse); isUpload {
		c.suspension.expectsRequest = upload.RetryAfter == 0
		c.hasGrant.CompareAndSwap(false, upload.IsGranted)
	}
	c.sendFrames(frame)
}
