package relay_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/stream"
)

// requireCause advances to a second, and requires that the first line of the status gives text as the reason why the round will not count.
func (f *fixture) requireCause(second float64, text string) {
	f.t.Helper()
	f.advanceTo(second)
	if headline := f.relay.GetHealth().Headline; !strings.Contains(headline, "will not count") || !strings.Contains(headline, text) {
		f.t.Fatalf("headline is %q, expected a round that will not count and %q", headline, text)
	}
}

func TestDefaultMaxSourceGapOfALongRoundHasNoMargin(t *testing.T) {
	for until, isExpectedReported := range map[float64]bool{23.8: true, 24: false} {
		f := newFixture(t, oneSource)
		f.Measurement.Schedule.RoundDuration = 300 * time.Second
		f.rounds[0] = f.SignRound(t, f.DraftDescriptor(t, roundID))
		f.announceDescriptor(f.rounds[0].Signed)
		f.replaceDaemon(f.startDaemon(), 20.9, until)
		f.advanceTo(309)
		if isReported := f.readReport(0).IsAllocated(); isReported != isExpectedReported {
			t.Errorf("with a gap from 20.9 to %v s, isReported is %t, expected %t", until, isReported, isExpectedReported)
		}
	}
}

func TestDeclaredMaxSourceGapHasNoMargin(t *testing.T) {
	for declared, expected := range map[time.Duration]int64{0: 58, 2 * time.Second: noReport} {
		f := newFixture(t, oneSource)
		descriptor := f.DraftDescriptor(t, roundID)
		descriptor.Measurement.Schedule.MaxSourceGap = declared
		f.rounds[0] = f.SignRound(t, descriptor)
		f.announceRounds()
		f.replaceDaemon(f.startDaemon(), 20.9, 23)
		f.requireCounts(expected, 60)
	}
}

func TestDowntimeCountsAgainstTheAllowance(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"no fault":                     {func(*fixture, *daemon) {}, []int64{60, 60}},
		"restart within the allowance": {func(f *fixture, d *daemon) { f.replaceDaemon(d, 20, 22) }, []int64{58, 60}},
		"restart beyond the allowance": {func(f *fixture, d *daemon) {
			f.replaceDaemon(d, 20, 22.5)
			f.requireCause(25, `source "daemon-1" has not covered 2.5s`)
		}, []int64{noReport, 60}},
		"restart across the round's end": {func(f *fixture, d *daemon) { f.replaceDaemon(d, 58, 62) }, []int64{58, 58}},
		"stop until after the deadline":  {func(f *fixture, d *daemon) { f.advanceTo(58.9); d.stop() }, []int64{noReport, noReport}},
		"stop until long after the end":  {func(f *fixture, d *daemon) { f.replaceDaemon(d, 58.9, 66) }, []int64{59, noReport, 60}},
		"restarts that add up": {func(f *fixture, d *daemon) {
			f.replaceDaemon(f.replaceDaemon(d, 20.1, 21.9), 30.1, 31.9)
		}, []int64{noReport, 60}},
		"many immediate restarts": {func(f *fixture, d *daemon) {
			for second := 0.25; second < 70; second += 2 {
				d = f.replaceDaemon(d, second, second)
			}
		}, []int64{60, 60}},
		"restart while the relay is stopped": {func(f *fixture, d *daemon) {
			f.stopRelayBetween(20, 40, func() { f.replaceDaemon(d, 20.1, 22.1) })
		}, []int64{58, 60}},
		"the same beyond the allowance": {func(f *fixture, d *daemon) {
			f.stopRelayBetween(20, 40, func() { f.replaceDaemon(d, 20.1, 22.4) })
		}, []int64{noReport, 60}},
		"start beyond the allowance that arrives late": {func(f *fixture, d *daemon) {
			f.advanceTo(30.1)
			d.stop()
			f.stopRelayBetween(32.85, 33.1, func() { f.startDaemon() })
		}, []int64{noReport, 60}},
		"start within the allowance in a pause of the relay": {func(f *fixture, d *daemon) {
			f.advanceTo(30.3)
			d.stop()
			f.advanceTo(32.25)
			f.pauseRelay(func() { f.startDaemon(); f.advanceTo(33.05) })
		}, []int64{58, 60}},
		"restart in a pause, after which the relay reads the later run first": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			f.pauseRelay(func() { f.replaceDaemon(f.replaceDaemon(d, 22, 22), 24, 24); f.advanceTo(30) })
			slices.Reverse(f.daemons)
		}, []int64{60, 60}},
		"daemon that buffers until it reaches the socket": {func(f *fixture, d *daemon) {
			d.disconnect()
			f.advanceTo(66)
			d.isDisconnected = false
		}, []int64{60, 60}},
		"stall within the allowance": {func(f *fixture, d *daemon) { f.stallDaemon(d, 20, 24) }, []int64{56, 60}},
		"stall beyond the allowance": {func(f *fixture, d *daemon) { f.stallDaemon(d, 20, 50) }, []int64{noReport, 60}},
		"stall across the end":       {func(f *fixture, d *daemon) { f.stallDaemon(d, 59, 63) }, []int64{noReport, noReport, 60}},
		"revert whose clocks advance": {func(f *fixture, _ *daemon) {
			f.advanceTo(20)
			f.advanceBy(20 * time.Second)
		}, []int64{noReport, 60}},
	})
}

