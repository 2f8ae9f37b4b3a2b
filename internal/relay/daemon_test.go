package relay_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

const streamEvent = `{"type":"exit_stream"}` + "\n"

var goodbye = formatLine(tick.Goodbye{})

// daemon is a source of event protocol 1 that handles one event in the middle of each true second. It stays in its open
// tick after a backward clock step, and declares the ticks that a forward step skips empty.
type daemon struct {
	machine *machine
	// hello has the latest acknowledged tick.
	hello       tick.Hello
	open, next  int64
	eventCounts map[int64]int
	session     *relay.Session
	// isDisconnected is set for a daemon that runs with a wrong socket path.
	isDisconnected, isStopping, hasEnded bool
	goodbye                              tick.Goodbye
	replies                              []tick.Message
}

func (m *machine) startDaemon() *daemon {
	start := m.readClock().Unix()
	hello := tick.Hello{Version: tick.Version, Source: fmt.Sprintf("%p-%d", m, len(m.daemons)), Start: start, Acknowledged: start - 1}
	if m.hasTimedDaemons {
		hello.StartMilliseconds = m.readClock().UnixMilli()
	}
	d := &daemon{machine: m, hello: hello, open: start, eventCounts: map[int64]int{}}
	m.daemons = append(m.daemons, d)
	return d
}

// useTimedDaemons makes the machine's daemons state their start, as those that report clock steps do.
func (m *machine) useTimedDaemons() {
	m.hasTimedDaemons = true
	for _, d := range m.daemons {
		d.hello.StartMilliseconds = d.hello.Start * 1000
	}
}

// stop says goodbye, and keeps connecting until the relay has answered.
func (d *daemon) stop() {
	d.isStopping = true
	d.advance()
}

func (d *daemon) kill() {
	d.hasEnded = true
	d.disconnect()
}

func (d *daemon) disconnect() {
	if d.isDisconnected = true; d.session != nil {
		d.session.Close()
		d.session = nil
	}
}

func (d *daemon) advance() {
	if d.hasEnded {
		return
	}
	if !d.isStopping {
		d.open = max(d.open, d.machine.readClock().Unix())
		if d.machine.fixture.now.Nanosecond() == int(time.Second/2) {
			d.eventCounts[d.open]++
		}
	}
	if d.session == nil && d.machine.relay != nil && !d.isDisconnected {
		d.session, d.next = d.machine.connectSource(formatLine(d.hello)), d.hello.Acknowledged+1
	}
	if d.session == nil {
		return
	}
	for d.next < d.open || d.next == d.open && d.isStopping {
		text, ending := formatLine(tick.Begin(d.next))+strings.Repeat(streamEvent, d.eventCounts[d.next]), formatLine(d.goodbye)
		if d.next++; d.next <= d.open {
			for d.next < d.open && d.eventCounts[d.next] == 0 {
				d.next++
			}
			ending = formatLine(tick.End(d.next - 1))
		}
		d.session.Consume([]byte(text + ending))
	}
	d.readReplies()
}

func (d *daemon) readReplies() {
	output, isClosing := d.session.TakeOutput(nil)
	for line := range bytes.Lines(output) {
		reply, err := tick.Parse(line)
		assert.RequireNoError(d.machine.fixture.t, err)
		d.replies = append(d.replies, reply)
		if ack, isAck := reply.(tick.Ack); isAck {
			d.hello.Acknowledged = ack.Tick
		}
		if _, isBye := reply.(tick.Bye); isBye {
			d.hasEnded = true
		}
	}
	if isClosing {
		d.session = nil
	}
}

// findReply returns the daemon's latest reply of a type, or the zero value.
func findReply[Reply tick.Message](d *daemon) (found Reply) {
	for _, message := range d.replies {
		if reply, isSelected := message.(Reply); isSelected {
			found = reply
		}
	}
	return found
}

// connectSource opens a session and sends text.
func (m *machine) connectSource(text string) *relay.Session {
	session := m.relay.OpenSession(func() {})
	sendChunks(session, text, len(text))
	return session
}

// sendBatch runs a source that sends eventCount events in the current tick and says goodbye.
func (m *machine) sendBatch(eventCount int) *daemon {
	d := m.startDaemon()
	d.hello.Batch, d.eventCounts[d.open] = true, eventCount
	d.stop()
	m.fixture.advanceBy(timeStep)
	m.fixture.advanceBy(timeStep)
	return d
}

// sendChunks passes text to session as a reader with reads of chunkSize bytes would.
func sendChunks(session *relay.Session, text string, chunkSize int) (maxRemainder int) {
	var buffer []byte
	for chunk := range slices.Chunk([]byte(text), max(chunkSize, 1)) {
		buffer = append(buffer, chunk...)
		buffer = buffer[session.Consume(buffer):]
		maxRemainder = max(maxRemainder, len(buffer))
	}
	return maxRemainder
}

func readOutput(session *relay.Session) string {
	output, _ := session.TakeOutput(nil)
	return string(output)
}

func requireOutput(t *testing.T, session *relay.Session, expected string, isExpectedClosing bool) {
	t.Helper()
	if output, isClosing := session.TakeOutput(nil); !bytes.Contains(output, []byte(expected)) || isClosing != isExpectedClosing {
		t.Fatalf("output is %.500q and isClosing is %t, expected %q and %t", output, isClosing, expected, isExpectedClosing)
	}
}

func formatLine(message tick.Message) string { return string(tick.Append(nil, message)) }

// formatHello and formatTicks take ticks relative to startTick. Every source starts at -10.
func formatHello(source string, acknowledged int64) string {
	return formatLine(tick.Hello{Version: tick.Version, Source: source, Start: startTick - 10, Acknowledged: startTick + acknowledged})
}

func formatTicks(first, last int64, streamCount int) string {
	return formatLine(tick.Begin(startTick+first)) + strings.Repeat(streamEvent, streamCount) + formatLine(tick.End(startTick+last))
}

// prologue takes source "a" to the start of the first round.
var prologue = formatHello("a", -11) + formatTicks(-10, -1, 0)
