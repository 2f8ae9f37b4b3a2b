package relay_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
)

// setAllowance replaces max_source_gap before the rounds are announced.
func (f *fixture) setAllowance(allowance time.Duration) *fixture {
	f.signRounds(allowance)
	f.announceRounds()
	return f
}

func (f *fixture) signRounds(allowance time.Duration) {
	f.Measurement.Schedule.MaxSourceGap = allowance
	for index := range f.rounds {
		f.rounds[index] = f.SignRound(f.t, f.DraftDescriptor(f.t, f.rounds[index].ID))
	}
}

// moveMachine continues the stopped relay on another machine, whose clock differs by step.
func (f *fixture) moveMachine(uptime, step time.Duration) {
	f.powerOn()
	f.uptime = uptime
	f.stepClock(step)
	f.startRelay()
}

// The machine reboots for 1 s, and the first answer of the tally takes another 3 s.
func TestClockOffsetMovesNoEventAfterAReboot(t *testing.T) {
	for name, test := range map[string]struct {
		offset, step time.Duration
		rebootSecond float64
	}{
		"ahead":                  {8 * time.Second, 0, 52},
		"ahead until the boot":   {8 * time.Second, -8 * time.Second, 57},
		"ahead from the boot on": {0, 8 * time.Second, 52},
		"behind until the boot":  {-8 * time.Second, 8 * time.Second, 52},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, oneSource).setAllowance(14 * time.Second)
			d := f.startDaemon()
			f.stepClockAt(20, test.offset)
			f.reboot(d, test.rebootSecond, test.rebootSecond+1, test.step)
			f.isCutOff = true
			f.advanceTo(test.rebootSecond + 4)
			f.isCutOff = false
			f.requireCounts(59, 60)
		})
	}
}

func TestSlowClockJustBeforeABootsFirstReadingMovesNoEvent(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(14 * time.Second)
	f.reboot(f.startDaemon(), 59, 61.3, -8*time.Second)
	f.requireCounts(59, 59)
}

// The relay cannot tell a pause of both clocks from a later boot with a clock that is 8 s behind.
func TestSlowClockLongBeforeABootsFirstReadingGivesNoCut(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		f := newFixture(t, oneSource).setAllowance(14 * time.Second)
		if d := f.startDaemon(); isPaused {
			f.reboot(d, 52, 53, 0)
			f.isCutOff = true
			f.freezeMachine(56, 64)
		} else {
			f.reboot(d, 52, 61, -8*time.Second)
			f.isCutOff = true
			f.advanceTo(64)
		}
		f.isCutOff = false
		f.requireCounts(noReport, noReport, 60)
	}
}

func TestConfirmedClockOffsetMovesNoEvent(t *testing.T) {
	inOutage := func(f *fixture, run func()) {
		f.advanceTo(30)
		f.isCutOff = true
		run()
		f.advanceTo(62)
		f.isCutOff = false
	}
	suspend := func(f *fixture) { f.freezeMachine(40, 45); f.stepClock(5 * time.Second) }
	for name, test := range map[string]struct {
		run      func(*fixture)
		expected []int64
	}{
		"ahead":                         {func(f *fixture) { f.stepClockAt(20, 10*time.Second) }, []int64{60, 60}},
		"corrected before the end":      {func(f *fixture) { f.offsetClockBetween(20, 55, 10*time.Second) }, []int64{60, 60}},
		"corrected after the end":       {func(f *fixture) { f.offsetClockBetween(20, 65, -10*time.Second) }, []int64{60, 60}},
		"beyond the allowance":          {func(f *fixture) { f.stepClockAt(20, 20*time.Second) }, []int64{noReport, noReport}},
		"beyond it until after the end": {func(f *fixture) { f.offsetClockBetween(40, 66.5, -time.Minute) }, []int64{noReport, noReport, 60}},
		"beyond it until the end":       {func(f *fixture) { f.offsetClockBetween(40, 60.3, -time.Minute) }, []int64{60, 60}},
		"ahead before an outage":        {func(f *fixture) { f.stepClockAt(20, 10*time.Second); inOutage(f, func() {}) }, []int64{60, 60}},
		"suspension":                    {suspend, []int64{55, 60}},
		"suspension within an outage":   {func(f *fixture) { inOutage(f, func() { suspend(f) }) }, []int64{55, 60}},
		"ahead, and that suspension": {func(f *fixture) {
			f.stepClockAt(20, 6*time.Second)
			inOutage(f, func() { suspend(f) })
		}, []int64{55, 60}},
		"tally that lies beyond the allowance": {func(f *fixture) {
			f.advanceTo(20)
			f.tally.timeOffset = 30 * time.Second
			f.tally.nodes[0].restart()
		}, []int64{noReport}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, oneSource).setAllowance(14 * time.Second)
			f.startDaemon()
			test.run(f)
			f.requireCounts(test.expected...)
		})
	}
}

