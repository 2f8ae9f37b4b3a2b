package relay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

// scenario runs on a relay in continuous mode, whose first daemon has started at second -10.
type scenario struct {
	run      func(f *fixture, first *daemon)
	expected []int64
}

func runScenarios(t *testing.T, scenarios map[string]scenario) {
	for name, test := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newDescribedFixture(t, relay.ContinuousMode)
			test.run(f, f.startDaemon())
			f.requireCounts(test.expected...)
		})
	}
}

// replaceDaemon stops a daemon at second from, and starts its successor at second until.
func (f *fixture) replaceDaemon(d *daemon, from, until float64) *daemon {
	f.advanceTo(from)
	d.stop()
	f.advanceTo(until)
	return f.startDaemon()
}

// replaceDaemonInDowntime is replaceDaemon while the relay is stopped, for sources that state their times.
func (f *fixture) replaceDaemonInDowntime(d *daemon, from, until float64) {
	f.advanceTo(from)
	f.stopRelay()
	d.goodbye.AtMilliseconds = f.readClock().UnixMilli()
	f.replaceDaemon(d, from, until).hello.StartMilliseconds = startTick*1000 + int64(until*1000)
	f.advanceTo(until + 5)
	f.startRelay()
}

func TestDefaultMaxSourceGapOfALongRoundHasNoMargin(t *testing.T) {
	for until, isExpectedReported := range map[float64]bool{23.8: true, 24: false} {
		f := newFixture(t, relay.ContinuousMode)
		f.Measurement.Schedule.RoundDuration = 300 * time.Second
		f.rounds[0] = f.SignRound(t, f.DraftDescriptor(t, roundID))
		f.offerDescriptor(f.rounds[0].Signed)
		f.replaceDaemon(f.startDaemon(), 20.9, until)
		f.advanceTo(309)
		if isReported := f.readReport(0).IsAllocated(); isReported != isExpectedReported {
			t.Errorf("with a gap from 20.9 to %v s, isReported is %t, expected %t", until, isReported, isExpectedReported)
		}
	}
}

func TestDeclaredMaxSourceGapHasNoMargin(t *testing.T) {
	for declared, expected := range map[time.Duration]int64{0: 58, 2 * time.Second: noReport} {
		f := newFixture(t, relay.ContinuousMode)
		descriptor := f.DraftDescriptor(t, roundID)
		descriptor.Measurement.Schedule.MaxSourceGap = declared
		f.rounds[0] = f.SignRound(t, descriptor)
		f.announceRounds()
		f.replaceDaemon(f.startDaemon(), 20.9, 23)
		f.requireCounts(expected, 60)
	}
}

func TestRoundNeedsCoverage(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"no fault":                       {func(*fixture, *daemon) {}, []int64{60, 60}},
		"restart within the allowance":   {func(f *fixture, d *daemon) { f.replaceDaemon(d, 20, 22) }, []int64{58, 60}},
		"restart beyond the allowance":   {func(f *fixture, d *daemon) { f.replaceDaemon(d, 20, 22.5) }, []int64{noReport, 60}},
		"restart across the round's end": {func(f *fixture, d *daemon) { f.replaceDaemon(d, 58, 62) }, []int64{58, 58}},
		"restarts that add up, each inside two ticks": {func(f *fixture, d *daemon) {
			f.replaceDaemon(f.replaceDaemon(d, 20.1, 21.9), 30.1, 31.9)
		}, []int64{noReport, 60}},
		"restart with a wrong socket path": {func(f *fixture, d *daemon) { f.replaceDaemon(d, 20, 20).disconnect() }, []int64{noReport, noReport}},
		"first pointed at the socket late": {func(f *fixture, d *daemon) {
			d.kill()
			f.advanceTo(48)
			f.startDaemon()
		}, []int64{noReport, 60}},
		"daemon that buffers until it reaches the socket": {func(f *fixture, d *daemon) {
			d.disconnect()
			f.advanceTo(48)
			d.isDisconnected = false
		}, []int64{60, 60}},
		"reboot within the allowance": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			d.stop()
			f.stopRelay()
			f.advanceTo(21)
			f.startDaemon()
			f.advanceTo(40)
			f.startRelay()
		}, []int64{59, 60}},
		"reboot whose hello waits for the relay": {func(f *fixture, d *daemon) {
			f.advanceTo(20.4)
			d.stop()
			f.stopRelay()
			f.advanceTo(22.2)
			f.startDaemon()
			f.advanceTo(22.9)
			f.startRelay()
		}, []int64{58, 60}},
		"gap within the allowance while the relay is down, whose times the sources state": {func(f *fixture, d *daemon) {
			f.replaceDaemonInDowntime(d, 20.1, 22.1)
		}, []int64{58, 60}},
		"the same beyond the allowance, in as many ticks": {func(f *fixture, d *daemon) {
			f.replaceDaemonInDowntime(d, 20.1, 22.4)
		}, []int64{noReport, 60}},
		"reboot, and a restart before the relay is up": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			d.stop()
			f.stopRelay()
			d = f.startDaemon()
			f.advanceTo(40)
			d.kill()
			f.startDaemon()
			f.startRelay()
		}, []int64{noReport, 60}},
		"smoke test without a daemon": {func(f *fixture, d *daemon) {
			d.kill()
			f.advanceTo(0)
			f.sendBatch(1)
		}, []int64{noReport, noReport}},
		"batch source that stays connected without a daemon": {func(_ *fixture, d *daemon) { d.hello.Batch = true }, []int64{noReport, noReport}},
		"batch beside the daemon": {func(f *fixture, _ *daemon) {
			f.advanceTo(10)
			f.startDaemon().hello.Batch = true
			f.advanceTo(20)
			f.daemons[1].stop()
		}, []int64{70, 60}},
		"crash and immediate restart": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			d.kill()
			f.startDaemon()
		}, []int64{noReport, 60}},
		"discarded tick before the start, and a gap that add up": {func(f *fixture, d *daemon) {
			f.advanceTo(59.1)
			d.disconnect()
			d.hello.Acknowledged, d.open, d.isDisconnected = d.open, d.open+1, false
			f.replaceDaemon(d, 80, 82)
		}, []int64{noReport, noReport}},
		"one lost tick": {func(f *fixture, d *daemon) {
			f.advanceTo(20.1)
			d.disconnect()
			f.advanceTo(21.1)
			d.hello.Acknowledged, d.isDisconnected = startTick+20, false
		}, []int64{noReport, 60}},
		"stall with one long range": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			d.hasEnded = true
			f.advanceTo(50)
			d.hasEnded = false
		}, []int64{30, 60}},
		"two daemons": {func(f *fixture, _ *daemon) {
			f.startDaemon()
			f.advanceTo(30)
			f.restartCleanly()
		}, []int64{120, 120}},
		"one of two daemons crashes, and the relay too": {func(f *fixture, d *daemon) {
			f.startDaemon()
			f.advanceTo(10)
			d.kill()
			f.startRelay()
		}, []int64{conflict, noReport, noReport}},
		"source_count with one daemon": {func(f *fixture, _ *daemon) {
			f.options.SourceCount = 2
			f.restartCleanly()
		}, []int64{noReport, noReport}},
		"handover that overlaps within the allowance": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			f.startDaemon()
			f.advanceTo(22)
			d.stop()
		}, []int64{62, 60}},
	})
}

