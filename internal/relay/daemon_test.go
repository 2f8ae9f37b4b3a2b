package relay_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/stream"
)

const streamEvent = `{"type":"exit_stream"}` + "\n"

// formatSource returns the NAME@KEY of the declared source with the given index.
func formatSource(index int) string {
	key := nodetest.GetRelayKey(0).Public()
	return stream.FormatSource(fmt.Sprint("daemon-", index+1), stream.FormatKey(key[:]))
}

func declareSources(count int) (declaration relay.Declaration) {
	for index := range count {
		declaration.Sources = append(declaration.Sources, formatSource(index))
	}
	return declaration
}

// client is a program's connection to the relay of its machine.
type client struct {
	machine *machine
	// session belongs to relay, which may have stopped since.
	session  *relay.Session
	relay    *relay.Relay
	hasEnded bool
	replies  []stream.Message
}

// connect reports whether it has opened a new session.
func (c *client) connect() bool {
	if c.session != nil && c.relay == c.machine.relay {
		return false
	}
	c.relay = c.machine.relay
	c.session = c.relay.OpenSession(func() {})
	return true
}

// readReplies returns the new replies, and forgets a session that the relay has closed.
func (c *client) readReplies() []stream.Message {
	output, isClosing := c.session.TakeOutput(nil)
	earlierCount := len(c.replies)
	for line := range bytes.Lines(output) {
		reply, err := stream.Parse(line)
		assert.RequireNoError(c.machine.fixture.t, err)
		c.replies = append(c.replies, reply)
	}
	if isClosing {
		c.closeSession()
	}
	return c.replies[earlierCount:]
}

func (c *client) closeSession() {
	if c.session != nil {
		c.session.Close()
		c.session = nil
	}
}

func (c *client) kill() {
	c.hasEnded = true
	c.closeSession()
}

// findReply returns the latest of replies that has a type, or the zero value.
func findReply[Reply stream.Message](replies []stream.Message) (found Reply) {
	for _, message := range replies {
		if reply, isSelected := message.(Reply); isSelected {
			found = reply
		}
	}
	return found
}

// daemon is a producer that handles eventCount events in the middle of each true second.
type daemon struct {
	client
	run        stream.Run
	writer     stream.Writer
	eventCount int
	// log is all that the daemon has written. The relay has received it up to receivedSize, and its session has read it up to sentSize.
	log                    []byte
	receivedSize, sentSize int
	// editStamp, unless it is nil, changes what the daemon observes.
	editStamp              func(*stream.Stamp)
	stopTimeout, retention time.Duration
	// isDisconnected is set for a daemon that cannot reach the socket, and lacksRunFile for one that cannot reach its run file.
	isDisconnected, lacksRunFile bool
	isStalled, isStopping        bool
}

// startDaemon starts a run of the first source, after it has passed the daemon to each of configure.
func (m *machine) startDaemon(configure ...func(*daemon)) *daemon {
	d := &daemon{client: client{machine: m}, run: stream.Run{Source: formatSource(0)}, eventCount: 1}
	for _, apply := range configure {
		apply(d)
	}
	d.beginRun(m.runFiles[d.run.Source])
	m.daemons = append(m.daemons, d)
	return d
}

func useSecondSource(d *daemon) { d.run.Source = formatSource(1) }

func omitRunFile(d *daemon) {
	d.run.Source = ""
	d.lacksRunFile = true
}

func usePlainPipe(d *daemon) {
	d.editStamp = func(stamp *stream.Stamp) { stamp.IsUndated = len(d.log) > 0 }
}

func (d *daemon) beginRun(previous string) {
	d.machine.fixture.runCount++
	d.run.ID = fmt.Sprintf("%016x", d.machine.fixture.runCount)
	d.run.Previous = previous
	if !d.lacksRunFile {
		d.machine.runFiles[d.run.Source] = d.run.ID
	}
	d.log = d.writer.AppendStart(d.log, d.run, d.readStamp())
}

func (d *daemon) readStamp() stream.Stamp {
	m := d.machine
	stamp := stream.Stamp{TimeMilliseconds: m.readClock().UnixMilli(), Boot: m.getBootID(), UptimeMilliseconds: m.uptime.Milliseconds()}
	stamp.IsLast = d.isStopping
	if d.editStamp != nil {
		d.editStamp(&stamp)
	}
	return stamp
}

func (d *daemon) writeHeartbeat() {
	if !d.lacksRunFile && d.machine.runFiles[d.run.Source] != d.run.ID {
		d.beginRun("")
	} else {
		d.log = d.writer.AppendHeartbeat(d.log, d.readStamp())
	}
}

// stop writes the last heartbeat, and keeps connecting until the relay has acknowledged it.
func (d *daemon) stop() {
	if !d.isStopping {
		d.isStopping = true
		d.writeHeartbeat()
	}
	d.advance()
}

func (d *daemon) disconnect() {
	d.isDisconnected = true
	d.closeSession()
}

// resendLog does what a follower does after its restart.
func (d *daemon) resendLog() {
	d.closeSession()
	d.receivedSize = 0
	d.hasEnded = false
}

func (d *daemon) advance() {
	if d.hasEnded || d.isStalled {
		return
	}
	if !d.isStopping {
		if d.writer.IsHeartbeatDue(d.readStamp().TimeMilliseconds) {
			d.writeHeartbeat()
		}
		for index := 0; index < d.eventCount && d.machine.fixture.now.Nanosecond() == int(time.Second/2); index++ {
			d.log = d.writer.AppendEvent(d.log, []byte(streamEvent))
		}
	}
	if d.isDisconnected || d.machine.relay == nil {
		return
	}
	if d.connect() {
		d.session.Consume(stream.Append(nil, stream.Hello{
			Version: stream.Version, StopTimeoutMilliseconds: d.stopTimeout.Milliseconds(),
			RetentionMilliseconds: d.retention.Milliseconds(),
		}))
		d.sentSize = d.receivedSize
	}
	d.sentSize += d.session.Consume(d.log[d.sentSize:])
	latest := d.writer.GetLatestHeartbeat()
	for _, reply := range d.readReplies() {
		switch reply := reply.(type) {
		case stream.Received:
			d.receivedSize += int(reply)
		case stream.Ack:
			if d.isStopping && reply.Run == latest.Run && reply.Sequence == latest.Sequence {
				d.kill()
			}
		}
	}
}

// requireAck compares the latest ack of a daemon that has started in second -10 with that of the frame that ends at a second.
func (d *daemon) requireAck(second int64, isCounted bool) {
	d.machine.fixture.t.Helper()
	if ack := findReply[stream.Ack](d.replies); ack.Sequence != second+10 || ack.Counted != isCounted {
		d.machine.fixture.t.Fatalf("the latest ack is %+v, expected sequence %d and counted %t", ack, second+10, isCounted)
	}
}

// connectSource opens a session and sends text.
func (m *machine) connectSource(text string) *relay.Session {
	session := m.relay.OpenSession(func() {})
	sendChunks(session, text, len(text))
	return session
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

func requireOutput(t testing.TB, session *relay.Session, expected string, isExpectedClosing bool) {
	t.Helper()
	if output, isClosing := session.TakeOutput(nil); !bytes.Contains(output, []byte(expected)) || isClosing != isExpectedClosing {
		t.Fatalf("output is %.500q and isClosing is %t, expected %q and %t", output, isClosing, expected, isExpectedClosing)
	}
}

func formatLine(message stream.Message) string { return string(stream.Append(nil, message)) }