func TestBrokenChainCostsOnlyItsRound(t *testing.T) {
	// editLog changes the bytes of the seconds 20 to 24 before the relay reads them.
	editLog := func(edit func(frames [][]byte) [][]byte) func(*fixture, *daemon) {
		return func(f *fixture, d *daemon) {
			f.advanceTo(20)
			d.isDisconnected = true
			f.advanceTo(25)
			frames := bytes.SplitAfter(slices.Clone(d.log[d.sentSize:]), []byte("]\n"))
			d.log = append(d.log[:d.sentSize], bytes.Join(edit(frames), nil)...)
			d.isDisconnected = false
		}
	}
	lost := []int64{noReport, 60}
	runScenarios(t, map[string]scenario{
		"crash": {func(f *fixture, d *daemon) {
			f.crashDaemon(d, 20)
			f.requireCause(21, "has no clean exit")
		}, lost},
		"crash in the last second": {func(f *fixture, d *daemon) { f.crashDaemon(d, 59.9) }, lost},
		"crash across the end":     {func(f *fixture, d *daemon) { f.advanceTo(59.9); d.kill(); f.crashDaemon(d, 60.1) }, []int64{noReport, noReport, 60}},
		"crash before the start":   {func(f *fixture, d *daemon) { f.crashDaemon(d, -0.1) }, []int64{60, 60}},
		"crash while the relay is stopped": {func(f *fixture, d *daemon) {
			f.stopRelayBetween(-3, 2, func() { f.crashDaemon(d, 1.6) })
		}, lost},
		"first run": {func(f *fixture, d *daemon) {
			d.kill()
			f.crashDaemon(d, 0.1)
			f.requireCause(1, "first run")
		}, lost},
		"run that never reaches the relay": {func(f *fixture, d *daemon) {
			f.replaceDaemon(f.replaceDaemon(d, 10, 10, (*daemon).disconnect), 11, 11)
			f.requireCause(12, "that followed its exit")
		}, lost},
		"the same in a stop of the relay": {func(f *fixture, d *daemon) {
			f.stopRelayBetween(10, 20, func() { f.crashDaemon(f.replaceDaemon(d, 10, 10), 11) })
		}, lost},
		"declared loss": {func(f *fixture, d *daemon) {
			f.advanceTo(59.5)
			d.writer.SkipSequence()
		}, []int64{noReport, 60, 60}},
		"lost heartbeat at the boundary": {func(f *fixture, d *daemon) {
			f.advanceTo(59.95)
			d.disconnect()
			from := len(d.log)
			f.advanceTo(60.6)
			d.log = d.log[:from]
			d.isDisconnected = false
		}, []int64{noReport, noReport, 60}},
		"declared loss while the keepers are down": {func(f *fixture, d *daemon) {
			f.tally.areKeepersDown = true
			f.advanceTo(30)
			d.writer.SkipSequence()
			f.requireCause(32, "are missing or damaged")
			f.tally.areKeepersDown = false
		}, lost},
		"run file that is created again": {func(f *fixture, _ *daemon) { f.advanceTo(20); clear(f.runFiles) }, lost},
		"daemon that is restored from a memory image": {func(f *fixture, d *daemon) {
			f.advanceTo(20.2)
			image := *d
			image.log = slices.Clone(d.log)
			f.advanceTo(21.7)
			*d = image
			d.closeSession()
		}, lost},
		"missing frame":   {editLog(func(frames [][]byte) [][]byte { return frames[1:] }), lost},
		"missing event":   {editLog(func(frames [][]byte) [][]byte { frames[1] = frames[1][len(streamEvent):]; return frames }), lost},
		"repeated event":  {editLog(func(frames [][]byte) [][]byte { return slices.Insert(frames, 1, []byte(streamEvent)) }), lost},
		"torn heartbeat":  {editLog(func(frames [][]byte) [][]byte { frames[1] = frames[1][:60]; return frames }), lost},
		"swapped frames":  {editLog(func(frames [][]byte) [][]byte { slices.Reverse(frames[1:3]); return frames }), lost},
		"repeated frames": {editLog(func(frames [][]byte) [][]byte { return slices.Concat(frames[:4], frames[1:]) }), []int64{60, 60}},
		"frames that are repeated after a gap": {editLog(func(frames [][]byte) [][]byte {
			return slices.Concat(frames[:1], frames[3:], frames)
		}), []int64{60, 60}},
		"logs that are read again": {func(f *fixture, d *daemon) {
			next := f.replaceDaemon(d, 20, 20)
			for _, second := range []float64{30, 60.05, 65} {
				f.advanceTo(second)
				d.resendLog()
				next.resendLog()
			}
		}, []int64{60, 60}},
	})
}

