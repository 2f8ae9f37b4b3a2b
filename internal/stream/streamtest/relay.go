package streamtest

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/runfile"
)

// The fixed values of a Relay.
const (
	// Key and SourceName are those of a Relay's run file.
	Key        = "3b6a27bcceb6a42d"
	SourceName = "daemon-1"
	// RejectionCause answers a line that is no JSON object, and WarningCause one that contains "misspelled".
	RejectionCause = "not a JSON object"
	WarningCause   = "a field is missing"

	waitTimeout = 30 * time.Second
)

// Behavior configures a Relay. The zero value counts everything.
type Behavior struct {
	// UncountedReason makes the relay count nothing.
	UncountedReason string
	// Revocation, unless it is empty, is the reason why an earlier round was lost.
	Revocation string
	// FirstSequence is that of each acknowledgment.
	FirstSequence int64
	// Refusal, unless it is zero, answers each hello.
	Refusal stream.Refused
	// WithholdsReplies suppresses acknowledgments and outcomes.
	WithholdsReplies bool
	// CrashesAtEnd closes a connection at the end of its input, without stream.EndOfInput.
	CrashesAtEnd bool
	// Outcome, unless it is empty, answers a commit or a batch ID that has not committed.
	Outcome stream.BatchState
}

// Relay serves an event socket until the end of a test.
type Relay struct {
	SocketPath string

	t    testing.TB
	stop func()

	mutex    sync.Mutex
	behavior Behavior
	record   Record
}

// NewRelay returns a stopped relay whose run file exists.
func NewRelay(t testing.TB) *Relay {
	// The path of t.TempDir can be too long for a socket.
	directory, err := os.MkdirTemp("", "relay")
	assert.RequireNoError(t, err)
	r := &Relay{SocketPath: directory + "/events.sock", t: t, stop: func() {}}
	t.Cleanup(func() {
		r.Stop()
		os.RemoveAll(directory)
	})
	assert.RequireNoError(t, runfile.SyncDirectory(r.SocketPath, Key, []string{SourceName}, -1))
	return r
}

// StartRelay returns a running relay.
func StartRelay(t testing.TB, behavior Behavior) *Relay {
	r := NewRelay(t)
	r.Start(behavior)
	return r
}

// Start restarts the relay with behavior. It keeps its record, as a real relay does after a clean stop.
func (r *Relay) Start(behavior Behavior) {
	r.Stop()
	r.behavior = behavior
	listener, err := net.Listen("unix", r.SocketPath)
	assert.RequireNoError(r.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { connection.Close() })
			goroutines.Go(func() { r.serveConnection(connection) })
		}
	})
	r.stop = func() {
		listener.Close()
		cancel()
		goroutines.Wait()
	}
}

// Stop closes the socket and its connections.
func (r *Relay) Stop() { r.stop() }

// GetRecord returns what the relay has verified so far.
func (r *Relay) GetRecord() Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.record
}

// WaitUntil fails the test unless the record satisfies condition within waitTimeout.
func (r *Relay) WaitUntil(condition func(Record) bool) {
	r.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(r.GetRecord()); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("the condition is still false after %v", waitTimeout)
		}
	}
}

// session is one connection. Its methods need the relay's mutex.
type session struct {
	*Relay
	frames                     frameReader
	batchID                    string
	unreceivedBytes            int
	replies                    []byte
	isClosing, needsEndReceipt bool
	hasConfirmation            bool
}

func (r *Relay) serveConnection(connection net.Conn) {
	defer connection.Close()
	s := session{Relay: r}
	for reader := bufio.NewReader(connection); !s.isClosing; s.replies = nil {
		line, err := reader.ReadBytes('\n')
		r.mutex.Lock()
		if err == nil {
			s.consumeLine(line)
		} else {
			s.endInput()
		}
		hasEnded := r.record.HasEnded()
		r.mutex.Unlock()
		if len(s.replies) > 0 {
			_, _ = connection.Write(s.replies) // The next read fails too.
		}
		r.mutex.Lock()
		r.record.HasAnsweredEnd = hasEnded
		r.mutex.Unlock()
	}
	for r.behavior.WithholdsReplies && connection.SetDeadline(time.Time{}) == nil {
		time.Sleep(5 * time.Millisecond)
	}
}

