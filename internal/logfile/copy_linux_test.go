package logfile

import (
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestOnlyACopyOfAShortWritersLogIsALoss(t *testing.T) {
	for script, expectedErr := range map[string]error{
		"mv log old; touch log; cp old log":                       ErrLinesLost,
		"mv log old; cat old | (sleep 0.1; tail -n 2) > log":      ErrLinesLost,
		"mv log old; echo {1} > log":                              nil,
		"mv log old; printf '{1}\n{2}\n{3}\n' >> log":             nil,
		"tail log; mv log old; echo {1} >> log; echo {2} >> log":  nil,
		"mv log old; grep -c . old; printf '{3}\n{2}\n{4}' >>log": nil,
	} {
		path := t.TempDir() + "/log"
		l := openTestLogAt(t, path, path)
		writer := l.openWriter("")
		l.writeText(writer, "{1}\n{2}\n{3}\n")
		assert.RequireNoError(t, errors.Join(l.poll(), l.poll(), l.poll(), writer.Close(), l.poll()))
		l.runShell(script)
		if err := l.pollRepeatedly(); !errors.Is(err, expectedErr) {
			t.Errorf("%s: error is %v, expected %v", script, err, expectedErr)
		}
	}
}

func TestCopyAfterAPerLineWriterIsALoss(t *testing.T) {
	l := openTestLog(t, "")
	l.appendOnce("{1}\n")
	l.expectPoll(nil, "{1}")
	l.runShell("mv events.jsonl old; touch events.jsonl; cp old events.jsonl")
	l.expectPoll(ErrLinesLost)
}

func TestCopyThatStraddlesAPollIsALossFromItsFirstLine(t *testing.T) {
	l := openTestLog(t, "{1}\n{2}\n")
	l.renameFile("", ".1")
	text, writer := l.readLog(".1"), l.openWriter("")
	l.writeText(writer, text)
	l.expectPoll(nil, "{1}", "{2}")
	l.expectUnverified(1)
	assert.RequireNoError(t, writer.Close())
	l.expectPoll(ErrLinesLost)
}

func TestReaderDoesNotHideAWritersExit(t *testing.T) {
	l, exitCount := openTestLog(t, ""), 0
	l.follower.HandleWriterExit = func() { exitCount++ }
	writer := l.openWriter("")
	assert.RequireNoError(t, l.pollRepeatedly())
	_, err := os.ReadFile(l.path)
	if err := errors.Join(err, writer.Close(), l.poll()); err != nil || exitCount != 1 {
		t.Errorf("exitCount is %d with error %v, expected 1", exitCount, err)
	}
}

func TestTruncationOfAnEmptyLogIsALossOnlyAfterAWrite(t *testing.T) {
	l := openTestLog(t, "")
	for range 2 {
		l.runShell(": > events.jsonl")
		l.expectPoll(nil)
	}
	l.runShell("echo {} >> events.jsonl; : > events.jsonl")
	l.expectPoll(ErrLinesLost)
}

func TestReopeningDuringAReadIsNoExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, exitCount := openTestLog(t, ""), 0
		l.follower.HandleWriterExit = func() { exitCount++ }
		writer := l.openWriter("")
		assert.RequireNoError(t, l.pollRepeatedly())
		l.writeText(writer, strings.Repeat("{}\n", ReadBytes))
		reopen := sync.OnceFunc(func() {
			assert.RequireNoError(t, writer.Close())
			l.openWriter("")
		})
		l.follower.handleLine = func([]byte) { reopen() }
		l.follower.Wait(0)
		assert.RequireNoError(t, l.poll())
		time.Sleep(time.Second)
		if l.expectPoll(nil); exitCount != 0 {
			t.Errorf("exitCount is %d, expected 0", exitCount)
		}
	})
}
