package relay

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/sketch"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	maxSessionCount    = 64
	sessionLimitFormat = "the limit of %d connections is reached"
	// At maxSessionCount, a session whose source has sent no control line for idleTimeout makes room for a new one.
	idleTimeout = 5 * time.Second
	// maxWelcomeLead is the most seconds by which a welcome moves a source ahead of the clock, past a sealed round.
	maxWelcomeLead = 5
	// maxLineSize admits a line of the largest length with a carriage return.
	maxLineSize = event.MaxLineBytes + 1
)

// Session is the relay's side of one connection of the event socket protocol, which docs/event-protocol.md
// specifies. One goroutine calls Consume and Close; any may call TakeOutput.
type Session struct {
	relay  *Relay
	notify func()

	// The fields of the open tick belong to the goroutine that calls Consume, so events are counted without a lock.
	isTickOpen bool
	openTick   int64
	lineIndex  int
	// isSkipping is set while the rest of an over-long line is arriving.
	isSkipping bool
	// round is nil if the open tick is in no round that the relay is counting.
	round      *roundState
	classifier *event.Classifier
	// stage holds the open tick's increments and the sketch bits that it has touched. Otherwise it is zero.
	stage      vector.Vector
	stageShape vector.Shape
	// warn is nil unless the source has asked for warnings. warned holds the causes of those in the open tick.
	warn   func(cause string)
	warned map[string]bool

	// These fields are guarded by the relay's mutex. source is nil before hello, after bye and after the session has ended.
	source       *sourceState
	acknowledged int64
	// received is the last tick of a receipt, if the source wantsReceipts.
	received      int64
	wantsReceipts bool
	lateness      steadyLateness
	isByeDue      bool
	hasEnded      bool
	// idleAt is the uptime from which the session is idle. One without a hello is idle from the start.
	idleAt time.Duration

	outputMutex sync.Mutex
	output      []byte
	isClosing   bool
}

// OpenSession starts a session. The relay calls notify, which must not block, when it has output that does not
// result from a call of Consume.
func (r *Relay) OpenSession(notify func()) *Session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := &Session{relay: r, notify: notify, idleAt: r.env.GetUptime()}
	r.sessions = append(r.sessions, s)
	if r.isStopped {
		s.refuse(true, "the relay is shutting down")
	} else if len(r.sessions) > maxSessionCount {
		// If no other session is idle, s is refused after its hello, which tells the relay what is missing.
		if idle := slices.MinFunc(r.sessions, func(a, b *Session) int { return cmp.Compare(a.idleAt, b.idleAt) }); idle != s {
			idle.refuse(true, sessionLimitFormat, maxSessionCount)
			idle.notify()
		}
	}
	return s
}

// Consume processes the complete lines at the start of data and returns their length. It leaves at most
// maxLineSize bytes, and keeps no reference to data.
func (s *Session) Consume(data []byte) int {
	rest := data
	for {
		length := bytes.IndexByte(rest, '\n')
		if length < 0 {
			break
		}
		if !s.isSkipping {
			s.consumeLine(rest[:length])
		}
		rest, s.isSkipping = rest[length+1:], false
	}
	if len(rest) > maxLineSize && !s.isSkipping {
		s.consumeLine(rest)
		s.isSkipping = true
	}
	if s.isSkipping {
		return len(data)
	}
	return len(data) - len(rest)
}

func (s *Session) consumeLine(line []byte) {
	if s.isTickOpen && !tick.IsControl(line) {
		if s.classifier != nil {
			if err := s.classifier.CountEvent(line, s.stage.Counters(), s.stage.Sketch(), s.warn); err != nil {
				s.reply(tick.EventError{Tick: s.openTick, Line: s.lineIndex, Cause: err.Error()})
			}
		}
		s.lineIndex++
		return
	}
	if len(bytes.TrimSpace(line)) == 0 {
		return
	}
	message, err := tick.Parse(line)
	s.relay.mutex.Lock()
	defer s.relay.mutex.Unlock()
	if err != nil {
		s.refuse(false, "expected a control line: %v", err)
	} else if !s.hasEnded {
		s.idleAt = s.relay.env.GetUptime() + idleTimeout
		s.handleControl(message)
		s.acknowledge()
	}
}

func (s *Session) handleControl(message tick.Message) {
	hello, isHello := message.(tick.Hello)
	begin, isBegin := message.(tick.Begin)
	end, isEnd := message.(tick.End)
	goodbye, isGoodbye := message.(tick.Goodbye)
	switch isActive := s.source != nil && !s.isByeDue; {
	case isHello && s.source == nil:
		s.handleHello(hello)
	case isBegin && isActive && !s.isTickOpen:
		s.beginTick(int64(begin))
	case isEnd && isActive && s.isTickOpen && int64(end) >= s.openTick:
		s.endTick(int64(end))
		s.checkDrift()
	case isGoodbye && isActive:
		s.handleGoodbye(goodbye)
	default:
		s.refuse(false, "control line %T is out of sequence: expected hello, then tick and end in turn, then goodbye", message)
	}
}

