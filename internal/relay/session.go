package relay

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/stream"
)

const (
	// maxSessionCount leaves room for batches beside the most sources that can be declared.
	maxSessionCount    = 128
	sessionLimitFormat = "the limit of %d connections is reached"
	// At maxSessionCount, a session whose source has sent no control line for idleTimeout makes room for a new one.
	idleTimeout = 5 * time.Second
	// maxLineSize admits a line of the largest length with a carriage return.
	maxLineSize = event.MaxLineBytes + 1
)

var oldProtocolProblem = coverage.NewProblem("rebuild or update each daemon and job that still uses event protocol 1",
	"a source has connected with event protocol 1")

// Session is the relay's side of one connection to the event socket, which docs/event-protocol.md specifies. It carries a
// stream, unless its hello announces a batch. One goroutine calls Consume, EndInput and Close; any may call TakeOutput.
type Session struct {
	relay  *Relay
	notify func()

	// These fields belong to the goroutine that calls Consume, so events are counted without a lock.
	stage stage
	// checksum is the CRC of the open frame, and unreceivedSize the number of bytes that no receipt has covered. Both reveal events.
	checksum       uint32
	unreceivedSize int64
	// receiptSize is the part of the input that the next receipt covers.
	receiptSize int64
	// isSkipping is set while the rest of an over-long line is arriving.
	isSkipping, hasReadLine bool
	// probedPause is the clockState.resumedAt for which ServeConnection has found out whether the sender has closed its socket.
	probedPause     int64
	hasSenderClosed bool
	orphanCheck     orphanCheck

	// That goroutine changes these fields only with the relay's mutex.
	hello    stream.Hello
	position coverage.Connection
	// batch is nil for a stream.
	batch *batchState
	// computeWait, unless it is nil, returns for how long Consume must not go on.
	computeWait func() time.Duration
	// waitingRun is the run at whose heartbeat the latest wait has begun, and resumedAt the uptime at which one has last ended.
	waitingRun string
	resumedAt  time.Duration
	// isBetweenFrames is set from a heartbeat line until openFrame.
	isBetweenFrames bool

	// These fields are guarded by the relay's mutex. Times are uptimes.
	pendingAcks             []pendingAck
	hasInputEnded, hasEnded bool
	// ackedRound and ackedReason are those of the latest acknowledgment.
	ackedRound  *roundState
	ackedReason string
	// isOverLimit is set for a session that is refused as soon as the relay knows what it would have carried.
	isOverLimit      bool
	openedAt, idleAt time.Duration

	outputMutex sync.Mutex
	output      []byte
	isClosing   bool
}

// OpenSession starts a session. The relay calls notify, which must not block, when it has output that does not
// result from a call of Consume, and when a session that IsWaiting can go on.
func (r *Relay) OpenSession(notify func()) *Session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := &Session{relay: r, notify: notify, openedAt: r.env.GetUptime(), idleAt: r.env.GetUptime()}
	s.stage.session = s
	r.sessions = append(r.sessions, s)
	if r.isStopped {
		s.refuse(true, "the relay is shutting down")
	} else if len(r.sessions) > maxSessionCount {
		idle := slices.MinFunc(r.sessions, func(a, b *Session) int { return cmp.Compare(a.idleAt, b.idleAt) })
		s.isOverLimit = idle == s || idle.isOverLimit
		if idle != s {
			idle.refuse(true, sessionLimitFormat, maxSessionCount)
			idle.notify()
		}
	}
	return s
}

// Consume processes the complete lines at the start of data and returns their length. It keeps no reference to data.
// It leaves at most maxLineSize bytes, unless the session IsWaiting afterwards.
func (s *Session) Consume(data []byte) int {
	if s.IsWaiting() && !s.endWait() {
		return 0
	}
	// The event lines from frameStart to offset are not yet in the checksum, which is faster for many lines at once.
	offset, frameStart := 0, 0
	for offset < len(data) && !s.IsWaiting() {
		line := data[offset:]
		length := bytes.IndexByte(line, '\n')
		if length >= 0 {
			line = line[:length+1]
		} else if len(line) <= maxLineSize && !s.isSkipping {
			break
		}
		switch {
		case s.isSkipping:
		case stream.IsControl(line) && len(line) <= maxLineSize:
			s.addFrameBytes(data[frameStart:offset])
			frameStart = offset
			if !s.consumeControl(line) {
				continue
			}
			frameStart += len(line)
		default:
			s.stage.countLine(line)
		}
		s.isSkipping = length < 0
		s.hasReadLine = true
		offset += len(line)
	}
	s.addFrameBytes(data[frameStart:offset])
	if s.receiptSize > 0 {
		s.appendOutput(func(output []byte) []byte { return stream.AppendReceived(output, s.receiptSize) })
		s.receiptSize = 0
	}
	if frameStart > 0 {
		s.relay.mutex.Lock()
		defer s.relay.mutex.Unlock()
		s.sendDueReplies()
	}
	return offset
}

// IsWaiting reports whether Consume has stopped until the next notification, after which it needs its remaining input again.
func (s *Session) IsWaiting() bool { return s.computeWait != nil }

