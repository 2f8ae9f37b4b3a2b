package logfile

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestShreddingOfANumberedLogIsALossOnlyWithUnreadLines(t *testing.T) {
	for _, rotationCount := range []int{1, maxOpenFileCount + 1} {
		for unreadCount, expectedErr := range []error{nil, errCountMismatch} {
			l := openTestLog(t, "")
			oldest := l.openWriter("")
			for index := range rotationCount {
				l.appendOnce(formatHeartbeat(index, 0, false))
				assert.RequireNoError(t, l.poll())
				l.renameFile("", fmt.Sprint(".", index))
				l.appendOnce("")
			}
			if unreadCount > 0 {
				l.writeText(oldest, "{}\n")
			}
			assert.RequireNoError(t, os.WriteFile(l.path+".0", []byte("shredded"), 0o600))
			assert.RequireNoError(t, l.poll())
			l.appendOnce(formatHeartbeat(rotationCount, unreadCount, false))
			if err := l.poll(); !errors.Is(err, expectedErr) {
				t.Errorf("rotationCount %d, unreadCount %d: error is %v, expected %v", rotationCount, unreadCount, err, expectedErr)
			}
		}
	}
}

// openRotatedTestLog returns a log whose first writer has moved to a new file, and a second writer that has stayed in the file ".1".
func openRotatedTestLog(t *testing.T) (*testLog, *os.File) {
	l := openTestLog(t, "")
	secondWriter := l.openWriter("")
	l.appendOnce(repeatEvent(1000))
	assert.RequireNoError(t, l.poll())
	l.renameFile("", ".1")
	l.appendText("", "{1}\n")
	l.expectPoll(nil, "{1}")
	return l, secondWriter
}

// shredSteps are the states in which a poll can find the file ".1" of openRotatedTestLog during `shred -u`.
var shredSteps = []func(l *testLog){
	func(l *testLog) { l.writeAtStart(".1", strings.Repeat("\xfe{\n", 1000)) },
	func(l *testLog) { l.writeAtStart(".1", strings.Repeat("\xfe{\n", 7000)) },
	func(l *testLog) { l.writeAtStart(".1", strings.Repeat("\xfd\n{", 7000)) },
	func(l *testLog) { assert.RequireNoError(l.T, os.Truncate(l.path+".1", 0)) },
	func(l *testLog) { assert.RequireNoError(l.T, os.Remove(l.path+".1")) },
}

func TestSecondWriterOfAShreddedFileIsReadOrALoss(t *testing.T) {
	for stepCount := 1; stepCount <= len(shredSteps); stepCount++ {
		for _, isLastStepPolled := range []bool{true, false} {
			t.Run(fmt.Sprint(stepCount, isLastStepPolled), func(t *testing.T) {
				l, secondWriter := openRotatedTestLog(t)
				for _, runStep := range shredSteps[:stepCount] {
					l.expectPoll(nil)
					runStep(l)
				}
				if isLastStepPolled {
					l.expectPoll(nil)
				}
				l.writeText(secondWriter, repeatEvent(1))
				if isLastStepPolled || stepCount == len(shredSteps) {
					l.expectPoll(nil, eventLine)
				} else {
					l.expectPoll(errTruncated)
				}
			})
		}
	}
}

func TestWriteToAShreddedFileThatWasClosedIsALoss(t *testing.T) {
	l, secondWriter := openRotatedTestLog(t)
	l.follower.files[0].lastDataAt = time.Now().Add(-2 * deletedFileTimeout)
	for _, runStep := range shredSteps {
		runStep(l)
		l.expectPoll(nil)
	}
	l.writeText(secondWriter, repeatEvent(1))
	l.expectPoll(errLateWrite)
}

func TestShreddingIsALossWhileASecondWriterIsKnown(t *testing.T) {
	for hasClosed, expectedErr := range map[bool]error{true: nil, false: errTruncated} {
		l, secondWriter := openRotatedTestLog(t)
		l.writeText(secondWriter, repeatEvent(1))
		l.expectPoll(nil, eventLine)
		if hasClosed {
			assert.RequireNoError(t, secondWriter.Close())
		}
		l.appendText("", "{2}\n")
		l.expectPoll(nil, "{2}")
		assert.RequireNoError(t, os.Truncate(l.path+".1", 0))
		l.expectPoll(expectedErr)
	}
}

func TestUnreadWriteBeforeTheShredderOpensTheFileIsALoss(t *testing.T) {
	for name, overwriteFile := range map[string]func(l *testLog){
		"shred":    shredSteps[1],
		"truncate": func(l *testLog) { assert.RequireNoError(l.T, os.WriteFile(l.path+".1", nil, 0o600)) },
	} {
		for eventCount, expectedErr := range []error{nil, errTruncated} {
			t.Run(fmt.Sprint(name, eventCount), func(t *testing.T) {
				l, secondWriter := openRotatedTestLog(t)
				l.writeText(secondWriter, repeatEvent(eventCount))
				overwriteFile(l)
				l.expectPoll(expectedErr)
			})
		}
	}
}

func TestUnreadWriteAndCloseBeforeTheShreddingIsALoss(t *testing.T) {
	l, secondWriter := openRotatedTestLog(t)
	l.writeText(secondWriter, repeatEvent(1))
	assert.RequireNoError(t, secondWriter.Close())
	shredSteps[1](l)
	l.expectPoll(errTruncated)
}

func TestFirstWriteOfAnIdleWriterJustBeforeTheShreddingIsALoss(t *testing.T) {
	l, secondWriter := openRotatedTestLog(t)
	l.writeText(secondWriter, repeatEvent(1))
	assert.RequireNoError(t, os.Truncate(l.path+".1", 0))
	var violation error
	if l.poll() == nil {
		violation = errors.New("an event is missing, and no loss is reported")
	}
	knownissue.ExpectFailure(t, "follow-forgets-shredded-file", violation)
}
