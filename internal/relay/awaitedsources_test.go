package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/relay"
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
	knownissue.ExpectFailure(t, "relay-crash-forgets-run-file", f.checkExactOrExcluded(60))
}