func TestPlainPipeMustBeReadAtABoundary(t *testing.T) {
	stallPipe := func(from, until float64) func(*fixture, *daemon) {
		return func(f *fixture, d *daemon) { f.stallDaemon(f.replaceDaemon(d, -5, -5, usePlainPipe), from, until) }
	}
	addBacklog := func(d *daemon) { d.editStamp = func(stamp *stream.Stamp) { stamp.IsUndated = true } }
	runScenarios(t, map[string]scenario{
		"stall inside the round":     {stallPipe(50.6, 51.4), []int64{60, 60}},
		"short stall across the end": {stallPipe(59.6, 60.4), []int64{60, 60}},
		// The heartbeat follows by one timeStep, so it is 0.55 s late.
		"stall within the rounding of dates": {stallPipe(59.6, 60.5), []int64{noReport, noReport, 60}},
		"long stall across the end": {func(f *fixture, d *daemon) {
			stallPipe(59.6, 60.6)(f, d)
			f.requireCause(62, "cannot date its events")
		}, []int64{noReport, noReport, 60}},
		"restart across the end":       {func(f *fixture, d *daemon) { f.replaceDaemon(d, 59, 61, usePlainPipe) }, []int64{59, 59}},
		"the same with an old backlog": {func(f *fixture, d *daemon) { f.replaceDaemon(d, 59, 61, addBacklog) }, []int64{noReport, noReport, 60}},
		"backlog behind the start of an undeclared daemon": {func(f *fixture, d *daemon) {
			f.replaceDaemon(d, 59, 60, usePlainPipe)
			f.startDaemon(addBacklog)
		}, []int64{noReport, noReport}},
	})
}

func TestUnknownProducerCostsEachOfItsRounds(t *testing.T) {
	runBeside := func(cause string, configure ...func(*daemon)) scenario {
		return scenario{func(f *fixture, _ *daemon) {
			f.advanceTo(50)
			second := f.startDaemon(configure...)
			f.requireCause(70, cause)
			second.stop()
		}, []int64{noReport, noReport, 60}}
	}
	runScenarios(t, map[string]scenario{
		"second daemon of one source":          runBeside(`source "daemon-1"`),
		"undeclared source":                    runBeside("undeclared or another relay's", useSecondSource),
		"log of another relay":                 runBeside("another relay's", func(d *daemon) { d.run.Source = "daemon-1@0000000000000000" }),
		"daemon without a run file":            runBeside("without a run file", omitRunFile),
		"producer with a copy of the run file": runBeside("overlapped another", func(d *daemon) { d.lacksRunFile = true }),
		"reload that overlaps": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			f.startDaemon()
			f.advanceTo(20.2)
			d.stop()
		}, []int64{noReport, 60}},
		"event protocol 1": {func(f *fixture, _ *daemon) {
			f.advanceTo(30)
			requireOutput(f.t, f.connectSource(`["hello",{"version":1,"source":"a","start":1,"acknowledged":0}]`+"\n"), `"retry":true`, true)
			f.requireCause(31, "event protocol 1")
		}, []int64{noReport, 60}},
		"log without heartbeats": {func(f *fixture, _ *daemon) {
			f.advanceTo(50)
			session := f.connectSource(`{"type":"heartbeat"}` + "\n" + streamEvent)
			f.requireCause(70, "has sent no heartbeat")
			session.Close()
		}, []int64{noReport, noReport, 60}},
		"connection whose heartbeats a paused relay has not read": {func(f *fixture, _ *daemon) {
			f.advanceTo(20)
			session := f.connectSource("")
			f.pauseRelay(func() { f.advanceTo(30) })
			f.advanceTo(31)
			session.Close()
		}, []int64{60, 60}},
	})
}

