package relay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/stream"
)

// batchScenario runs on a relay without sources, to which first has committed 3 events at second 1.
type batchScenario struct {
	run      func(f *fixture, first *job)
	expected []int64
}

func runBatchScenarios(t *testing.T, scenarios map[string]batchScenario) {
	for name, test := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newDescribedFixture(t, batchOnly)
			f.advanceTo(1)
			first := f.sendBatch(3)
			first.requireOutcome(stream.Committed)
			test.run(f, first)
			f.requireCounts(test.expected...)
		})
	}
}

// beginBatch sends 5 events without a commit.
func (f *fixture) beginBatch() *job {
	j := &job{client: client{machine: f.machine}}
	j.connect()
	sendChunks(j.session, batchHello+strings.Repeat(streamEvent, 5), 1)
	j.id = findReply[stream.Welcome](j.readReplies()).BatchID
	return j
}

func (j *job) commit() *job {
	sendChunks(j.session, commitLine, 1)
	j.readReplies()
	return j
}

func TestNewRelayWithoutSourcesCountsFromItsFirstBatch(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(20)
	f.requireHealth("/dev/null", node.NoSource)
	f.sendBatch(5).requireOutcome(stream.Committed)
	f.restartCleanly()
	f.requireHealth("will count")
	f.requireCounts(5, 0, 0)
}

func TestBatchCountsOnceAndOnlyIfItCommits(t *testing.T) {
	runBatchScenarios(t, map[string]batchScenario{
		"killed before its commit": {func(f *fixture, _ *job) {
			f.beginBatch().kill()
			f.sendBatch(1).requireOutcome(stream.Committed)
		}, []int64{4, 0}},
		"killed, and repeated with its ID": {func(f *fixture, _ *job) {
			killed := f.beginBatch()
			killed.kill()
			f.repeatBatch(killed.id, 5).requireOutcome(stream.Committed)
		}, []int64{8}},
		"two commits of one ID at once": {func(f *fixture, _ *job) {
			slow := f.beginBatch()
			f.repeatBatch(slow.id, 5).requireOutcome(stream.Committed)
			slow.commit().requireOutcome(stream.Committed)
		}, []int64{8}},
		"repeated after restarts, and after the report": {func(f *fixture, first *job) {
			for _, second := range []float64{10, 60, 66} {
				f.stopRelayBetween(second, second)
				f.repeatBatch(first.id, 3).requireOutcome(stream.Committed)
			}
		}, []int64{3, 0}},
		"repeated after the result": {func(f *fixture, first *job) {
			f.advanceTo(65)
			f.publishFirstRound(true)
			f.advanceTo(66)
			f.repeatBatch(first.id, 3).requireOutcome(stream.Committed)
			f.restartCleanly()
			f.repeatBatch(first.id, 3).requireOutcome(stream.Committed)
			f.repeatBatch(first.id[:len(first.id)-16]+strings.Repeat("0", 16), 3).requireOutcome(stream.Absent)
		}, []int64{3, 0}},
		"repeated after a crash": {func(f *fixture, first *job) {
			f.startRelay()
			f.repeatBatch(first.id, 3).requireOutcome(stream.Unknown)
		}, []int64{conflict, 0}},
		"ID of another relay, or a truncated one": {func(f *fixture, first *job) {
			f.repeatBatch(strings.Repeat("0", 16)+first.id[16:], 3).requireOutcome(stream.Unknown)
			f.repeatBatch(first.id[:len(first.id)-1], 3).requireOutcome(stream.Unknown)
		}, []int64{3}},
		"open at the round's end": {func(f *fixture, _ *job) {
			open := f.beginBatch()
			f.advanceTo(60)
			requireOutput(f.t, open.session, `"retry":true`, true)
			f.repeatBatch(open.commit().id, 5).requireOutcome(stream.Absent)
		}, []int64{3, 0}},
		"absent, and then a backward step": {func(f *fixture, _ *job) {
			open := f.beginBatch()
			f.isCutOff = true
			f.advanceTo(60)
			f.repeatBatch(open.id, 5).requireOutcome(stream.Absent)
			f.stepClock(-time.Second)
			f.repeatBatch(open.id, 5).requireOutcome(stream.Absent)
			f.isCutOff = false
		}, []int64{3, 0}},
		"clock that returns to a sealed round": {func(f *fixture, _ *job) {
			f.stepClockAt(60.5, -time.Second)
			f.sendBatch(5).requireOutcome(stream.Committed)
		}, []int64{3, 5}},
		"clock that is wrong at the hello or at the commit": {func(f *fixture, _ *job) {
			open := f.beginBatch()
			f.stepClockAt(30, -10*time.Second)
			f.sendBatch(5).requireRefusal("clock")
			open.commit().requireOutcome(stream.Absent)
			f.stepClock(10 * time.Second)
		}, []int64{3}},
	})
}