func (s *session) endInput() {
	s.isClosing = true
	if s.needsEndReceipt && !s.behavior.WithholdsReplies && !s.behavior.CrashesAtEnd {
		s.addReply(stream.EndOfInput)
	}
}

func (s *session) consumeLine(line []byte) {
	var message stream.Message
	if stream.IsControl(line) {
		message, _ = stream.Parse(line)
	} else if text := bytes.TrimSpace(line); len(text) > 0 && (text[0] != '{' || !json.Valid(text)) {
		s.addReply(stream.EventError{Sequence: s.frames.opening.Sequence, Line: s.frames.lineCount, Cause: RejectionCause})
	} else if bytes.Contains(line, []byte("misspelled")) {
		s.addReply(stream.Warning{Sequence: s.frames.opening.Sequence, Line: s.frames.lineCount, Cause: WarningCause})
	}
	switch message := message.(type) {
	case stream.Hello:
		s.handleHello(message)
	case stream.Commit:
		s.decideBatch()
	case stream.Confirm:
		s.record.UnconfirmedIDs = slices.DeleteFunc(slices.Clone(s.record.UnconfirmedIDs), func(id string) bool { return id == s.batchID })
		s.isClosing = true
	default:
		if s.frames.consumeLine(&s.record, line) {
			s.acknowledgeHeartbeat(s.frames.opening)
		}
		s.unreceivedBytes += len(line)
	}
}

func (s *session) acknowledgeHeartbeat(h stream.Heartbeat) {
	if s.unreceivedBytes > 0 {
		s.addReply(stream.Received(s.unreceivedBytes))
	}
	s.unreceivedBytes = 0
	if reason, revocation := s.behavior.UncountedReason, s.behavior.Revocation; !s.behavior.WithholdsReplies {
		s.addReply(stream.Ack{
			Run: h.Run, Sequence: h.Sequence, FirstSequence: s.behavior.FirstSequence,
			Counted: reason == "", Reason: cmp.Or(reason, revocation), Revoked: revocation != "",
		})
	}
}

func (s *session) handleHello(hello stream.Hello) {
	s.record.Hellos = append(s.record.Hellos, hello)
	s.needsEndReceipt, s.hasConfirmation = hello.EndReceipt, hello.BatchConfirmation
	s.batchID = cmp.Or(hello.BatchID, rand.Text())
	switch reason := s.behavior.UncountedReason; {
	case s.behavior.Refusal != stream.Refused{}:
		s.addReply(s.behavior.Refusal)
		s.isClosing = true
	case !hello.Batch || reason != "":
		s.addReply(stream.Welcome{Counting: reason == "", Reason: reason})
		s.isClosing = hello.Batch
	case slices.Contains(s.record.BatchIDs, s.batchID) || hello.BatchID != "" && s.behavior.Outcome != "":
		s.decideBatch()
	default:
		s.addReply(stream.Welcome{Counting: true, BatchID: s.batchID})
	}
}

func (s *session) decideBatch() {
	state := cmp.Or(s.behavior.Outcome, stream.Committed)
	if slices.Contains(s.record.BatchIDs, s.batchID) {
		state = stream.Committed
	} else if state == stream.Committed {
		s.record.BatchIDs = append(s.record.BatchIDs, s.batchID)
		s.record.Events = append(s.record.Events, s.frames.staged...)
		if s.hasConfirmation {
			s.record.UnconfirmedIDs = append(s.record.UnconfirmedIDs, s.batchID)
		}
	}
	needsConfirmation := s.hasConfirmation && slices.Contains(s.record.UnconfirmedIDs, s.batchID)
	if !s.behavior.WithholdsReplies {
		s.addReply(stream.Outcome{State: state, NeedsConfirmation: needsConfirmation})
	}
	s.isClosing = s.behavior.WithholdsReplies || !needsConfirmation
}

func (s *session) addReply(message stream.Message) { s.replies = stream.Append(s.replies, message) }
