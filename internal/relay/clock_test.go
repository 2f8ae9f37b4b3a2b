package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

const day = 24 * time.Hour

func (f *fixture) stepClockAt(second float64, step time.Duration) {
	f.advanceTo(second)
	f.stepClock(step)
}

func TestWrongClockOnlyExcludes(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"step within the allowance": {func(f *fixture, _ *daemon) { f.stepClockAt(20, time.Second) }, []int64{59, 60}},
		"step and gap that add up": {func(f *fixture, d *daemon) {
			f.stepClockAt(20, time.Second)
			f.replaceDaemon(d, 30, 31.5)
		}, []int64{noReport, 60}},
		"step ahead that stays":  {func(f *fixture, _ *daemon) { f.stepClockAt(20, 7*time.Second) }, []int64{noReport, noReport}},
		"step behind that stays": {func(f *fixture, _ *daemon) { f.stepClockAt(20, -7*time.Second) }, []int64{noReport, noReport}},
		"step ahead and back": {func(f *fixture, _ *daemon) {
			f.stepClockAt(20, 7*time.Second)
			f.stepClockAt(30, -7*time.Second)
		}, []int64{noReport, 60}},
		"correction that halves the offset": {func(f *fixture, _ *daemon) {
			f.stepClockAt(-8, -4*time.Second)
			f.stepClockAt(20, 2*time.Second)
		}, []int64{noReport, 60}},
		"correction after the end, before the tally is back": {func(f *fixture, _ *daemon) {
			f.stepClockAt(-9, 7*time.Second)
			f.advanceTo(50)
			f.isCutOff = true
			f.stepClockAt(65, -7*time.Second)
			f.isCutOff = false
		}, []int64{noReport, noReport, 60}},
		"correction while the relay is stopped": {func(f *fixture, _ *daemon) {
			f.stepClockAt(-9, -7*time.Second)
			f.advanceTo(20)
			f.stopRelay()
			f.stepClock(7 * time.Second)
			f.startRelay()
		}, []int64{noReport, 60}},
		"correction while the relay is stopped, in the next round": {func(f *fixture, _ *daemon) {
			f.stepClockAt(20, 7*time.Second)
			f.advanceTo(45)
			f.stopRelay()
			f.stepClockAt(62, -7*time.Second)
			f.advanceTo(70)
			f.startRelay()
		}, []int64{noReport, noReport, 60}},
		"offset that only a run without the tally has, corrected after the end": {func(f *fixture, d *daemon) {
			f.advanceTo(30)
			f.isCutOff = true
			d.stop()
			f.stopRelay()
			f.advanceTo(37)
			f.stepClock(-7 * time.Second)
			f.startRelay()
			d = f.startDaemon()
			f.advanceTo(68)
			f.stopRelay()
			d.kill()
			f.stepClock(7 * time.Second)
			f.isCutOff = false
			f.startRelay()
			f.advanceTo(80)
		}, []int64{noReport}},
		"ahead at the start, and behind after a reboot": {func(f *fixture, d *daemon) {
			f.stepClockAt(-9, 1200*time.Millisecond)
			f.stepClockAt(20, -1200*time.Millisecond)
			f.advanceTo(30)
			d.stop()
			f.stopRelay()
			f.advanceTo(31.5)
			f.stepClock(-1500 * time.Millisecond)
			f.startRelay()
			f.startDaemon()
		}, []int64{noReport}},
		"two quick restarts without the tally": {func(f *fixture, _ *daemon) {
			f.advanceTo(30)
			f.isCutOff = true
			f.restartCleanly()
			f.advanceTo(40)
			f.restartCleanly()
			f.isCutOff = false
		}, []int64{60}},
		"steps while the relay is stopped, which the source reports": {func(f *fixture, d *daemon) {
			f.advanceTo(50)
			f.stopRelay()
			f.advanceTo(65)
			d.hello.StepMilliseconds = 7000
			f.startRelay()
			f.replaceDaemon(d, 66, 66)
		}, []int64{noReport, noReport, 60}},
		"reboot three hours behind": {func(f *fixture, d *daemon) {
			f.advanceTo(10)
			d.stop()
			f.stopRelay()
			f.stepClock(-3 * time.Hour)
			f.startRelay()
			f.startDaemon()
			f.stepClockAt(25, 3*time.Hour)
		}, []int64{noReport, 60}},
		"first start three hours behind": {func(f *fixture, d *daemon) {
			d.kill()
			f.stepClock(-3 * time.Hour)
			f.startRelay()
			f.startDaemon()
			f.stepClockAt(25, 3*time.Hour)
		}, []int64{noReport, 60}},
		// A revert leaves the state of an earlier time with both clocks of that time, as a frozen machine does.
		"revert to a memory snapshot": {func(f *fixture, _ *daemon) {
			f.advanceTo(20)
			f.isFrozen = true
			f.advanceTo(25)
			f.isFrozen = false
		}, []int64{noReport, noReport}},
		"revert, and a correction of the clock": {func(f *fixture, _ *daemon) {
			f.advanceTo(20)
			f.isFrozen = true
			f.advanceTo(25)
			f.isFrozen = false
			f.stepClock(5 * time.Second)
		}, []int64{noReport, 60}},
		"revert that a clock which was ahead hides": {func(f *fixture, _ *daemon) {
			f.stepClockAt(-9, 1500*time.Millisecond)
			f.advanceTo(20)
			f.isFrozen = true
			f.advanceTo(23)
			f.isFrozen = false
		}, []int64{noReport}},
		"round trips beyond the allowance": {func(f *fixture, _ *daemon) { f.tally.nodes[0].latency = 2100 * time.Millisecond }, []int64{60}},
	})
}

