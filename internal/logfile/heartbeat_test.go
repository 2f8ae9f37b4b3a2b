package logfile

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

func formatHeartbeat(sequence, eventCount int, isLast bool) string {
	const format = `{"type":"heartbeat","sequence":%d,"event_count":%d,"time_ms":%d,"last":%t}` + "\n"
	return fmt.Sprintf(format, sequence, eventCount, time.Now().UnixMilli(), isLast)
}

// readLog reads the log's path plus suffix, as another process does.
func (l *testLog) readLog(suffix string) string {
	data, err := os.ReadFile(l.path + suffix)
	assert.RequireNoError(l.T, err)
	return string(data)
}

func TestNumberedHeartbeatsShowEveryLossAndRepetition(t *testing.T) {
	for name, test := range map[string]struct {
		buildText   func(l *testLog) string
		expectedErr error
	}{
		"next heartbeat":    {func(*testLog) string { return "{}\ninvalid\n\n" + formatHeartbeat(2, 2, false) }, nil},
		"clean restart":     {func(*testLog) string { return formatHeartbeat(2, 1, true) + formatHeartbeat(0, 0, false) }, nil},
		"unflushed buffer":  {func(*testLog) string { return formatHeartbeat(0, 0, false) }, errRunCrashed},
		"failed write":      {func(*testLog) string { return formatHeartbeat(2, 2, false) }, errCountMismatch},
		"appended event":    {func(*testLog) string { return "{}\n" + formatHeartbeat(2, 1, false) }, errCountMismatch},
		"missing heartbeat": {func(*testLog) string { return formatHeartbeat(3, 1, false) }, errSequenceMismatch},
		"appended log":      {func(l *testLog) string { return formatHeartbeat(2, 1, true) + l.readLog("") }, errOldHeartbeat},
		"event after a run": {func(*testLog) string { return formatHeartbeat(2, 1, true) + "{}\n" }, errEventOutsideRun},
		"fractional time":   {func(*testLog) string { return strings.Replace(formatHeartbeat(2, 1, false), `,"last`, `.5,"last`, 1) }, nil},
		"quoted number":     {func(*testLog) string { return strings.Replace(formatHeartbeat(2, 1, false), `:2,`, `:"2",`, 1) }, errInvalidHeartbeat},
		"bare heartbeat":    {func(*testLog) string { return `{"type":"heartbeat"}` + "\n" }, errBareHeartbeat},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := openTestLog(t, "")
			for _, text := range []string{formatHeartbeat(0, 0, false), "{}\n" + formatHeartbeat(1, 1, false), "{}\n"} {
				l.appendOnce(text)
				assert.RequireNoError(t, l.poll())
			}
			l.expectUnverified(2)
			time.Sleep(time.Second)
			l.appendOnce(test.buildText(l))
			if err := l.poll(); !errors.Is(err, test.expectedErr) {
				t.Errorf("%s: error is %v, expected %v", name, err, test.expectedErr)
			}
		})
	}
}

func TestRunFromBeforeTheStartIsNotCountedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		oldRun := formatHeartbeat(0, 0, false) + "{}\n" + formatHeartbeat(1, 1, true)
		time.Sleep(time.Minute)
		l := openTestLog(t, "")
		l.appendOnce(oldRun)
		l.expectPoll(errOldHeartbeat, strings.Fields(oldRun)...)
	})
}

func TestOnlyTheLastHeartbeatEndsANumberedRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, exitCount := openTestLog(t, ""), 0
		l.follower.HandleWriterExit = func() { exitCount++ }
		for sequence := range 3 {
			writer := l.openWriter("")
			l.writeText(writer, formatHeartbeat(sequence, 0, false))
			assert.RequireNoError(t, errors.Join(l.poll(), l.poll(), l.poll(), writer.Close(), l.poll()))
		}
		if err := l.follower.CheckLastLine(); exitCount != 0 || !errors.Is(err, errRunCrashed) {
			t.Errorf("exitCount is %d with error %v within the run", exitCount, err)
		}
		l.appendOnce(formatHeartbeat(3, 0, true))
		if err := errors.Join(l.poll(), l.follower.CheckLastLine()); exitCount != 1 || err != nil {
			t.Errorf("exitCount is %d with error %v after the run", exitCount, err)
		}
		l.expectUnverified(0)
	})
}

func TestNumberedLogNeedsNoFileEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openTestLog(t, "{old}\n")
		l.follower.watcher.removeWatch(l.follower.history.log.watchID)
		l.appendOnce(formatHeartbeat(0, 0, false))
		assert.RequireNoError(t, l.poll())
		for sequence, expectedErr := range []error{nil, errCountMismatch} {
			for index := range sequence + 1 {
				l.renameFile("", fmt.Sprint(".", sequence, index))
				l.appendOnce("{}\n")
			}
			l.appendOnce(formatHeartbeat(sequence+1, sequence+1, false))
			if err := l.poll(); !errors.Is(err, expectedErr) {
				t.Errorf("error is %v after %d rotations, expected %v", err, sequence+1, expectedErr)
			}
		}
	})
}
