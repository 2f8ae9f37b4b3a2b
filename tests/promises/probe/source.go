// Package probe holds the sources and readers of the promise check. They use only the event
// socket, the public HTTP API and the kalcount command, and write what they do to a record.
package probe

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	eventsPerTick     = 40
	reconnectInterval = 250 * time.Millisecond
	writeTimeout      = 2 * time.Second
	replayedTickCount = 10
)

// Relay identifies the relay that a source feeds.
type Relay struct {
	Index      int
	RelayCount int
	Socket     string
	// EmptyTickCount is the number of seconds for which the source has run, without events, before it first connects.
	EmptyTickCount int
}

// Source is one run of a source, written from docs/event-protocol.md. It sends a tick's events when
// the tick opens and closes it a second later, so a fault always finds an open tick.
type Source struct {
	relay        Relay
	binsPerRelay int
	writer       *record.Writer
	id           string
	cancel       context.CancelFunc
	finished     chan struct{}

	isGoodbyeRequested atomic.Bool
	isReplayRequested  atomic.Bool
	wasWelcomed        atomic.Bool

	// The remaining fields belong to the goroutine of runLoop.
	start           int64
	ticks           [][]byte // event lines by tick - start; the last tick is open
	acknowledged    int64
	firstUsableTick int64 // "next" of the latest welcome
	connection      *connection
}

type connection struct {
	net.Conn
	replies       chan reply
	isWelcomed    bool
	lastOpened    int64
	isTickOpen    bool
	isGoodbyeSent bool
}

type reply struct {
	kind    string
	Next    int64  `json:"next"`
	Tick    int64  `json:"tick"`
	Counted bool   `json:"counted"`
	Reason  string `json:"reason"`
	Cause   string `json:"cause"`
	Retry   bool   `json:"retry"`
}

// StartSource starts a source that spreads its events over binsPerRelay bins.
func StartSource(relay Relay, binsPerRelay int, writer *record.Writer) *Source {
	ctx, cancel := context.WithCancel(context.Background())
	start := time.Now().Unix() - int64(relay.EmptyTickCount)
	source := &Source{
		relay: relay, binsPerRelay: binsPerRelay, writer: writer, id: rand.Text(),
		cancel: cancel, finished: make(chan struct{}), start: start, acknowledged: start - 1,
		ticks: make([][]byte, relay.EmptyTickCount),
	}
	go source.runLoop(ctx)
	return source
}

// Crash ends the source without a goodbye. Its unacknowledged events are lost.
func (s *Source) Crash() {
	s.cancel()
	<-s.finished
}

// Stop says goodbye and reports whether the source ended within timeout. If not, it crashes.
func (s *Source) Stop(timeout time.Duration) bool {
	defer s.Crash()
	s.isGoodbyeRequested.Store(true)
	select {
	case <-s.finished:
		return true
	case <-time.After(timeout):
		return false
	}
}

// WasWelcomed reports whether the relay has ever answered this source's hello.
func (s *Source) WasWelcomed() bool { return s.wasWelcomed.Load() }

// Replay makes the source reconnect and resend ticks as if their acknowledgments had been lost.
func (s *Source) Replay() { s.isReplayRequested.Store(true) }

func (s *Source) runLoop(ctx context.Context) {
	defer close(s.finished)
	defer s.disconnect()
	ticker := time.NewTicker(reconnectInterval)
	defer ticker.Stop()
	for {
		// Reading the flag once keeps goodbye behind every generated tick.
		isClosing := s.isGoodbyeRequested.Load()
		for len(s.ticks) == 0 || (!isClosing && s.getOpenTick() < time.Now().Unix()) {
			s.generateTick()
		}
		if s.isReplayRequested.Swap(false) {
			s.disconnect()
			s.acknowledged = max(s.acknowledged-replayedTickCount, s.start-1)
		}
		if s.connection != nil && s.connection.isWelcomed {
			s.sendTicks(isClosing)
		}
		var replies chan reply
		if s.connection != nil {
			replies = s.connection.replies
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if s.connection == nil {
				s.connect()
			}
		case message, isOpen := <-replies:
			if !isOpen {
				s.disconnect()
			} else if isFinished := s.handleReply(message); isFinished {
				return
			}
		}
	}
}

func (s *Source) getOpenTick() int64 { return s.start + int64(len(s.ticks)) - 1 }

