package transport

import (
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

// serverConnection is the server's side of a connection. One goroutine at a time reads it. Before each long wait
// that goroutine passes the connection to a new one, because a stack that has grown shrinks only at collections.
// The last one calls close.
type serverConnection struct {
	server *Server
	stream stream
	sender sender
	peer   identity.PublicKey

	budget *budget
	// handlerSlots is nil for a relay, whose handlers run on the goroutine that reads.
	handlerSlots chan struct{}
	// nextRequest is when the next request of a relay is read at the earliest.
	nextRequest time.Time

	// releaseUploadSlot is set from a resumption until its first request has arrived.
	releaseUploadSlot func()

	// The server's mutex guards these fields. group is nil once the connection is closed.
	group      *list.List
	element    *list.Element
	joined     time.Time
	handle     *connectionHandle
	suspension suspension
}

// connectionHandle lets a respond function that a handler keeps retain no closed connection.
type connectionHandle struct{ connection *serverConnection }

func (c *serverConnection) authenticate() {
	server, socket := c.server, c.stream.records.Conn
	defer func() { <-server.handshakeSlots }()
	resumed, err := readPreface(&c.stream.records)
	if resumed != nil {
		// An unknown token is usual after a restart. The client then connects anew.
		if server.handOver(c, resumed) {
			server.waitForRelayLimit()
		} else {
			c.close()
		}
		return
	}
	if err == nil {
		setKeepalive(socket, serverKeepalivePeriod)
		c.stream.tls = tls.Server(&c.stream.records, server.tlsConfig)
		err = c.stream.handshake(serverHandshakeTimeout)
	}
	if err == nil {
		c.peer, err = getPeerKey(c.stream.tls.ConnectionState())
	}
	if err != nil {
		if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
			server.logWarning("refused a connection", "address", socket.RemoteAddr(), "error", err)
		}
		c.close()
		return
	}
	c.suspension.isSupported = c.stream.tls.ConnectionState().NegotiatedProtocol == suspendableProtocolName
	isCollector := server.handler.IsCollector(c.peer)
	if isCollector {
		c.budget, c.handlerSlots = newBudget(collectorBudgetSize), make(chan struct{}, maxCollectorHandlers)
	} else {
		c.budget, c.sender.workers = server.relayBudget, &server.relayWorkers
	}
	if !server.admit(c, isCollector) {
		c.close()
		return
	}
	c.sender.start(&c.stream)
	c.waitForRequest()
}

func (c *serverConnection) close() {
	c.endUpload()
	c.server.mutex.Lock()
	c.server.evict(c)
	c.server.mutex.Unlock()
	c.server.running.Done()
}

// waitForRequest does not block. It passes the connection to the poller or to a new goroutine.
func (c *serverConnection) waitForRequest() {
	deadline, records := c.beginWaiting(), &c.stream.records
	_ = records.SetReadDeadline(time.Time{})
	readOnWorker := func() {
		c.sender.workers.run(func() {
			if c.receiveRecordHeader() {
				c.beginRequest()
			}
		})
	}
	if !deadline.IsZero() || records.input != nil || !c.server.poller.notifyWhenReadable(records, readOnWorker) {
		go c.readRequest(deadline)
	}
}

// readRequest is all that runs for an idle connection outside the poller.
func (c *serverConnection) readRequest(deadline time.Time) {
	_ = c.stream.records.SetReadDeadline(deadline) // This fails only on a closed socket, which the read reports.
	if c.receiveRecordHeader() {
		c.sender.workers.run(c.beginRequest)
	}
}

// receiveRecordHeader waits for the start of a request. If the result is false, the caller is no longer the reader.
func (c *serverConnection) receiveRecordHeader() bool {
	if err := c.stream.records.waitForRecord(); err != nil {
		c.endUpload()
		c.handleIdleError(err)
		return false
	}
	c.beginServing()
	return true
}

func (c *serverConnection) endUpload() {
	if c.releaseUploadSlot != nil {
		c.releaseUploadSlot()
		c.releaseUploadSlot = nil
	}
}

// beginRequest reads a frame header and reserves memory for the payload.
func (c *serverConnection) beginRequest() {
	if c.handlerSlots == nil {
		c.limitRequestRate()
	}
	c.limitReadTime(0, false)
	header, err := c.stream.readHeader()
	requestLimit := c.server.handler.GetRequestLimit(c.peer)
	if err != nil || requestLimit == 0 {
		c.close()
		return
	}
	cost := c.budget.computeCost(header.payloadSize)
	switch {
	case header.payloadSize > int64(requestLimit):
		c.endRequest(c.refuseOversized(header, requestLimit))
	case header.payloadSize <= recordPayloadSize-frameHeaderSize:
		// The payload is in memory already, so a status request need not wait behind reports.
		c.serveRequest(header, 0)
	case c.handlerSlots == nil && countUnreadBytes(c.stream.records.Conn) < computeAwaitedSize(header):
		go c.waitForPayload(header, cost)
	default:
		c.serveWithinBudget(header, cost)
	}
}

