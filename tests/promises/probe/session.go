package probe

import (
	"encoding/json"
	"fmt"
	"net"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	writeTimeout      = 2 * time.Second
	replayedTickCount = 10
)

// session speaks the event protocol under one source ID.
type session struct {
	relay  Relay
	writer *record.Writer
	id     string
	// ticks is in ascending order. The seconds between two elements are empty, and the last is open.
	ticks           []*tick
	acknowledged    int64
	firstUsableTick int64 // "next" of the latest welcome
	isClosing       bool
	startedAt       time.Time
	// stepTotal is the size of the clock steps that have ended this ID and its successors.
	stepTotal time.Duration

	connectionState
}

type tick struct {
	number int64
	lines  []byte
}

// connectionState is zero while a session is disconnected.
type connectionState struct {
	socket        net.Conn
	replies       chan reply
	isWelcomed    bool
	lastClosed    int64
	isTickOpen    bool
	writtenLength int // of the open tick's lines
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

func newSession(relay Relay, writer *record.Writer, id string, startedAt time.Time) *session {
	start := startedAt.Unix()
	return &session{relay: relay, writer: writer, id: id, startedAt: startedAt, ticks: []*tick{{number: start}}, acknowledged: start - 1}
}

func (s *session) getOpenTick() *tick { return s.ticks[len(s.ticks)-1] }

// openTick returns the tick for an event at second. Ticks never run backward.
func (s *session) openTick(second int64) *tick {
	if number := max(second, s.firstUsableTick); number > s.getOpenTick().number {
		s.ticks = append(s.ticks, &tick{number: number})
	}
	return s.getOpenTick()
}

func (s *session) forgetAcknowledgments() {
	s.disconnect()
	s.acknowledged = max(s.acknowledged-replayedTickCount, s.ticks[0].number-1)
}

func (s *session) connect() {
	if s.socket != nil {
		return
	}
	socket, err := net.DialTimeout("unix", s.relay.Socket, writeTimeout)
	if err != nil {
		return
	}
	s.connectionState = connectionState{socket: socket, replies: make(chan reply, 1024), lastClosed: s.acknowledged}
	go readReplies(socket, s.replies)
	// Every event has all fields, so a source that asks for warnings must get none.
	option := fmt.Sprint(`,"start_ms":`, s.startedAt.UnixMilli())
	if s.relay.HasReleasedSource {
		option = `,"warnings":true`
	} else if s.stepTotal > 0 {
		option += fmt.Sprint(`,"step_ms":`, s.stepTotal.Milliseconds())
	}
	s.writeLines(fmt.Appendf(nil, `["hello",{"version":1,"source":%q,"start":%d,"acknowledged":%d%s}]`+"\n", s.id, s.ticks[0].number, s.acknowledged, option))
}

func readReplies(socket net.Conn, replies chan<- reply) {
	defer close(replies)
	decoder := json.NewDecoder(socket)
	for {
		var message reply
		if err := decoder.Decode(&[]any{&message.kind, &message}); err != nil {
			return
		}
		replies <- message
	}
}

func (s *session) disconnect() {
	if s.socket != nil {
		_ = s.socket.Close()
	}
	s.connectionState = connectionState{}
}

func (s *session) writeLines(lines []byte) {
	_ = s.socket.SetWriteDeadline(time.Now().Add(writeTimeout))
	if _, err := s.socket.Write(lines); err != nil {
		s.disconnect()
	}
}

func (s *session) sendTicks() {
	if !s.isWelcomed || s.isGoodbyeSent {
		return
	}
	var lines []byte
	for index, current := range s.ticks {
		isLast := index == len(s.ticks)-1
		if (!isLast && s.ticks[index+1].number-1 <= s.lastClosed) || (isLast && s.relay.HasReleasedSource && !s.isClosing) {
			continue
		}
		if !s.isTickOpen {
			lines, s.isTickOpen = fmt.Appendf(lines, `["tick",%d]`+"\n", s.lastClosed+1), true
		}
		// An acknowledgment can end within the empty seconds after current.
		if current.number > s.lastClosed {
			lines, s.writtenLength = append(lines, current.lines[s.writtenLength:]...), len(current.lines)
		}
		if !isLast {
			s.lastClosed, s.isTickOpen, s.writtenLength = s.ticks[index+1].number-1, false, 0
			lines = fmt.Appendf(lines, `["end",%d]`+"\n", s.lastClosed)
		}
	}
	if s.isClosing && s.relay.EndsLastTick {
		lines = fmt.Appendf(lines, `["end",%d]`+"\n", max(s.getOpenTick().number, s.lastClosed+1))
	}
	if s.isClosing {
		lines, s.isGoodbyeSent = append(lines, `["goodbye"]`+"\n"...), true
	}
	if len(lines) > 0 {
		s.writeLines(lines)
	}
}

// handleReply reports whether the session has ended.
func (s *session) handleReply(message reply) bool {
	relayName := record.FormatRelayName(s.relay.Index)
	switch message.kind {
	case "welcome":
		s.isWelcomed, s.firstUsableTick = true, message.Next
		s.writer.Append(record.Record{Welcomes: []string{s.id}})
	case "ack", "bye":
		lastTick := s.getOpenTick().number
		if message.kind == "ack" {
			lastTick = min(message.Tick, lastTick-1)
		}
		if lastTick > s.acknowledged {
			s.writer.Append(record.Record{Acknowledgments: []record.Acknowledgment{{
				Relay: relayName, Source: s.id, Time: time.Now(), FirstTick: s.acknowledged + 1, LastTick: lastTick, Counted: message.Counted, Reason: message.Reason,
			}}})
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