func (s *Session) addFrameBytes(data []byte) {
	if s.batch == nil {
		s.checksum = stream.UpdateChecksum(s.checksum, data)
	}
	s.unreceivedSize += int64(len(data))
}

// consumeControl reports whether it has consumed line. Otherwise the session waits before it.
func (s *Session) consumeControl(line []byte) bool {
	var message stream.Message
	if s.batch != nil || !s.hasReadLine {
		// Any other line is an invalid event, or corruption of a frame.
		message, _ = stream.Parse(line)
	}
	hello, isHello := message.(stream.Hello)
	if s.batch == nil {
		s.checkOrphanedDaemons(line)
	}
	r := s.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.observeClock()
	s.idleAt = r.env.GetUptime() + idleTimeout
	switch {
	case s.hasEnded:
	case isHello && !s.hasReadLine:
		s.handleHello(hello)
	case s.batch == nil:
		return s.consumeHeartbeat(line)
	case message == stream.Confirm{} && s.batch.awaitsConfirmation:
		s.confirmBatch()
	case message == stream.Commit{}:
		s.commitBatch()
	default:
		s.stage.countLine(line)
	}
	return true
}

func (s *Session) handleHello(hello stream.Hello) {
	const versionFormat = "event protocol version %d is not supported, expected %d: rebuild or update the source"
	r := s.relay
	s.hello = hello
	if hello.Warnings {
		s.stage.enableWarnings()
	}
	switch {
	case hello.Version == 1:
		// The source retries, and so costs each round in which it runs.
		r.failStartedRounds(oldProtocolProblem)
		r.recordSource()
		s.refuse(true, versionFormat, hello.Version, stream.Version)
	case hello.Version != stream.Version:
		s.refuse(false, versionFormat, hello.Version, stream.Version)
	case hello.Batch && s.isOverLimit:
		s.refuse(true, sessionLimitFormat, maxSessionCount)
	case hello.Batch:
		s.beginBatch(hello.BatchID)
	default:
		reason := r.explainUncountedDate(r.clock.now.GetFurthest())
		s.reply(stream.Welcome{Counting: reason == "", Reason: reason})
	}
}

// step lets the session go on with whatever it has been waiting for.
func (s *Session) step(alarm *node.Alarm) {
	hasNews := s.sendDueReplies() || s.expireBatch(alarm)
	if s.IsWaiting() && alarm.PollDeadline(alarm.Now.Add(s.computeWait())) || hasNews {
		s.notify()
	}
}

// sendDueReplies sends the replies that no longer wait for the collectors, and ends a session that has had its last. It reports
// whether it has done either.
func (s *Session) sendDueReplies() bool {
	if s.batch != nil && s.batch.isDecided {
		return s.sendOutcome()
	}
	hasReplied := s.sendAcks()
	if s.hasInputEnded && len(s.pendingAcks) == 0 {
		if s.hello.EndReceipt {
			s.reply(stream.EndOfInput)
		}
		s.end()
		return true
	}
	return hasReplied
}

// TakeOutput returns the pending reply lines, which the caller erases, and whether the connection must close after them. It takes
// spare, which may be nil, for the next lines, because a copy would leave a frame's size in the registers.
func (s *Session) TakeOutput(spare []byte) (lines []byte, isClosing bool) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	lines, s.output = s.output, spare[:0]
	return lines, s.isClosing
}

// reply is for a message that depends on no event, because its encoder leaves copies in the heap.
func (s *Session) reply(message stream.Message) {
	line := stream.Append(nil, message)
	s.appendOutput(func(output []byte) []byte { return append(output, line...) })
}

// appendOutput erases a buffer that appendLine has outgrown, which may hold the sizes and line indexes of frames. appendLine must
// grow it at most once.
func (s *Session) appendOutput(appendLine func(output []byte) []byte) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.isClosing {
		return
	}
	previous := s.output
	if s.output = appendLine(previous); cap(s.output) != cap(previous) {
		clear(previous)
	}
}

// refuse ends the session with a last line.
func (s *Session) refuse(mayRetry bool, format string, arguments ...any) {
	s.reply(stream.Refused{Cause: fmt.Sprintf(format, arguments...), Retry: mayRetry})
	s.end()
}

// end detaches the session from the relay, and closes its connection after the pending replies.
func (s *Session) end() {
	s.hasEnded = true
	s.relay.sessions = slices.DeleteFunc(s.relay.sessions, func(other *Session) bool { return other == s })
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	s.isClosing = true
}

// EndInput erases the open frame or batch after the source has closed its side. The session ends once it has sent its last reply.
func (s *Session) EndInput() {
	s.stage.erase()
	s.checksum = 0
	s.unreceivedSize = 0
	s.relay.mutex.Lock()
	defer s.relay.mutex.Unlock()
	s.hasInputEnded = true
	s.sendDueReplies()
}

// Close ends the session after its connection has closed.
func (s *Session) Close() {
	s.EndInput()
	s.relay.mutex.Lock()
	defer s.relay.mutex.Unlock()
	s.end()
}
