package relay_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// startRecordableDaemon starts a daemon whose hello has the fields of a run file.
func (m *machine) startRecordableDaemon() *daemon {
	d := m.startDaemon()
	d.hello.Source, d.hello.StartMilliseconds = fmt.Sprint("run", len(m.daemons)), m.readClock().UnixMilli()
	return d
}

// runUnseenDaemon replaces a daemon at second 10 by one that cannot connect for a second. It calls recordRun at the start of that second.
func runUnseenDaemon(t *testing.T, isRelayStopped, isKilled bool, recordRun func(runfile.Directory, tick.Hello)) *fixture {
	f, directory := newDescribedFixture(t, relay.ContinuousMode), runfile.FindDirectory(filepath.Join(t.TempDir(), "events.sock"))
	assert.RequireNoError(t, directory.Create(-1))
	f.options.RunDirectory = directory
	f.restartCleanly()
	first := f.startRecordableDaemon()
	f.advanceTo(10)
	first.stop()
	f.advanceBy(timeStep)
	if isRelayStopped {
		f.stopRelay()
	}
	unseen := f.startRecordableDaemon()
	unseen.isDisconnected = true
	recordRun(directory, unseen.hello)
	f.advanceTo(11)
	if isRelayStopped {
		f.startRelay()
	}
	if unseen.isDisconnected = false; isKilled {
		unseen.kill()
		f.startRecordableDaemon()
	}
	return f
}

func TestRecordedRunThatNeverConnectsIsACrash(t *testing.T) {
	for _, isRelayStopped := range []bool{true, false} {
		saveRun := func(directory runfile.Directory, hello tick.Hello) {
			assert.RequireNoError(t, directory.SaveRun(hello))
		}
		runUnseenDaemon(t, isRelayStopped, false, saveRun).requireCounts(60, 60)
		runUnseenDaemon(t, isRelayStopped, true, saveRun).requireCounts(noReport, 60)
	}
}

func TestRunWithAWrongSocketPathIsNoticed(t *testing.T) {
	f := runUnseenDaemon(t, false, true, func(directory runfile.Directory, hello tick.Hello) {
		if runfile.FindDirectory(filepath.Join(filepath.Dir(string(directory)), "wrong.sock")).SaveRun(hello) == nil {
			t.Fatal("a run was recorded beside a socket that no relay serves")
		}
	})
	f.advanceTo(69)
	var violation error
	if report := f.readReport(0); report.IsAllocated() && report.Counters()[0] != 60 {
		violation = errors.New("the relay has reported without the event of that run")
	}
	knownissue.ExpectFailure(t, "run-with-wrong-socket-path", violation)
}

func TestSourceWhoseClockIsBehindExcludesTheRound(t *testing.T) {
	for lag, expected := range map[int64]int64{0: 0, 4: noReport} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		f.advanceTo(-1)
		hello := tick.Hello{Version: tick.Version, Source: "a", Start: startTick - 10, StartMilliseconds: (startTick - 10) * 1000, Acknowledged: startTick - 11}
		// The first two hellos have waited for a paused relay.
		hello.NowMilliseconds = f.now.UnixMilli() - 5000
		for range 2 {
			if _, isClosing := f.connectSource(formatLine(hello)).TakeOutput(nil); !isClosing {
				t.Fatal("the relay has not asked for another hello")
			}
		}
		f.advanceTo(-0.75)
		hello.NowMilliseconds = f.now.UnixMilli() - lag*1000
		session := f.connectSource(formatLine(hello))
		for second, next := 0, hello.Start; second < 69; second++ {
			f.advanceTo(float64(second))
			last := f.now.Unix() - lag - 1
			session.Consume([]byte(formatLine(tick.Begin(next)) + formatLine(tick.End(last))))
			next = last + 1
		}
		f.requireCounts(expected)
	}
}

func TestBatchWhoseClockIsBehindExcludesTheRound(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.advanceTo(30)
	hello := tick.Hello{Version: tick.Version, Source: "a", Start: startTick + 20, StartMilliseconds: (startTick + 20) * 1000, Acknowledged: startTick + 19, Batch: true}
	hello.NowMilliseconds = hello.StartMilliseconds
	for range 2 {
		f.connectSource(formatLine(hello) + formatLine(tick.Begin(hello.Start)) + streamEvent + goodbye)
		f.advanceTo(30.25)
	}
	f.requireCounts(noReport)
}

// runDriftingSource runs a source whose clock is right at its first hello, and 4 s behind from lagSecond on.
func runDriftingSource(t *testing.T, statesTime bool, lagSecond int) *fixture {
	return runDriftingSourceUntil(t, statesTime, lagSecond, 69)
}

