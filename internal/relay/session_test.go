package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/stream"
)

// formatStream returns the stream of a daemon from second -1 to second 60, with events as the lines of second 0.
func (f *fixture) formatStream(events string) string {
	var writer stream.Writer
	data := writer.AppendStart(nil, stream.Run{Source: formatSource(0), ID: strings.Repeat("a", stream.RunIDLength)}, f.buildStamp(-1))
	for second := range int64(61) {
		if data = writer.AppendHeartbeat(data, f.buildStamp(second)); second == 0 {
			data = append(data, events...)
			writer.AddEvents([]byte(events))
		}
	}
	return string(data)
}

// buildStamp returns what the machine's clocks show at a second, if they have had no fault.
func (f *fixture) buildStamp(second int64) stream.Stamp {
	date := time.Unix(startSecond+second, 0)
	return stream.Stamp{TimeMilliseconds: date.UnixMilli(), Boot: f.getBootID(), UptimeMilliseconds: (f.uptime + date.Sub(f.now)).Milliseconds()}
}

func padEvent(length int) string {
	return streamEvent[:1] + strings.Repeat(" ", length+1-len(streamEvent)) + streamEvent[1:]
}

func TestSessionHandlesSplitAndLongLines(t *testing.T) {
	longest := padEvent(event.MaxLineBytes)
	events := streamEvent + longest + strings.Replace(longest, "\n", "\r\n", 1) +
		padEvent(event.MaxLineBytes+1) + strings.Repeat("[", 3*event.MaxLineBytes) + streamEvent + streamEvent
	for _, chunkSize := range []int{7, 4096, event.MaxLineBytes + 1, 1 << 20} {
		f := newDescribedFixture(t, oneSource)
		f.advanceTo(60)
		session := f.connectSource("")
		text := f.formatStream(events)
		if remainder := sendChunks(session, text, chunkSize); remainder > event.MaxLineBytes+1 {
			t.Errorf("chunkSize %d: Consume left %d bytes", chunkSize, remainder)
		}
		var rejectedLines []int64
		for _, reply := range (&client{machine: f.machine, session: session}).readReplies() {
			switch reply := reply.(type) {
			case stream.EventError:
				rejectedLines = append(rejectedLines, reply.Line)
			case stream.Received:
				if text = text[reply:]; !strings.HasPrefix(text, `["heartbeat"`) {
					t.Fatalf("chunkSize %d: a receipt leaves %.40q, expected a heartbeat", chunkSize, text)
				}
			}
		}
		if !slices.Equal(rejectedLines, []int64{3, 4}) || strings.Count(text, "\n") != 1 {
			t.Errorf("chunkSize %d: the lines %v are rejected and %q is not received, expected 3, 4 and one line", chunkSize, rejectedLines, text)
		}
		f.requireCounts(4)
		if rejectedCount := f.readReport(0).GetCounters()[1]; rejectedCount != 2 {
			t.Errorf("chunkSize %d: rejected_events is %d, expected 2", chunkSize, rejectedCount)
		}
	}
}

func TestSessionAnswersInvalidInput(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(1)
	requireOutput(t, f.connectSource(formatLine(stream.Hello{Version: 3})), `version 3 is not supported`, true)
	requireOutput(t, f.connectSource(batchHello+batchHello), "not a JSON object", false)
	requireOutput(t, f.connectSource(strings.Replace(f.formatStream(streamEvent), "exit_stream", "exit_strean", 1)), "CRC", false)
}

