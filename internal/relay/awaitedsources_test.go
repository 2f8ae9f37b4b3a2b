package relay_test

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestRelayCrashBeforeTheEnrollmentDoesNotHideASourcesCrash(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"crash":                  func(f *fixture) { f.startRelay() },
		"two crashes":            func(f *fixture) { f.startRelay(); f.advanceBy(timeStep); f.startRelay() },
		"crash and then restart": func(f *fixture) { f.startRelay(); f.advanceBy(timeStep); f.restartCleanly() },
		"crash with a full disk": func(f *fixture) { f.isDiskFull = false; f.startRelay() },
	} {
		t.Run(name, func(t *testing.T) {
			f, directory := newFixtureWithRunDirectory(t, relay.ContinuousMode)
			f.stopRelay()
			f.advanceTo(0.1)
			first := f.startRecordableDaemon()
			assert.RequireNoError(t, directory.SaveRun(first.hello))
			f.advanceTo(0.6)
			first.kill()
			f.isDiskFull = name == "crash with a full disk"
			f.startRelay()
			f.advanceTo(1)
			interrupt(f)
			f.startRecordableDaemon()
			f.requireCounts(noReport, 60)
		})
	}
}

func TestRoundThatKeepersDoNotHoldSurvivesACrashOnlyWithItsSource(t *testing.T) {
	for isKilled, expected := range map[bool]int64{false: 60, true: noReport} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		f.useTimedDaemons()
		f.tally.areKeepersDown = true
		first := f.startDaemon()
		if f.advanceTo(1); isKilled {
			first.kill()
			f.startDaemon()
		}
		f.startRelay()
		f.tally.areKeepersDown = false
		f.requireCounts(expected, 60)
	}
}

func TestDaemonAndRelayThatCrashBeforeTheEnrollmentWithAFullDisk(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.tally.areKeepersDown, f.isDiskFull = true, true
	first := f.startDaemon()
	f.advanceTo(1)
	first.kill()
	f.startDaemon()
	f.tally.areKeepersDown, f.isDiskFull = false, false
	f.startRelay()
	f.requireCounts(noReport, 60)
}

func TestBatchWithoutAByeSurvivesARelayCrashOnlyIfItConnectsAgain(t *testing.T) {
	for _, hasDescriptor := range []bool{false, true} {
		for _, hasSaidGoodbye := range []bool{false, true} {
			for isKilled, expected := range map[bool]int64{false: 35, true: noReport} {
				t.Run(fmt.Sprintf("descriptor %t, goodbye %t, killed %t", hasDescriptor, hasSaidGoodbye, isKilled), func(t *testing.T) {
					f := newFixture(t, relay.BatchMode)
					if hasDescriptor {
						f.announceRounds()
					}
					f.isCutOff = true
					f.advanceTo(1)
					job := f.startDaemon()
					job.hello.Batch, job.eventCounts[job.open] = true, 30
					if hasSaidGoodbye {
						job.stop()
					}
					f.advanceTo(1.3)
					if f.startRelay(); isKilled {
						job.kill()
					}
					job.stop()
					f.isCutOff = false
					f.announceRounds()
					f.advanceTo(20)
					f.sendBatch(5)
					f.requireCounts(expected, 0)
				})
			}
		}
	}
}