func TestDaemonCostsTheRoundsOfARelayWithoutSources(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(5)
	f.sendBatch(3)
	d := f.startDaemon(omitRunFile)
	f.requireCause(5.5, "declare each daemon")
	d.stop()
	f.requireCounts(noReport, 0)
}

func TestEverySourceMustCoverTheRound(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"two daemons": {func(f *fixture, _ *daemon) { f.startSecondSource(); f.stopRelayBetween(30, 30) }, []int64{120, 120}},
		"one that never starts": {func(f *fixture, _ *daemon) {
			f.startSecondSource().kill()
			f.advanceTo(10)
			f.requireHealth(`source "daemon-2" is not connected`, node.NoSource)
		}, []int64{noReport, noReport}},
		"one that reconnects long after the relay's restart": {func(f *fixture, _ *daemon) {
			second := f.startSecondSource()
			f.stopRelayBetween(20, 20, second.disconnect)
			f.advanceTo(40)
			second.isDisconnected = false
		}, []int64{120, 120}},
		"downtimes that are each within the allowance": {func(f *fixture, d *daemon) {
			f.replaceDaemon(f.startSecondSource(), 10, 12, useSecondSource)
			f.replaceDaemon(d, 20, 22)
		}, []int64{116, 120}},
		"one crashes, and the relay too": {func(f *fixture, d *daemon) {
			f.startSecondSource()
			f.advanceTo(10)
			d.kill()
			f.startRelay()
		}, []int64{conflict, noReport, noReport}},
	})
}

func TestSourceMustListEveryMeasuredEventType(t *testing.T) {
	listTypes := func(eventTypes ...string) func(*daemon) { return func(d *daemon) { d.run.EventTypes = eventTypes } }
	runScenarios(t, map[string]scenario{
		"all types and another": {func(f *fixture, d *daemon) {
			f.replaceDaemon(d, 10, 10, listTypes("exit_stream", "guard_connection", "unmeasured"))
		}, []int64{60, 60}},
		"misspelled type": {func(f *fixture, d *daemon) {
			d = f.replaceDaemon(d, 10, 10, listTypes("kalvane.exit_stream", "guard_connection"))
			f.requireCause(12, `lack "exit_stream"`)
			f.replaceDaemon(d, 20, 20)
		}, []int64{noReport, 60}},
	})
}

func TestRunLimitCostsOnlyItsRound(t *testing.T) {
	const runLimit = 16384
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	for range runLimit {
		d = f.replaceDaemon(d, 10, 10)
	}
	f.daemons = []*daemon{d}
	f.requireCause(11, "limit of 16384 runs")
	f.requireCounts(noReport, 60)
}

// The keepers hold no enrollment until after the crash, so no conflict shows it.
func TestRelayWithoutACheckpointCountsSourcesOnlyInLaterRounds(t *testing.T) {
	crashAt := func(second float64, prepare func(*fixture)) func(*fixture, *daemon) {
		return func(f *fixture, d *daemon) {
			f.tally.areKeepersDown = true
			prepare(f)
			f.advanceTo(second)
			f.tally.areKeepersDown, f.isDiskFull = false, false
			f.startRelay()
			f.restartCleanly()
			d.resendLog()
			f.advanceTo(30)
			f.isCutOff = false
		}
	}
	runScenarios(t, map[string]scenario{
		"crash before the start":                              {crashAt(-1, func(*fixture) {}), []int64{60, 60}},
		"crash after the start":                               {crashAt(1, func(*fixture) {}), []int64{noReport, 60}},
		"the same with a full disk":                           {crashAt(1, func(f *fixture) { f.isDiskFull = true }), []int64{noReport, 60}},
		"the same before any write":                           {crashAt(1, func(f *fixture) { f.runtime.areTasksHeld = true }), []int64{noReport, 60}},
		"the same with a clock behind":                        {crashAt(1, func(f *fixture) { f.stepClock(-1500 * time.Millisecond) }), []int64{noReport, 60}},
		"crash before the start, and no tally until after it": {crashAt(-1, func(f *fixture) { f.isCutOff = true }), []int64{60, 60}},
	})
}
