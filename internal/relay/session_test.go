package relay_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestRelayAccountsForEveryTick(t *testing.T) {
	secondRound, openTick := formatTicks(60, 119, 2), formatLine(tick.Begin(startTick))+streamEvent
	for name, test := range map[string]struct {
		connections []string
		expected    [2]int64
	}{
		"round boundaries": {[]string{formatHello("a", -11) + formatTicks(-10, -2, 0) + formatTicks(-1, -1, 1) + formatTicks(0, 58, 2) +
			formatTicks(59, 59, 4) + formatTicks(60, 119, 8) + formatTicks(120, 120, 16)}, [2]int64{6, 8}},
		"tick that ends in the next round": {[]string{prologue + formatTicks(0, 119, 1)}, [2]int64{1, 0}},
		"replay in one connection":         {[]string{prologue + strings.Repeat(formatTicks(0, 59, 1), 3) + secondRound}, [2]int64{1, 2}},
		"replay in the next connection":    {[]string{prologue + formatTicks(0, 59, 1), prologue + formatTicks(0, 59, 1) + secondRound}, [2]int64{1, 2}},
		"open tick sent again":             {[]string{prologue + openTick, prologue + formatTicks(0, 59, 1) + secondRound}, [2]int64{1, 2}},
		"two sources":                      {[]string{prologue + formatTicks(0, 119, 1), formatHello("b", -11) + formatTicks(-10, 59, 0) + secondRound}, [2]int64{1, 2}},
		"goodbye in an open tick":          {[]string{prologue + formatTicks(0, 59, 1) + formatLine(tick.Begin(startTick+60)) + streamEvent + goodbye}, [2]int64{1, 1}},
		"gap before the round":             {[]string{formatHello("a", -11) + formatTicks(0, 59, 1) + secondRound}, [2]int64{1, 2}},
		"gap of the last tick":             {[]string{prologue + formatTicks(0, 58, 1) + secondRound}, [2]int64{noReport, 2}},
		"gap of the first tick":            {[]string{prologue + formatTicks(0, 59, 1) + formatTicks(61, 119, 2)}, [2]int64{1, noReport}},
		"discarded ticks":                  {[]string{prologue, formatHello("a", 0) + formatTicks(1, 59, 1) + secondRound}, [2]int64{noReport, 2}},
		"killed source":                    {[]string{prologue + formatTicks(0, 58, 1)}, [2]int64{noReport, noReport}},
		"no source":                        {nil, [2]int64{noReport, noReport}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, relay.BatchMode)
			f.isCutOff = true
			f.advanceTo(120)
			f.isCutOff = false
			for _, text := range test.connections {
				f.connectSource(text).Close()
			}
			f.requireCounts(test.expected[:]...)
		})
	}
}

func padEvent(length int) string {
	return streamEvent[:1] + strings.Repeat(" ", length+1-len(streamEvent)) + streamEvent[1:]
}

func TestSessionHandlesSplitAndLongLines(t *testing.T) {
	longest := padEvent(event.MaxLineBytes)
	text := prologue + formatLine(tick.Begin(startTick)) + streamEvent + longest + strings.Replace(longest, "\n", "\r\n", 1) +
		padEvent(event.MaxLineBytes+1) + strings.Repeat("x", 3*event.MaxLineBytes) + streamEvent + streamEvent + goodbye
	for _, chunkSize := range []int{7, 4096, event.MaxLineBytes + 1, len(text)} {
		f := newDescribedFixture(t, relay.BatchMode)
		f.sendBatch(0)
		f.advanceTo(0)
		session := f.connectSource("")
		if remainder := sendChunks(session, text, chunkSize); remainder > event.MaxLineBytes+1 {
			t.Errorf("chunkSize %d: Consume left %d bytes", chunkSize, remainder)
		}
		var expected string
		for _, lineIndex := range []int{3, 4} {
			expected += formatLine(tick.EventError{Tick: startTick, Line: lineIndex, Cause: event.ErrLineTooLong.Error()})
		}
		requireOutput(t, session, expected+formatLine(tick.Ack{Tick: startTick, Counted: true, Requirement: tick.Optional})+formatLine(tick.Bye{Counted: true}), false)
		f.requireCounts(4, 0)
		if rejectedCount := f.readReport(0).Counters()[1]; rejectedCount != 2 {
			t.Errorf("chunkSize %d: rejected_events is %d, expected 2", chunkSize, rejectedCount)
		}
	}
}

