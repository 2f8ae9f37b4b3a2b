package relay

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/sketch"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	maxSessionCount = 64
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

	// These fields are guarded by the relay's mutex. source is nil before hello and after the session has ended.
	source       *sourceState
	acknowledged int64
	isByeDue     bool
	hasEnded     bool

	outputMutex sync.Mutex
	output      []byte
	isClosing   bool
}

// OpenSession starts a session. The relay calls notify, which must not block, when it has output that does not
// result from a call of Consume.
func (r *Relay) OpenSession(notify func()) *Session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := &Session{relay: r, notify: notify}
	r.sessions = append(r.sessions, s)
	if r.isStopped {
		s.refuse(true, "the relay is shutting down")
	} else if len(r.sessions) > maxSessionCount {
		s.refuse(true, "the limit of %d connections is reached", maxSessionCount)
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
		s.handleControl(message)
		s.acknowledge()
	}
}

func (s *Session) handleControl(message tick.Message) {
	hello, isHello := message.(tick.Hello)
	begin, isBegin := message.(tick.Begin)
	end, isEnd := message.(tick.End)
	_, isGoodbye := message.(tick.Goodbye)
	switch isActive := s.source != nil && !s.isByeDue; {
	case isHello && s.source == nil:
		s.handleHello(hello)
	case isBegin && isActive && !s.isTickOpen:
		s.beginTick(int64(begin))
	case isEnd && isActive && s.isTickOpen && int64(end) >= s.openTick:
		s.endTick(int64(end))
	case isGoodbye && isActive:
		s.handleGoodbye()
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
	source, err := r.admitSource(hello)
	if err != nil {
		s.refuse(true, "%v", err)
		return
	}
	if previous := source.session; previous != nil {
		previous.refuse(true, "the source has connected again")
		previous.notify()
	}
	s.source, s.acknowledged = source, hello.Acknowledged
	if hello.Warnings {
		s.warn, s.warned = s.sendWarning, map[string]bool{}
	}
	source.session, source.DisconnectedAt = s, 0
	if r.coveredFrom == 0 || source.Start < r.coveredFrom {
		r.coveredFrom = source.Start
	}
	r.skipTicks(source, hello.Acknowledged)

	now := r.env.Now().Unix()
	welcome := tick.Welcome{Next: source.Cursor + 1}
	for _, round := range r.rounds {
		if round.report != nil && round.Times.End <= now+clockTolerance {
			welcome.Next = max(welcome.Next, round.Times.End)
		}
	}
	welcome.Reason, _ = r.explainUncounted(source, max(now, welcome.Next))
	welcome.Counting = welcome.Reason == ""
	s.reply(welcome)
	r.env.Wake()
}

func (s *Session) beginTick(first int64) {
	r := s.relay
	if s.source.HasSaidGoodbye && first > s.source.Cursor {
		s.refuse(false, "tick %d follows the source's goodbye", first)
		return
	}
	r.skipTicks(s.source, first-1)
	// A descriptor that arrives while this tick is open comes too late for its events.
	r.consumedThrough = max(r.consumedThrough, first)
	s.round, s.classifier = nil, nil
	if round := r.findRound(first); round != nil && round.isCounting() {
		if !round.masked.IsAllocated() {
			if err := r.createVector(round); err != nil {
				s.refuse(true, "%v", err)
				return
			}
		}
		if round.classifier == nil {
			round.classifier = round.NewClassifier(round.roles)
		}
		s.round, s.classifier = round, round.classifier
		if shape := round.GetShape(round.roles); s.stageShape != shape {
			s.stage, s.stageShape = vector.New(shape), shape
		}
	}
	s.isTickOpen, s.openTick, s.lineIndex = true, first, 0
}

// endTick applies the open tick unless it is a replay. It does the same work for an empty tick as for a full one.
func (s *Session) endTick(last int64) {
	source := s.source
	if round := s.round; round != nil && s.openTick > source.Cursor && round.isCounting() {
		sketch.Randomize(s.stage.Sketch())
		s.stage.SetChecksums()
		round.masked.Add(s.stage)
	}
	s.discardTick()
	if last > source.Cursor {
		s.relay.advanceCursor(source, last)
	}
}

func (s *Session) discardTick() {
	s.stage.Clear()
	clear(s.warned)
	s.isTickOpen, s.lineIndex, s.round, s.classifier = false, 0, nil, nil
}

func (s *Session) handleGoodbye() {
	if s.isTickOpen {
		s.endTick(s.openTick)
	}
	s.source.HasSaidGoodbye, s.isByeDue = true, true
	if s.relay.options.CheckpointInterval > 0 {
		s.relay.writePeriodicCheckpoint()
	}
	s.relay.env.Wake()
}

// acknowledge sends the acknowledgements that are due, one per round, and reports whether there were any.
func (s *Session) acknowledge() (hasReplied bool) {
	if s.source == nil {
		return false
	}
	for last := s.relay.computeAcknowledgeable(s.source); s.acknowledged < last; hasReplied = true {
		reason, through := s.relay.explainUncounted(s.source, s.acknowledged+1)
		s.acknowledged = min(last, through)
		s.reply(tick.Ack{Tick: s.acknowledged, Counted: reason == "", Reason: reason})
	}
	if s.isByeDue && s.acknowledged >= s.source.Cursor {
		s.reply(tick.Bye{Counted: true})
		s.end()
		return true
	}
	return hasReplied
}

// refuse ends the session with a last line.
func (s *Session) refuse(mayRetry bool, format string, arguments ...any) {
	s.reply(tick.Refused{Cause: fmt.Sprintf(format, arguments...), Retry: mayRetry})
	s.end()
}

// end detaches the session from the relay. The source may come back and resend its open tick.
func (s *Session) end() {
	r, source := s.relay, s.source
	s.source, s.hasEnded = nil, true
	r.sessions = slices.DeleteFunc(r.sessions, func(other *Session) bool { return other == s })
	if source == nil {
		return
	}
	r.lastSourceAt = r.env.Now()
	source.session, source.DisconnectedAt = nil, r.lastSourceAt.Unix()
	if !source.HasSaidGoodbye && !slices.ContainsFunc(r.sessions, func(other *Session) bool { return other.source != nil }) {
		r.coveredFrom = 0
	}
}

// Close ends the session after its connection has closed.
func (s *Session) Close() {
	s.discardTick()
	s.relay.mutex.Lock()
	defer s.relay.mutex.Unlock()
	s.end()
}