func TestRelayWithoutSourcesComparesItsUptimeWithTheCollectorsTime(t *testing.T) {
	reboot := func(f *fixture, from, until float64) {
		f.advanceTo(from)
		f.powerOff(nil)
		f.advanceTo(until)
		f.powerOn()
		f.isCutOff = false
		f.startRelay()
	}
	runBatchScenarios(t, map[string]batchScenario{
		"long stop":                            {func(f *fixture, _ *job) { f.stopRelayBetween(20, 40) }, []int64{3, 0}},
		"stop across an empty round's end":     {func(f *fixture, _ *job) { f.stopRelayBetween(110, 121) }, []int64{3, 0}},
		"reboot within the allowance":          {func(f *fixture, _ *job) { reboot(f, 20, 21.5) }, []int64{3, 0}},
		"reboot beyond the allowance":          {func(f *fixture, _ *job) { reboot(f, 20, 40) }, []int64{noReport, 0}},
		"reboot after a reading after the end": {func(f *fixture, _ *job) { reboot(f, 60, 65) }, []int64{3, noReport}},
		"the same without that reading": {func(f *fixture, _ *job) {
			f.isCutOff = true
			reboot(f, 60, 65)
		}, []int64{noReport, noReport}},
		"revert, and a correction of the clock": {func(f *fixture, _ *job) {
			f.freezeMachine(20, 25)
			f.stepClock(5 * time.Second)
			f.requireCause(26, "off, suspended or reverted")
			f.sendBatch(1).requireRefusal("off, suspended or reverted")
		}, []int64{noReport, 0}},
		"clock that is ahead past the end, without the tally": {func(f *fixture, _ *job) {
			f.isCutOff = true
			f.offsetClockBetween(10, 30, time.Minute)
			f.sendBatch(1).requireOutcome(stream.Committed)
			f.isCutOff = false
		}, []int64{4, 0}},
		"clock that stays wrong": {func(f *fixture, _ *job) { f.stepClock(-5 * time.Second) }, []int64{3, noReport}},
	})
}

func TestBatchWithoutAnOutcomeCountsAfterARelayCrashOnlyIfItIsRepeated(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"working disk": func(*fixture) {},
		"full disk":    func(f *fixture) { f.isDiskFull = true },
		"stalled disk": func(f *fixture) { f.runtime.areTasksHeld = true },
	} {
		for isKilled, expected := range map[bool]int64{false: 35, true: 5} {
			t.Run(name, func(t *testing.T) {
				f := newUnenrolledFixture(t, batchOnly)
				prepare(f)
				f.advanceTo(1)
				undecided := f.sendBatch(30)
				if undecided.requireOutcome(""); isKilled {
					undecided.kill()
				}
				f.tally.areKeepersDown, f.isDiskFull = false, false
				f.startRelay()
				f.sendBatch(5)
				f.requireCounts(expected, 0)
			})
		}
	}
}

func TestBatchWithoutAnOutcomeOutlivesACleanRestart(t *testing.T) {
	f := newUnenrolledFixture(t, batchOnly)
	f.isDiskFull = true
	f.advanceTo(1)
	undecided := f.sendBatch(30)
	f.tally.areKeepersDown, f.isDiskFull = false, false
	f.restartCleanly()
	f.requireCounts(30)
	undecided.requireOutcome(stream.Committed)
}

