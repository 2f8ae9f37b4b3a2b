package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
)

func TestRepeatedInterruptionsOfTheRelayChangeNoOutcome(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"daemon's crash in the second of two stops": {func(f *fixture, d *daemon) {
			f.stopRelayBetween(-3, -3, d.disconnect)
			f.stopRelayBetween(-2.9, 1.6, func() { f.advanceTo(1.6); d.kill() })
			f.startDaemon()
		}, []int64{noReport, 60}},
		"pauses for 3 of every 4 seconds": {func(f *fixture, _ *daemon) {
			for second := 10.0; second < 120; second += 4 {
				f.advanceTo(second)
				f.pauseRelay(func() { f.advanceTo(second + 3) })
			}
		}, []int64{60, 60}},
	})
}

func TestTwoFollowersOfOneLogCountItOnce(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	session := f.connectSource(formatLine(stream.Hello{Version: stream.Version}))
	sentSize := 0
	for second := range 125 {
		// The followers lead in turn.
		d.isDisconnected = second%5 < 2
		f.advanceTo(float64(second) + 0.6)
		sentSize += session.Consume(d.log[sentSize:])
		session.TakeOutput(nil)
	}
	f.requireCounts(60, 60)
}

// The keepers hold no enrollment until after the crash, so no conflict excludes the relay.
func TestCrashHidesNoClockErrorAtABoundary(t *testing.T) {
	f := newFixture(t, oneSource)
	f.tally.areKeepersDown = true
	f.announceRounds()
	d := f.startDaemon()
	f.stepClockAt(30, 7*time.Second)
	f.advanceTo(40)
	f.crashRelay()
	f.stepClockAt(62, -7*time.Second)
	f.advanceTo(72)
	f.tally.areKeepersDown = false
	f.startRelay()
	d.resendLog()
	f.requireCounts(noReport, noReport, 60)
}

// The frames of the jump are dated in round 1, whose descriptor only the relay's next run gets.
func TestJumpBeforeACrashMovesNoEventToTheNextRound(t *testing.T) {
	for restartSecond, expected := range map[float64][]int64{50: {conflict, 60}, 62: {noReport, noReport}} {
		f := newFixture(t, oneSource)
		f.announceDescriptor(f.rounds[0].Signed)
		d := f.startDaemon()
		f.offsetClockBetween(30, 43.2, 18*time.Second)
		f.advanceTo(45)
		f.crashRelay()
		f.announceRounds()
		f.advanceTo(restartSecond)
		f.startRelay()
		d.resendLog()
		f.requireCounts(expected...)
	}
}

func TestBatchOutlivesARunWithoutTheTallyAndARestoredDisk(t *testing.T) {
	f := newUnenrolledFixture(t, batchOnly)
	snapshot := f.store.Clone()
	f.isCutOff = true
	f.advanceTo(5)
	undecided := f.sendBatch(3)
	undecided.requireOutcome("")
	f.store = snapshot
	f.isCutOff, f.tally.areKeepersDown = false, false
	f.startRelay()
	f.advanceTo(10)
	f.sendBatch(4)
	f.requireCounts(3+4, 0)
	undecided.requireOutcome(stream.Committed)
}

func TestOpenBatchesOfTheNextRoundDoNotPostponeTheReport(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(10)
	f.sendBatch(1)
	for second := 60.0; second < 69; second++ {
		f.advanceTo(second)
		f.beginBatch()
	}
	f.requireCounts(1)
}