func (s *Source) generateTick() {
	entry := record.Tick{Relay: record.FormatRelayName(s.relay.Index), Tick: s.getOpenTick() + 1, Sums: map[int]int64{}}
	var lines []byte
	if entry.Tick >= s.firstUsableTick {
		for range eventsPerTick {
			// Random values keep a lost event from cancelling a repeated one.
			bin := mathrand.IntN(s.binsPerRelay)*s.relay.RelayCount + s.relay.Index
			value := record.Unit * (1 + mathrand.Int64N(1<<16))
			entry.Sums[bin] += value
			lines = record.AppendEvent(lines, record.TickStatistic, bin, value)
		}
		s.writer.Append(record.Record{Ticks: []record.Tick{entry}})
	}
	s.ticks = append(s.ticks, lines)
}

func (s *Source) connect() {
	socket, err := net.DialTimeout("unix", s.relay.Socket, writeTimeout)
	if err != nil {
		return
	}
	s.connection = &connection{Conn: socket, replies: make(chan reply, 1024), lastOpened: s.acknowledged}
	go s.connection.readReplies()
	// Every event has all fields, so a source that asks for warnings must get none.
	warnings := ""
	if s.relay.Index%2 == 1 {
		warnings = `,"warnings":true`
	}
	s.writeLines(fmt.Appendf(nil, `["hello",{"version":1,"source":%q,"start":%d,"acknowledged":%d%s}]`+"\n", s.id, s.start, s.acknowledged, warnings))
}

func (c *connection) readReplies() {
	defer close(c.replies)
	decoder := json.NewDecoder(c)
	for {
		var message reply
		if err := decoder.Decode(&[]any{&message.kind, &message}); err != nil {
			return
		}
		c.replies <- message
	}
}

func (s *Source) disconnect() {
	if s.connection != nil {
		_ = s.connection.Close()
		s.connection = nil
	}
}

func (s *Source) writeLines(lines []byte) {
	_ = s.connection.SetWriteDeadline(time.Now().Add(writeTimeout))
	if _, err := s.connection.Write(lines); err != nil {
		s.disconnect()
	}
}

func (s *Source) sendTicks(isClosing bool) {
	var lines []byte
	c := s.connection
	for c.lastOpened < s.getOpenTick() {
		if c.isTickOpen {
			lines = fmt.Appendf(lines, `["end",%d]`+"\n", c.lastOpened)
		}
		c.lastOpened, c.isTickOpen = c.lastOpened+1, true
		lines = append(fmt.Appendf(lines, `["tick",%d]`+"\n", c.lastOpened), s.ticks[c.lastOpened-s.start]...)
	}
	if isClosing && !c.isGoodbyeSent {
		lines, c.isGoodbyeSent = append(lines, `["goodbye"]`+"\n"...), true
	}
	if len(lines) > 0 {
		s.writeLines(lines)
	}
}

func (s *Source) recordAcknowledgment(message reply, lastTick int64) {
	relayName, firstTick := record.FormatRelayName(s.relay.Index), s.acknowledged+1
	line := record.Record{Acknowledgments: []record.Acknowledgment{
		{Relay: relayName, Time: time.Now(), FirstTick: firstTick, LastTick: lastTick, Counted: message.Counted},
	}}
	if !message.Counted {
		line.Refusals = []record.Refusal{{Relay: relayName, FirstTick: firstTick, LastTick: lastTick, Reason: message.Reason}}
	}
	s.writer.Append(line)
}

// handleReply reports whether the run has ended.
func (s *Source) handleReply(message reply) bool {
	relayName := record.FormatRelayName(s.relay.Index)
	switch message.kind {
	case "welcome":
		s.connection.isWelcomed, s.firstUsableTick = true, message.Next
		s.wasWelcomed.Store(true)
	case "ack", "bye":
		lastTick := s.getOpenTick()
		if message.kind == "ack" {
			lastTick = min(message.Tick, lastTick)
		}
		if lastTick > s.acknowledged {
			s.recordAcknowledgment(message, lastTick)
			s.acknowledged = lastTick
		}
		return message.kind == "bye"
	case "refused":
		if !message.Retry {
			s.writer.AppendFailure("event-protocol", "%s refused a conforming source without retry: %s", relayName, message.Cause)
			return true
		}
		s.disconnect()
	default:
		s.writer.AppendFailure("event-protocol", "%s answered a conforming source with %q: %s", relayName, message.kind, message.Cause)
	}
	return false
}
