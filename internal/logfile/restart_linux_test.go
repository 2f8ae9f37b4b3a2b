package logfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// restartFollower calls duringStop between the Close of one Follower and the Open of its successor.
func (l *testLog) restartFollower(duringStop func()) *testLog {
	list := l.follower.EncodeFileList()
	previous := l.follower
	previous.Close()
	*previous = Follower{watcher: &watcher{descriptor: -1}} // The test's cleanup closes it again.
	duringStop()
	next := openTestLogAt(l.T, l.path, l.path)
	_, err := next.follower.AdoptFiles(list)
	assert.RequireNoError(l.T, err)
	return next
}

func TestSuccessorReadsTheWriterOfARotatedFile(t *testing.T) {
	for _, script := range []string{"true", "mv events.jsonl.1 renamed", "mv events.jsonl.1 2; mv events.jsonl 1; touch events.jsonl", "mv events.jsonl 1"} {
		t.Run(script, func(t *testing.T) {
			l, secondWriter := openRotatedTestLog(t)
			firstWriter, otherLog := l.openWriter(""), l.openWriter(".other")
			l = l.restartFollower(func() { l.runShell(script) })
			l.expectPoll(nil)
			l = l.restartFollower(func() {})
			l.writeText(secondWriter, "{2}\n")
			l.writeText(firstWriter, "{3}\n")
			l.writeText(otherLog, repeatEvent(1))
			l.appendText("", "{4}\n")
			l.expectPoll(nil, "{2}", "{3}", "{4}")
		})
	}
}

func TestChangeTimeIncludesTheWritesToARotatedFile(t *testing.T) {
	l, _ := openRotatedTestLog(t)
	writtenAt := time.Now().Add(time.Hour)
	l = l.restartFollower(func() { assert.RequireNoError(t, os.Chtimes(l.path+".1", writtenAt, writtenAt)) })
	if changedAt := l.follower.GetChangeTime(); !changedAt.Equal(writtenAt) {
		t.Errorf("the change time is %v, expected %v", changedAt, writtenAt)
	}
}

func TestRotationAndShreddingOfAnAdoptedFileAreNoLoss(t *testing.T) {
	l, _ := openRotatedTestLog(t)
	l = l.restartFollower(func() {})
	l.readLog(".1")
	for _, runStep := range shredSteps {
		runStep(l)
		l.expectPoll(nil)
	}
	l.rotateLog()
	l.appendOnce(repeatEvent(1))
	l.expectPoll(nil, eventLine)
	assert.RequireNoError(t, l.pollRepeatedly())
}

func TestSuccessorNoticesTheWriterOfAFileInAnotherDirectory(t *testing.T) {
	l, secondWriter := openRotatedTestLog(t)
	l = l.restartFollower(func() { assert.RequireNoError(t, os.Rename(l.path+".1", filepath.Join(t.TempDir(), "old"))) })
	l.writeText(secondWriter, repeatEvent(1))
	var violation error
	if l.poll() == nil && len(l.lines) == 0 {
		violation = errors.New("an event is missing, and no loss is reported")
	}
	knownissue.ExpectFailure(t, "follow-restart-forgets-rotated-file", violation)
}
