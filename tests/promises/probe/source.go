// Package probe holds the sources and readers of the promise check. They use only the event
// socket, the public HTTP API and the kalcount command, and write what they do to a record.
package probe

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	eventsPerTick     = 10
	reconnectInterval = 250 * time.Millisecond
	// maxReleasedBackwardStep is the step of the wall clock beyond which a source of v0.1.0 takes a new ID.
	maxReleasedBackwardStep = 60 * time.Second
)

// Relay identifies the relay that a source feeds.
type Relay struct {
	Index      int
	RelayCount int
	Socket     string
	// HasReleasedSource selects the rules for a source of v0.1.0: it asks for warnings, writes a tick only
	// once it is closed, and keeps its ID when the clock steps. Otherwise a source writes a tick's events
	// when the tick opens, so that a fault always finds an open tick.
	HasReleasedSource bool
	// EndsLastTick closes the last tick with `end`, so that the goodbye finds none open.
	EndsLastTick bool
	// GetClockOffset returns the error of the machine's wall clock in addition to any real step, unless it is nil.
	GetClockOffset func() time.Duration
}

// Source is one run of a daemon, written from docs/event-protocol.md. It handles events once a second,
// whether or not it reaches the relay.
type Source struct {
	relay        Relay
	binsPerRelay int
	writer       *record.Writer
	cancel       context.CancelFunc
	finished     chan struct{}

	isGoodbyeRequested atomic.Bool
	isReplayRequested  atomic.Bool

	// The remaining fields belong to the goroutine of runLoop.
	startTime     time.Time
	lastEventTime time.Time
	clockOffset   time.Duration
	// sessions holds the IDs that have not got their bye, oldest first. Only the first connects.
	sessions []*session
}

// StartSource starts a source that spreads its events over binsPerRelay bins.
func StartSource(relay Relay, binsPerRelay int, writer *record.Writer) *Source {
	ctx, cancel := context.WithCancel(context.Background())
	source := &Source{relay: relay, binsPerRelay: binsPerRelay, writer: writer, cancel: cancel, finished: make(chan struct{}), startTime: time.Now()}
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

// Replay makes the source reconnect and resend ticks as if their acknowledgments had been lost.
func (s *Source) Replay() { s.isReplayRequested.Store(true) }

func (s *Source) runLoop(ctx context.Context) {
	defer close(s.finished)
	ticker := time.NewTicker(reconnectInterval)
	defer ticker.Stop()
	s.handleEvents()
	s.sessions[0].connect()
	for len(s.sessions) > 0 {
		if latest := s.sessions[len(s.sessions)-1]; !latest.isClosing {
			s.handleEvents()
			s.sessions[len(s.sessions)-1].isClosing = s.isGoodbyeRequested.Load()
		}
		current := s.sessions[0]
		if s.isReplayRequested.Swap(false) {
			current.forgetAcknowledgments()
		}
		current.sendTicks()
		select {
		case <-ctx.Done():
			current.disconnect()
			return
		case <-ticker.C:
			current.connect()
		case message, isOpen := <-current.replies:
			if !isOpen {
				current.disconnect()
			} else if isFinished := current.handleReply(message); isFinished {
				current.disconnect()
				s.sessions = s.sessions[1:]
			}
		}
	}
}

// readClocks returns the true time, which follows the monotonic clock, and the wall clock's offset from it.
func (s *Source) readClocks() (time.Time, time.Duration) {
	now := time.Now()
	trueTime := s.startTime.Add(now.Sub(s.startTime)).Round(0)
	offset := now.Round(0).Sub(trueTime).Round(time.Second / 10)
	if s.relay.GetClockOffset != nil {
		offset += s.relay.GetClockOffset()
	}
	return trueTime, offset
}

// handleEvents follows the clock, and generates events in each true second.
func (s *Source) handleEvents() {
	now, offset := s.readClocks()
	step := offset - s.clockOffset
	needsNewID := step.Abs() >= time.Second
	if s.relay.HasReleasedSource {
		needsNewID = step < -maxReleasedBackwardStep
	}
	if needsNewID && len(s.sessions) > 0 {
		previous := s.sessions[len(s.sessions)-1]
		previous.openTick(now.Add(s.clockOffset).Unix())
		previous.isClosing = true
		for _, ended := range s.sessions {
			ended.stepTotal += step.Abs()
		}
	}
	s.clockOffset = offset
	if needsNewID || len(s.sessions) == 0 {
		s.sessions = append(s.sessions, newSession(s.relay, s.writer, rand.Text(), now.Add(offset)))
	}
	if now.Unix() == s.lastEventTime.Unix() {
		return
	}
	latest := s.sessions[len(s.sessions)-1]
	open := latest.openTick(now.Add(offset).Unix())
	entry := record.Tick{Source: latest.id, Time: now, Tick: open.number}
	if !s.lastEventTime.IsZero() {
		entry.Interval = now.Sub(s.lastEventTime)
	}
	s.lastEventTime = now
	open.lines = append(open.lines, generateEvents(s.relay, s.binsPerRelay, entry, s.writer)...)
}

// generateEvents returns the lines of the events of one second, and records them as entry.
func generateEvents(relay Relay, binsPerRelay int, entry record.Tick, writer *record.Writer) (lines []byte) {
	entry.Relay, entry.Bin = record.FormatRelayName(relay.Index), int(entry.Time.Unix())%binsPerRelay*relay.RelayCount+relay.Index
	for range eventsPerTick {
		// Random values keep a lost event from cancelling a repeated one.
		value := record.Unit * (1 + mathrand.Int64N(1<<20))
		entry.Sum += value
		lines = record.AppendEvent(lines, record.TickStatistic, entry.Bin, value)
	}
	writer.Append(record.Record{Ticks: []record.Tick{entry}})
	return lines
}
