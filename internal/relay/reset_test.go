package relay_test

import (
	"io/fs"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/relay"
)

func TestResetAppliesTheConfiguredSources(t *testing.T) {
	for name, test := range map[string]struct {
		mode        relay.SourceMode
		daemonCount int
		err         error
		expected    int64
	}{
		"lower source_count":       {relay.ContinuousMode, 1, nil, 60},
		"batch mode":               {relay.BatchMode, 0, nil, 0},
		"unreadable configuration": {relay.ContinuousMode, 1, fs.ErrPermission, noReport},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, relay.ContinuousMode)
			f.options.SourceCount = 2
			f.options.ReloadSourceSettings = func() (relay.SourceMode, int, error) { return test.mode, 1, test.err }
			f.useTimedDaemons()
			f.restartCleanly()
			for range test.daemonCount {
				f.startDaemon()
			}
			f.advanceTo(-5)
			assert.RequireNoError(t, f.store.Remove(relay.SourceCountName))
			f.advanceTo(-3.9)
			if _, err := f.store.Read(relay.SourceCountName); (err == nil) != (test.err == nil) {
				t.Errorf("reading %s returned %v, expected the file only after a reset that is applied", relay.SourceCountName, err)
			}
			f.advanceTo(5)
			f.sendBatch(0)
			f.requireCounts(test.expected)
		})
	}
}
