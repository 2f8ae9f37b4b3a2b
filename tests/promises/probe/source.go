// Package probe holds the sources and readers of the promise check. They use only the event
// socket, the public HTTP API and the kalcount command, and write what they do to a record.
package probe

import (
	"bytes"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/tests/harness/producer"
	"github.com/kalvane/kalcount/tests/promises/record"
)

const stepInterval = 250 * time.Millisecond

// Relay identifies the relay that a source feeds.
type Relay struct {
	Index      int
	RelayCount int
	Socket     string
	// SourceName is one that the relay's configuration declares.
	SourceName string
	// GetClockOffset returns the error of the machine's wall clock in addition to any real step, unless it is nil.
	GetClockOffset func() time.Duration
	// Boot is that of the relay's machine.
	Boot producer.Boot
	// HasBreakdowns adds the fields of record.Event to the events, and IsLying inflates their pooled values.
	HasBreakdowns, IsLying bool
	// BatchDirectory holds the files of batches, which then take every record.BatchForm in turn, unless it is empty.
	BatchDirectory string
}

// Corruption is a change to one frame between its producer and its relay.
type Corruption string

// The values of Corruption. Each makes the frame differ from the events that the daemon handled.
const (
	MissingFrame  Corruption = "missing_frame"
	TornFrame     Corruption = "torn_frame"
	RepeatedEvent Corruption = "repeated_event"
	AlteredEvent  Corruption = "altered_event"
)

// carrier takes a stream to the relay.
type carrier interface {
	write(data []byte)
	// replay interrupts the transfer, and repeats frames that the relay has received.
	replay()
	// finish reports whether the relay has received the whole stream within timeout.
	finish(timeout time.Duration) bool
	abort()
}

// Source is one process of a daemon that produces its own stream. It handles events once a second,
// whether or not it reaches the relay.
type Source struct {
	relay        Relay
	binsPerRelay int
	writer       *record.Writer
	id           string
	carrier      carrier
	startTime    time.Time

	mutex         sync.Mutex
	stream        *producer.Stream
	hasEnded      bool
	lastEventTime time.Time
	// frameStart is the true time just after the latest heartbeat.
	frameStart time.Time
	// nextCorruption applies to the next frame with events. isDroppingFrame lasts until that frame's heartbeat.
	nextCorruption  Corruption
	isDroppingFrame bool
}

// StartSource starts a daemon that sends to the relay's socket, and spreads its events over binsPerRelay bins.
func StartSource(relay Relay, binsPerRelay int, writer *record.Writer) *Source {
	id := rand.Text()
	return startSource(relay, binsPerRelay, writer, id, startSession(relay, writer, id))
}

func startSource(relay Relay, binsPerRelay int, writer *record.Writer, id string, output carrier) *Source {
	s := &Source{relay: relay, binsPerRelay: binsPerRelay, writer: writer, id: id, carrier: output, startTime: time.Now()}
	_, wallTime := s.readClocks()
	s.stream = producer.StartInBoot(relay.Boot, producer.GetRunFile(relay.Socket, relay.SourceName), wallTime, s.writeStream)
	if s.stream.Source != "" {
		writer.Append(record.Record{RecordedSources: []string{id}})
	}
	s.runStep(s.handleEvents)
	go func() {
		for time.Sleep(stepInterval); s.runStep(s.handleEvents); {
			time.Sleep(stepInterval - time.Since(s.startTime)%stepInterval)
		}
	}()
	go func() {
		for s.runStep(s.openSecond) {
			time.Sleep(time.Second - time.Duration(time.Now().Nanosecond()))
		}
	}()
	return s
}

// runStep calls step with exclusive access and the result of readClocks. It returns false instead if the source has ended.
func (s *Source) runStep(step func(trueTime, wallTime time.Time)) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasEnded {
		return false
	}
	step(s.readClocks())
	return true
}

// Crash ends the source without a last heartbeat.
func (s *Source) Crash() {
	s.runStep(func(trueTime, _ time.Time) { s.endRun(trueTime) })
	s.carrier.abort()
}