func (s *Session) handleHello(hello tick.Hello) {
	r := s.relay
	if hello.Version != tick.Version {
		s.refuse(false, "protocol version %d is not supported, expected %d", hello.Version, tick.Version)
		return
	}
	now := r.observeClock()
	if len(r.sessions) > maxSessionCount {
		r.recordRefusedSource(hello, now)
		s.refuse(true, sessionLimitFormat, maxSessionCount)
		return
	}
	source, err := r.admitSource(hello, now)
	if err != nil {
		s.refuse(true, "%v", err)
		return
	}
	if previous := source.session; previous != nil {
		previous.refuse(true, "the source has connected again")
		previous.notify()
	}
	s.source, s.acknowledged = source, hello.Acknowledged
	s.received, s.wantsReceipts, s.lateness = hello.Received, hello.Receipts, steadyLateness{}
	if s.warn = nil; hello.Warnings {
		s.warn, s.warned = s.sendWarning, map[string]bool{}
	}
	source.session, source.acknowledged = s, max(source.acknowledged, hello.Acknowledged)
	source.IsBatch, source.IsUntimed = hello.Batch, hello.StartMilliseconds == 0
	source.isEndedByStep = hello.StepMilliseconds > 0
	if !source.HasSaidGoodbye {
		source.EndedAt = 0
	}
	r.recordReportedSteps(source, hello, now)
	for _, stall := range append(hello.EarlierStalls[:], hello.Stall) {
		r.recordStall(stall)
	}
	r.limitRebootErrors(hello)
	if hello.LostFrom != 0 {
		r.giveUpTicks(hello.LostFrom, hello.Acknowledged, "lack events")
	}
	r.skipTicks(source, max(hello.Acknowledged, hello.Received))
	source.hasDelivered = false
	source.stopTimeout = time.Duration(min(hello.StopTimeoutMilliseconds, maxStopTimeout.Milliseconds())) * time.Millisecond
	// A batch source may have sent its goodbye with the hello, so it is refused only at its first tick.
	if source.recordStatedLag(hello, now); !hello.Batch && s.refuseUnprovenLag() {
		return
	}
	s.reply(r.buildWelcome(source, now))
	r.env.Wake()
}

func (s *Session) beginTick(first int64) {
	if s.refuseUnprovenLag() {
		return
	}
	r := s.relay
	// The source repeats ticks that retractFutureTimes has taken back, or goes on after its goodbye.
	if first > s.source.Cursor {
		s.source.HasSaidGoodbye, s.source.EndedAt = false, 0
	}
	r.skipTicks(s.source, first-1)
	round := r.findRound(first)
	if round != nil && round.Phase == described {
		if err := r.createVector(round, maskedVector{}); err != nil {
			s.refuse(true, "%v", err)
			return
		}
	}
	if round != nil && round.Phase.isCounting() {
		if round.classifier == nil {
			round.classifier = round.NewClassifier(round.Roles)
		}
		s.round, s.classifier = round, round.classifier
		if shape := round.GetShape(round.Roles); s.stageShape != shape {
			s.stage, s.stageShape = vector.New(shape), shape
		}
	}
	s.isTickOpen, s.openTick, s.lineIndex = true, first, 0
}

// endTick applies the open tick unless it is a replay. It does the same work for an empty tick as for a full one.
func (s *Session) endTick(last int64) {
	if round := s.round; round != nil && s.openTick > s.source.Cursor && round.Phase.isCounting() {
		sketch.Randomize(s.stage.Sketch())
		s.stage.SetChecksums()
		round.masked.Add(s.stage)
	}
	s.discardTick()
	if last > s.source.Cursor {
		for _, round := range s.relay.rounds {
			if round.overlaps(s.source.Cursor+1, last) {
				// A batch's acknowledgment tells it that its late ticks are uncounted. A daemon's belong to the round.
				event := sealRevoked
				if round.Phase == sealed && !s.source.IsBatch {
					event = round.selectLossTransition()
				}
				s.relay.giveUp(round, event, "a source's ticks arrived after it was sealed")
			}
		}
		s.relay.advanceCursor(s.source, last)
	}
}

func (s *Session) discardTick() {
	s.stage.Clear()
	clear(s.warned)
	s.isTickOpen, s.lineIndex, s.round, s.classifier = false, 0, nil, nil
}

func (s *Session) handleGoodbye(goodbye tick.Goodbye) {
	if s.isTickOpen {
		s.endTick(s.openTick)
	}
	s.relay.recordStepsOfGoodbye(s.source, goodbye)
	s.source.recordSkippedTime(goodbye)
	s.source.HasSaidGoodbye, s.isByeDue, s.source.saidGoodbyeAt = true, true, s.relay.env.GetUptime()
	s.source.EndedAt = cmp.Or(goodbye.AtMilliseconds, s.source.EndedAt, s.relay.env.Now().UnixMilli())
	s.relay.env.Wake()
}

// refuse ends the session with a last line.
func (s *Session) refuse(mayRetry bool, format string, arguments ...any) {
	s.reply(tick.Refused{Cause: fmt.Sprintf(format, arguments...), Retry: mayRetry})
	s.end()
}

// end detaches the session from the relay. The source may come back and resend its open tick.
func (s *Session) end() {
	s.hasEnded = true
	s.relay.sessions = slices.DeleteFunc(s.relay.sessions, func(other *Session) bool { return other == s })
	s.detachSource()
}

// detachSource returns the session to its state before a hello, in which it is idle and accepts one.
func (s *Session) detachSource() {
	if source := s.source; source != nil {
		source.session, source.EndedAt = nil, cmp.Or(source.EndedAt, s.relay.env.Now().UnixMilli())
	}
	s.source, s.isByeDue, s.idleAt = nil, false, s.relay.env.GetUptime()
}

// Close ends the session after its connection has closed.
func (s *Session) Close() {
	s.discardTick()
	s.relay.mutex.Lock()
	defer s.relay.mutex.Unlock()
	s.end()
}
