package logfile

import (
	"bufio"
	"errors"
	"os"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestUnflushedBufferOfACrashedWriterIsALoss(t *testing.T) {
	l := openTestLog(t, "")
	file := l.openWriter("")
	l.writeText(file, "{}\n")
	for range 3 {
		_, err := l.follower.Poll(1)
		assert.RequireNoError(t, err)
	}
	_, err := bufio.NewWriter(file).WriteString("{}\n")
	assert.RequireNoError(t, errors.Join(err, file.Close()))
	var violation error
	if _, err := l.follower.Poll(1); err == nil && len(l.lines) < 2 {
		violation = errors.New("an event is missing, and no loss is reported")
	}
	knownissue.ExpectFailure(t, "follow-unflushed-buffer", violation)
}

func TestOldLinesThatAreAppendedDoNotCountAgain(t *testing.T) {
	l := openTestLog(t, "")
	l.appendText("", "{}\n")
	l.expectPoll(nil, "{}")
	oldLines, err := os.ReadFile(l.path)
	assert.RequireNoError(t, err)
	l.appendText("", string(oldLines))
	var violation error
	if _, err := l.follower.Poll(1); err == nil && len(l.lines) > 1 {
		violation = errors.New("a line has counted twice, and no loss is reported")
	}
	knownissue.ExpectFailure(t, "follow-counts-appended-old-lines", violation)
}
