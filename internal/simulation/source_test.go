package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

const reconnectInterval = 250 * time.Millisecond

// recordedTick is one tick with its events. The ticks after it up to and including last are empty.
type recordedTick struct {
	first, last int64
	lines       []byte
	// isCounted is set once the relay has acknowledged the tick as counted.
	isCounted bool
	openedAt  time.Duration
}

// source is one ID of a daemon. It follows docs/event-protocol.md, or its version of v0.1.0: then it states no times, and
// writes a tick only once it is closed.
type source struct {
	daemon              *daemon
	name                string
	start, acknowledged int64
	// ticks is never empty. The last one is open until the goodbye.
	ticks                  []*recordedTick
	connection             *connection
	isStopping, hasStopped bool
	stepSize               time.Duration
	// startedAt and steppedAt are the Unix milliseconds of the hello.
	startedAt, steppedAt int64
	goodbye              tick.Goodbye
	// reads lists each second in which a relay has read from the welcomed source.
	reads []sourceRead
}

type sourceRead struct {
	process *process
	// at is a true time, and tick the second of the relay's clock.
	at   time.Duration
	tick int64
}

// connection is the socket between a source and a relay's process.
type connection struct {
	source     *source
	process    *process
	session    *relay.Session
	unread     []byte
	isWelcomed bool
	isClosed   bool
}

func (d *daemon) startSource() {
	s, start := d.host.simulator, d.host.readClock().Unix()
	s.sourceCount++
	src := &source{daemon: d, name: fmt.Sprint("source-", s.sourceCount), start: start, acknowledged: start - 1}
	if !d.host.hasReleasedClients {
		src.startedAt = d.host.readClock().UnixMilli()
	}
	d.sources, d.latestTick = append(d.sources, src), start
	src.writeLog("starts at tick %s", convertTick(start))
	src.openTick(start)
	src.connect()
}

func (s *source) writeLog(format string, arguments ...any) {
	if h := s.daemon.host; h.simulator.isLogged {
		h.simulator.writeLog(h.name, "%s %s", s.name, fmt.Sprintf(format, arguments...))
	}
}

func (s *source) getOpenTick() *recordedTick { return s.ticks[len(s.ticks)-1] }

func (s *source) openTick(first int64) {
	s.ticks = append(s.ticks, &recordedTick{first: first, last: first, openedAt: s.daemon.host.simulator.now})
	if !s.daemon.host.hasReleasedClients {
		s.send(tick.Append(nil, tick.Begin(first)))
	}
}

// closeTick sends the line that closes the open tick, after whatever of the tick the client has held back.
func (s *source) closeTick(line tick.Message) {
	var data []byte
	if open := s.getOpenTick(); s.daemon.host.hasReleasedClients {
		data = append(tick.Append(nil, tick.Begin(open.first)), open.lines...)
	}
	s.send(tick.Append(data, line))
}

func (s *source) advanceTo(next int64) {
	if open := s.getOpenTick(); next > open.first && !s.isStopping {
		open.last = next - 1
		s.closeTick(tick.End(open.last))
		s.openTick(next)
	}
}

func (s *source) send(data []byte) {
	if c := s.connection; c != nil && c.isWelcomed {
		c.write(data)
	}
}

func (s *source) connect() {
	d := s.daemon
	index := slices.Index(d.sources, s)
	switch p, now := d.host.process, d.host.simulator.now; {
	case s.hasStopped || s.connection != nil:
	case index > 0 && !d.sources[index-1].hasStopped:
		// The end of the preceding source connects this one.
	case p == nil || now < d.reachableAt || now < d.stalledUntil:
		d.host.simulator.runAfter(reconnectInterval, s.connect)
	default:
		d.advanceTick()
		s.connection = &connection{source: s, process: p}
		p.connections = append(p.connections, s.connection)
		hello := tick.Hello{Version: tick.Version, Source: s.name, Start: s.start, Acknowledged: s.acknowledged}
		hello.Batch = d.host.identity.isBatch && !d.host.hasReleasedClients
		hello.StartMilliseconds, hello.StepMilliseconds, hello.SteppedAtMilliseconds = s.startedAt, s.stepSize.Milliseconds(), s.steppedAt
		s.connection.write(tick.Append(nil, hello))
	}
}

