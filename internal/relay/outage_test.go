package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/relay"
)

// powerOff stops the daemon and the relay as a shutdown of their machine does. d may be nil.
func (f *fixture) powerOff(d *daemon) {
	if d != nil {
		d.stop()
		d.kill()
	}
	f.relay.PrepareShutdown(func() {})
	f.advanceBy(timeStep)
	f.stopRelay()
	f.bootCount++
}

// reboot returns the daemon of the next boot, which begins at second until with the wall clock moved by step.
func (f *fixture) reboot(d *daemon, from, until float64, step time.Duration) *daemon {
	f.advanceTo(from)
	f.powerOff(d)
	f.stepClockAt(until, step)
	f.startRelay()
	return f.startDaemon()
}

// freezeMachine stops all clocks of the machine, as a hypervisor's pause or a revert to a memory snapshot does.
func (f *fixture) freezeMachine(from, until float64) {
	f.advanceTo(from)
	f.isFrozen = true
	f.advanceTo(until)
	f.isFrozen = false
}

// pauseRelay stops only the relay's process while run advances the time.
func (f *fixture) pauseRelay(run func()) {
	paused := f.relay
	f.crashRelay()
	run()
	f.relay = paused
}

// slewClock changes the rate of the wall clock and the uptime, but not of the raw clock, until the given second.
func (f *fixture) slewClock(until float64, change time.Duration) {
	stepCount := roundID.Time().Add(time.Duration(until*float64(time.Second))).Sub(f.now) / timeStep
	for range stepCount {
		f.clockOffset, f.rawOrigin = f.clockOffset+change/stepCount, f.rawOrigin-change/stepCount
		f.slewedTime += change / stepCount
		f.advanceBy(timeStep)
	}
}

// runTimedScenarios is runScenarios for timed daemons and a tally that is unreachable from second 5 until run returns.
func runTimedScenarios(t *testing.T, scenarios map[string]scenario) {
	for name, test := range scenarios {
		scenarios[name] = scenario{func(f *fixture, d *daemon) {
			f.useTimedDaemons()
			f.advanceTo(5)
			f.isCutOff = true
			test.run(f, d)
			f.isCutOff = false
		}, test.expected}
	}
	runScenarios(t, scenarios)
}

func TestRebootWithoutTheTallyHidesNoClockError(t *testing.T) {
	runTimedScenarios(t, map[string]scenario{
		"lag that a reboot after the end corrects": {func(f *fixture, d *daemon) {
			f.freezeMachine(20, 27)
			f.reboot(d, 66, 66.1, 7*time.Second)
		}, []int64{noReport}},
		"lag that is corrected in a restart after the end": {func(f *fixture, d *daemon) {
			f.freezeMachine(20, 27)
			f.advanceTo(66)
			d.stop()
			f.stopRelay()
			f.stepClock(7 * time.Second)
			f.startRelay()
			f.startDaemon()
		}, []int64{noReport}},
		"lead from one reboot to the next": {func(f *fixture, d *daemon) {
			f.isCutOff = false
			f.advanceTo(40)
			f.powerOff(d)
			f.isCutOff = true
			f.stepClock(7 * time.Second)
			f.startRelay()
			d = f.startDaemon()
			f.reboot(d, 60, 67.5, -7*time.Second)
		}, []int64{noReport, noReport, 60}},
	})
}

func TestRestartsWithoutTheTallyKeepAHealthyRelay(t *testing.T) {
	runTimedScenarios(t, map[string]scenario{
		"restart, and a reboot within the allowance": {func(f *fixture, d *daemon) {
			f.restartCleanly()
			f.reboot(d, 20.6, 22.4, 0)
		}, []int64{59, 60}},
		"reboot across the end": {func(f *fixture, d *daemon) { f.reboot(d, 59.6, 61.4, 0) }, []int64{60, 59}},
		"reboot whose relay starts long after its daemon": {func(f *fixture, d *daemon) {
			f.advanceTo(20.6)
			f.powerOff(d)
			f.advanceTo(21.4)
			f.startDaemon()
			f.advanceTo(40)
			f.startRelay()
		}, []int64{60, 60}},
	})
	t.Run("long stop in batch mode", func(t *testing.T) {
		f := newDescribedFixture(t, relay.BatchMode)
		f.advanceTo(1)
		f.sendBatch(3)
		f.isCutOff = true
		f.restartCleanly()
		f.advanceTo(20)
		f.stopRelay()
		f.advanceTo(40)
		f.isCutOff = false
		f.startRelay()
		f.requireCounts(3)
	})
	t.Run("long reboot after a reading", func(t *testing.T) {
		f := newDescribedFixture(t, relay.BatchMode)
		f.advanceTo(1)
		f.sendBatch(3)
		f.powerOff(nil)
		f.advanceTo(40)
		f.startRelay()
		f.requireCounts(3)
	})
}

func TestSlewIsACorrection(t *testing.T) {
	runTimedScenarios(t, map[string]scenario{
		"lag across the end": {func(f *fixture, _ *daemon) {
			f.freezeMachine(50, 54)
			f.slewClock(90, 4*time.Second)
		}, []int64{noReport, noReport, 60}},
		"lag within the allowance": {func(f *fixture, _ *daemon) {
			f.freezeMachine(20.6, 21.4)
			f.slewClock(40, 800*time.Millisecond)
		}, []int64{60, 60}},
	})
}

func TestFrequencyCorrectionIsNoClockError(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	for f.now.Unix() < startTick+400 {
		f.rawOrigin -= timeStep * 450 / 1e6
		f.advanceBy(timeStep)
	}
	if _, err := f.store.Read("clock"); err == nil {
		t.Error("the relay has recorded a clock error for a raw clock that is 450 ppm slow")
	}
}

