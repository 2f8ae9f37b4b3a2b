package simulation

import (
	"bytes"
	"time"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/stream"
)

const reconnectInterval = 250 * time.Millisecond

// sender is a client of the event socket: a daemon, a batch job, or the follower of a log.
type sender struct {
	host *host
	name string
	// data is all that the sender has had to send. The relay has received it up to receivedSize.
	data         []byte
	receivedSize int
	connection   *connection
	// The sender neither connects nor reads replies before stalledUntil. It is pointed at the relay's socket at reachableAt.
	stalledUntil, reachableAt time.Duration
	// sharedUntil is the end of the latest overlap of two daemons in the log that the sender follows.
	sharedUntil time.Duration
	hasStopped  bool
	buildHello  func() stream.Hello
	handleReply func(stream.Message)
}

// connection is the socket between a sender and a relay's process.
type connection struct {
	sender     *sender
	process    *process
	session    *relay.Session
	unread     []byte
	isWelcomed bool
	isClosed   bool
}

// newSender returns the sender of a stream.
func (h *host) newSender(name string) *sender {
	return &sender{
		host: h, name: name, stalledUntil: h.simulator.now, reachableAt: h.simulator.now, sharedUntil: -never,
		buildHello: func() stream.Hello { return stream.Hello{Version: stream.Version} }, handleReply: func(stream.Message) {},
	}
}

func (s *sender) writeLog(format string, arguments ...any) {
	s.host.simulator.writeLog(s.host.name, s.name+" "+format, arguments...)
}

func (s *sender) send(data []byte) {
	s.data = append(s.data, data...)
	if c := s.connection; c != nil && c.isWelcomed {
		c.write(data)
	}
}

func (s *sender) connect() {
	switch p, now := s.host.process, s.host.simulator.now; {
	case s.hasStopped || s.connection != nil:
	case p == nil || now < s.reachableAt || now < s.stalledUntil:
		s.host.simulator.runAfter(reconnectInterval, s.connect)
	default:
		s.connection = &connection{sender: s, process: p}
		p.connections = append(p.connections, s.connection)
		s.connection.write(stream.Append(nil, s.buildHello()))
	}
}

func (s *sender) disconnect() {
	if s.connection != nil {
		s.connection.close()
	}
}

// resend makes the sender forget its receipts, as a follower's restart does.
func (s *sender) resend() {
	s.disconnect()
	s.receivedSize = 0
}

func (c *connection) applyReply(message stream.Message) {
	s := c.sender
	switch message := message.(type) {
	case stream.Welcome:
		s.writeLog("is welcomed: %+v", message)
		c.isWelcomed = true
		c.write(s.data[s.receivedSize:])
	case stream.Received:
		s.receivedSize += int(message)
	case stream.Ack:
		if !message.Counted {
			s.writeLog("is not counted: %+v", message)
		} else if acknowledged := s.host.frames[framePosition{message.Run, message.Sequence}]; acknowledged != nil {
			acknowledged.isCounted = true
		}
	case stream.Refused:
		s.writeLog("is refused: %s", message.Cause)
		if !message.Retry {
			s.host.simulator.reportViolation("contract", "%s refuses %s for good: %s", s.host.name, s.name, message.Cause)
		}
	}
	s.handleReply(message)
}

// write makes the relay read data, and whatever else is unread by then, a little later.
func (c *connection) write(data []byte) {
	c.unread = append(c.unread, data...)
	c.process.Go(c.serve)
}

func (c *connection) serve() {
	if c.isClosed {
		return
	}
	if c.session == nil {
		c.session = c.process.relay.OpenSession(func() { c.process.Go(c.serve) })
	}
	c.unread = c.unread[c.session.Consume(c.unread):]
	c.flush()
}

// flush passes the relay's replies to the sender, once that runs.
func (c *connection) flush() {
	if c.session == nil || c.isClosed {
		return
	}
	if delay := c.sender.stalledUntil - c.process.simulator.now; delay > 0 {
		c.process.runAfter(delay, c.flush)
		return
	}
	lines, isClosing := c.session.TakeOutput(nil)
	for line := range bytes.Lines(lines) {
		message, err := stream.Parse(line)
		if err != nil {
			c.process.simulator.reportViolation("contract", "%s sends the line %q: %v", c.process.name, line, err)
		} else if !c.isClosed {
			c.applyReply(message)
		}
	}
	if isClosing {
		c.close()
	}
}

func (c *connection) close() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.sender.connection = nil
	if c.session != nil {
		c.process.Go(c.session.Close)
	}
	c.process.simulator.runAfter(reconnectInterval, c.sender.connect)
}
