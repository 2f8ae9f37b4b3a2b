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
}

// source is one ID of a daemon. It follows the rules of docs/event-protocol.md.
type source struct {
	daemon              *daemon
	name                string
	start, acknowledged int64
	// ticks is never empty. The last one is open until the goodbye.
	ticks                  []*recordedTick
	connection             *connection
	isStopping, hasStopped bool
	stepSize               time.Duration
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
	d.sources = append(d.sources, src)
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
	s.ticks = append(s.ticks, &recordedTick{first: first, last: first})
	s.send(tick.Append(nil, tick.Begin(first)))
}

func (s *source) advanceTo(next int64) {
	if open := s.getOpenTick(); next > open.first && !s.isStopping {
		open.last = next - 1
		s.send(tick.Append(nil, tick.End(open.last)))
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
	case d.isGoClient && index > 0 && !d.sources[index-1].hasStopped:
		// The end of the preceding source connects this one.
	case p == nil || now < d.reachableAt || now < d.stalledUntil:
		d.host.simulator.runAfter(reconnectInterval, s.connect)
	default:
		s.connection = &connection{source: s, process: p}
		p.connections = append(p.connections, s.connection)
		hello := tick.Hello{Version: tick.Version, Source: s.name, Start: s.start, Acknowledged: s.acknowledged, Batch: d.host.identity.isBatch}
		hello.StepMilliseconds = s.stepSize.Milliseconds()
		s.connection.write(tick.Append(nil, hello))
	}
}

func (s *source) handleWelcome(welcome tick.Welcome) {
	s.writeLog("is welcomed: next %s, counting %t %s", convertTick(welcome.Next), welcome.Counting, welcome.Reason)
	s.connection.isWelcomed = true
	var data []byte
	for _, recorded := range s.ticks {
		if recorded.last <= s.acknowledged {
			continue
		}
		data = tick.Append(data, tick.Begin(max(recorded.first, s.acknowledged+1)))
		if recorded.first > s.acknowledged {
			data = append(data, recorded.lines...)
		}
		if recorded != s.getOpenTick() {
			data = tick.Append(data, tick.End(recorded.last))
		}
	}
	if s.isStopping {
		data = tick.Append(data, tick.Goodbye{})
	}
	s.send(data)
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

func (s *source) sendGoodbye() {
	if !s.isStopping {
		s.writeLog("says goodbye in tick %s", convertTick(s.getOpenTick().first))
		s.isStopping = true
		s.send(tick.Append(nil, tick.Goodbye{}))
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
