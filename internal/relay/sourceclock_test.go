package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/relay"
)

// crashRelay leaves the relay down without a checkpoint.
func (m *machine) crashRelay() {
	m.relay = nil
	for _, d := range m.daemons {
		d.session = nil
	}
}

func TestClockErrorIsTheOffsetPlusItsCorrections(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"offset of the allowance that is corrected": {func(f *fixture, _ *daemon) {
			f.stepClockAt(20, -2*time.Second)
			f.stepClockAt(30, 2*time.Second)
		}, []int64{60, 60}},
		"reverts within the allowance that add up": {func(f *fixture, _ *daemon) {
			for _, second := range []float64{20, 30} {
				f.advanceTo(second)
				f.isFrozen = true
				f.advanceTo(second + 1.5)
				f.isFrozen = false
				f.stepClock(1500 * time.Millisecond)
			}
		}, []int64{noReport, 60}},
		"revert that a reboot across the round's end corrects": {func(f *fixture, d *daemon) {
			f.advanceTo(50)
			f.isFrozen = true
			f.advanceTo(55)
			f.isFrozen = false
			f.advanceTo(64)
			d.stop()
			f.relay.PrepareShutdown(func() {})
			f.advanceBy(timeStep)
			f.stopRelay()
			f.stepClock(5 * time.Second)
			f.startRelay()
			f.startDaemon()
		}, []int64{noReport}},
		"more corrections than the record holds": {func(f *fixture, _ *daemon) {
			f.stepClockAt(1, 1900*time.Millisecond)
			f.stepClockAt(2, -1900*time.Millisecond)
			// These steps away from zero correct nothing, but each takes an entry.
			for index := range 70 {
				f.stepClockAt(5+float64(index)/2, -100*time.Millisecond)
			}
			f.stepClockAt(45, 7*time.Second)
		}, []int64{noReport, 60}},
		"restart after a run without the tally, which the daemon outlives": {func(f *fixture, _ *daemon) {
			f.advanceTo(30)
			f.isCutOff = true
			f.restartCleanly()
			f.advanceTo(40)
			f.stopRelay()
			f.advanceTo(50)
			f.isCutOff = false
			f.startRelay()
		}, []int64{60}},
	})
}

func TestStepsThatTheRelayMissedLeaveEvidence(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"reported step that precedes the second round": {func(f *fixture, d *daemon) {
			f.useTimedDaemons()
			f.advanceTo(40)
			f.stopRelay()
			d.hello.StepMilliseconds, d.hello.SteppedAtMilliseconds = 7000, (startTick+50)*1000
			f.replaceDaemon(d, 50, 50)
			f.advanceTo(65)
			f.startRelay()
		}, []int64{noReport, 60}},
		"reported step within the allowance, in several hellos": {func(f *fixture, d *daemon) {
			d.hello.StepMilliseconds, d.hello.SteppedAtMilliseconds = 1500, (startTick+10)*1000
			f.advanceTo(20)
			f.restartCleanly()
			f.restartCleanly()
		}, []int64{60}},
		"ticks that are still slightly ahead": {func(f *fixture, _ *daemon) {
			f.advanceTo(45)
			f.stopRelay()
			f.stepClockAt(46, 12*time.Second)
			f.stepClockAt(54, -12*time.Second)
			f.advanceTo(64)
			f.startRelay()
		}, []int64{noReport, noReport, 60}},
		"correction in a short downtime, after the daemon has opened the next round's first tick": {func(f *fixture, _ *daemon) {
			f.stepClockAt(50, 4*time.Second)
			f.advanceTo(55)
			f.stopRelay()
			f.stepClockAt(56.6, -4*time.Second)
			f.startRelay()
		}, []int64{noReport, noReport, 60}},
		"the same, with both steps in the downtime": {func(f *fixture, _ *daemon) {
			f.advanceTo(56.1)
			f.stopRelay()
			f.stepClock(4 * time.Second)
			f.stepClockAt(56.6, -4*time.Second)
			f.startRelay()
		}, []int64{noReport, noReport, 60}},
		"ID that begins before its predecessor's end": {func(f *fixture, d *daemon) {
			f.advanceTo(50)
			f.stopRelay()
			d.stop()
			f.stepClock(-3 * time.Hour)
			f.startDaemon()
			f.stepClockAt(65, 3*time.Hour)
			f.advanceTo(66)
			f.startRelay()
		}, []int64{noReport, noReport, 60}},
		"second daemon that first connects after the other's restart": {func(f *fixture, d *daemon) {
			f.useTimedDaemons()
			f.options.SourceCount = 2
			f.stopRelay()
			f.startDaemon()
			f.replaceDaemon(d, 20, 20)
			f.advanceTo(25)
			f.startRelay()
		}, []int64{120, 120}},
		"the same with untimed daemons, whose outage has the round's start": {func(f *fixture, d *daemon) {
			f.options.SourceCount = 2
			f.stopRelay()
			f.startDaemon()
			f.replaceDaemon(d, 20, 20)
			f.advanceTo(25)
			f.startRelay()
		}, []int64{noReport, 120}},
	})
}

