package logfile

import (
	"errors"
	"fmt"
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
		"mv log old; touch log; cp old log":                      ErrLinesLost,
		"mv log old; cat old | (sleep 0.1; tail -n 2) > log":     ErrLinesLost,
		"mv log old; echo {1} > log":                             nil,
		"mv log old; printf '{1}\n{2}\n{3}\n' >> log":            nil,
		"tail log; mv log old; echo {1} >> log; echo {2} >> log": ErrLinesLost,
		"mv log old; grep -c . old; printf '{3}\n{4}\n' >>log":   ErrLinesLost,
	} {
		path := t.TempDir() + "/log"
		l := openTestLogAt(t, path, path)
		writer := l.openWriter("")
		l.writeText(writer, "{0}\n{1}\n{2}\n{3}\n")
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

func TestOverwritingWithTheSameLinesIsALoss(t *testing.T) {
	l := openTestLog(t, "")
	l.runShell("echo {} > events.jsonl")
	l.expectPoll(nil, "{}")
	for _, script := range []string{"echo {} > events.jsonl", "printf '{}\\n{}\\n' > events.jsonl", ": > events.jsonl"} {
		l.runShell("touch events.jsonl")
		l.expectPoll(nil)
		l.runShell(script)
		l.expectPoll(ErrLinesLost)
	}
}

func TestRotationOfALogFromBeforeTheStartIsNoCopy(t *testing.T) {
	const text = `{"type":"heartbeat"}` + "\n{}\n{}\n"
	l := openTestLog(t, text)
	l.appendOnce(text)
	assert.RequireNoError(t, l.poll())
	l.renameFile("", ".1")
	l.appendOnce("")
	l.appendOnce(text)
	assert.RequireNoError(t, l.pollRepeatedly())
}

func TestEditorThatKeepsSomeLinesIsALoss(t *testing.T) {
	for _, filter := range []string{"grep -v debug", "tail -n 2", "sed s/}/0}/"} {
		l := openTestLog(t, "")
		for index := range 100 {
			l.appendOnce(fmt.Sprintf("{%d}\n{debug %d}\n", index, index))
		}
		assert.RequireNoError(t, l.poll())
		l.runShell("text=$(" + filter + ` events.jsonl); mv events.jsonl old; echo "$text" > events.jsonl`)
		l.expectPoll(ErrLinesLost)
	}
}

func TestWriteToAFileThatWasClosedIsALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openTestLog(t, "")
		writer := l.openWriter("")
		l.expectPoll(nil)
		assert.RequireNoError(t, os.Remove(l.path))
		l.appendOnce("{1}\n")
		l.expectPoll(nil, "{1}")
		l.writeText(writer, "{2}\n")
		l.expectPoll(ErrLinesLost)
		l.expectPoll(nil)
	})
}

func TestWriterThatNeverReopensIsReadAfterManyRotations(t *testing.T) {
	l := openTestLog(t, "")
	writer := l.openWriter("")
	for index := range 2 * maxOpenFileCount {
		l.renameFile("", fmt.Sprint(".", index))
		l.appendOnce("")
		l.writeText(writer, "{}\n")
		l.expectPoll(nil, "{}")
	}
}

func TestLogMayBecomeALink(t *testing.T) {
	for _, script := range []string{
		"mv events.jsonl a; ln -s a events.jsonl",
		"mv events.jsonl a; touch b; ln -s b events.jsonl",
		"mv events.jsonl a; ln -s b events.jsonl",
		"mkdir d; touch d/b; ln -sf d/b events.jsonl",
	} {
		t.Run(script, func(t *testing.T) {
			l := openTestLog(t, "")
			l.appendOnce("{1}\n")
			l.expectPoll(nil, "{1}")
			l.runShell(script)
			l.appendOnce("{2}\n")
			l.expectPoll(nil, "{2}")
			l.expectPoll(nil)
		})
	}
}

func TestIdleWriterOfARotatedFileIsReadOrALoss(t *testing.T) {
	l := openTestLog(t, "")
	oldest := l.openWriter("")
	var newest *os.File
	for index := range 2 * maxOpenFileCount {
		if index == 2*maxOpenFileCount-2 {
			newest = l.openWriter("")
		} else {
			l.appendOnce("{}\n")
		}
		assert.RequireNoError(t, l.poll())
		l.renameFile("", fmt.Sprint(".", index))
	}
	l.writeText(newest, "{1}\n")
	l.expectPoll(nil, "{1}")
	reader, err := os.Open(l.path + ".0")
	assert.RequireNoError(t, err)
	defer reader.Close()
	l.expectPoll(nil)
	l.writeText(oldest, "{2}\n")
	l.expectPoll(ErrLinesLost)
}

func TestEachSaveOfAnEditorIsALoss(t *testing.T) {
	l := openTestLog(t, "{1}\n{2}\n{3}\n")
	text := l.readLog("")
	for range 2 {
		l.renameFile("", "~")
		l.appendOnce(text)
		assert.RequireNoError(t, os.Remove(l.path+"~"))
		l.expectPoll(ErrLinesLost)
		assert.RequireNoError(t, l.pollRepeatedly())
	}
}