func TestSessionRefusesLinesOutOfSequence(t *testing.T) {
	begin := formatLine(tick.Begin(startTick))
	for text, cause := range map[string]string{
		begin:                                           "out of sequence",
		prologue + prologue:                             "out of sequence",
		prologue + begin + begin:                        "out of sequence",
		prologue + streamEvent:                          "expected a control line",
		prologue + formatTicks(1, 0, 0):                 "out of sequence",
		strings.Repeat("[", 2*event.MaxLineBytes):       "expected a control line",
		formatLine(tick.Hello{Version: 2, Source: "a"}): "version 2",
	} {
		requireOutput(t, newDescribedFixture(t, relay.BatchMode).connectSource(text), cause, true)
	}
}

func TestSessionReportsUncountedTicks(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.advanceTo(-1)
	session := f.connectSource(prologue)
	requireOutput(t, session, `"counted":false,"reason":"the next round is`, false)
	f.advanceTo(0)
	sendChunks(session, formatTicks(0, 0, 1), 1)
	requireOutput(t, session, `"counted":true`, false)
	sendChunks(session, formatTicks(2, 2, 1), 1)
	requireOutput(t, session, "are lost", false)
}

func TestIdleConnectionsDoNotLockOutSources(t *testing.T) {
	const sessionLimit = 64
	f := newDescribedFixture(t, relay.BatchMode)
	var sessions []*relay.Session
	for range sessionLimit {
		sessions = append(sessions, f.connectSource(""))
	}
	for index, idle := range sessions {
		requireOutput(t, idle, "", false)
		sessions[index] = f.connectSource(formatHello(strconv.Itoa(index), -11))
		requireOutput(t, sessions[index], "welcome", false)
		requireOutput(t, idle, "limit of 64", true)
	}
	requireOutput(t, f.connectSource(prologue), "limit of 64", true)
	f.advanceTo(-4)
	sendChunks(sessions[0], formatTicks(-10, -5, 0), 1)
	requireOutput(t, f.connectSource(prologue), "welcome", false)
	requireOutput(t, sessions[0], "ack", false)
	requireOutput(t, sessions[1], "limit of 64", true)
}

func TestRelayWaitsForSourceThatStartsInLastTick(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.sendBatch(0)
	f.advanceTo(59.9)
	d := f.startDaemon()
	d.isDisconnected, d.eventCounts[d.open] = true, 3
	f.advanceTo(60.3)
	d.isDisconnected = false
	d.stop()
	f.requireCounts(3, 0)
}

func TestSourceThatStartsAfterRoundAndDisconnectsDoesNotCostIt(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.sendBatch(0)
	f.advanceTo(60.1)
	d := f.startDaemon()
	f.advanceTo(60.3)
	d.kill()
	f.requireCounts(0, noReport)
}

func TestTicksOfSealedRoundAreNotCounted(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.sendBatch(0)
	f.advanceTo(65)
	requireOutput(t, f.connectSource(prologue+formatTicks(0, 59, 1)+goodbye), "was sealed before the tick arrived", false)
	f.stepClock(-30 * time.Second)
	requireOutput(t, f.connectSource(formatHello("b", -11)), `"counting":false`, false)
	f.requireCounts(0)
}

// FuzzSessionConsume requires that the counts and the replies do not depend on how reads split the input.
func FuzzSessionConsume(f *testing.F) {
	f.Add(formatTicks(0, 59, 2)+formatTicks(0, 59, 1)+goodbye, uint8(1))
	f.Add(formatLine(tick.Begin(startTick))+"{\"type\":\"guard_connection\",\"client\":\"192.0.2.1\"}\r\n\n{\n"+goodbye, uint8(5))
	f.Add(formatTicks(5, 200, 1)+prologue, uint8(200))
	base := newDescribedFixture(f, relay.BatchMode)
	f.Fuzz(func(t *testing.T, text string, chunkSize uint8) {
		var outputs [2]string
		var counters [2][]uint64
		for index, size := range []int{len(text), int(chunkSize)} {
			honest := base.cloneFixture(t)
			session := honest.connectSource(prologue)
			honest.advanceBy(timeStep)
			honest.advanceBy(69 * time.Second)
			sendChunks(session, text, size)
			outputs[index] = readOutput(session)
			session.Close()
			honest.advanceTo(65)
			if plain := honest.readReport(0); plain.IsAllocated() {
				counters[index] = plain.Counters()
			}
		}
		if len(text) <= event.MaxLineBytes && outputs[0] != outputs[1] || !slices.Equal(counters[0], counters[1]) {
			t.Fatalf("one read gives %q and counters %v, but reads of %d bytes give %q and %v", outputs[0], counters[0], chunkSize, outputs[1], counters[1])
		}
	})
}
