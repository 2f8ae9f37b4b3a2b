package relay_test

import (
	"testing"
	"time"
)

const day = 24 * time.Hour

// scenario runs on a relay with one source, whose first daemon has started at second -10.
type scenario struct {
	run      func(f *fixture, first *daemon)
	expected []int64
}

func runScenarios(t *testing.T, scenarios map[string]scenario) {
	for name, test := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newDescribedFixture(t, oneSource)
			test.run(f, f.startDaemon())
			f.requireCounts(test.expected...)
		})
	}
}

// runCutOffScenarios is runScenarios for a tally that is unreachable from second 5 until run returns.
func runCutOffScenarios(t *testing.T, scenarios map[string]scenario) {
	for name, test := range scenarios {
		scenarios[name] = scenario{func(f *fixture, d *daemon) {
			f.advanceTo(5)
			f.isCutOff = true
			test.run(f, d)
			f.isCutOff = false
		}, test.expected}
	}
	runScenarios(t, scenarios)
}

// replaceDaemon stops a daemon at second from, and starts its successor at second until.
func (f *fixture) replaceDaemon(d *daemon, from, until float64, configure ...func(*daemon)) *daemon {
	f.advanceTo(from)
	d.stop()
	f.advanceTo(until)
	return f.startDaemon(configure...)
}

// crashDaemon kills a daemon at the given second, and starts its successor at once.
func (f *fixture) crashDaemon(d *daemon, second float64) *daemon {
	f.advanceTo(second)
	d.kill()
	return f.startDaemon()
}

func (f *fixture) stallDaemon(d *daemon, from, until float64) {
	f.advanceTo(from)
	d.isStalled = true
	f.advanceTo(until)
	d.isStalled = false
}

// startSecondSource declares a second source, and starts its daemon.
func (f *fixture) startSecondSource() *daemon {
	f.options.Declaration = declareSources(2)
	f.restartCleanly()
	return f.startDaemon(useSecondSource)
}

// stopRelayBetween stops the relay cleanly between two seconds. Meanwhile it calls each of runs.
func (f *fixture) stopRelayBetween(from, until float64, runs ...func()) {
	f.advanceTo(from)
	f.stopRelay()
	for _, run := range runs {
		run()
	}
	f.advanceTo(until)
	f.startRelay()
}

// crashRelay leaves the relay down without a checkpoint.
func (m *machine) crashRelay() { m.relay = nil }

// pauseRelay stops only the relay's process while run advances the time.
func (f *fixture) pauseRelay(run func()) {
	paused := f.relay
	f.crashRelay()
	run()
	f.relay = paused
}

// powerOff stops the daemon and the relay as a shutdown of their machine does. d may be nil.
func (f *fixture) powerOff(d *daemon) {
	if d != nil {
		d.stop()
		d.kill()
	}
	f.relay.PrepareShutdown(func() {})
	f.advanceBy(timeStep)
	f.stopRelay()
}

// powerOn begins the machine's next boot.
func (m *machine) powerOn() {
	m.bootCount++
	m.uptime = 0
}

// losePower crashes the machine, which is back at once. It returns the daemon of the next boot.
func (f *fixture) losePower(d *daemon) *daemon {
	d.kill()
	f.powerOn()
	f.startRelay()
	return f.startDaemon()
}

// reboot returns the daemon of the next boot, which begins at second until with the wall clock moved by step.
func (f *fixture) reboot(d *daemon, from, until float64, step time.Duration) *daemon {
	f.advanceTo(from)
	f.powerOff(d)
	f.stepClockAt(until, step)
	f.powerOn()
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

func (f *fixture) stepClockAt(second float64, step time.Duration) {
	f.advanceTo(second)
	f.stepClock(step)
}

// offsetClockBetween makes the wall clock wrong by offset between two seconds.
func (f *fixture) offsetClockBetween(from, until float64, offset time.Duration) {
	f.stepClockAt(from, offset)
	f.stepClockAt(until, -offset)
}

// slewClock changes the rate of the wall clock, but not of the machine's uptime, until the given second.
func (f *fixture) slewClock(until float64, change time.Duration) {
	stepCount := roundID.Time().Add(time.Duration(until*float64(time.Second))).Sub(f.now) / timeStep
	for range stepCount {
		f.clockOffset += change / stepCount
		f.advanceBy(timeStep)
	}
}
