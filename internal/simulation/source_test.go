package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

const (
	reconnectInterval = 250 * time.Millisecond
	goodbyeTimeout    = 5 * time.Second
	clientCount       = 24
)

// recordedTick is one tick with its events. The ticks after it up to and including last are empty.
type recordedTick struct {
	first, last int64
	lines       []byte
	byteCount   int64
	clients     []string
	// isCounted is set once the relay has acknowledged the tick as counted.
	isCounted bool
}

// source follows the rules of docs/event-protocol.md. It keeps every tick, because they are the true counts.
type source struct {
	host *host
	// index is the source's bin.
	index int
	// isShort makes the source record events only once a relay has said that it is counting, and then stop.
	isShort             bool
	start, acknowledged int64
	// ticks is never empty. The last one is open until the goodbye.
	ticks                  []*recordedTick
	connection             *connection
	isStopping, hasStopped bool
	onStopped              func()
	// lastPollAt is when a short source last disconnected, without sending a tick, because the relay was not counting.
	lastPollAt time.Duration
	// heardTicks holds the seconds of the relay's clock in which it has read from this source, except those of
	// rounds that it had already reported, into which only a clock step leads.
	heardTicks []int64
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

func (h *host) startSource(isShort bool) *source {
	w := h.world
	if len(w.sources) == maxSourceCount || h.isRetired {
		// No bin is left, so the relay goes without a source.
		w.addDisturbance(h, sourceMissing, w.now, w.now)
		return nil
	}
	start := h.readClock().Unix()
	s := &source{host: h, index: len(w.sources), isShort: isShort, start: start, acknowledged: start - 1, onStopped: func() {}}
	w.sources = append(w.sources, s)
	if !isShort {
		h.source = s
	}
	s.writeLog("starts at tick %s, short: %t", convertTick(start), isShort)
	s.openTick(start)
	s.connect()
	s.scheduleBoundary()
	return s
}

// repeatShortSources runs one short source after another, like a timer that calls kalcount send.
func (h *host) repeatShortSources() {
	if s := h.startSource(true); s != nil {
		s.onStopped = func() { h.world.runAfter(h.world.drawDuration(0, 6*time.Second), h.repeatShortSources) }
	}
}

func (s *source) writeLog(format string, arguments ...any) {
	s.host.world.writeLog(s.host.name, "source %d %s", s.index, fmt.Sprintf(format, arguments...))
}

func (s *source) getOpenTick() *recordedTick { return s.ticks[len(s.ticks)-1] }

func (s *source) openTick(first int64) {
	s.ticks = append(s.ticks, &recordedTick{first: first, last: first})
	s.send(tick.Append(nil, tick.Begin(first)))
	if !s.isShort {
		s.recordEvents()
	}
}

// recordEvents adds none or several events to the open tick. It uses eventRandom only, and always sends once.
func (s *source) recordEvents() {
	random, open := s.host.world.eventRandom, s.getOpenTick()
	length := len(open.lines)
	for range random.IntN(3) {
		byteCount, client := 1+random.Int64N(100), fmt.Sprint("client-", random.IntN(clientCount))
		open.lines = fmt.Appendf(open.lines, `{"type":"stream","source":%d,"bytes":%d,"client":%q}`+"\n", s.index, byteCount, client)
		open.byteCount, open.clients = open.byteCount+byteCount, append(open.clients, client)
	}
	if random.IntN(50) == 0 {
		open.lines = append(open.lines, "not an event\n"...)
	}
	s.send(open.lines[length:])
}

func (s *source) advanceTo(next int64) {
	if open := s.getOpenTick(); next > open.first && !s.isStopping {
		open.last = next - 1
		s.send(tick.Append(nil, tick.End(open.last)))
		s.openTick(next)
	}
}

func (s *source) scheduleBoundary() {
	w := s.host.world
	w.runAfter(time.Second-time.Duration(s.host.readClock().Nanosecond())+w.drawDuration(0, 5*time.Millisecond), func() {
		if !s.isStopping {
			s.advanceTo(s.host.readClock().Unix())
			s.scheduleBoundary()
		}
	})
}

func (s *source) send(data []byte) {
	if c := s.connection; c != nil && c.isWelcomed {
		c.write(data)
	}
}

func (s *source) connect() {
	p := s.host.process
	switch {
	case s.hasStopped:
	case p == nil:
		s.host.world.runAfter(reconnectInterval, s.connect)
	default:
		s.connection = &connection{source: s, process: p}
		p.connections = append(p.connections, s.connection)
		s.connection.write(tick.Append(nil, tick.Hello{Version: tick.Version, Source: fmt.Sprint("source-", s.index), Start: s.start, Acknowledged: s.acknowledged}))
	}
}

func (s *source) handleWelcome(welcome tick.Welcome) {
	s.writeLog("is welcomed: next %s, counting %t %s", convertTick(welcome.Next), welcome.Counting, welcome.Reason)
	if s.isShort && !s.isStopping && !welcome.Counting {
		s.lastPollAt = s.host.world.now
		s.connection.close()
		return
	}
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
	s.advanceTo(max(welcome.Next, s.host.readClock().Unix()))
	if s.isShort && !s.isStopping {
		s.recordEvents()
		s.host.world.runAfter(s.host.world.drawDuration(0, time.Second), s.sayGoodbye)
	}
}

func (s *source) handleReply(message tick.Message) {
	switch message := message.(type) {
	case tick.Welcome:
		s.handleWelcome(message)
	case tick.Ack:
		for _, recorded := range slices.Backward(s.ticks) {
			if recorded.first <= s.acknowledged {
				break
			}
			recorded.isCounted = recorded.isCounted || message.Counted && recorded.first <= message.Tick
		}
		s.acknowledged = max(s.acknowledged, message.Tick)
	case tick.Bye:
		s.finish()
	case tick.Refused:
		s.writeLog("is refused: %s", message.Cause)
		if !message.Retry {
			s.host.world.reportViolation("contract", "%s refuses source %d for good: %s", s.host.name, s.index, message.Cause)
		}
	}
}

func (s *source) sayGoodbye() {
	if !s.isStopping {
		s.writeLog("says goodbye in tick %s", convertTick(s.getOpenTick().first))
		s.isStopping = true
		s.send(tick.Append(nil, tick.Goodbye{}))
		s.host.world.runAfter(goodbyeTimeout, s.kill)
	}
}

// recordLoss notes that the unacknowledged ticks may never reach the relay.
func (s *source) recordLoss() {
	w := s.host.world
	w.addDisturbance(s.host, eventsLost, min(convertTick(s.acknowledged), w.now), w.now+time.Second)
}

func (s *source) kill() {
	if !s.hasStopped {
		s.recordLoss()
		s.finish()
	}
}

func (s *source) finish() {
	s.writeLog("ends, acknowledged %s", convertTick(s.acknowledged))
	s.isStopping, s.hasStopped = true, true
	s.disconnect()
	s.onStopped()
}

func (s *source) disconnect() {
	if s.connection != nil {
		s.connection.close()
	}
}

// write makes the relay read data, and whatever else is unread by then, a little later.
func (c *connection) write(data []byte) {
	c.unread = append(c.unread, data...)
	c.process.Go(func() {
		if c.isClosed {
			return
		}
		if c.session == nil {
			c.session = c.process.relay.OpenSession(func() { c.process.Go(c.flush) })
		}
		c.unread = c.unread[c.session.Consume(c.unread):]
		now := c.process.Now().Unix()
		isReported := slices.ContainsFunc(c.process.reported, func(times protocol.Times) bool { return int64(times.ID) <= now && now < times.End })
		c.flush()
		if c.isWelcomed && !isReported {
			c.source.heardTicks = append(c.source.heardTicks, now)
		}
	})
}

// flush passes the relay's replies to the source.
func (c *connection) flush() {
	if c.session == nil || c.isClosed {
		return
	}
	lines, isClosing := c.session.TakeOutput(nil)
	for line := range bytes.Lines(lines) {
		message, err := tick.Parse(bytes.TrimSpace(line))
		if err != nil {
			c.process.world.reportViolation("contract", "%s sends the line %q: %v", c.process.name, line, err)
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
	c.process.world.runAfter(reconnectInterval, c.source.connect)
}
