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
		err := l.poll()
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
