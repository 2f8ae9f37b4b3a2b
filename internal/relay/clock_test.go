package relay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/stream"
)

func TestClockMattersOnlyAtTheBoundaries(t *testing.T) {
	offsetBetween := func(from, until float64, offset time.Duration) func(*fixture, *daemon) {
		return func(f *fixture, _ *daemon) { f.offsetClockBetween(from, until, offset) }
	}
	stepAt := func(second float64, step time.Duration) func(*fixture, *daemon) {
		return func(f *fixture, _ *daemon) { f.stepClockAt(second, step) }
	}
	steps := map[string]scenario{
		"step behind within the allowance":  {stepAt(20, -1100*time.Millisecond), []int64{60, 60}},
		"step behind by less than a second": {stepAt(20, -900*time.Millisecond), []int64{61, 60}},
		"step ahead that stays":             {stepAt(20, 3*time.Second), []int64{noReport, noReport}},
		"step behind that stays":            {stepAt(20, -3*time.Second), []int64{noReport, noReport}},
		"ahead inside the round":            {offsetBetween(20, 30, 7*time.Second), []int64{60, 60}},
		"behind inside the round":           {offsetBetween(20, 30, -3*time.Hour), []int64{60, 60}},
		"jump into the next round":          {offsetBetween(53.5, 55.5, 7*time.Second), []int64{60, 60}},
		"jump past every round":             {offsetBetween(20, 25, day), []int64{60, 60, 60}},
		"end that is crossed twice":         {offsetBetween(61, 63, -5*time.Second), []int64{60, 60}},
		"ahead across the end":              {offsetBetween(50, 62, 7*time.Second), []int64{noReport, noReport, 60}},
		"behind across the end":             {offsetBetween(50, 63, -7*time.Second), []int64{noReport, noReport, 60}},
		"step and gap that add up": {func(f *fixture, d *daemon) {
			f.stepClockAt(20, 900*time.Millisecond)
			f.replaceDaemon(d, 30, 31.5)
		}, []int64{noReport, 60}},
		"step that a slew reverts": {func(f *fixture, _ *daemon) {
			f.stepClockAt(20, -3*time.Second)
			f.slewClock(50, 3*time.Second)
		}, []int64{60, 60}},
		"slew beyond the allowance": {func(f *fixture, _ *daemon) { f.advanceTo(20); f.slewClock(50, -3*time.Second) }, []int64{noReport, noReport}},
		"more steps than readings are kept": {func(f *fixture, _ *daemon) {
			for index := range 80 {
				f.stepClockAt(15+float64(index)/2, -time.Second)
			}
			f.stepClockAt(56, 80*time.Second)
		}, []int64{60, 60}},
	}
	scenarios := map[string]scenario{}
	for name, test := range steps {
		scenarios[name] = test
		scenarios[name+", in a stop of the relay"] = scenario{func(f *fixture, d *daemon) {
			f.stopRelayBetween(10, 64, func() { test.run(f, d) })
		}, test.expected}
		scenarios[name+", in a pause of the relay"] = scenario{func(f *fixture, d *daemon) {
			f.advanceTo(10)
			f.pauseRelay(func() { test.run(f, d); f.advanceTo(64) })
		}, test.expected}
	}
	scenarios["ahead across the start"] = scenario{offsetBetween(-9, 20, 7*time.Second), []int64{noReport, 60}}
	scenarios["behind across the start"] = scenario{offsetBetween(-9, 20, -3*time.Hour), []int64{noReport, 60}}
	scenarios["jump past the start"] = scenario{offsetBetween(-9, -8.9, 9*time.Second), []int64{60, 60}}
	scenarios["ahead at the start, and behind at the end"] = scenario{func(f *fixture, _ *daemon) {
		f.offsetClockBetween(-9, 20, 1200*time.Millisecond)
		f.stepClockAt(30, -1500*time.Millisecond)
	}, []int64{60, 60}}
	scenarios["step ahead within the allowance"] = scenario{stepAt(20, 1400*time.Millisecond), []int64{60, 60}}
	scenarios["step ahead that no reading confirms before the end"] = scenario{func(f *fixture, _ *daemon) {
		f.stopRelayBetween(10, 64, func() { f.stepClockAt(20, 1400*time.Millisecond) })
	}, []int64{59, 61}}
	scenarios["unconfirmed step ahead and gap that add up"] = scenario{func(f *fixture, d *daemon) {
		f.stopRelayBetween(10, 64, func() { f.stepClockAt(20, time.Second); f.replaceDaemon(d, 30, 31.5) })
	}, []int64{noReport, 61}}
	runScenarios(t, scenarios)
}

// A revert leaves the state of an earlier time with the clocks of that time, as a frozen machine does.
func TestStoppedClocksCountAsDowntime(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"revert": {func(f *fixture, _ *daemon) { f.freezeMachine(20, 25) }, []int64{noReport, noReport}},
		"revert, and a correction of the clock": {func(f *fixture, _ *daemon) {
			f.freezeMachine(20, 25)
			f.stepClock(5 * time.Second)
		}, []int64{noReport, 60}},
		"revert that a clock which was ahead hides": {func(f *fixture, _ *daemon) {
			f.stepClockAt(-9, 1500*time.Millisecond)
			f.freezeMachine(20, 23)
		}, []int64{noReport}},
		"reverts within the allowance that add up": {func(f *fixture, _ *daemon) {
			for _, second := range []float64{20, 30} {
				f.freezeMachine(second, second+1.5)
				f.stepClock(1500 * time.Millisecond)
			}
		}, []int64{noReport, 60}},
		"revert that a reboot across the end corrects": {func(f *fixture, d *daemon) {
			f.freezeMachine(50, 55)
			f.reboot(d, 64, 64.1, 5*time.Second)
		}, []int64{noReport}},
	})
}

