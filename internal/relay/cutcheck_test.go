package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/knownissue"
)

// runOutageScenario calls run, which cuts the relay off, and ends that outage 4 s after the first round.
func runOutageScenario(t *testing.T, run func(*fixture, *daemon)) *fixture {
	f := newFixture(t, oneSource).setAllowance(14 * time.Second)
	run(f, f.startDaemon())
	f.advanceTo(64)
	f.isCutOff = false
	f.advanceTo(72)
	return f
}

func runOutageScenarios(t *testing.T, scenarios map[string]scenario) {
	for name, test := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runOutageScenario(t, test.run).requireCounts(test.expected...)
		})
	}
}

// rebootIntoOutage reboots the machine for 1 s, and steps its clock by step.
func (f *fixture) rebootIntoOutage(d *daemon, second float64, step time.Duration) *daemon {
	d = f.reboot(d, second, second+1, step)
	f.isCutOff = true
	return d
}

// restartInReadingWait restarts the relay as a signal does, so that it takes the waiting heartbeats of d.
func (f *fixture) restartInReadingWait(d *daemon, second float64) {
	f.advanceTo(second)
	f.relay.ObserveClock()
	d.advance()
	f.restartCleanly()
}

// The wait for the boot's first reading ends without one.
func TestBootWithoutATimelyReadingMovesNoEvent(t *testing.T) {
	bothExcluded := []int64{noReport, noReport, 60}
	rebootTwice := func(step time.Duration) func(*fixture, *daemon) {
		return func(f *fixture, d *daemon) {
			d = f.rebootIntoOutage(d, 48, step)
			f.reboot(d, 62.5, 63.5, 0)
		}
	}
	runOutageScenarios(t, map[string]scenario{
		"ahead":  {func(f *fixture, d *daemon) { f.rebootIntoOutage(d, 50, 8*time.Second) }, bothExcluded},
		"behind": {func(f *fixture, d *daemon) { f.rebootIntoOutage(d, 50, -3*time.Second) }, bothExcluded},
		"behind until after the reading": {func(f *fixture, d *daemon) {
			f.rebootIntoOutage(d, 50, -8*time.Second)
		}, bothExcluded},
		"ahead, and set before the reading": {func(f *fixture, d *daemon) {
			f.rebootIntoOutage(d, 50, 8*time.Second)
			f.stepClockAt(62, -8*time.Second)
		}, bothExcluded},
		"ahead, and a stop ends the wait": {func(f *fixture, d *daemon) {
			f.restartInReadingWait(f.rebootIntoOutage(d, 54, 4*time.Second), 62)
		}, bothExcluded},
		"ahead, and a second reboot":  {rebootTwice(5 * time.Second), bothExcluded},
		"behind, and a second reboot": {rebootTwice(-5 * time.Second), bothExcluded},
		"right":                       {func(f *fixture, d *daemon) { f.rebootIntoOutage(d, 50, 0) }, []int64{59, 60}},
		"right, and a second reboot":  {rebootTwice(0), []int64{59, 59}},
		"right, and a suspension after the cut": {func(f *fixture, d *daemon) {
			f.rebootIntoOutage(d, 50, 0)
			f.suspendMachine(61, 64)
		}, []int64{59, 57}},
		"behind, and off at the boundary": {func(f *fixture, d *daemon) {
			d = f.reboot(d, 57, 63, -2200*time.Millisecond)
			f.isCutOff = true
			f.restartInReadingWait(d, 63.6)
		}, []int64{57, 57}},
	})
}

// The clock is 7 s behind, and the first reading arrives in the millisecond of the heartbeat before the cut, but after it.
func TestFirstReadingAtTheInstantOfAHeartbeatChecksIt(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(14 * time.Second)
	f.reboot(f.startDaemon(), 44, 45, -7*time.Second)
	f.tally.nodes[0].isUnresponsive = true
	f.advanceTo(63.95)
	f.tally.nodes[0].isUnresponsive = false
	f.requireCounts(noReport, noReport, 60)
}

