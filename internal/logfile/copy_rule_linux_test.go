package logfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// rotateLog rotates as logrotate does with create, compress and delaycompress.
func (l *testLog) rotateLog() {
	l.runShell("if [ -e old ]; then cat old > old.gz; rm old; fi; mv events.jsonl old; touch events.jsonl")
}

func TestSaveOfOneEventOrOfAnEarlierFileIsALoss(t *testing.T) {
	for rotationCount := range 4 {
		l := openTestLog(t, "")
		l.appendOnce("{1}\n{2}\n{3}\n")
		assert.RequireNoError(t, l.poll())
		l.readLog("")
		for range rotationCount {
			l.runShell("rm events.jsonl")
			l.appendText("", "{4}\n")
			for range maxCopyPollCount + 2 {
				assert.RequireNoError(t, l.poll())
			}
		}
		l.renameFile("", "~")
		l.appendOnce("{3}\n")
		l.expectPoll(errPossibleCopy)
	}
}

func TestSaveOfLinesFromBeforeTheStartIsALoss(t *testing.T) {
	l := openTestLog(t, "{1}\n{2}\n")
	for range 2 {
		l.runShell("rm events.jsonl; echo {2} > events.jsonl")
		l.expectPoll(errPossibleCopy)
		assert.RequireNoError(t, l.pollRepeatedly())
	}
}

func TestSaveIntoALogThatWasCreatedEmptyIsALoss(t *testing.T) {
	l := openTestLog(t, "{1}\n{2}\n")
	l.readLog("")
	l.rotateLog()
	assert.RequireNoError(t, l.pollRepeatedly())
	l.runShell("echo {2} > events.jsonl")
	l.expectPoll(errPossibleCopy)
}

func TestJobsUnderLogrotateLoseOnlyTheRotationAfterAReader(t *testing.T) {
	l := openTestLog(t, "{}\n{}\n")
	for index := range 6 {
		if index == 2 {
			l.readLog("")
		}
		l.rotateLog()
		if l.appendOnce("{}\n{}\n"); index == 2 {
			l.expectPoll(errPossibleCopy)
		} else {
			l.expectPoll(nil, "{}", "{}")
		}
		assert.RequireNoError(t, l.pollRepeatedly())
	}
}

func TestWriterThatClosesItsLogToRotateItIsNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openTestLog(t, "{}\n")
		l.renameFile("", ".1")
		l.appendOnce("{}\n{}\n")
		time.AfterFunc(maxRenameDelay/2, func() { l.renameFile("", ".2") })
		l.expectPoll(nil, "{}", "{}")
	})
}

func TestFirstNumberedRunAfterARotationIsNoCopy(t *testing.T) {
	l := openTestLog(t, "{}\n")
	l.readLog("")
	l.renameFile("", ".1")
	l.appendOnce(formatHeartbeat(0, 0, false) + "{}\n" + formatHeartbeat(1, 1, true))
	if assert.RequireNoError(t, l.pollRepeatedly()); len(l.lines) != 3 {
		t.Errorf("lines are %q, expected 3", l.lines)
	}
}

func TestLogInANewDirectoryIsACopyUnlessItsWriterHasItOpen(t *testing.T) {
	for isWriterRunning, expectedErr := range map[bool]error{true: nil, false: errPossibleCopy} {
		t.Run(fmt.Sprint("isWriterRunning=", isWriterRunning), func(t *testing.T) {
			l := openTestLog(t, "{}\n")
			directory := filepath.Dir(l.path)
			assert.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
			writer := l.openWriter("")
			if l.writeText(writer, "{}\n"); !isWriterRunning {
				assert.RequireNoError(t, writer.Close())
			}
			if l.expectPoll(nil, "{}"); isWriterRunning {
				l.writeText(writer, "{}\n")
			}
			if err := l.follower.CheckLastLine(); !errors.Is(err, errPossibleCopy) {
				t.Errorf("a stop before the next poll gives %v, expected %v", err, errPossibleCopy)
			}
			for range maxCopyPollCount - 1 {
				assert.RequireNoError(t, l.poll())
			}
			l.expectUnverified(1)
			l.expectPoll(expectedErr)
		})
	}
}

func TestFileThatAPollFindsEmptyWasCreatedEmpty(t *testing.T) {
	for _, script := range []string{
		"mv events.jsonl old; truncate -s 0 events.jsonl",
		"mkdir next; touch next/file; ln -sfn next/file events.jsonl",
	} {
		for _, isDaemon := range []bool{false, true} {
			l := openTestLog(t, "{}\n")
			if isDaemon {
				l.readLog("")
			}
			l.runShell(script)
			l.expectPoll(nil)
			if isDaemon {
				l.appendText("", "{}\n")
			} else {
				l.appendOnce("{}\n")
			}
			l.expectPoll(nil, "{}")
			assert.RequireNoError(t, l.pollRepeatedly())
		}
	}
}

func TestWaitEndsAtANewDirectory(t *testing.T) {
	l := openTestLog(t, "")
	directory := filepath.Dir(l.path)
	assert.RequireNoError(t, errors.Join(os.Remove(directory), os.Mkdir(directory, 0o700)))
	startedAt := time.Now()
	if l.follower.Wait(time.Minute); time.Since(startedAt) >= time.Minute {
		t.Error("Wait has lasted for its whole duration")
	}
}
