package logfile

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

const eventLine = `{"type":"event"}`

// writeAtStart writes text to the log's path plus suffix without O_APPEND and O_TRUNC.
func (l *testLog) writeAtStart(suffix, text string) {
	before, err := os.Stat(l.path + suffix)
	assert.RequireNoError(l.T, err)
	file, err := os.OpenFile(l.path+suffix, os.O_WRONLY, 0)
	assert.RequireNoError(l.T, err)
	l.writeText(file, text)
	// Before Linux 6.13, two writes within one timer tick get the same time.
	assert.RequireNoError(l.T, errors.Join(file.Close(), os.Chtimes(l.path+suffix, time.Now(), before.ModTime().Add(time.Microsecond))))
}

func repeatEvent(eventCount int) string { return strings.Repeat(eventLine+"\n", eventCount) }

func TestOverwritingInPlaceIsALoss(t *testing.T) {
	for name, text := range map[string]string{
		"other events":            `{"type":"other"}` + "\n",
		"equal events":            repeatEvent(10),
		"other events and growth": `{"type":"other"}` + "\n" + repeatEvent(1000),
	} {
		t.Run(name, func(t *testing.T) {
			initial, appended := openTestLog(t, repeatEvent(1000)), openTestLog(t, repeatEvent(1))
			appended.appendOnce(repeatEvent(999))
			for _, l := range []*testLog{initial, appended} {
				assert.RequireNoError(t, l.poll())
				l.writeAtStart("", text)
				l.expectPoll(errTruncated)
				l.expectPoll(nil)
				l.appendOnce(repeatEvent(1))
				l.expectPoll(nil, eventLine)
			}
		})
	}
}

func TestAppendWhoseEventFollowsThePollIsNoOverwriting(t *testing.T) {
	l := openTestLog(t, "")
	l.appendOnce(repeatEvent(1))
	l.expectPoll(nil, eventLine)
	l.follower.files[0].history.writeCount++
	l.expectPoll(nil)
}

func TestConcurrentAppendsAreNoOverwriting(t *testing.T) {
	const writerCount, lineCount = 4, 2000
	l, results := openTestLog(t, repeatEvent(1)), make(chan error, writerCount)
	for range writerCount {
		writer := l.openWriter("")
		go func() {
			var err error
			for index := 0; index < lineCount && err == nil; index++ {
				_, err = writer.WriteString(repeatEvent(1))
				time.Sleep(time.Microsecond)
			}
			results <- err
		}()
	}
	l.follower.MaxLineDuration = time.Hour
	for isLast := false; !isLast; {
		isLast = len(results) == writerCount
		assert.RequireNoError(t, l.poll())
	}
	for range writerCount {
		assert.RequireNoError(t, <-results)
	}
	// A poll between an object and its newline gives a blank line.
	l.lines = slices.DeleteFunc(l.lines, func(line string) bool { return line == "" })
	if len(l.lines) != writerCount*lineCount {
		t.Errorf("%d lines were read, expected %d", len(l.lines), writerCount*lineCount)
	}
}

func TestOverwritingWithMoreEqualEventsIsALoss(t *testing.T) {
	l := openTestLog(t, repeatEvent(40))
	l.writeAtStart("", repeatEvent(50))
	var violation error
	if err := l.poll(); err == nil && len(l.lines) != 50 {
		violation = errors.New("events are missing, and no loss is reported")
	}
	knownissue.ExpectFailure(t, "follow-misses-in-place-overwrite", violation)
}
