package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/relay"
)

// stepDaemon steps the clock, ends the ID of d as the client does, and returns its successor.
func (f *fixture) stepDaemon(d *daemon, step time.Duration) *daemon {
	d.goodbye.AtMilliseconds = f.readClock().UnixMilli()
	f.stepClock(step)
	d.hello.StepMilliseconds, d.hello.SteppedAtMilliseconds = step.Abs().Milliseconds(), max(f.readClock().UnixMilli(), d.goodbye.AtMilliseconds)
	d.goodbye.StepMilliseconds, d.goodbye.SteppedAtMilliseconds = d.hello.StepMilliseconds, d.hello.SteppedAtMilliseconds
	d.stop()
	return f.startDaemon()
}

// max_source_gap is 2 s, and an offset of 1.5 s moves up to two events between rounds.
func TestStepThatEndsASourceIsChargedOnce(t *testing.T) {
	const step = 1500 * time.Millisecond
	for name, test := range map[string]scenario{
		"step within the allowance": {func(f *fixture, d *daemon) { f.stepDaemon(d, step) }, []int64{58, 60}},
		"step in a downtime": {func(f *fixture, d *daemon) {
			f.stopRelay()
			f.stepDaemon(d, step)
			f.advanceTo(25)
			f.startRelay()
		}, []int64{58, 60}},
		"step and a restart": {func(f *fixture, d *daemon) {
			f.stepDaemon(d, step)
			f.advanceTo(25)
			f.restartCleanly()
		}, []int64{58, 60}},
		"backward step": {func(f *fixture, d *daemon) { f.stepDaemon(d, -1900*time.Millisecond) }, []int64{62, 60}},
		"backward step in a short downtime": {func(f *fixture, d *daemon) {
			f.stopRelay()
			f.stepDaemon(d, -1900*time.Millisecond)
			f.startRelay()
		}, []int64{62, 60}},
		"backward step beyond the allowance": {func(f *fixture, d *daemon) { f.stepDaemon(d, -2*step) }, []int64{noReport, noReport}},
		"lead after a backward step": {func(f *fixture, d *daemon) {
			f.stepClock(-1900 * time.Millisecond)
			f.advanceBy(timeStep)
			d.open += 2
		}, []int64{noReport}},
		"step and a gap":            {func(f *fixture, d *daemon) { f.replaceDaemon(f.stepDaemon(d, step), 30, 31) }, []int64{noReport, 60}},
		"step beyond the allowance": {func(f *fixture, d *daemon) { f.stepDaemon(d, 2*step) }, []int64{noReport, noReport}},
		"gap after the return from a step": {func(f *fixture, d *daemon) {
			d = f.stepDaemon(d, time.Hour)
			f.advanceTo(21)
			d.stop()
			f.stepClock(-time.Hour)
			f.replaceDaemon(f.startDaemon(), 65, 70)
		}, []int64{noReport, noReport, 60}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, relay.ContinuousMode)
			f.useTimedDaemons()
			d := f.startDaemon()
			f.advanceTo(20)
			test.run(f, d)
			f.requireCounts(test.expected...)
		})
	}
}
