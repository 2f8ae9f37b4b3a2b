package logfile

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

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

func TestHealthyRotationThatLooksLikeAnEditIsNoLoss(t *testing.T) {
	l := openTestLog(t, "")
	l.appendOnce("{}\n{}\n{}\n{}\n{}\n{}\n")
	assert.RequireNoError(t, l.poll())
	l.readLog("")
	l.renameFile("", ".1")
	l.appendOnce("{}\n{}\n")
	knownissue.ExpectFailure(t, "follow-takes-job-for-copy", l.pollRepeatedly())
}

func TestShreddingOfAClosedFileIsNoLoss(t *testing.T) {
	l := openTestLog(t, "")
	for index := range maxOpenFileCount + 1 {
		l.appendOnce("{}\n")
		assert.RequireNoError(t, l.poll())
		l.renameFile("", fmt.Sprint(".", index))
	}
	assert.RequireNoError(t, os.WriteFile(l.path+".0", []byte("shredded"), 0o600))
	knownissue.ExpectFailure(t, "follow-drops-idle-writer", l.pollRepeatedly())
}

func TestAppendingToALogOfALowerLayerIsNoLoss(t *testing.T) {
	l := openTestLog(t, "{}\n")
	marker := &l.follower.files[0].marker
	marker.birthTime = marker.birthTime.Add(-time.Hour) // The copy to the upper layer changes it.
	l.appendOnce("{}\n")
	knownissue.ExpectFailure(t, "follow-overwritten-log", l.pollRepeatedly())
}
