package peerserver

import (
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// serverConnection is the server's side of a connection. One goroutine at a time reads it. Before each long wait
// that goroutine passes the connection to a new one, because a stack that has grown shrinks only at collections.
// The last one calls close.
type serverConnection struct {
	server *Server
	stream wire.Stream
	sender wire.Sender
	peer   identity.PublicKey

	budget *budget
	// startTask provides the goroutines that read and write.
	startTask func(task func())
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

// isRelay is valid after authenticate.
func (c *serverConnection) isRelay() bool { return c.handlerSlots == nil }

func (c *serverConnection) authenticate() {
	server, socket := c.server, c.stream.Records.Conn
	defer func() { <-server.handshakeSlots }()
	resumed, err := wire.ReadPreface(&c.stream.Records, handshakeTimeout)
	if resumed != nil {
		// An unknown token is usual after a restart. The client then connects anew.
		if server.transferSocket(c, resumed) {
			server.waitForRelayLimit()
		} else {
			c.close()
		}
		return
	}
	if err == nil {
		wire.SetKeepalive(socket, keepalivePeriod)
		c.stream.TLS = tls.Server(&c.stream.Records, server.tlsConfig)
		err = c.stream.Handshake(handshakeTimeout)
	}
	if err == nil {
		c.peer, err = wire.GetPeerKey(c.stream.TLS.ConnectionState())
	}
	if err != nil {
		if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) {
			server.logWarning("refused a connection", "address", socket.RemoteAddr(), "error", err)
		}
		c.close()
		return
	}
	c.suspension.isSupported = c.stream.TLS.ConnectionState().NegotiatedProtocol == wire.SuspendableProtocolName
	isCollector := server.handler.IsCollector(c.peer)
	if isCollector {
		c.budget, c.startTask, c.handlerSlots = newBudget(collectorBudgetSize), wire.StartTask, make(chan struct{}, maxCollectorHandlers)
	} else {
		c.budget, c.startTask = server.relayBudget, server.relayWorkers.run
	}
	if !server.admit(c, isCollector) {
		c.close()
		return
	}
	c.sender.Start(&c.stream, c.startTask)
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
	deadline, records := c.beginWaiting(), &c.stream.Records
	_ = records.SetReadDeadline(time.Time{})
	readOnWorker := func() {
		c.startTask(func() {
			if c.receiveRecordHeader() {
				c.beginRequest()
			}
		})
	}
	if !deadline.IsZero() || records.HasBufferedInput() || !c.server.poller.notifyWhenReadable(records, readOnWorker) {
		go c.readRequest(deadline)
	}
}

// readRequest is all that runs for an idle connection outside the poller.
func (c *serverConnection) readRequest(deadline time.Time) {
	_ = c.stream.Records.SetReadDeadline(deadline) // This fails only on a closed socket, which the read reports.
	if c.receiveRecordHeader() {
		c.startTask(c.beginRequest)
	}
}

// receiveRecordHeader waits for the start of a request. If the result is false, the caller is no longer the reader.
func (c *serverConnection) receiveRecordHeader() bool {
	if err := c.stream.Records.WaitForRecord(); err != nil {
		c.endUpload()
		c.handleIdleError(err)
		return false
	}
	c.beginServing()
	return true
}