func TestUptimeOfAnotherMachineCountsOnlyOnceConfirmed(t *testing.T) {
	move := func(f *fixture, d *daemon) {
		f.advanceTo(6)
		f.powerOff(d)
		f.moveMachine(54*time.Second, time.Minute)
		f.startDaemon()
		f.stepClockAt(8, -time.Minute)
	}
	scenarios := map[string]scenario{"clock ahead past the end": {move, []int64{60, 60}}}
	t.Run("with the tally", func(t *testing.T) { runScenarios(t, scenarios) })
	t.Run("without the tally", func(t *testing.T) { runCutOffScenarios(t, scenarios) })

	f := newFixtureWithStatistic(t, oneSource, "interval = '10s'")
	f.announceRounds()
	d := f.startDaemon()
	f.advanceTo(3)
	f.powerOff(d)
	f.moveMachine(25*time.Second, 27*time.Second)
	f.startDaemon()
	f.stepClockAt(3.2, -27*time.Second)
	f.advanceTo(69)
	if counts := f.readReport(0).GetCounters()[:6]; !slices.Equal(counts, slices.Repeat([]uint64{10}, 6)) {
		t.Errorf("the intervals have %v events, expected 10 each", counts)
	}
}

func TestBatchCommitsByTheCollectorsTime(t *testing.T) {
	for name, test := range map[string]struct {
		run      func(*fixture)
		expected []int64
	}{
		"clock ahead before a crash": {func(f *fixture) {
			f.stepClockAt(50, 6*time.Second)
			f.advanceTo(55)
			if id := f.sendBatch(100).id; !strings.Contains(id, roundID.String()) {
				f.t.Errorf("the batch has the ID %q, expected one of the first round", id)
			}
			f.stepClock(-6 * time.Second)
			f.startRelay()
			f.advanceTo(70)
			f.sendBatch(7).requireOutcome(stream.Committed)
		}, []int64{conflict, 7}},
		"unconfirmed step ahead": {func(f *fixture) {
			f.isCutOff = true
			f.stepClockAt(55, 6*time.Second)
			f.sendBatch(100).requireRefusal("do not yet show")
			f.isCutOff = false
			f.advanceTo(59)
			f.sendBatch(100).requireOutcome(stream.Committed)
		}, []int64{103}},
		"collectors' time that steps back before a crash": {func(f *fixture) {
			f.advanceTo(52)
			f.tally.timeOffset = 6 * time.Second
			f.tally.nodes[0].restart()
			f.stepClock(6 * time.Second)
			f.advanceTo(56)
			f.sendBatch(100).requireOutcome(stream.Committed)
			f.tally.timeOffset = 0
			f.stepClock(-6 * time.Second)
			f.startRelay()
			f.advanceTo(70)
			f.sendBatch(7).requireRefusal("another run")
		}, []int64{3, conflict}},
		"boot with a clock in the next round": {func(f *fixture) {
			f.powerOff(nil)
			f.isCutOff = true
			f.moveMachine(0, time.Minute)
			f.sendBatch(100).requireRefusal("since this machine's boot")
			f.isCutOff = false
			f.stepClockAt(5, -time.Minute)
			f.sendBatch(100).requireOutcome(stream.Committed)
		}, []int64{103}},
		"clock behind, and a pause after the end": {func(f *fixture) {
			f.stepClockAt(10, -7500*time.Millisecond)
			f.advanceTo(62)
			f.isCutOff = true
			f.freezeMachine(62, 72)
			f.sendBatch(100)
			f.stepClock(17500 * time.Millisecond)
			f.isCutOff = false
			f.advanceTo(80)
		}, []int64{3, noReport}},
		"many reboots": {func(f *fixture) {
			for range 10 {
				f.powerOff(nil)
				f.moveMachine(0, 0)
				f.advanceBy(time.Second)
			}
		}, []int64{3}},
		"uptime that starts anew in one boot": {func(f *fixture) {
			f.stopRelayBetween(20, 20, func() { f.uptime = 0 })
		}, []int64{3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, batchOnly).setAllowance(8 * time.Second)
			f.advanceTo(1)
			f.sendBatch(3).requireOutcome(stream.Committed)
			test.run(f)
			f.requireCounts(test.expected...)
		})
	}
}

// The daemon's frames end before the pause, so they do not bound it.
func TestLateBatchBesideAStoppedDaemonCostsTheRound(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	f.advanceTo(58.9)
	d.stop()
	f.restartCleanly()
	f.advanceTo(59.5)
	f.isCutOff = true
	f.freezeMachine(59.5, 66)
	f.sendBatch(100).requireOutcome(stream.Committed)
	f.stepClock(6500 * time.Millisecond)
	f.isCutOff = false
	f.startDaemon()
	f.advanceTo(75)
	f.requireCounts(noReport)
}

