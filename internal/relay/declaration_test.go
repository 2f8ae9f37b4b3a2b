package relay_test

import (
	"io/fs"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/stream"
)

func TestReloadAppliesTheDeclaredSources(t *testing.T) {
	for name, test := range map[string]struct {
		second      float64
		sourceCount int
		err         error
		expected    []int64
	}{
		"fewer sources before the start": {-5, 1, nil, []int64{60, 60}},
		"none before the start":          {-5, 0, nil, []int64{0, 0}},
		"fewer sources in the round":     {20, 1, nil, []int64{noReport, 60}},
		"none in the round":              {20, 0, nil, []int64{noReport, 0}},
		"the same sources in the round":  {20, 2, nil, []int64{120, 120}},
		"unreadable configuration":       {-5, 1, fs.ErrPermission, []int64{noReport, noReport}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, oneSource)
			f.options.ReloadDeclaration = func() (relay.Declaration, error) { return declareSources(test.sourceCount), test.err }
			f.startDaemon()
			f.startSecondSource()
			f.advanceTo(test.second)
			for _, retired := range f.daemons[test.sourceCount:] {
				retired.stop()
			}
			assert.RequireNoError(t, f.store.Remove(relay.SourcesName))
			f.relay.GetHealth()
			f.advanceBy(timeStep)
			if _, err := f.store.Read(relay.SourcesName); (err == nil) != (test.err == nil) {
				t.Errorf("reading %s returned %v, expected the file only after a reload", relay.SourcesName, err)
			}
			f.options.Declaration = declareSources(test.sourceCount)
			f.sendBatch(0)
			f.requireCounts(test.expected...)
		})
	}
}

func TestRestartWithOtherSourcesCostsTheStartedRounds(t *testing.T) {
	retireDaemon := func(restartSecond float64, restart func(*machine)) func(*fixture, *daemon) {
		return func(f *fixture, d *daemon) {
			f.tally.areKeepersDown = true
			f.advanceTo(20)
			d.stop()
			d.kill()
			f.advanceTo(restartSecond)
			f.options.Declaration = declareSources(0)
			f.tally.areKeepersDown = false
			restart(f.machine)
			f.sendBatch(3).requireRefusal("declared sources have changed")
		}
	}
	runScenarios(t, map[string]scenario{
		"restart in the round":  {retireDaemon(30, (*machine).restartCleanly), []int64{noReport, 0}},
		"crash in the round":    {retireDaemon(30, (*machine).startRelay), []int64{conflict, 0}},
		"restart after its end": {retireDaemon(61, (*machine).restartCleanly), []int64{noReport, noReport, 0}},
	})
}

func TestLearnedCountOfAnEarlierReleaseMustBeDeclared(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"number that is not declared": {func(f *fixture, _ *daemon) {
			f.options.Declaration.LearnedCount = 2
			f.options.ReloadDeclaration = func() (relay.Declaration, error) { return declareSources(1), nil }
			f.restartCleanly()
			f.requireCause(-5, "kalcount reset-sources")
			f.advanceTo(70)
			assert.RequireNoError(f.t, f.store.Remove(relay.SourcesName))
		}, []int64{noReport, noReport, 60}},
		"number that is declared": {func(f *fixture, _ *daemon) {
			f.options.Declaration.LearnedCount = 1
			f.restartCleanly()
		}, []int64{60, 60}},
	})
}

func TestProblemOfABatchRelayCostsNoRoundThatStartsAfterIt(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(1)
	f.sendBatch(3)
	f.connectSource(formatLine(stream.Hello{Version: 1}))
	f.advanceTo(61)
	f.sendBatch(5).requireOutcome(stream.Committed)
	f.requireCounts(noReport, 5)
}