// Stop ends the run cleanly, and reports whether the relay has received it within timeout. If not, the source crashes.
func (s *Source) Stop(timeout time.Duration) bool {
	defer s.carrier.abort()
	s.runStep(func(trueTime, wallTime time.Time) {
		s.stream.WriteLastHeartbeat(wallTime)
		s.endRun(trueTime)
	})
	return s.carrier.finish(timeout)
}

func (s *Source) endRun(trueTime time.Time) {
	s.hasEnded = true
	s.writer.Append(record.Record{SourceEnds: []record.SourceEnd{{Source: s.id, Time: trueTime}}})
}

// Replay interrupts the transfer, and repeats frames that the relay has received.
func (s *Source) Replay() { s.carrier.replay() }

// CorruptFrame applies corruption to the next frame that has events.
func (s *Source) CorruptFrame(corruption Corruption) {
	s.runStep(func(_, _ time.Time) { s.nextCorruption = corruption })
	s.expectErrors()
}

// expectErrors lets the relay answer with `error`, as it must to a frame whose checksum is wrong.
func (s *Source) expectErrors() {
	if connected, isSession := s.carrier.(*session); isSession {
		connected.update(func() { connected.isCorrupt = true })
	}
}

// SaveSnapshot returns a function that reverts the producer's memory to its present state. The clocks are not reverted.
func (s *Source) SaveSnapshot() (revert func()) {
	// The snapshot has the checksum of a part of a frame.
	s.expectErrors()
	var snapshot producer.Stream
	s.runStep(func(_, _ time.Time) { snapshot = *s.stream })
	return func() { s.runStep(func(_, _ time.Time) { *s.stream = snapshot }) }
}

// writeStream gets either one heartbeat, or all event lines of a second.
func (s *Source) writeStream(data []byte) {
	if data[0] != '{' {
		s.frameStart, _ = s.readClocks()
		if !s.isDroppingFrame {
			s.carrier.write(data)
		}
		s.isDroppingFrame = false
		return
	}
	switch s.nextCorruption {
	case MissingFrame:
		s.isDroppingFrame = true
		data = nil
	case TornFrame:
		data = data[:1+mathrand.IntN(len(data)-1)]
	case RepeatedEvent:
		data = slices.Concat(data[:bytes.IndexByte(data, '\n')+1], data)
	case AlteredEvent:
		data = bytes.Replace(data, []byte(`"value":`), []byte(`"value":1`), 1)
	}
	s.nextCorruption = ""
	s.carrier.write(data)
}

// readClocks returns the true time, which follows the monotonic clock, and the time of the machine's wall clock.
func (s *Source) readClocks() (trueTime, wallTime time.Time) {
	now := time.Now()
	realStep := (now.Round(0).Sub(s.startTime.Round(0)) - now.Sub(s.startTime)).Round(time.Second / 10)
	wallTime = now.Round(0)
	if s.relay.GetClockOffset != nil {
		wallTime = wallTime.Add(s.relay.GetClockOffset())
	}
	return now.Round(0).Add(-realStep), wallTime
}

// openSecond writes no heartbeat after the events of a true second, so that their frame lasts until its end.
func (s *Source) openSecond(trueTime, wallTime time.Time) {
	if trueTime.Unix() != s.lastEventTime.Unix() {
		s.stream.WriteDueHeartbeat(wallTime)
	}
}

// handleEvents generates events once in each true second.
func (s *Source) handleEvents(trueTime, wallTime time.Time) {
	if trueTime.Unix() == s.lastEventTime.Unix() {
		return
	}
	s.openSecond(trueTime, wallTime)
	s.lastEventTime = trueTime
	entry := record.Tick{Source: s.id, Time: trueTime, FrameStart: s.frameStart, Tick: wallTime.Unix()}
	_, entry.IsForwarded = s.carrier.(*followedLog)
	lines := generateEvents(s.relay, s.binsPerRelay, &entry)
	s.writer.Append(record.Record{Ticks: []record.Tick{entry}})
	s.stream.WriteEvents(lines)
}
