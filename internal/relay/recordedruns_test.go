package relay_test

import (
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func newFixtureWithRunDirectory(t *testing.T, mode relay.SourceMode) (*fixture, runfile.Directory) {
	f, directory := newDescribedFixture(t, mode), runfile.FindDirectory(filepath.Join(t.TempDir(), "events.sock"))
	assert.RequireNoError(t, directory.Create(-1))
	f.options.RunDirectory = directory
	f.restartCleanly()
	return f, directory
}

func TestLogWithoutAFollowerCostsEveryRoundUntilItIsRetired(t *testing.T) {
	for isRetired, expected := range map[bool]int64{false: noReport, true: 0} {
		f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
		f.advanceTo(5)
		f.sendBatch(1)
		f.advanceTo(10)
		assert.RequireNoError(t, directory.SaveLogRun("log", runfile.BuildPauseHello("log", f.readClock())))
		if f.advanceTo(30); isRetired {
			assert.RequireNoError(t, directory.RemoveAllLogRuns())
		}
		f.requireCounts(noReport, expected)
	}
}

func TestFailedBatchCostsItsRoundInBatchModeUnlessItIsRepeated(t *testing.T) {
	for isRepeated, expected := range map[bool]int64{false: noReport, true: 6} {
		f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
		f.advanceTo(10)
		f.sendBatch(1)
		f.stopRelay()
		assert.RequireNoError(t, directory.SaveFailedBatch("file", f.readClock()))
		f.startRelay()
		f.advanceTo(30)
		if f.requireHealth("only if none of its events was sent", node.RoundIncomplete); isRepeated {
			assert.RequireNoError(t, directory.RemoveFailedBatches("file"))
			f.sendBatch(5)
		}
		f.requireCounts(expected, 0)
	}
}

func TestFailedBatchDoesNotCostADaemonsRound(t *testing.T) {
	f, directory := newFixtureWithRunDirectory(t, relay.ContinuousMode)
	f.startDaemon()
	f.advanceTo(10)
	assert.RequireNoError(t, directory.SaveFailedBatch("file", f.readClock()))
	f.requireCounts(60, 60)
}

func TestRunFileOfAKnownSourceShowsThatItHasGoneOn(t *testing.T) {
	f, directory := newFixtureWithRunDirectory(t, relay.ContinuousMode)
	first := f.startRecordableDaemon()
	f.advanceTo(-1.5)
	first.disconnect()
	f.advanceTo(0.5)
	assert.RequireNoError(t, directory.SaveRun(first.hello))
	f.advanceTo(1)
	first.kill()
	f.startRecordableDaemon()
	f.requireCounts(noReport, 60)
}

// The relay does not accept the first daemon's connection, and that daemon cannot create its run file.
func TestDaemonWithoutARunFileCrashesWithItsPausedRelay(t *testing.T) {
	f, _ := newFixtureWithRunDirectory(t, relay.ContinuousMode)
	f.advanceTo(0.1)
	f.crashRelay()
	first := f.startRecordableDaemon()
	first.eventCounts[first.open] += 10
	f.advanceTo(0.6)
	first.kill()
	f.startRelay()
	f.startRecordableDaemon()
	f.requireCounts(noReport, 60)
}

func TestDaemonWithoutARunFileCrashesWhileItsRelayIsStopped(t *testing.T) {
	f, _ := newFixtureWithRunDirectory(t, relay.ContinuousMode)
	f.advanceTo(0.1)
	f.stopRelay()
	first := f.startRecordableDaemon()
	first.eventCounts[first.open] += 10
	f.advanceTo(0.6)
	first.kill()
	f.startRelay()
	f.startRecordableDaemon()
	knownissue.ExpectFailure(t, "unwritable-run-directory-hides-crash", f.checkExactOrExcluded(70))
}

// newFixtureWithStaleLogRun returns a batch relay before its first round, with a log run whose source has said goodbye.
func newFixtureWithStaleLogRun(t *testing.T) (*fixture, runfile.Directory) {
	f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
	f.advanceTo(-4)
	first := f.startRecordableDaemon()
	first.hello.Batch = true
	f.advanceBy(timeStep)
	assert.RequireNoError(t, directory.SaveLogRun("log", first.hello))
	f.advanceTo(-3.2)
	first.stop()
	f.advanceBy(timeStep)
	return f, directory
}

func TestLogRunThatIsRemovedLateCostsNoRound(t *testing.T) {
	f, directory := newFixtureWithStaleLogRun(t)
	f.startRecordableDaemon()
	f.advanceTo(-1)
	f.sendBatch(0)
	f.advanceTo(3)
	assert.RequireNoError(t, directory.RemoveLogRuns("log"))
	knownissue.ExpectFailure(t, "slow-fsync-excludes-follower", f.checkReported())
}

func TestFollowerThatCrashesBeforeItsLogRunNamesItsNextIDCostsTheRound(t *testing.T) {
	f, _ := newFixtureWithStaleLogRun(t)
	next := f.startRecordableDaemon()
	next.hello.Batch = true
	f.advanceTo(-2.5)
	next.kill()
	f.advanceTo(5)
	f.sendBatch(1)
	f.requireCounts(noReport)
}

func TestDaemonWithoutARunFileCrashesBeforeItsPausedRelayStops(t *testing.T) {
	f, _ := newFixtureWithRunDirectory(t, relay.ContinuousMode)
	f.advanceTo(0.1)
	f.pauseRelay(func() {
		first := f.startRecordableDaemon()
		first.eventCounts[first.open] += 10
		f.advanceTo(0.6)
		first.kill()
	})
	f.restartCleanly()
	f.startRecordableDaemon()
	knownissue.ExpectFailure(t, "unwritable-run-directory-hides-crash", f.checkExactOrExcluded(70))
}