func TestSessionWarnsOncePerFrameAndOnlyOnRequest(t *testing.T) {
	const incompleteEvent = `{"type":"guard_connection","Client":"192.0.2.7"}`
	for isRequested, expectedCount := range map[bool]int{false: 0, true: 2} {
		f := newDescribedFixture(t, oneSource)
		d := f.startDaemon((*daemon).disconnect)
		for _, second := range []float64{0.6, 0.7, 1.6, 1.7} {
			f.advanceTo(second)
			d.log = d.writer.AppendEvent(d.log, []byte(incompleteEvent))
		}
		output := readOutput(f.connectSource(formatLine(stream.Hello{Version: stream.Version, Warnings: isRequested}) + string(d.log)))
		const warning = `"line":1,"cause":"guard_connection event: field \"client\"`
		if strings.Count(output, `["warning"`) != expectedCount || strings.Count(output, warning) != expectedCount {
			t.Errorf("output is %q, expected %d warnings for line 1", output, expectedCount)
		}
	}
}

const sessionLimit = 128

func TestIdleConnectionsDoNotLockOutSources(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(1)
	var sessions []*relay.Session
	for range sessionLimit {
		sessions = append(sessions, f.connectSource(""))
	}
	for index, idle := range sessions {
		requireOutput(t, idle, "", false)
		sessions[index] = f.connectSource(batchHello)
		requireOutput(t, sessions[index], "welcome", false)
		requireOutput(t, idle, "limit of 128", true)
	}
	requireOutput(t, f.connectSource(batchHello), "limit of 128", true)
	f.advanceTo(7)
	requireOutput(t, f.connectSource(batchHello), "welcome", false)
	requireOutput(t, sessions[0], "limit of 128", true)
}

func TestUndeclaredDaemonWithoutAFreeConnectionCostsItsRound(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(20)
	for range sessionLimit {
		f.connectSource(batchHello)
	}
	d := f.startDaemon(omitRunFile)
	f.advanceBy(timeStep)
	d.kill()
	if d.receivedSize > 0 {
		t.Errorf("replies are %+v, expected no receipt", d.replies)
	}
	f.requireCause(21, "without a run file")
	f.requireCounts(noReport)
}

// FuzzSessionConsume inserts text into a stream. The round must have its exact count or no report, however reads split the input.
func FuzzSessionConsume(f *testing.F) {
	f.Add("", uint16(0), uint8(1))
	f.Add(streamEvent, uint16(400), uint8(5))
	f.Add("[\"heartbeat\",{\n"+commitLine, uint16(0), uint8(200))
	base := newDescribedFixture(f, oneSource)
	f.Fuzz(func(t *testing.T, inserted string, offset uint16, chunkSize uint8) {
		var counters [2][]uint64
		for index, size := range []int{1 << 20, int(chunkSize)} {
			honest := base.cloneFixture(t)
			honest.advanceBy(70 * time.Second)
			honest.advanceTo(62)
			text := honest.formatStream(streamEvent + streamEvent)
			position := int(offset) % len(text)
			session := honest.connectSource("")
			sendChunks(session, text[:position]+inserted+text[position:], size)
			session.Close()
			honest.advanceTo(65)
			if plain := honest.readReport(0); plain.IsAllocated() {
				counters[index] = plain.GetCounters()
			}
		}
		isExact := counters[0] != nil && counters[0][0] == 2
		if !slices.Equal(counters[0], counters[1]) || !isExact && (counters[0] != nil || inserted == "") {
			t.Fatalf("one read gives the counters %v, and reads of %d bytes %v, expected 2 streams or no report", counters[0], chunkSize, counters[1])
		}
	})
}

func TestEndReceiptFollowsTheLastAck(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.advanceTo(60)
	session := f.connectSource(formatLine(stream.Hello{Version: stream.Version, EndReceipt: true}) + f.formatStream(streamEvent))
	session.EndInput()
	endLine := formatLine(stream.EndOfInput)
	if strings.Contains(readOutput(session), endLine) {
		t.Fatal("the end receipt precedes the acknowledgments that wait for the keepers")
	}
	f.advanceTo(62)
	if output := readOutput(session); !strings.Contains(output, `["ack"`) || !strings.HasSuffix(output, endLine) {
		t.Errorf("output is %q, expected an ack and then %q", output, endLine)
	}
}
