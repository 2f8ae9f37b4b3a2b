package peerserver

import (
	"container/list"
	"sync"
	"sync/atomic"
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

	// isRelay, budget and startTask are set by the handshake. startTask provides the goroutines that read and write.
	isRelay   bool
	budget    *budget
	startTask func(task func())
	// handlerSlots is nil for a relay, whose handlers run on the goroutine that reads.
	handlerSlots chan struct{}
	readLimit    readLimit
	// share is that of a relay's key, and isBusy is set while its request is in progress.
	share  *share
	isBusy atomic.Bool
	// hasGrant is set from a grant until the next large request has been read.
	hasGrant atomic.Bool
	// isProtected is set by selectEvicted, at protectedAt. The server's mutex guards the latter.
	isProtected atomic.Bool
	protectedAt time.Time

	// The server's mutex guards these fields.
	element  *list.Element
	joinedAt time.Time
	// cancelHandshake is nil once the connection is authenticated, and handle until then.
	cancelHandshake func()
	handle          *connectionHandle
	// nextSocket is that of a client that has resumed before the server saw it close the last one.
	nextSocket *wire.Resumption

	// mutex guards the fields below, and follows the server's. Requests and responses take only this one, because a handler
	// responds while it holds its own locks. See journal/scale.md.
	mutex sync.Mutex
	// group is nil once the connection is closed. A change needs both mutexes.
	group      *list.List
	suspension suspension
	transfer   *transfer
}

// connectionHandle lets a respond function that a handler keeps retain no closed connection.
type connectionHandle = atomic.Pointer[serverConnection]

func (c *serverConnection) close() {
	c.setBusy(false)
	c.server.mutex.Lock()
	c.server.evictConnection(c)
	c.server.mutex.Unlock()
	c.server.running.Done()
}

// waitForRequest does not block. It passes the connection to the poller or to a new goroutine.
func (c *serverConnection) waitForRequest() {
	c.setBusy(false)
	deadline, records := c.beginWaiting(), &c.stream.Records
	_ = records.SetReadDeadline(time.Time{})
	readOnWorker := func() {
		c.setBusy(true)
		c.startTask(func() {
			if c.receiveRecordHeader(records.ReceiveRecord) {
				c.beginRequest()
			}
		})
	}
	if !deadline.IsZero() || records.CountBufferedBytes() > 0 || !c.server.poller.notifyWhenReadable(records, readOnWorker) {
		go c.readRequest(deadline)
	}
}

// readRequest is all that runs for an idle connection outside the poller.
func (c *serverConnection) readRequest(deadline time.Time) {
	_ = c.stream.Records.SetReadDeadline(deadline) // This fails only on a closed socket, which the read reports.
	if c.receiveRecordHeader(c.stream.Records.WaitForRecord) {
		c.startTask(c.beginRequest)
	}
}

// receiveRecordHeader waits for the start of a request. If the result is false, the caller is no longer the reader.
func (c *serverConnection) receiveRecordHeader(receive func() error) bool {
	if err := receive(); err != nil {
		c.setBusy(false)
		c.handleIdleError(err)
		return false
	}
	c.setBusy(true)
	c.beginServing()
	return true
}