func runDriftingSourceUntil(t *testing.T, statesTime bool, lagSecond, endSecond int) *fixture {
	f := newDescribedFixture(t, relay.ContinuousMode)
	start := f.now.Unix()
	hello := tick.Hello{Version: tick.Version, Source: "a", Start: start, StartMilliseconds: start * 1000, Acknowledged: start - 1}
	connect := func(lag time.Duration) *relay.Session {
		if statesTime {
			hello.NowMilliseconds = f.now.Add(-lag).UnixMilli()
		}
		return f.connectSource(formatLine(hello))
	}
	session := connect(0)
	for second := range endSecond {
		f.advanceTo(float64(second))
		for _, isClosing := session.TakeOutput(nil); isClosing; _, isClosing = session.TakeOutput(nil) {
			f.advanceBy(250 * time.Millisecond)
			session = connect(4 * time.Second)
		}
		last := f.now.Unix() - 1
		if second >= lagSecond {
			last -= 4
		}
		if last <= hello.Acknowledged {
			continue
		}
		session.Consume([]byte(formatLine(tick.Begin(hello.Acknowledged+1)) + formatLine(tick.End(last))))
		hello.Acknowledged = last
	}
	return f
}

func TestSourceWhoseClockDriftsBehindExcludesTheRound(t *testing.T) {
	runDriftingSource(t, true, 0).requireCounts(noReport)
}

func TestSteadyLagOfASourceThatStatesNoTimeExcludesTheRound(t *testing.T) {
	runDriftingSource(t, false, 0).requireCounts(noReport)
}

func TestLagThatBeginsJustBeforeTheEndExcludesTheRound(t *testing.T) {
	for _, lagSecond := range []int{55, 59} {
		runDriftingSourceUntil(t, false, lagSecond, 76).requireCounts(noReport)
	}
}

// The source falls silent before its tenth late tick.
func TestLagOfASourceThatStatesNoTimeIsNoticed(t *testing.T) {
	var violation error
	f := runDriftingSource(t, false, 55)
	if f.advanceTo(73); f.readReport(0).IsAllocated() {
		violation = errors.New("the relay has reported with a source that is 4 s behind, at a max_source_gap of 2 s")
	}
	knownissue.ExpectFailure(t, "released-source-clock-behind", violation)
}

func TestStoppingRelayWaitsOnlyForASourceThatMayBeStoppingToo(t *testing.T) {
	for name, test := range map[string]struct {
		stopTimeout time.Duration
		isSilent    bool
		expected    bool
	}{"no request": {0, true, false}, "goes on": {3 * time.Second, false, false}, "silent": {3 * time.Second, true, true}} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		d := f.startDaemon()
		d.hello.StopTimeoutMilliseconds = test.stopTimeout.Milliseconds()
		f.advanceTo(10)
		signaledAt := f.now
		d.hasEnded = test.isSilent
		f.advanceTo(12)
		if actual := f.relay.HasStoppingSource(signaledAt); actual != test.expected {
			t.Errorf("%s: HasStoppingSource is %t, expected %t", name, actual, test.expected)
		}
		d.hasEnded = false
		d.stop()
		if f.advanceTo(12.5); f.relay.HasStoppingSource(signaledAt) {
			t.Errorf("%s: the relay waits after the goodbye", name)
		}
	}
}

func TestStallCountsAgainstTheAllowanceOnlyAcrossARoundBoundary(t *testing.T) {
	for stall, expected := range map[tick.Stall]int64{
		{First: startTick + 50, Last: startTick + 53, Milliseconds: 3000}: 60,
		{First: startTick + 59, Last: startTick + 60, Milliseconds: 1500}: 60,
		{First: startTick + 57, Last: startTick + 60, Milliseconds: 3000}: noReport,

		{First: startTick + 50, Last: startTick + 59, Milliseconds: 9000, IsUndated: true}: 60,
		{First: startTick + 59, Last: startTick + 60, Milliseconds: 600, IsUndated: true}:  noReport,
	} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		d := f.startRecordableDaemon()
		f.advanceTo(float64(stall.First - startTick))
		d.disconnect()
		d.hello.Stall, d.isDisconnected = stall, false
		f.requireCounts(expected, expected)
	}
}

func TestOnlyAnEarlierStallAcrossABoundaryCostsTheRounds(t *testing.T) {
	for last, expected := range map[int64]int64{59: 60, 60: noReport} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		d := f.startRecordableDaemon()
		f.advanceTo(55)
		d.disconnect()
		d.hello.EarlierStalls[0] = tick.Stall{First: startTick + 58, Last: startTick + last, Milliseconds: 800, IsUndated: true}
		d.hello.Stall, d.isDisconnected = tick.Stall{First: startTick + 62, Last: startTick + 63, Milliseconds: 800, IsUndated: true}, false
		f.requireCounts(expected, expected)
	}
}

func TestByeRevokesARoundThatIsLostAfterItsLastAcknowledgment(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	d := f.startRecordableDaemon()
	f.advanceTo(59.5)
	f.isCutOff = true // The relay cannot seal.
	f.advanceTo(62)
	f.connectSource(formatLine(tick.Hello{Version: tick.Version, Source: "lost", Start: startTick + 30, Acknowledged: startTick + 30, Batch: true}) + goodbye)
	d.stop()
	f.advanceBy(timeStep)
	if bye := findReply[tick.Bye](d); bye.Counted || !bye.IsRevocation || !strings.Contains(bye.Reason, "are lost") {
		t.Errorf("bye is %+v, expected the loss of the first round", bye)
	}
}
