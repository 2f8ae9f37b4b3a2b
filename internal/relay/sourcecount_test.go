package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/relay"
)

// memoryBackup implements relay.SourceCountBackup.
type memoryBackup struct{ count int }

func (b *memoryBackup) ReadSourceCount() (int, error) { return b.count, nil }

func (b *memoryBackup) WriteSourceCount(count int) error {
	b.count = count
	return nil
}

func TestBatchSourceCoversNoTimeAfterAChangeOfMode(t *testing.T) {
	for hasDaemon, expected := range map[bool]int64{false: noReport, true: 60} {
		f := newDescribedFixture(t, relay.BatchMode)
		f.useTimedDaemons()
		batch := f.startDaemon()
		if batch.hello.Batch = true; hasDaemon {
			f.startDaemon()
		}
		f.advanceTo(-5)
		f.options.SourceMode = relay.ContinuousMode
		f.restartCleanly()
		if f.advanceTo(-1); hasDaemon {
			batch.stop()
		}
		f.requireCounts(expected)
	}
}

func TestBatchModeNeedsCoverageOnceItHasHadADaemon(t *testing.T) {
	for name, test := range map[string]scenario{
		"restart within the allowance": {func(f *fixture, d *daemon) { f.replaceDaemon(d, 20, 22) }, []int64{58, 60}},
		"run that crashes in the relay's downtime": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			d.stop()
			f.stopRelay()
			d = f.startDaemon()
			f.advanceTo(25)
			d.kill()
			f.startRelay()
			f.startDaemon()
		}, []int64{noReport, 60}},
		"followed log that stays silent": {func(f *fixture, d *daemon) {
			f.replaceDaemon(d, 20, 20).hello.Batch = true
			f.advanceTo(30)
			f.requireHealth("kalcount reset-sources", node.NoSource)
		}, []int64{noReport, noReport}},
		"reset after the daemon is retired": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			d.stop()
			assert.RequireNoError(f.t, f.store.Remove(relay.SourceCountName))
		}, []int64{20, 0}},
		"program that runs for less than the allowance": {func(f *fixture, d *daemon) {
			f.advanceTo(-9)
			d.stop()
		}, []int64{0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, relay.BatchMode)
			f.useTimedDaemons()
			test.run(f, f.startDaemon())
			f.requireCounts(test.expected...)
		})
	}
}

func TestSourceCountOutlivesTheStateDirectory(t *testing.T) {
	f := newFixture(t, relay.ContinuousMode)
	f.options.SourceCountBackup = new(memoryBackup)
	f.useTimedDaemons()
	f.startRelay()
	f.offerDescriptor(f.rounds[0].Signed)
	f.startDaemon()
	second := f.startDaemon()
	f.advanceTo(10)
	second.stop()
	f.store = nodetest.NewStore()
	f.startRelay()
	f.announceRounds()
	f.advanceTo(70)
	f.requireHealth("2 sources have run at once", node.NoSource)
	f.requireCounts(conflict, noReport)
}

func TestDaemonThatStartsAfterARoundIsNotRequiredInIt(t *testing.T) {
	runTimedScenarios(t, map[string]scenario{"while the round is not sealed": {func(f *fixture, _ *daemon) {
		f.advanceTo(64)
		f.startDaemon()
		f.advanceTo(70)
		f.restartCleanly()
	}, []int64{60, noReport, 120}}})
}
