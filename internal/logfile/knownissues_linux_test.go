package logfile

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// pollRepeatedly returns the losses of three polls.
func (l *testLog) pollRepeatedly() (loss error) {
	for range 3 {
		_, err := l.follower.Poll()
		assert.RequireNoError(l.T, l.follower.recordLoss(err))
		loss = errors.Join(loss, err)
	}
	return loss
}

func TestReopeningThatIsReadLateIsNoExit(t *testing.T) {
	l := openTestLog(t, "{old}\n")
	var violation error
	l.follower.HandleWriterExit = func() { violation = errors.New("a reopening is taken for the writer's exit") }
	writer := l.openWriter("")
	assert.RequireNoError(t, errors.Join(l.pollRepeatedly(), writer.Close()))
	l.openWriter("")
	assert.RequireNoError(t, l.pollRepeatedly()) // No Wait has read the events promptly.
	knownissue.ExpectFailure(t, "follow-reopening-under-load", violation)
}

func TestLineThatIsAppendedInTwoOpeningsIsNoLoss(t *testing.T) {
	l := openTestLog(t, "")
	l.runShell(`printf '{"a":' >> events.jsonl`)
	violation := l.pollRepeatedly()
	l.runShell("echo '1}' >> events.jsonl")
	knownissue.ExpectFailure(t, "follow-line-in-two-openings", errors.Join(violation, l.pollRepeatedly()))
}

func TestIncompleteLineThatAnotherWriterContinuesIsALoss(t *testing.T) {
	l := openTestLog(t, "")
	l.runShell(`printf '{"a":' >> events.jsonl; echo '{"a":2}' >> events.jsonl`)
	var violation error
	if l.pollRepeatedly() == nil && len(l.lines) == 1 {
		violation = errors.New("two events have become one invalid line, and no loss is reported")
	}
	knownissue.ExpectFailure(t, "follow-continued-incomplete-line", violation)
}
