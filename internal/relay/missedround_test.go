package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The relay has no descriptor of the first round, and reaches the tally 2 s after its end.
func TestRunThatHasMissedARoundFencesItsReport(t *testing.T) {
	for name, test := range map[string]struct {
		sourceCount      int
		run              func(*fixture)
		isNoticeExpected bool
	}{
		"with a daemon":    {oneSource, func(f *fixture) { f.startDaemon() }, true},
		"without sources":  {batchOnly, func(*fixture) {}, true},
		"without a daemon": {oneSource, func(*fixture) {}, false},
		"suspended for longer than it has run": {oneSource, func(f *fixture) {
			f.stopRelayBetween(-9, 50)
			f.startDaemon()
			f.suspendMachine(51, 70)
		}, true},
		"paused with its wall clock": {oneSource, func(f *fixture) {
			f.stopRelayBetween(-9, 50)
			f.startDaemon()
			f.freezeMachine(54, 70)
		}, true},
		"started after the end, with the frames of the round": {oneSource, func(f *fixture) {
			f.stopRelayBetween(-9, 61, func() { f.startDaemon() })
		}, true},
		"started after the end, with a daemon from its last second": {oneSource, func(f *fixture) {
			f.stopRelayBetween(-9, 61, func() { f.advanceTo(59); f.startDaemon() })
		}, true},
		"started after the end, when its predecessor may have reported": {oneSource, func(f *fixture) {
			f.startDaemon()
			f.advanceTo(61)
			f.store = nodetest.NewStore()
			f.startRelay()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.sourceCount)
			f.isCutOff = true
			test.run(f)
			f.advanceTo(62)
			f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, End: startSecond + 60}}
			f.tally.announce(f.rounds[1].Signed)
			f.isCutOff = false
			f.advanceTo(79)
			noticeCount := countRequests[protocol.ConflictNotice](f.tally.nodes...)
			if f.tally.conflicts[roundID] != test.isNoticeExpected || noticeCount > 1 {
				t.Errorf("the tally has had %d notices, expected one: %t", noticeCount, test.isNoticeExpected)
			}
		})
	}
}

// A tally with an old disk can show a round as open that the relay has dropped after its result.
func TestRunSendsNoNoticeForARoundThatItHasReported(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.requireCounts(60)
	f.tally.closeRound(roundID)
	f.advanceTo(70)
	f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, End: startSecond + 60}}
	f.tally.announce(f.rounds[1].Signed)
	f.advanceTo(75)
	if f.tally.conflicts[roundID] {
		t.Error("the relay has disputed its own report")
	}
}

// The copy is cut off until second 62, and the run that has received its frames has ended by then.
func TestRestartedCopyFencesTheReportOfAMissedRound(t *testing.T) {
	restartCleanly := func(f *fixture) { f.advanceTo(61); f.restartCleanly() }
	for name, test := range map[string]struct {
		sourceCount      int
		run              func(*fixture)
		isNoticeExpected bool
	}{
		"clean restart":   {oneSource, func(f *fixture) { f.startDaemon(); restartCleanly(f) }, true},
		"two restarts":    {oneSource, func(f *fixture) { f.startDaemon(); restartCleanly(f); f.restartCleanly() }, true},
		"without sources": {batchOnly, restartCleanly, true},
		"crash":           {oneSource, func(f *fixture) { f.startDaemon(); f.advanceTo(61); f.startRelay() }, true},
		"crash in the round's first seconds": {oneSource, func(f *fixture) {
			d := f.startDaemon()
			f.advanceTo(1)
			d.kill()
			f.crashRelay()
			f.advanceTo(61)
			f.startRelay()
		}, true},
		"crash with a descriptor and no enrollment": {oneSource, func(f *fixture) {
			f.isCutOff, f.tally.areKeepersDown = false, true
			f.announceRounds()
			f.startDaemon()
			f.advanceTo(30)
			f.isCutOff = true
			f.advanceTo(61)
			f.startRelay()
		}, true},
		"reboot after a clock that was a day ahead": {oneSource, func(f *fixture) {
			f.stepClock(day)
			f.reboot(f.startDaemon(), 50, 61, -day)
		}, true},
		"daemon that has stopped in the round": {oneSource, func(f *fixture) {
			f.isCutOff = false
			f.advanceTo(-9)
			f.isCutOff = true
			d := f.startDaemon()
			f.advanceTo(30)
			d.stop()
			restartCleanly(f)
		}, true},
		"suspension before the restart": {oneSource, func(f *fixture) {
			f.stopRelayBetween(-9, 50)
			f.startDaemon()
			f.suspendMachine(51, 70)
			restartCleanly(f)
		}, true},
		"no daemon": {oneSource, restartCleanly, false},
		"daemon that has stopped before the round": {oneSource, func(f *fixture) {
			d := f.startDaemon()
			f.advanceTo(-8)
			d.stop()
			restartCleanly(f)
		}, false},
		"first run after the round": {oneSource, func(f *fixture) {
			f.stopRelayBetween(-9, 60.5)
			f.startDaemon()
			restartCleanly(f)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.sourceCount)
			f.isCutOff = true
			test.run(f)
			f.advanceTo(62)
			f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, End: startSecond + 60}}
			f.tally.announce(f.rounds[1].Signed)
			f.isCutOff = false
			f.advanceTo(79)
			if f.tally.conflicts[roundID] != test.isNoticeExpected {
				t.Errorf("the tally has a notice: %t, expected %t", f.tally.conflicts[roundID], test.isNoticeExpected)
			}
		})
	}
}