func TestRelayWithoutADescriptorRemembersItsDaemonsAfterACrash(t *testing.T) {
	for name, test := range map[string]struct {
		// The first daemon runs from startSecond, and the relay crashes 0.8 s later.
		startSecond float64
		endDaemon   func(*fixture, *daemon)
		expected    int64
	}{
		"crash of both":                  {0, func(_ *fixture, d *daemon) { d.kill() }, noReport},
		"goodbye":                        {0, func(f *fixture, d *daemon) { d.stop(); f.advanceBy(timeStep) }, noReport},
		"crash of both before the round": {-4, func(_ *fixture, d *daemon) { d.kill() }, 60},
		"goodbye before the round":       {-4, func(f *fixture, d *daemon) { d.stop(); f.advanceBy(timeStep) }, 60},
		"daemon that has been forgotten": {0, func(f *fixture, d *daemon) {
			d.stop()
			f.advanceTo(1.1)
			f.connectSource(formatLine(tick.Hello{Version: tick.Version, Source: "poll", Batch: true, Start: startTick + 1, Acknowledged: startTick}) + goodbye)
			f.advanceBy(timeStep)
		}, noReport},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, relay.ContinuousMode)
			f.useTimedDaemons()
			f.isCutOff = true
			f.advanceTo(test.startSecond)
			first := f.startDaemon()
			f.advanceTo(test.startSecond + 0.8)
			test.endDaemon(f, first)
			f.startRelay()
			f.isCutOff = false
			f.announceRounds()
			f.startDaemon()
			f.requireCounts(test.expected, 60)
		})
	}
}

func TestBatchAndRelayThatCrashBeforeTheEnrollmentWithAFullDisk(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.tally.areKeepersDown, f.isDiskFull = true, true
	f.advanceTo(1)
	f.sendBatch(30).kill()
	f.tally.areKeepersDown, f.isDiskFull = false, false
	f.startRelay()
	f.sendBatch(5)
	f.requireCounts(noReport, 0)
}

func TestDaemonAndRelayThatCrashBeforeAnyWrite(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		f.useTimedDaemons()
		f.tally.areKeepersDown, f.runtime.areTasksHeld = true, true
		first := f.startDaemon()
		f.advanceTo(1)
		first.kill()
		f.startDaemon()
		f.tally.areKeepersDown = false
		if f.startRelay(); restartsAgain {
			f.restartCleanly()
		}
		f.requireCounts(noReport, 60)
	}
}

func TestCrashBeforeTheRoundLeavesItsGapLimit(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.advanceTo(-1)
	f.startRelay()
	f.advanceTo(1)
	f.startDaemon()
	f.requireCounts(59)
}

func TestCleanStopRestoresTheAwaitedSourcesAfterAFullDisk(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.tally.areKeepersDown, f.isDiskFull = true, true
	f.advanceTo(1)
	f.sendBatch(30)
	f.tally.areKeepersDown, f.isDiskFull = false, false
	f.restartCleanly()
	f.requireCounts(30)
}

func TestBatchAndRelayThatCrashBeforeAnyWrite(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.tally.areKeepersDown, f.runtime.areTasksHeld = true, true
	f.advanceTo(1)
	f.sendBatch(30).kill()
	f.tally.areKeepersDown = false
	f.startRelay()
	f.sendBatch(5)
	knownissue.ExpectFailure(t, "relay-crash-forgets-run-file", f.checkExactOrExcluded(35))
}

func TestBatchAndRelayThatCrashWithADiskThatWasAlwaysFull(t *testing.T) {
	f := newFixture(t, relay.BatchMode)
	f.tally.areKeepersDown, f.isDiskFull, f.store = true, true, nodetest.NewStore()
	f.startRelay()
	f.announceRounds()
	f.advanceTo(1)
	f.sendBatch(30).kill()
	f.tally.areKeepersDown, f.isDiskFull = false, false
	f.startRelay()
	f.sendBatch(5)
	knownissue.ExpectFailure(t, "relay-crash-forgets-run-file", f.checkExactOrExcluded(35))
}

func TestFirstDaemonAndBatchRelayThatCrashWithAReadOnlyDisk(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.useTimedDaemons()
	f.tally.areKeepersDown, f.isDiskReadOnly = true, true
	f.advanceTo(1)
	d := f.startDaemon()
	f.advanceTo(8.5)
	d.kill()
	f.tally.areKeepersDown, f.isDiskReadOnly = false, false
	f.startRelay()
	f.sendBatch(5)
	knownissue.ExpectFailure(t, "relay-crash-forgets-run-file", f.checkExactOrExcluded(13))
}
