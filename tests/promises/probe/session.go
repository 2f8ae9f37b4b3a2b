package probe

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	replayedFrameCount = 10
	retryInterval      = 250 * time.Millisecond
	// Every event has all fields, so a source that asks for warnings must get none.
	helloLine       = `["hello",{"version":2,"warnings":true}]` + "\n"
	heartbeatPrefix = `["heartbeat",`
)

// session is the carrier that speaks the socket's protocol. It keeps the whole stream.
type session struct {
	relay    Relay
	writer   *record.Writer
	id       string
	cancel   context.CancelFunc
	changed  chan struct{}
	finished chan struct{}

	mutex      sync.Mutex
	data       []byte
	heartbeats []heartbeat
	// receivedOffset and sentOffset are offsets in data, and acknowledgedIndex is an index in heartbeats.
	receivedOffset, sentOffset, acknowledgedIndex int
	isClosing, isReplayDue, isCorrupt             bool
}

type heartbeat struct {
	offset           int
	Run              string `json:"run"`
	Sequence         int64  `json:"sequence"`
	TimeMilliseconds int64  `json:"time_ms"`
}

type replyFields struct {
	Run      string `json:"run"`
	Sequence int64  `json:"sequence"`
	Counted  bool   `json:"counted"`
	Reason   string `json:"reason"`
	Cause    string `json:"cause"`
	Retry    bool   `json:"retry"`
}

func startSession(relay Relay, writer *record.Writer, id string) *session {
	ctx, cancel := context.WithCancel(context.Background())
	s := &session{relay: relay, writer: writer, id: id, cancel: cancel, changed: make(chan struct{}, 1), finished: make(chan struct{})}
	go func() {
		defer close(s.finished)
		for ctx.Err() == nil && !s.runConnection(ctx) {
			select {
			case <-ctx.Done():
			case <-time.After(retryInterval):
			}
		}
	}()
	return s
}

func (s *session) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *session) write(data []byte) {
	s.update(func() {
		written := heartbeat{offset: len(s.data)}
		if bytes.HasPrefix(data, []byte(heartbeatPrefix)) && json.Unmarshal(data, &[]any{new(string), &written}) == nil {
			s.heartbeats = append(s.heartbeats, written)
		}
		s.data = append(s.data, data...)
	})
}

// replay ends the connection within its next write.
func (s *session) replay() { s.update(func() { s.isReplayDue = true }) }

func (s *session) finish(timeout time.Duration) bool {
	s.update(func() { s.isClosing = true })
	select {
	case <-s.finished:
		return true
	case <-time.After(timeout):
		return false
	}
}

func (s *session) abort() {
	s.cancel()
	<-s.finished
}

// runConnection reports whether the relay has received the last heartbeat, and has then closed the connection.
func (s *session) runConnection(ctx context.Context) bool {
	socket, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: s.relay.Socket})
	if err != nil {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	s.update(func() { s.sentOffset = s.receivedOffset })
	var reader sync.WaitGroup
	reader.Go(func() {
		defer cancel()
		s.readReplies(socket)
	})
	isInterrupted := s.sendStream(ctx, socket)
	cancel()
	reader.Wait()

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isInterrupted && len(s.heartbeats) > 0 {
		s.receivedOffset = min(s.receivedOffset, s.heartbeats[max(len(s.heartbeats)-1-replayedFrameCount, 0)].offset)
	}
	return s.isClosing && s.receivedOffset >= s.heartbeats[len(s.heartbeats)-1].offset
}

// sendStream returns at the end of ctx or of the connection, or with true once it has cut a write short for a replay.
func (s *session) sendStream(ctx context.Context, socket *net.UnixConn) bool {
	_, err := socket.Write([]byte(helloLine))
	for err == nil {
		select {
		case <-ctx.Done():
			return false
		case <-s.changed:
		}
		s.mutex.Lock()
		unsent := s.data[s.sentOffset:]
		s.sentOffset = len(s.data)
		isClosing := s.isClosing
		isInterrupted := s.isReplayDue && len(unsent) > 0
		s.isReplayDue = s.isReplayDue && !isInterrupted
		s.mutex.Unlock()
		if isInterrupted {
			_, _ = socket.Write(unsent[:rand.IntN(len(unsent))])
			return true
		}
		if _, err = socket.Write(unsent); err == nil && isClosing && socket.CloseWrite() == nil {
			<-ctx.Done()
		}
	}
	return false
}

func (s *session) readReplies(socket net.Conn) {
	for decoder := json.NewDecoder(socket); ; {
		var kind string
		var body json.RawMessage
		if decoder.Decode(&[]any{&kind, &body}) != nil {
			return
		}
		s.mutex.Lock()
		isValid := s.handleReply(kind, body)
		s.mutex.Unlock()
		if !isValid {
			s.writer.AppendFailure("event-protocol", "%s answered a conforming source with %q: %s", record.FormatRelayName(s.relay.Index), kind, body)
		}
	}
}

// handleReply reports whether the protocol allows the reply.
func (s *session) handleReply(kind string, body []byte) bool {
	if kind == "received" {
		var byteCount int
		if json.Unmarshal(body, &byteCount) != nil || byteCount < 0 || s.receivedOffset+byteCount > s.sentOffset {
			return false
		}
		s.receivedOffset += byteCount
		remainder := bytes.TrimLeft(s.data[s.receivedOffset:], "\n")
		return bytes.HasPrefix(remainder, []byte(heartbeatPrefix)) || s.isClosing && len(remainder) == 0
	}
	var fields replyFields
	if json.Unmarshal(body, &fields) != nil {
		return false
	}
	switch kind {
	case "ack":
		return s.recordAcknowledgment(fields)
	case "refused":
		return fields.Retry
	case "error":
		return s.isCorrupt
	}
	return kind == "welcome"
}

// recordAcknowledgment reports whether ack names a heartbeat of the stream.
func (s *session) recordAcknowledgment(ack replyFields) bool {
	index := slices.IndexFunc(s.heartbeats, func(h heartbeat) bool { return h.Run == ack.Run && h.Sequence == ack.Sequence })
	if index > s.acknowledgedIndex {
		s.writer.Append(record.Record{Acknowledgments: []record.Acknowledgment{{
			Relay: record.FormatRelayName(s.relay.Index), Source: s.id, Time: time.Now(), Counted: ack.Counted, Reason: ack.Reason,
			FirstTick: s.heartbeats[s.acknowledgedIndex].TimeMilliseconds / 1000, LastTick: s.heartbeats[index-1].TimeMilliseconds / 1000,
		}}})
		s.acknowledgedIndex = index
	}
	return index >= 0
}