func TestOutageOfTheTallyHidesNoClockError(t *testing.T) {
	runCutOffScenarios(t, map[string]scenario{
		"lead that is corrected after the end": {func(f *fixture, _ *daemon) {
			f.offsetClockBetween(20, 65, 7*time.Second)
		}, []int64{noReport, noReport, 60}},
		"lag that a reboot after the end corrects": {func(f *fixture, d *daemon) {
			f.freezeMachine(20, 27)
			f.reboot(d, 68, 68.1, 7*time.Second)
		}, []int64{noReport}},
		"lag that is corrected in a restart after the end": {func(f *fixture, _ *daemon) {
			f.freezeMachine(20, 27)
			f.stopRelayBetween(68, 68, func() { f.stepClock(7 * time.Second) })
		}, []int64{noReport, noReport}},
		"lag from a reboot": {func(f *fixture, d *daemon) {
			f.reboot(d, 30, 37, -7*time.Second)
			f.stepClockAt(68, 7*time.Second)
		}, []int64{noReport, noReport}},
		"lead from one reboot to the next": {func(f *fixture, d *daemon) {
			f.reboot(f.reboot(d, 40, 40.1, 7*time.Second), 60, 67.5, -7*time.Second)
		}, []int64{noReport, noReport, 60}},
		"lag across the end that a slew corrects": {func(f *fixture, _ *daemon) {
			f.freezeMachine(50, 54)
			f.slewClock(90, 4*time.Second)
		}, []int64{noReport, noReport, 60}},
		"the same within the allowance": {func(f *fixture, _ *daemon) {
			f.freezeMachine(20.6, 21.4)
			f.slewClock(40, 800*time.Millisecond)
		}, []int64{60, 60}},
		"move to a machine with a long uptime and a clock that is ahead": {func(f *fixture, d *daemon) {
			f.advanceTo(40)
			f.powerOff(d)
			f.powerOn()
			f.uptime = 30 * day
			f.stepClock(7 * time.Second)
			f.startRelay()
			f.startDaemon()
			f.stepClockAt(90, -7*time.Second)
		}, []int64{noReport, noReport, 60}},
	})
}

func TestDiskLossHidesNoClockError(t *testing.T) {
	f := newFixture(t, oneSource)
	f.stepClock(-3 * time.Hour)
	f.startDaemon()
	f.advanceTo(-1)
	f.crashRelay()
	f.stepClockAt(6, 3*time.Hour)
	f.store = nodetest.NewStore()
	f.startRelay()
	f.announceRounds()
	f.requireCounts(noReport, 60)
}

func TestSourceWithOtherClocksThanItsRelayIsExcluded(t *testing.T) {
	editStamps := func(cause string, edit func(*stream.Stamp)) scenario {
		return scenario{func(f *fixture, d *daemon) {
			f.replaceDaemon(d, -8, -8, func(next *daemon) { next.editStamp = edit })
			f.requireCause(10, cause)
		}, []int64{noReport, noReport}}
	}
	runScenarios(t, map[string]scenario{
		"wall clock behind": editStamps("clock was behind", func(stamp *stream.Stamp) { stamp.TimeMilliseconds -= 4000 }),
		"wall clock ahead":  editStamps("clock was ahead", func(stamp *stream.Stamp) { stamp.TimeMilliseconds += 4000 }),
		"other boot ID":     editStamps("boot ID", func(stamp *stream.Stamp) { stamp.Boot = "container" }),
		"uptime ahead":      editStamps("boot ID or an uptime", func(stamp *stream.Stamp) { stamp.UptimeMilliseconds += 3_600_000 }),
		"lag that begins just before the end": {func(f *fixture, d *daemon) {
			f.advanceTo(59)
			d.editStamp = func(stamp *stream.Stamp) { stamp.TimeMilliseconds -= 4000 }
		}, []int64{noReport, noReport}},
	})
}

func TestFrequencyErrorOfTheUptimeCostsNoRound(t *testing.T) {
	for _, partsPerMillion := range []time.Duration{-450, 450} {
		f := newDescribedFixture(t, oneSource)
		f.startDaemon()
		for f.now.Unix() < startSecond+180 {
			f.uptime += timeStep * partsPerMillion / 1e6
			f.advanceBy(timeStep)
		}
		f.requireCounts(60, 60, 60)
	}
}

func TestHealthShowsAWrongClock(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.stepClockAt(-9, 3*time.Second)
	f.advanceTo(20)
	f.requireHealth("synchronize the clock", node.ClockSkew)
}

func TestWrongClockIsNoProblemOfAReportedRound(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.requireCounts(60)
	f.stepClockAt(70, -3*time.Hour)
	f.advanceTo(71)
	f.requireHealth("Round "+(roundID+60).String()+" will not count while", node.ClockSkew)
}

func TestCorrectedClockIsNotBlamedWhileTheCutIsOnItsWay(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	f.offsetClockBetween(20.2, 30.2, 50*time.Second)
	f.advanceTo(59.5)
	d.disconnect()
	f.advanceTo(61)
	if headline := f.relay.GetHealth().Headline; strings.Contains(headline, "clock") {
		t.Errorf("headline is %q, expected no problem of the clock", headline)
	}
	d.isDisconnected = false
	f.requireCounts(60, 60)
}
