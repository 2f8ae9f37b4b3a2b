package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/relay"
)

func TestDaemonsAreRememberedWhenTheConfigurationDeclaresFewer(t *testing.T) {
	for name, options := range map[string]relay.Options{"batch mode": {SourceMode: relay.BatchMode}, "lower source_count": {SourceCount: 1}} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, relay.ContinuousMode)
			f.options.SourceCount = options.SourceCount + 1
			f.useTimedDaemons()
			f.restartCleanly()
			for range f.options.SourceCount {
				f.startDaemon()
			}
			f.advanceTo(20)
			f.daemons[0].stop()
			f.options.SourceMode, f.options.SourceCount = options.SourceMode, options.SourceCount
			f.restartCleanly()
			f.requireHealth("reset-sources", node.NoSource)
			f.requireCounts(noReport, noReport)
		})
	}
}

func TestEndedRoundKeepsTheNumberOfDaemonsThatItNeeded(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	d := f.startDaemon()
	f.advanceTo(20)
	d.stop()
	f.advanceTo(61)
	f.stopRelay()
	assert.RequireNoError(t, f.store.Remove(relay.SourceCountName))
	f.options.SourceMode = relay.BatchMode
	f.startRelay()
	f.sendBatch(3)
	f.requireCounts(noReport, 3)
}