// encodeBacklog returns the lines of the unacknowledged ticks.
func (s *source) encodeBacklog() (data []byte) {
	open := s.getOpenTick()
	for _, recorded := range s.ticks {
		if recorded.last <= s.acknowledged || recorded == open && s.daemon.host.hasReleasedClients && !s.isStopping {
			continue
		}
		data = tick.Append(data, tick.Begin(max(recorded.first, s.acknowledged+1)))
		if recorded.first > s.acknowledged {
			data = append(data, recorded.lines...)
		}
		if recorded != open {
			data = tick.Append(data, tick.End(recorded.last))
		}
	}
	if s.isStopping {
		data = tick.Append(data, s.goodbye)
	}
	return data
}

func (s *source) handleWelcome(welcome tick.Welcome) {
	s.writeLog("is welcomed: next %s, counting %t %s", convertTick(welcome.Next), welcome.Counting, welcome.Reason)
	s.connection.isWelcomed = true
	s.send(s.encodeBacklog())
	s.daemon.advanceTick()
	s.advanceTo(welcome.Next)
	s.daemon.handleWelcome(s.connection, welcome)
}

func (s *source) acknowledge(last int64, isCounted bool, reason string) {
	if !isCounted {
		s.writeLog("is not counted up to tick %s: %s", convertTick(last), reason)
	}
	for _, recorded := range slices.Backward(s.ticks) {
		if recorded.first <= s.acknowledged {
			break
		}
		recorded.isCounted = recorded.isCounted || isCounted && recorded.first <= last
	}
	s.acknowledged = max(s.acknowledged, last)
}

func (s *source) handleReply(message tick.Message) {
	switch message := message.(type) {
	case tick.Welcome:
		s.handleWelcome(message)
	case tick.Ack:
		s.acknowledge(message.Tick, message.Counted, message.Reason)
	case tick.Bye:
		s.acknowledge(s.getOpenTick().first, message.Counted, message.Reason)
		s.finish()
	case tick.Refused:
		s.writeLog("is refused: %s", message.Cause)
		if h := s.daemon.host; !message.Retry {
			h.simulator.reportViolation("contract", "%s refuses %s for good: %s", h.name, s.name, message.Cause)
		}
	}
}

func (s *source) sendGoodbye(at time.Time) {
	if !s.isStopping {
		if !s.daemon.host.hasReleasedClients {
			s.goodbye = tick.Goodbye{AtMilliseconds: at.UnixMilli(), StepMilliseconds: s.stepSize.Milliseconds(), SteppedAtMilliseconds: s.steppedAt}
		}
		s.writeLog("says goodbye in tick %s", convertTick(s.getOpenTick().first))
		s.isStopping = true
		s.closeTick(s.goodbye)
	}
}

func (s *source) finish() {
	s.writeLog("ends, acknowledged %s", convertTick(s.acknowledged))
	s.isStopping, s.hasStopped = true, true
	s.disconnect()
	if later := s.daemon.sources[slices.Index(s.daemon.sources, s)+1:]; len(later) > 0 {
		s.daemon.host.simulator.runAfter(0, later[0].connect)
	}
	s.daemon.exitIfFinished()
}

func (s *source) disconnect() {
	if s.connection != nil {
		s.connection.close()
	}
}

// write makes the relay read data, and whatever else is unread by then, a little later.
func (c *connection) write(data []byte) {
	c.unread = append(c.unread, data...)
	p := c.process
	p.Go(func() {
		if c.isClosed {
			return
		}
		if c.session == nil {
			c.session = p.relay.OpenSession(func() { p.Go(c.flush) })
		}
		c.unread = c.unread[c.session.Consume(c.unread):]
		if c.isWelcomed {
			c.source.reads = append(c.source.reads, sourceRead{p, p.simulator.now, p.Now().Unix()})
		}
		c.flush()
	})
}

// flush passes the relay's replies to the source, once its daemon runs.
func (c *connection) flush() {
	if c.session == nil || c.isClosed {
		return
	}
	if delay := c.source.daemon.stalledUntil - c.process.simulator.now; delay > 0 {
		c.process.runAfter(delay, c.flush)
		return
	}
	lines, isClosing := c.session.TakeOutput(nil)
	for line := range bytes.Lines(lines) {
		message, err := tick.Parse(bytes.TrimSpace(line))
		if err != nil {
			c.process.simulator.reportViolation("contract", "%s sends the line %q: %v", c.process.name, line, err)
		} else if !c.isClosed {
			c.source.handleReply(message)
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
	c.isClosed, c.source.connection = true, nil
	if c.session != nil {
		c.process.Go(c.session.Close)
	}
	c.process.simulator.runAfter(reconnectInterval, c.source.connect)
}