// serveWithinBudget runs on a worker. A request takes the budget only there, so that none holds it in the workers' queue.
func (c *serverConnection) serveWithinBudget(header frameHeader, cost int64) {
	if c.budget.semaphore.TryAcquire(cost) {
		c.serveRequest(header, cost)
	} else {
		go c.waitForBudget(header, cost)
	}
}

// waitForPayload lets a relay's payload arrive before it takes the shared budget. Otherwise the few relays that wait
// for a retransmission hold all of it. The wait ends after one stall interval. See journal/scale.md.
func (c *serverConnection) waitForPayload(header frameHeader, cost int64) {
	waitForBytes(c.stream.records.Conn, computeAwaitedSize(header))
	c.sender.workers.run(func() { c.serveWithinBudget(header, cost) })
}

// computeAwaitedSize returns a lower bound, at most maxAwaitedSize, for the bytes of a frame that follow its first
// record. Ciphertext is longer than plaintext.
func computeAwaitedSize(header frameHeader) int {
	return int(min(header.payloadSize-(recordPayloadSize-frameHeaderSize), maxAwaitedSize))
}

// waitForBudget leaves the payload in the kernel, where TCP flow control bounds it.
func (c *serverConnection) waitForBudget(header frameHeader, cost int64) {
	if c.budget.acquire(c.server.ctx, cost) != nil {
		c.close()
		return
	}
	growStack()
	c.serveRequest(header, cost)
}

// serveRequest reads and handles a request, and then releases cost bytes of the budget.
func (c *serverConnection) serveRequest(header frameHeader, cost int64) {
	c.limitReadTime(header.payloadSize, cost > 0 && c.handlerSlots == nil)
	var request protocol.Message
	var releaseRequest func()
	err := c.stream.readPayload(header, func(payload []byte) (err error) {
		request, releaseRequest, err = decodeRequest(payload)
		return err
	})
	c.endUpload()
	// The call is deferred because node.Runtime.Fail may end the handler's goroutine.
	defer func() { c.endRequest(err) }()
	_, isHeld := request.(*protocol.StatusRequest)
	respond := c.createResponder(header.requestID, isHeld)
	handle := func() {
		defer c.budget.semaphore.Release(cost)
		defer releaseRequest()
		c.server.handler.Handle(c.peer, request, respond)
	}
	switch {
	case err != nil:
		c.budget.semaphore.Release(cost)
		if errors.Is(err, errUndecodable) {
			respond(protocol.Refuse(protocol.Rejected, "%.300v", err))
			err = nil
		}
	case c.handlerSlots == nil:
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
	}
	c.stream.records.onTimeout = nil
	if err != nil {
		c.close()
		return
	}
	c.waitForRequest()
}

// refuseOversized answers before the payload has arrived, and then discards the payload.
func (c *serverConnection) refuseOversized(header frameHeader, requestLimit int) error {
	c.server.logWarning("refused an oversized request", "peer", c.peer, "size", header.payloadSize, "limit", requestLimit)
	// The refusal is not final, because the limit rises when the collector learns of a larger measurement.
	refusal := protocol.Refuse(protocol.Unavailable, "request of %d bytes exceeds the limit of %d", header.payloadSize, requestLimit)
	c.createResponder(header.requestID, false)(refusal)
	c.stream.records.onTimeout = nil
	if err := c.stream.records.SetReadDeadline(time.Now().Add(discardTimeout)); err != nil {
		return err
	}
	_, err := io.CopyN(io.Discard, c.stream.tls, header.payloadSize)
	return err
}

// createResponder returns the respond function of a request. A handler may keep it for hours or drop it.
func (c *serverConnection) createResponder(requestID uint64, isHeld bool) func(protocol.Message) {
	server, isCollector := c.server, c.handlerSlots != nil
	server.mutex.Lock()
	defer server.mutex.Unlock()
	handle := c.handle
	c.suspension.countUnanswered(isHeld, 1)
	return func(response protocol.Message) {
		frame := outgoingFrame{requestID: requestID, message: response}
		// The tally answers all relays at once while it holds a lock, so those responses are encoded later.
		if isCollector {
			frame = outgoingFrame{requestID: requestID, payload: protocol.EncodeMessage(response)}
		}
		server.mutex.Lock()
		defer server.mutex.Unlock()
		if connection := handle.connection; connection != nil {
			connection.suspension.countUnanswered(isHeld, -1)
			connection.sendFrames(frame)
		}
	}
}