func TestBatchWithoutADescriptorGetsNoIDAndCostsNoRound(t *testing.T) {
	for _, isCrashed := range []bool{false, true} {
		f := newFixture(t, batchOnly)
		f.advanceTo(5)
		f.sendBatch(5).requireRefusal("no descriptor")
		if isCrashed {
			f.store = nodetest.NewStore()
			f.startRelay()
		}
		f.announceRounds()
		f.sendBatch(5).requireOutcome(stream.Committed)
		f.requireCounts(5, 0)
	}
}

func TestBatchBesideASource(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"running daemon": {func(f *fixture, _ *daemon) { f.advanceTo(10); f.sendBatch(10) }, []int64{70, 60}},
		"failed batch":   {func(f *fixture, _ *daemon) { f.advanceTo(10); f.beginBatch().kill() }, []int64{60, 60}},
		"stalled batch":  {func(f *fixture, _ *daemon) { f.advanceTo(10); f.beginBatch() }, []int64{60, 60}},
		"restarting daemon and relay": {func(f *fixture, d *daemon) {
			f.advanceTo(30)
			d.stop()
			f.restartCleanly()
			f.sendBatch(100).requireOutcome(stream.Committed)
			f.replaceDaemon(d, 31, 31)
		}, []int64{159}},
		"daemon that has not passed the start": {func(f *fixture, d *daemon) {
			f.advanceTo(59.7)
			d.stop()
			f.advanceTo(60.3)
			f.sendBatch(100).requireRefusal("is not connected")
			f.replaceDaemon(d, 60.7, 60.7)
			f.advanceTo(61)
			f.sendBatch(100).requireOutcome(stream.Committed)
		}, []int64{60, 159}},
		"no daemon": {func(f *fixture, d *daemon) {
			d.kill()
			f.advanceTo(0)
			f.sendBatch(1).requireRefusal(`source_mode = "batch"`)
		}, []int64{noReport, noReport}},
		"crashed daemon": {func(f *fixture, d *daemon) {
			f.crashDaemon(d, 10)
			f.advanceTo(11)
			f.sendBatch(1).requireRefusal("no clean exit")
		}, []int64{noReport, 60}},
	})
}

func TestCheckpointSizeHidesTheNumberOfBatches(t *testing.T) {
	var sizes []int
	for _, batchCount := range []int{1, 1000} {
		f := newDescribedFixture(t, batchOnly)
		f.advanceTo(1)
		f.sendBatch(0)
		for range batchCount {
			requireOutput(t, f.connectSource(batchHello+commitLine), "committed", true)
		}
		f.stopRelay()
		data, err := f.store.Read("checkpoint")
		assert.RequireNoError(t, err)
		sizes = append(sizes, len(data))
	}
	if sizes[0] != sizes[1] {
		t.Errorf("the checkpoints have %v bytes, expected equal sizes", sizes)
	}
}

// After a revert to a memory snapshot, the relay has the state of the pause's start and the clocks of its end.
func TestStallsOfARelayWithoutSourcesCountAgainstTheAllowance(t *testing.T) {
	runBatchScenarios(t, map[string]batchScenario{
		"beyond the allowance": {func(f *fixture, _ *job) { f.pauseMachine(20, 50) }, []int64{noReport, 0}},
		"within the allowance": {func(f *fixture, _ *job) { f.pauseMachine(20, 23.5) }, []int64{3, 0}},
		"two that exceed it together": {func(f *fixture, _ *job) {
			f.pauseMachine(20, 23.5)
			f.restartCleanly()
			f.pauseMachine(30, 33.5)
		}, []int64{noReport, 0}},
		"across the end": {func(f *fixture, _ *job) { f.pauseMachine(50, 61) }, []int64{noReport, 0}},
	})
}

func TestBatchGetsAReceiptWhileTheCollectorsWithholdItsOutcome(t *testing.T) {
	f := newUnenrolledFixture(t, batchOnly)
	f.advanceTo(1)
	session := f.connectSource(formatLine(stream.Hello{Version: stream.Version, Batch: true, BatchReceipt: true}) + streamEvent)
	if output := readOutput(session); strings.Contains(output, "received") {
		t.Errorf("the replies are %s, expected no receipt before the commit", output)
	}
	sendChunks(session, commitLine, 1)
	requireOutput(t, session, formatLine(stream.Received(len(streamEvent))), false)
	f.tally.areKeepersDown = false
	f.requireCounts(1)
	requireOutput(t, session, "committed", true)
}