func TestUntimedSourceCannotVouchForAnOutageAcrossABoundary(t *testing.T) {
	stepAheadAndBack := func(f *fixture) {
		f.stepClockAt(53.5, 7*time.Second)
		f.stepClockAt(55.5, -7*time.Second)
		f.advanceTo(64.5)
	}
	runScenarios(t, map[string]scenario{
		"step and its return in a restart": {func(f *fixture, _ *daemon) {
			f.advanceTo(52.5)
			f.stopRelay()
			stepAheadAndBack(f)
			f.startRelay()
			f.advanceTo(66)
			f.requireHealth("sends no start_ms", node.RoundIncomplete)
		}, []int64{noReport, noReport, 60}},
		"step and its return in a pause": {func(f *fixture, _ *daemon) {
			f.advanceTo(52.5)
			f.pauseRelay(func() { stepAheadAndBack(f) })
		}, []int64{noReport, noReport, 60}},
		"step and its return in a restart that ends in the last tick": {func(f *fixture, _ *daemon) {
			f.advanceTo(52.5)
			f.stopRelay()
			f.stepClockAt(53.5, 7*time.Second)
			f.stepClockAt(53.9, -7*time.Second)
			f.advanceTo(59.2)
			f.startRelay()
		}, []int64{noReport, noReport, 60}},
		"start under a clock that is corrected before the relay is up": {func(f *fixture, d *daemon) {
			f.advanceTo(54)
			f.powerOff(d)
			f.stepClock(7 * time.Second)
			f.startDaemon()
			f.stepClockAt(55, -7*time.Second)
			f.startRelay()
		}, []int64{noReport, noReport, 60}},
		"restart across the end within the allowance": {func(f *fixture, _ *daemon) {
			f.advanceTo(58.5)
			f.stopRelay()
			f.advanceTo(61.5)
			f.startRelay()
		}, []int64{60, 60}},
		"reboot across the end within the allowance": {func(f *fixture, d *daemon) { f.reboot(d, 58.1, 61.9, 0) }, []int64{58, 58}},
		"long restart inside a round": {func(f *fixture, _ *daemon) {
			f.advanceTo(10)
			f.stopRelay()
			f.advanceTo(50)
			f.startRelay()
		}, []int64{60, 60}},
		"long restart across the end with a timed source": {func(f *fixture, _ *daemon) {
			f.useTimedDaemons()
			f.advanceTo(40)
			f.stopRelay()
			f.advanceTo(65)
			f.startRelay()
		}, []int64{60, 60}},
	})
}

func TestUntimedSourceThatWasBehindCostsTheRoundAfterADiskLoss(t *testing.T) {
	f := newFixture(t, relay.ContinuousMode)
	f.stepClock(-3 * time.Hour)
	f.startDaemon()
	f.advanceTo(-1)
	f.crashRelay()
	f.stepClockAt(6, 3*time.Hour)
	f.advanceTo(8)
	d := f.daemons[0]
	d.isDisconnected = true
	for _, name := range []string{"clock", "schedule"} {
		_ = f.store.Remove(name)
	}
	f.startRelay()
	f.announceRounds()
	d.isDisconnected = false
	f.requireCounts(noReport, 60)
}

func TestBootWithAClockFarAheadKeepsTheNextRound(t *testing.T) {
	const step = 700 * day
	runScenarios(t, map[string]scenario{"in the enroll window": {func(f *fixture, d *daemon) {
		f.useTimedDaemons()
		d = f.reboot(d, 52, 53, step)
		f.stepClockAt(55, -step)
		f.replaceDaemon(d, 55, 55)
	}, []int64{noReport, 60}}, "without the tally": {func(f *fixture, d *daemon) {
		f.useTimedDaemons()
		f.advanceTo(45)
		f.isCutOff = true
		d = f.reboot(d, 46, 47, step)
		f.stepClockAt(49, -step)
		f.replaceDaemon(d, 49, 49)
		f.isCutOff = false
	}, []int64{noReport, 60}}})
}

func TestLateHelloIsNoClockStep(t *testing.T) {
	for _, mode := range []relay.SourceMode{relay.BatchMode, relay.ContinuousMode} {
		f := newDescribedFixture(t, mode)
		f.options.SourceCount = 2
		f.useTimedDaemons()
		first := f.startDaemon()
		first.hello.Batch = mode == relay.BatchMode
		f.advanceTo(-5)
		f.stopRelay()
		late := f.startDaemon()
		late.isDisconnected = true
		f.replaceDaemon(first, 60, 60).hello.Batch = first.hello.Batch
		f.startRelay()
		f.advanceTo(60.3)
		late.isDisconnected = false
		f.requireCounts(120, 120)
	}
}

func TestMergedOutagesLeaveACleanRestartItsGapLimit(t *testing.T) {
	f := newFixture(t, relay.ContinuousMode)
	f.Measurement.Schedule.RoundDuration = 300 * time.Second
	f.rounds[0] = f.SignRound(t, f.DraftDescriptor(t, roundID))
	f.tally.areKeepersDown = true
	f.offerDescriptor(f.rounds[0].Signed)
	f.useTimedDaemons()
	d := f.startDaemon()
	f.advanceTo(1)
	f.tally.areKeepersDown = false
	f.startRelay()
	f.replaceDaemon(d, 5, 6)
	f.restartCleanly()
	for index := range 70 {
		f.advanceTo(float64(10 + 4*index))
		f.pauseRelay(func() { f.advanceTo(float64(13 + 4*index)) })
	}
	if err := f.checkReported(); err != nil {
		t.Error(err)
	}
}
