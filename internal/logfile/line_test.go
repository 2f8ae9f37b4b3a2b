package logfile

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// appendOnce opens the log, appends text and closes it.
func (l *testLog) appendOnce(text string) {
	file := l.openWriter("")
	l.writeText(file, text)
	assert.RequireNoError(l.T, file.Close())
}

func TestEveryCutOfAnEventIsTorn(t *testing.T) {
	const event = `{"type":"a","text":"}{","list":[{},{"n":10}],"inner":{"n":1.5}}`
	for length := 1; length < len(event); length++ {
		for _, next := range []string{"", event, `{"type":"b"}`, "panic: out of memory"} {
			if line := event[:length] + next; !isTorn([]byte(line)) {
				t.Errorf("%s is not torn", line)
			}
		}
	}
	if !isTorn([]byte(event+event)) || !isTorn([]byte("starting... "+event)) {
		t.Error("an event that continues another line is not torn")
	}
}

func TestMalformedLineIsNotTorn(t *testing.T) {
	long := `{"type":"` + strings.Repeat("x", maxLineBytes)
	for _, line := range []string{"", "invalid", `{"type":"a",}`, `{"type":"a","n":NaN,"b":{"n":1}}`, "{'type':'a'}", `config is {"n":1}`, "[1", long[:maxLineBytes]} {
		if isTorn([]byte(line)) {
			t.Errorf("%.50s is torn", line)
		}
	}
}

func TestIncompleteLineOfAShortWriterIsALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openTestLog(t, "")
		l.appendOnce("{}\n{half")
		l.expectPoll(nil, "{}")
		for range 2 {
			l.expectUnverified(1)
			l.readLog("")
			time.Sleep(defaultMaxLineDuration / 2)
			l.expectPoll(nil)
		}
		l.expectUnverified(1)
		time.Sleep(time.Nanosecond)
		l.expectPoll(ErrLinesLost)
		l.expectUnverified(0)
		l.appendOnce("{}\n")
		l.expectPoll(nil, "{}")
	})
}

func TestLateRestOfALineIsALossToo(t *testing.T) {
	l := openTestLog(t, "")
	l.follower.MaxLineDuration = -1
	l.appendOnce(`{"a":`)
	l.expectPoll(ErrLinesLost)
	l.appendOnce("1}\n{}\n")
	l.expectPoll(ErrLinesLost, "{}")
}

func TestLineThatIsAppendedInTwoOpeningsIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openTestLog(t, "")
		l.appendOnce(`{"a":`)
		for range 3 {
			l.expectPoll(nil)
		}
		l.appendOnce("1}\n" + `{"b":`)
		l.expectPoll(nil, `{"a":1}`)
		l.expectUnverified(4)
	})
}

func TestIncompleteLineThatAnotherWriterContinuesIsALoss(t *testing.T) {
	l := openTestLog(t, "")
	l.appendOnce(`{"a":`)
	l.appendOnce(`{"a":2}` + "\n")
	l.expectPoll(ErrLinesLost, `{"a":{"a":2}`)
}

func TestEventAfterAnIncompleteLineFromBeforeTheStartCounts(t *testing.T) {
	l := openTestLog(t, `{"a":`)
	l.appendOnce("{}\n")
	l.expectPoll(nil, "{}")
}

func TestCompleteInvalidLineIsTornOnlyWithAPartOfAnEvent(t *testing.T) {
	const event = `{"type":"a","n":1}`
	for _, line := range []string{"{main} configuration reloaded", `{main} "a" is {b} now`} {
		for length := range len(event) + 1 {
			if text := line + event[:length]; isTorn([]byte(text)) != (length > 0) {
				t.Errorf("isTorn(%s) is %t", text, length == 0)
			}
		}
	}
	for length := 1; length <= len(event); length++ {
		for _, next := range []string{"panic: out of memory", "# A fatal error", ",", " # comment", "," + event, " # comment" + event, "\tat main", "{main} configuration reloaded", `unexpected "}" in line 1`} {
			if line := event[:length] + next; !isTorn([]byte(line)) {
				t.Errorf("%s is not torn", line)
			}
		}
	}
}

func TestTextThatBeginsWithABraceIsNotInTheEventCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openTestLog(t, "")
		l.appendOnce(formatHeartbeat(0, 0, false) + "{main} configuration reloaded\n" + `{"type":"a","n":NaN}` + "\n" + formatHeartbeat(1, 1, true))
		assert.RequireNoError(t, l.poll())
	})
}

func TestFinalBraceDoesNotMakeTextAnEvent(t *testing.T) {
	for line, expected := range map[string]bool{
		"{main}": false, "{main} loaded {config}": false, "{main} loaded: {config}": false,
		"{net::io} loaded {config}": false, "{12:00:01} started {main}": false,
		"{type:a}": true, "{type:a,inner:{n:1}}": true, "{'type':'a}b'}": true, `{type:"a}b"}`: true,
		"{}": true, " { }": true, `{"type":"a",}`: true, "{'type':'a'}": true,
	} {
		if isEvent([]byte(line)) != expected {
			t.Errorf("isEvent(%s) is %t", line, !expected)
		}
	}
}
