package runfile

import (
	"errors"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestLogRunNamesTheCurrentSourceDuringASlowWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := FindDirectory(filepath.Join(t.TempDir(), "events.sock"))
		var sourceID atomic.Value
		getHello := func() tick.Hello {
			return tick.Hello{Source: sourceID.Load().(string), StartMilliseconds: 100_000, Batch: true}
		}
		checkSource := func(logPath, expected string) {
			if runs, err := directory.ListLogRuns(logPath); err != nil || len(runs) != 1 || runs[0].Source != expected {
				t.Errorf("the log runs of %q are %+v with error %v, expected that of %q", logPath, runs, err, expected)
			}
		}
		sourceID.Store("first")
		assert.RequireNoError(t, errors.Join(directory.Create(-1), directory.SaveLogRun("log", getHello()), directory.SaveLogRun("other", getHello())))
		err := directory.TrackLogRun("log", getHello, func() error {
			for _, step := range []struct{ sourceID, expected string }{{"second", "second"}, {"third", "third"}, {"", "third"}} {
				sourceID.Store(step.sourceID)
				time.Sleep(2 * renameInterval)
				checkSource("log", step.expected)
			}
			sourceID.Store("last")
			return io.ErrShortWrite
		})
		if !errors.Is(err, io.ErrShortWrite) {
			t.Errorf("error is %v, expected %v", err, io.ErrShortWrite)
		}
		checkSource("log", "last")
		checkSource("other", "first")
	})
}