func TestOperatorResetsRememberedSourceCount(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	second := f.startDaemon()
	f.advanceTo(10)
	second.kill()
	f.advanceTo(100)
	f.requireHealth("kalcount reset-sources", node.NoSource)
	assert.RequireNoError(t, f.store.Remove(relay.SourceCountName))
	f.advanceTo(121)
	f.requireHealth("will count")
	f.requireCounts(noReport, noReport, 60)
}

func TestSourceThatAStepHasEndedIsNoSecondDaemon(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	ended := f.startDaemon()
	ended.hello.StepMilliseconds = 7000
	f.advanceTo(10)
	ended.stop()
	f.requireCounts(70, 60)
}

func TestBatchModeTakesTimeWithoutSourceForEmpty(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.advanceTo(20)
	f.requireHealth("/dev/null", node.NoSource)
	if len(f.tally.enrollments) > 0 {
		t.Fatal("the relay enrolled before it had a source")
	}
	if bye := findReply[tick.Bye](f.sendBatch(5)); bye != (tick.Bye{Counted: true}) {
		t.Errorf("bye is %+v, expected it to be counted", bye)
	}
	f.restartCleanly()
	f.requireHealth("will count")
	f.requireCounts(5, 0, 0)
}

func TestSourceLearnsThatABatchWithoutADaemonIsNotCounted(t *testing.T) {
	const advice = `source_mode = "batch"`
	for _, second := range []float64{0, 30} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		f.advanceTo(second)
		d := f.sendBatch(1)
		f.advanceTo(second + 6)
		welcome, bye := findReply[tick.Welcome](d), findReply[tick.Bye](d)
		if welcome.Counting || !welcome.NeedsSource || !strings.Contains(welcome.Reason, advice) || bye.Counted || !strings.Contains(bye.Reason, advice) {
			t.Errorf("at second %v the replies are %+v, expected no count and the advice %s", second, d.replies, advice)
		}
	}
}

func TestDaemonLearnsWhetherItsTicksCount(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	first := f.startDaemon()
	second := f.replaceDaemon(first, 10, 20)
	if bye := findReply[tick.Bye](first); !bye.Counted || !strings.Contains(bye.Reason, "only if a daemon connects") {
		t.Errorf("bye is %+v, expected a count with its condition", bye)
	}
	f.advanceTo(30)
	if welcome := findReply[tick.Welcome](second); welcome.Counting || !strings.Contains(welcome.Reason, "max_source_gap") {
		t.Errorf("welcome is %+v, expected the gap as its reason", welcome)
	}
	for _, reply := range second.replies {
		if ack, isAck := reply.(tick.Ack); isAck && ack.Counted {
			t.Errorf("tick %d is acknowledged as counted", ack.Tick-startTick)
		}
	}
	if second.hello.Acknowledged != startTick+29 || !f.tally.latestPoll.Rounds[0].HasGivenUp || f.tally.latestPoll.Rounds[1].HasGivenUp {
		t.Errorf("replies are %+v and the poll is %+v, expected every tick acknowledged and the first round given up", second.replies, f.tally.latestPoll)
	}
	f.requireHealth("will not count", node.RoundIncomplete)
}

func TestBatchAfterKilledBatchIsNotCounted(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.advanceTo(10)
	killed := f.startDaemon()
	f.advanceTo(12)
	killed.kill()
	d := f.sendBatch(1)
	f.advanceBy(time.Second)
	f.advanceTo(20)
	if ack := findReply[tick.Ack](d); ack.Counted || !strings.Contains(ack.Reason, "without a goodbye") {
		t.Errorf("replies are %+v, expected an uncounted tick", d.replies)
	}
	if f.tally.latestPoll.Rounds[0].HasGivenUp {
		t.Error("a relay in batch mode told the tally when its source failed")
	}
	f.requireCounts(noReport, 0)
}