func TestClockThatTheReadingsRefuteCostsNoRound(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"behind after a power loss that follows the report": {func(f *fixture, d *daemon) {
			f.advanceTo(65)
			f.stepClock(-12 * time.Second)
			f.losePower(d)
			f.stepClockAt(66, 12*time.Second)
		}, []int64{60, conflict, 60}},
		"behind after a reboot that follows the result": {func(f *fixture, d *daemon) {
			f.advanceTo(65)
			f.publishFirstRound(true)
			f.reboot(d, 68, 68.1, -20*time.Second)
			f.stepClockAt(71, 20*time.Second)
		}, []int64{60, 60}},
		"ahead before a restart of the daemon": {func(f *fixture, d *daemon) {
			f.isCutOff = true
			f.offsetClockBetween(4, 6, time.Minute)
			f.replaceDaemon(d, 12, 12)
			f.advanceTo(62)
			f.isCutOff = false
		}, []int64{60, 60}},
		"ahead in a round whose log is sent again after its result": {func(f *fixture, d *daemon) {
			f.offsetClockBetween(4, 6, time.Minute)
			f.replaceDaemon(d, 12, 12)
			f.advanceTo(65)
			f.publishFirstRound(true)
			f.advanceTo(70)
			d.resendLog()
		}, []int64{60, 60}},
		"behind by less than a second, and a restart between the start and the cut": {func(f *fixture, d *daemon) {
			f.stepClockAt(-8, -800*time.Millisecond)
			f.replaceDaemon(d, 0.4, 0.4)
			f.advanceTo(60.4)
			f.replaceDaemon(f.daemons[1], 60.4, 60.4)
			f.advanceTo(65)
			f.publishFirstRound(true)
			f.advanceTo(70)
			f.daemons[1].resendLog()
		}, []int64{60, 60}},
		"crash just after a reboot in the enroll window": {func(f *fixture, d *daemon) {
			f.advanceTo(-4)
			f.powerOff(d)
			f.isCutOff = true
			f.moveMachine(0, 0)
			f.advanceBy(timeStep)
			f.isCutOff = false
			f.startRelay()
			f.startDaemon()
		}, []int64{60, 60}},
		"ahead before a crash of the daemon": {func(f *fixture, d *daemon) {
			d = f.crashDaemon(d, 2)
			f.offsetClockBetween(4, 6, time.Minute)
			f.replaceDaemon(d, 12, 12)
		}, []int64{noReport, 60}},
		"ahead before a power loss": {func(f *fixture, d *daemon) {
			f.offsetClockBetween(2, 5, 57*time.Second)
			f.advanceTo(8)
			f.losePower(d)
		}, []int64{conflict, 60}},
		"ahead at a crash in the enroll window": {func(f *fixture, _ *daemon) {
			f.stepClockAt(-3, 15*time.Second)
			f.startRelay()
			f.stepClockAt(-1.5, -15*time.Second)
		}, []int64{60, 60}},
		"behind after the end": {func(f *fixture, _ *daemon) {
			f.advanceTo(59)
			f.isCutOff = true
			f.stepClockAt(60.2, -time.Hour)
			f.isCutOff = false
		}, []int64{60}},
	})
}

func TestStaleBootClockDisputesNoPublishedRound(t *testing.T) {
	for _, isClean := range []bool{false, true} {
		f := newDescribedFixture(t, oneSource)
		d := f.startDaemon()
		f.advanceTo(65)
		f.publishFirstRound(true)
		f.advanceTo(68)
		if isClean {
			f.powerOff(d)
		}
		f.stepClock(-20 * time.Second)
		f.isCutOff = true
		f.losePower(d)
		f.advanceTo(70)
		f.isCutOff = false
		f.stepClockAt(75, 20*time.Second)
		if f.tally.conflicts[roundID] {
			t.Errorf("with isClean %t, the relay has sent a conflict notice for the published round", isClean)
		}
	}
}

func TestUndeclaredDaemonCostsTheRoundOfItsTrueTime(t *testing.T) {
	runUndeclared := func(step time.Duration) scenario {
		return scenario{func(f *fixture, _ *daemon) {
			f.stepClockAt(20, step)
			f.advanceTo(22)
			undeclared := f.startDaemon(omitRunFile)
			f.advanceTo(25)
			undeclared.kill()
			f.stepClockAt(27, -step)
		}, []int64{noReport, 60}}
	}
	runScenarios(t, map[string]scenario{"clock ahead": runUndeclared(day), "clock behind": runUndeclared(-day)})
}

func TestClockStepIsNoStallOfAPlainPipe(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(8 * time.Second)
	f.startDaemon(usePlainPipe)
	f.freezeMachine(59.2, 61.2)
	f.stepClock(2 * time.Second)
	f.requireCounts(59, 59)

	f = newFixtureWithStatistic(t, oneSource, "interval = '10s'")
	f.announceRounds()
	f.startDaemon(usePlainPipe)
	f.offsetClockBetween(9.75, 15.1, -700*time.Millisecond)
	if f.advanceTo(69); !f.readReport(0).IsAllocated() {
		t.Errorf("a step at an interval's end has cost the round: %+v", f.relay.GetHealth())
	}
}
