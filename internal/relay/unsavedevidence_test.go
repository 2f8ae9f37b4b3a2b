package relay_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// failingRunDirectory fails each listing while err is set.
type failingRunDirectory struct {
	runfile.Directory
	err error
}

func (d *failingRunDirectory) ListRuns() ([]tick.Hello, error) {
	if d.err != nil {
		return nil, d.err
	}
	return d.Directory.ListRuns()
}

func (d *failingRunDirectory) ListBatchRecords(now, oldest time.Time) ([]tick.BatchRecord, error) {
	if d.err != nil {
		return nil, d.err
	}
	return d.Directory.ListBatchRecords(now, oldest)
}

// lateHello is that of a source which has run in the first round, and is unknown at its seal.
var lateHello = tick.Hello{Version: tick.Version, Source: "late", Batch: true, Start: startTick + 50, StartMilliseconds: (startTick + 50) * 1000, Acknowledged: startTick + 49}

func TestSealWaitsForAListingOfTheRunDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		saveRecord func(runfile.Directory) error
		expected   int64
	}{
		"no record":    {func(runfile.Directory) error { return nil }, 1},
		"failed batch": {func(d runfile.Directory) error { return d.SaveFailedBatch("file", time.Unix(startTick+55, 0)) }, noReport},
		"crashed run":  {func(d runfile.Directory) error { return d.SaveRun(lateHello) }, noReport},
	} {
		t.Run(name, func(t *testing.T) {
			f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
			failing := &failingRunDirectory{Directory: directory}
			f.options.RunDirectory = failing
			f.restartCleanly()
			f.advanceTo(10)
			f.sendBatch(1)
			f.advanceTo(50)
			failing.err = syscall.EMFILE
			f.advanceTo(55)
			assert.RequireNoError(t, test.saveRecord(directory))
			f.advanceTo(63)
			failing.err = nil
			f.requireCounts(test.expected)
		})
	}
}

func TestStatusNamesARunDirectoryThatCannotBeListed(t *testing.T) {
	f, directory := newFixtureWithRunDirectory(t, relay.ContinuousMode)
	f.options.RunDirectory = &failingRunDirectory{directory, syscall.EACCES}
	f.restartCleanly()
	f.startDaemon()
	f.advanceTo(10)
	f.requireHealth("the run directory cannot be listed (permission denied)", node.RoundIncomplete)
}

func TestMissingRunDirectoryCostsNoRound(t *testing.T) {
	f, directory := newFixtureWithRunDirectory(t, relay.ContinuousMode)
	f.startDaemon()
	assert.RequireNoError(t, os.Remove(string(directory)))
	f.requireCounts(60)
	assert.RequireNoError(t, os.WriteFile(string(directory), nil, 0o600))
	f.requireCounts(60, 60)
}

func TestRemovedRunDirectoryHasNoFailedBatch(t *testing.T) {
	f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
	f.advanceTo(10)
	assert.RequireNoError(t, directory.SaveFailedBatch("file", f.readClock()))
	f.advanceTo(12)
	assert.RequireNoError(t, os.RemoveAll(string(directory)))
	f.sendBatch(5)
	f.requireCounts(5)
}

// newUnverifiedFixture returns a relay at second 64 that has saved the first round's report without the tally.
func newUnverifiedFixture(t *testing.T) (*fixture, runfile.Directory) {
	f, directory := newFixtureWithRunDirectory(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.startDaemon()
	f.advanceTo(55)
	f.isCutOff = true
	f.advanceTo(64)
	f.requireStoredReport()
	return f, directory
}

// restartAfterDiskFault stops the relay while its disk fails, and starts it with a working disk and the tally.
func (f *fixture) restartAfterDiskFault() {
	f.advanceTo(66)
	assert.ExpectError(f.t, f.relay.Shutdown(), "")
	f.isDiskFull, f.isDiskReadOnly, f.isCutOff = false, false, false
	f.startRelay()
}

func TestFullDiskDoesNotHideEvidenceAgainstAnUnverifiedReport(t *testing.T) {
	for hasLateSource, expected := range map[bool]int64{false: 60, true: noReport} {
		f, _ := newUnverifiedFixture(t)
		if f.isDiskFull = true; hasLateSource {
			f.connectSource(formatLine(lateHello)).Close()
		}
		f.restartAfterDiskFault()
		f.requireCounts(expected)
	}
}

func TestRunFileStaysUntilItsEvidenceIsSaved(t *testing.T) {
	for _, isDiskReadOnly := range []bool{false, true} {
		f, directory := newUnverifiedFixture(t)
		f.isDiskReadOnly = isDiskReadOnly
		assert.RequireNoError(t, directory.SaveRun(lateHello))
		f.advanceTo(67)
		if runs, err := directory.ListRuns(); err != nil || (len(runs) == 1) != isDiskReadOnly {
			t.Errorf("with isDiskReadOnly = %t the runs are %v and the error is %v", isDiskReadOnly, runs, err)
		}
		f.isDiskReadOnly, f.isCutOff = false, false
		f.startRelay()
		f.requireCounts(noReport)
	}
}

func TestReportThatIsNoLongerWithheldOutlivesACrash(t *testing.T) {
	f, _ := newUnverifiedFixture(t)
	f.connectSource(formatLine(lateHello)).Close()
	f.advanceTo(64.5)
	f.stopRelay()
	f.startRelay()
	f.connectSource(formatLine(lateHello) + goodbye).Close()
	f.advanceTo(66)
	f.startRelay()
	f.isCutOff = false
	f.requireCounts(60)
}

func TestRunDirectoryKeepsALateSourceWhileTheDiskIsReadOnly(t *testing.T) {
	for name, test := range map[string]struct {
		runSource func(*fixture)
		expected  int64
	}{
		"no late source":           {func(*fixture) {}, 60},
		"connected source":         {func(f *fixture) { f.connectSource(formatLine(lateHello)) }, noReport},
		"disconnected source":      {func(f *fixture) { f.connectSource(formatLine(lateHello)).Close() }, noReport},
		"source of the next round": {func(f *fixture) { f.sendBatch(1) }, 60},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newUnverifiedFixture(t)
			f.isDiskReadOnly = true
			test.runSource(f)
			f.restartAfterDiskFault()
			f.requireCounts(test.expected, conflict, 60)
		})
	}
}

func TestRelayRecordsALateSourceBeforeItExitsOnAReadOnlyDisk(t *testing.T) {
	f, _ := newUnverifiedFixture(t)
	f.isDiskReadOnly = true
	func() {
		defer func() {
			if recover() == nil {
				t.Fatal("the relay has not exited, expected a storage error")
			}
		}()
		f.connectSource(formatLine(lateHello) + formatTicks(50, 50, 1))
	}()
	f.isDiskReadOnly, f.isCutOff = false, false
	f.startRelay()
	f.requireCounts(noReport)
}

// The run directory takes no file either, as on the same file system.
func TestLateSourceThatDiesWhileTheDiskIsReadOnly(t *testing.T) {
	f, directory := newUnverifiedFixture(t)
	assert.RequireNoError(t, os.Remove(string(directory)))
	f.isDiskReadOnly = true
	f.connectSource(formatLine(lateHello)).Close()
	f.restartAfterDiskFault()
	knownissue.ExpectFailure(t, "read-only-disk-forgets-late-source", f.checkExactOrExcluded(61))
}