func TestCursorDoesNotOutliveClockStep(t *testing.T) {
	for _, isRelayStepped := range []bool{true, false} {
		for hasSuccessor, expected := range map[bool]int64{true: 60, false: noReport} {
			f := newFixture(t, relay.ContinuousMode)
			f.tally.announce(f.rounds[0].Signed, f.rounds[1].Signed)
			f.advanceBy(timeStep)
			d := f.startDaemon()
			f.advanceTo(10)
			if d.open += int64(day.Seconds()); isRelayStepped {
				f.stepClock(day)
			}
			f.advanceTo(15)
			if isRelayStepped {
				f.stepClock(-day)
			}
			d.stop()
			if hasSuccessor {
				f.startDaemon()
			}
			f.advanceTo(40)
			f.announceRounds()
			f.requireCounts(noReport, noReport, expected)
		}
	}
}

func TestTickBeforeItsDescriptorCostsTheRound(t *testing.T) {
	f := newFixture(t, relay.BatchMode)
	f.advanceTo(5)
	if ack := findReply[tick.Ack](f.sendBatch(1)); ack.Counted || ack.Reason == "" {
		t.Errorf("ack is %+v, expected an uncounted tick", ack)
	}
	f.advanceTo(10)
	f.announceRounds()
	f.requireCounts(noReport, 0)
}

func TestStepBetweenTheStartAndTheDescriptorCostsTheRound(t *testing.T) {
	for correctionSecond, expected := range map[float64]int64{-2: 1, 8: noReport} {
		f := newFixture(t, relay.BatchMode)
		f.stepClockAt(-9, -7*time.Second)
		f.stepClockAt(correctionSecond, 7*time.Second)
		f.stepClockAt(9, 200*time.Millisecond)
		f.advanceTo(10)
		f.announceRounds()
		f.advanceTo(15)
		f.sendBatch(1)
		f.requireCounts(expected, 0)
	}
}

// The open tick collects the events of all the time by which the clock has stepped back.
func TestTickOpenedBeforeBackwardClockStepCostsItsRound(t *testing.T) {
	f := newFixture(t, relay.ContinuousMode)
	f.startDaemon()
	f.stepClockAt(-9, 9*time.Second)
	f.stepClockAt(-8.9, -9*time.Second)
	f.announceRounds()
	f.requireCounts(noReport, 60)
}

func TestSourceKilledWithOpenTickAheadOfClockCostsItsRound(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.advanceTo(0)
	session := f.connectSource(prologue + formatLine(tick.Begin(startTick)) + streamEvent)
	f.stepClock(-time.Second)
	session.Close()
	f.requireCounts(noReport, 0)
}

func TestHealthShowsAWrongClock(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	f.stepClockAt(-9, 3*time.Second)
	f.advanceTo(20)
	f.requireHealth("synchronize the clock", node.ClockSkew)
}

func TestWrongClockIsNoProblemOfAReportedRound(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	f.requireCounts(60)
	f.stepClockAt(70, -3*time.Hour)
	f.advanceTo(71)
	f.requireHealth("Round "+(roundID+60).String()+" will not count", node.ClockSkew)
}

func TestSlowReadingOfTheTimeIsRepeated(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	// Both clocks gain 3 s, so only a reading shows the offset.
	f.advanceTo(-9)
	f.clockOffset += 3 * time.Second
	f.advanceBy(timeStep)
	// Every reading of the next run, up to the first for the seal, leaves an offset from 0 to 3 s.
	f.tally.nodes[0].latency = 4 * time.Second
	f.restartCleanly()
	f.advanceTo(60.95)
	f.tally.nodes[0].latency = 0
	f.requireCounts(noReport)
	if count := countRequests[protocol.TimeRequest](f.tally.nodes...); count != 2 {
		t.Errorf("the relay read the time %d times, expected 2", count)
	}
}

// The daemon waits in the first tick of the second round, which is not described yet, and files 18 s of events there.
func TestCrashDoesNotForgetABackwardStep(t *testing.T) {
	for restartSecond, firstOutcome := range map[float64]int64{50: conflict, 62: noReport} {
		f := newFixture(t, relay.ContinuousMode)
		f.tally.announce(f.rounds[0].Signed)
		f.advanceBy(timeStep)
		d := f.startDaemon()
		f.stepClockAt(30, 18*time.Second)
		f.stepClockAt(42.2, -18*time.Second)
		f.advanceTo(45)
		f.relay = nil
		d.disconnect()
		f.tally.announce(f.rounds[0].Signed, f.rounds[1].Signed)
		f.advanceTo(restartSecond)
		f.startRelay()
		f.advanceBy(5 * timeStep)
		d.isDisconnected = false
		f.requireCounts(firstOutcome, noReport)
	}
}
