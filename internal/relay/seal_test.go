package relay_test

import (
	"testing"
	"time"
)

// The tally is unreachable from second 5 on, so the first round is sealed without its time by second 64.
func TestEndedRoundOutlivesACrashInAnOutageOfTheTally(t *testing.T) {
	runCutOffScenarios(t, map[string]scenario{
		"crash": {func(f *fixture, _ *daemon) {
			f.advanceTo(64)
			f.crashRelay()
			f.advanceTo(67)
			f.startRelay()
		}, []int64{60}},
		"clean reboot long after the seal": {func(f *fixture, d *daemon) { f.reboot(d, 66.6, 67.4, 0) }, []int64{60}},
		"crash of a machine that is behind": {func(f *fixture, _ *daemon) {
			f.freezeMachine(20, 23)
			f.advanceTo(67)
			f.startRelay()
		}, []int64{noReport}},
		"the same, with a correction before the restart": {func(f *fixture, _ *daemon) {
			f.freezeMachine(20, 23)
			f.advanceTo(67)
			f.crashRelay()
			f.stepClock(3 * time.Second)
			f.startRelay()
		}, []int64{noReport}},
		"the same, with a correction before the crash": {func(f *fixture, _ *daemon) {
			f.freezeMachine(20, 23)
			f.stepClockAt(67, 3*time.Second)
			f.advanceBy(timeStep)
			f.startRelay()
		}, []int64{noReport}},
		"the same, with a power loss that corrects it": {func(f *fixture, _ *daemon) {
			f.freezeMachine(20, 23)
			f.advanceTo(67)
			f.crashRelay()
			f.stepClock(3 * time.Second)
			f.losePower(f.daemons[0])
		}, []int64{noReport}},
		"gap and a lag that add up": {func(f *fixture, d *daemon) {
			f.replaceDaemon(d, 10, 11.5)
			f.freezeMachine(20, 21.5)
			f.advanceTo(66)
			f.startRelay()
		}, []int64{noReport}},
	})
}

func TestReportWaitsForItsFileIfTheClockAdvancesWithinAStep(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(59.9)
	f.runtime.areTasksHeld = true
	f.runtime.clockIncrement = 1
	if f.advanceTo(60.7); f.readReport(0).IsAllocated() {
		t.Error("the report has not waited for its file")
	}
	f.requireCounts(60)
}