// The daemon files 7 s of the first round's events under the second, and the relay is down until they are due.
func TestCrashDoesNotForgetTheOffset(t *testing.T) {
	for _, corruptFile := range []string{"", "clock"} {
		f := newFixture(t, relay.ContinuousMode)
		f.tally.announce(f.rounds[0].Signed, f.rounds[1].Signed)
		f.tally.areKeepersDown = true
		f.startDaemon()
		f.stepClockAt(30, 7*time.Second)
		f.advanceTo(40)
		f.crashRelay()
		f.stepClockAt(62, -7*time.Second)
		f.advanceTo(72)
		f.tally.areKeepersDown = false
		f.corruptFile = corruptFile
		f.startRelay()
		f.requireCounts(noReport, noReport)
	}
}

// A daemon's next ID connects only after the bye, which waits for an enrollment in each round that the ticks have reached.
func TestEndedSourceWithTicksAheadCostsNoLaterRound(t *testing.T) {
	f := newFixture(t, relay.ContinuousMode)
	f.tally.areKeepersDown = true
	f.offerDescriptor(f.rounds[0].Signed)
	d := f.startDaemon()
	f.advanceTo(5)
	d.open += int64(day.Seconds())
	d.stop()
	f.advanceTo(10)
	f.announceRounds()
	f.tally.areKeepersDown = false
	if f.advanceTo(12); !d.hasEnded {
		t.Fatalf("replies are %+v, expected a bye", d.replies)
	}
	f.startDaemon()
	f.requireCounts(noReport, 60)
}

func TestEndedSourceGetsItsByeInARoundThatIsDescribedLate(t *testing.T) {
	f := newFixture(t, relay.ContinuousMode)
	f.tally.areKeepersDown = true
	f.offerDescriptor(f.rounds[0].Signed)
	d := f.startDaemon()
	f.advanceTo(65)
	d.stop()
	f.announceRounds()
	f.tally.areKeepersDown = false
	if f.advanceTo(68); !d.hasEnded {
		t.Errorf("replies are %+v, expected a bye", d.replies)
	}
}

// The daemon waits in a tick of the second round, which is described only after the correction.
func TestCorrectionCostsALaterRoundWhileTheDaemonIsAway(t *testing.T) {
	f := newFixture(t, relay.ContinuousMode)
	f.offerDescriptor(f.rounds[0].Signed)
	d := f.startDaemon()
	f.advanceTo(20)
	d.disconnect()
	f.stepClockAt(30, 30*time.Second)
	f.stepClockAt(35, -30*time.Second)
	f.advanceTo(40)
	f.announceRounds()
	f.advanceTo(66)
	d.isDisconnected = false
	f.requireCounts(noReport, noReport, 60)
}

// A source that is 3 s ahead delivers a backlog across the first round's end, as one range or tick by tick.
func TestLengthOfARangeDoesNotDecideWhichRoundALeadCosts(t *testing.T) {
	for _, rangeLength := range []int64{1, 11} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		f.advanceTo(-1)
		session := f.connectSource(prologue)
		f.advanceTo(55)
		session.Consume([]byte(formatTicks(0, 54, 0)))
		f.advanceTo(62)
		for first := int64(55); first <= 65; first += rangeLength {
			session.Consume([]byte(formatTicks(first, first+rangeLength-1, 0)))
		}
		if f.advanceTo(66); !f.readReport(0).IsAllocated() {
			t.Errorf("with ranges of %d ticks the first round has no report", rangeLength)
		}
	}
}

// The relay is paused across the first round's end. The backlog ends ahead of the clock, so all of it may be misfiled.
func TestLeadAfterAPauseCostsTheRoundWheneverTheStepRuns(t *testing.T) {
	for stepIndex := range 3 {
		f := newDescribedFixture(t, relay.ContinuousMode)
		f.advanceTo(-1)
		session := f.connectSource(prologue)
		f.advanceTo(55)
		session.Consume([]byte(formatTicks(0, 54, 0)))
		f.advanceTo(56)
		f.now = f.now.Add(10 * time.Second)
		f.runtime.SetTime(f.readClock())
		for index, lines := range []string{formatTicks(55, 64, 0), formatTicks(65, 67, 0)} {
			if index == stepIndex {
				f.relay.Step()
			}
			session.Consume([]byte(lines))
		}
		if f.advanceTo(69); f.readReport(0).IsAllocated() {
			t.Errorf("with a Step after %d of the backlog's 2 ranges, the first round has a report", stepIndex)
		}
	}
}
