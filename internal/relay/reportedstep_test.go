package relay_test

import (
	"testing"
	"time"
)

// reportSteps ends a daemon's ID as the client does, after steps of the given total size.
func (f *fixture) reportSteps(d *daemon, total time.Duration) {
	d.hello.StepMilliseconds, d.hello.SteppedAtMilliseconds = total.Milliseconds(), f.now.UnixMilli()
	d.goodbye.StepMilliseconds, d.goodbye.SteppedAtMilliseconds = d.hello.StepMilliseconds, d.hello.SteppedAtMilliseconds
	d.stop()
	f.startDaemon()
}

// max_source_gap is 2 s.
func TestReportedStepsAreChargedUnlessTheRelayHasMeasuredAll(t *testing.T) {
	const step = 1500 * time.Millisecond
	inDowntime := func(run func(*fixture, *daemon)) func(*fixture, *daemon) {
		return func(f *fixture, d *daemon) {
			f.useTimedDaemons()
			f.advanceTo(20)
			f.stopRelay()
			run(f, d)
			f.advanceTo(55)
			f.startRelay()
		}
	}
	runScenarios(t, map[string]scenario{
		"step in a downtime": {inDowntime(func(f *fixture, d *daemon) {
			f.stepClock(-step)
			f.reportSteps(d, step)
		}), []int64{61}},
		"step in a pause": {func(f *fixture, d *daemon) {
			f.useTimedDaemons()
			f.advanceTo(20)
			f.pauseRelay(func() {
				f.advanceTo(25)
				f.stepClock(-step)
				f.reportSteps(d, step)
				f.advanceTo(30)
			})
		}, []int64{61}},
		"measured step, and a step with its return": {inDowntime(func(f *fixture, d *daemon) {
			f.stepClock(-step)
			f.reportSteps(d, step+2*time.Second)
		}), []int64{noReport}},
		"slew of the size of a step and its return": {inDowntime(func(f *fixture, d *daemon) {
			f.slewClock(40, -1900*time.Millisecond)
			f.reportSteps(d, 1900*time.Millisecond)
		}), []int64{noReport}},
		"step that a slew has reverted": {inDowntime(func(f *fixture, d *daemon) {
			f.stepClock(-2 * step)
			f.reportSteps(d, 2*step)
			f.slewClock(50, 2*step)
		}), []int64{noReport}},
		"measured step before the source's start": {inDowntime(func(f *fixture, d *daemon) {
			d.stop()
			f.stepClock(-step)
			f.reportSteps(f.startDaemon(), step)
		}), []int64{noReport}},
	})
}