// The readings have shown the clock's error before the outage.
func TestWrongClockAndASuspensionWithinAnOutage(t *testing.T) {
	bothExcluded := []int64{noReport, noReport, 60}
	startOutage := func(offset time.Duration, run func(*fixture)) func(*fixture, *daemon) {
		return func(f *fixture, _ *daemon) {
			f.stepClockAt(20, offset)
			f.advanceTo(40)
			f.isCutOff = true
			run(f)
		}
	}
	const offset = 3 * time.Second
	runOutageScenarios(t, map[string]scenario{
		"behind": {startOutage(-offset, func(f *fixture) { f.suspendMachine(50, 55) }), bothExcluded},
		"behind, and set after the cut": {startOutage(-offset, func(f *fixture) {
			f.suspendMachine(50, 55)
			f.stepClockAt(63.5, offset)
		}), bothExcluded},
		"behind, and set between the boundary and the cut": {startOutage(-2*offset, func(f *fixture) {
			f.suspendMachine(50, 54)
			f.stepClockAt(61.7, 2*offset)
		}), bothExcluded},
		"behind, and set by a reboot before the cut": {startOutage(-2*offset, func(f *fixture) {
			f.suspendMachine(50, 54)
			f.restartInReadingWait(f.reboot(f.daemons[0], 62, 62.5, 2*offset), 63.6)
		}), bothExcluded},
		"ahead, and suspended across the boundary": {startOutage(offset, func(f *fixture) { f.suspendMachine(59, 63) }), []int64{59, 57}},
		"ahead, and set before the suspension": {startOutage(offset, func(f *fixture) {
			f.stepClockAt(45, -offset)
			f.suspendMachine(50, 55)
		}), bothExcluded},
		"behind, and set without a suspension": {startOutage(-offset, func(f *fixture) { f.stepClockAt(50, offset) }), []int64{60, 60}},
		"ahead, and set without a suspension":  {startOutage(offset, func(f *fixture) { f.stepClockAt(50, -offset) }), []int64{60, 60}},
	})
}

// The next reading is 3 s off for every relay, which must not exclude them.
func TestStepOfTheCollectorsTimeRefutesNoCut(t *testing.T) {
	stepTime := func(step time.Duration) scenario {
		return scenario{func(f *fixture, _ *daemon) {
			f.advanceTo(55)
			f.isCutOff, f.tally.timeOffset = true, step
		}, []int64{60}}
	}
	runOutageScenarios(t, map[string]scenario{"forward": stepTime(3 * time.Second), "back": stepTime(-3 * time.Second)})
}

// The first reading shows a right clock. The relay has the inputs of one whose clock has always been right.
func TestClockErrorThatEndsBeforeABootsFirstReading(t *testing.T) {
	findViolation := func(f *fixture, expected uint64) error {
		if report := f.readReport(0); report.IsAllocated() && report.GetCounters()[0] != expected {
			return fmt.Errorf("the report has %d events, expected %d", report.GetCounters()[0], expected)
		}
		return nil
	}
	paused := runOutageScenario(t, func(f *fixture, d *daemon) {
		f.rebootIntoOutage(d, 50, 3*time.Second)
		f.freezeMachine(60, 63)
	})
	knownissue.ExpectFailure(t, "clock-error-ends-before-first-reading", findViolation(paused, 59), "has 56 events")

	stepped := runOutageScenario(t, func(f *fixture, d *daemon) {
		f.rebootIntoOutage(d, 50, -3*time.Second)
		f.stepClockAt(63.5, 3*time.Second)
	})
	knownissue.ExpectFailure(t, "clock-error-ends-before-first-reading", findViolation(stepped, 59), "has 62 events")
}

// The clock is right. The answer to the boot's first request waits for 3.5 s in the suspended machine.
func TestSuspensionDuringABootsFirstRequest(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(14 * time.Second)
	d := f.startDaemon()
	f.advanceTo(53)
	f.powerOff(d)
	f.powerOn()
	f.startDaemon()
	f.advanceTo(62)
	f.tally.nodes[0].latency, f.tally.nodes[0].answerDelay = 400*time.Millisecond, 3700*time.Millisecond
	f.startRelay()
	f.suspendMachine(62.2, 65.7)
	f.advanceTo(65.8)
	f.tally.nodes[0].latency, f.tally.nodes[0].answerDelay = 0, 0
	f.advanceTo(72)
	var violation error
	if !f.readReport(0).IsAllocated() {
		violation = fmt.Errorf("the round has no report: %+v", f.relay.GetHealth().Rounds)
	}
	knownissue.ExpectFailure(t, "suspension-in-first-request-costs-rounds", violation, "has misplaced the round's start or end")
}

// The clock is right, and the collectors' time is 3 s behind only for the boot's first readings.
func TestWrongCollectorsTimeAtABootsFirstReading(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(14 * time.Second)
	d := f.startDaemon()
	f.advanceTo(53)
	f.powerOff(d)
	f.powerOn()
	f.tally.timeOffset = -3 * time.Second
	f.startRelay()
	f.isCutOff = true
	f.restartInReadingWait(f.startDaemon(), 62)
	f.isCutOff = false
	f.advanceTo(66)
	f.tally.timeOffset = 0
	f.advanceTo(72)
	var violation error
	if !f.readReport(0).IsAllocated() {
		violation = fmt.Errorf("the round has no report: %+v", f.relay.GetHealth().Rounds)
	}
	knownissue.ExpectFailure(t, "suspension-in-first-request-costs-rounds", violation, "has misplaced the round's start or end")
}