// The relay has had frames before its descriptor and before the enrollment of its second run. The next round has no descriptor.
func TestRunThatHasLostItsReportSendsNoNotice(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		f := newFixture(t, oneSource)
		d := f.startDaemon()
		f.advanceTo(-5)
		f.tally.announce(f.rounds[0].Signed)
		f.stopRelayBetween(20, 21)
		f.requireCounts(60)
		assert.RequireNoError(t, f.store.Remove("sealed-reports"))
		f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, End: startSecond + 60}}
		if isRebooted {
			f.losePower(d)
		} else {
			f.startRelay()
		}
		f.advanceTo(75)
		if f.tally.conflicts[roundID] {
			t.Errorf("the relay has disputed its own report, with isRebooted %t", isRebooted)
		}
	}
}

// The copy is cut off until second 40, and its daemon has stopped by then. Only an enrollment shows it to the collectors.
func TestCopyEnrollsForFramesThatPrecedeTheDescriptor(t *testing.T) {
	for name, test := range map[string]struct {
		stopSecond           float64
		restart              func(*fixture)
		isEnrollmentExpected bool
	}{
		"one run":                 {20, func(*fixture) {}, true},
		"clean restart":           {20, (*fixture).restartCleanly, true},
		"crash":                   {20, (*fixture).startRelay, true},
		"daemon before the round": {-1.5, func(*fixture) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, oneSource)
			f.isCutOff = true
			d := f.startDaemon()
			f.advanceTo(test.stopSecond)
			d.stop()
			f.advanceTo(30)
			test.restart(f)
			f.advanceTo(40)
			f.announceRounds()
			f.isCutOff = false
			f.advanceTo(55)
			if hasEnrolled := len(f.tally.chains[roundID]) > 0; hasEnrolled != test.isEnrollmentExpected {
				t.Errorf("the relay has enrolled: %t, expected %t", hasEnrolled, test.isEnrollmentExpected)
			}
		})
	}
}

// The copy has the descriptor, crashes with its daemon, and reaches the tally only after the round's end.
func TestCrashedCopyEnrollsForAnEndedRoundOfItsSchedule(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.isCutOff = true
	d := f.startDaemon()
	f.advanceTo(20)
	d.kill()
	f.powerOn()
	f.startRelay()
	f.advanceTo(62)
	f.isCutOff = false
	if f.advanceTo(75); len(f.tally.chains[roundID]) == 0 || len(f.tally.chains[f.rounds[1].ID]) > 0 {
		t.Errorf("the relay has the chains %v, expected only that of the first round", f.tally.chains)
	}
}

// The copy's frames are still waiting for its boot's first reading when it crashes with its daemon.
func TestCopyThatCrashesBeforeItsFirstReadingEnrolls(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.advanceTo(20)
	f.isCutOff = true
	f.powerOn()
	f.startRelay()
	d := f.startDaemon()
	f.advanceTo(25)
	d.kill()
	f.startRelay()
	f.isCutOff = false
	if f.advanceTo(40); len(f.tally.chains[roundID]) == 0 {
		t.Error("the relay has not enrolled")
	}
}
