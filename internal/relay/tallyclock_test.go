package relay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/vector"
)

func requireNoCountedAck(t *testing.T, session *relay.Session) {
	t.Helper()
	if output := readOutput(session); strings.Contains(output, `"counted":true`) {
		t.Fatalf("output is %q, expected no tick to be acknowledged as counted", output)
	}
}

// Until the true start, a run with an empty disk can replace this one and count the round from its beginning.
func TestRelayAcknowledgesOnlyAfterStartByTallyClock(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.isUnreachable = true
	f.stepClock(3)
	session := f.connectSource(prologue + formatTicks(0, 2, 1))
	f.advanceTo(12)
	requireNoCountedAck(t, session)
	f.advanceTo(13)
	requireOutput(t, session, formatLine(tick.Ack{Tick: startTick + 2, Counted: true}), false)
}

func TestEarlyTimeFromTallyHoldsEventsForOneMinuteAtMost(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.clockOffset += time.Hour
	f.restartRelay()
	f.advanceTo(3)
	session := f.connectSource(prologue + formatTicks(0, 2, 1))
	f.advanceTo(59)
	requireNoCountedAck(t, session)
	f.advanceTo(61)
	if output := readOutput(session); !strings.Contains(output, "ahead of the tally's") || strings.Contains(output, `"counted":true`) {
		t.Errorf("output is %q, expected the ticks to be released as not counted", output)
	}
}

func TestRunThatBeganAfterStartByTallyClockDoesNotReport(t *testing.T) {
	for name, hideStart := range map[string]func(*fixture){
		"same run": func(*fixture) {},
		"checkpointed before the first status": func(f *fixture) {
			f.advanceTo(5)
			f.restartCleanly()
		},
		"ended before the first status": func(f *fixture) {
			f.advanceTo(70)
			f.restartCleanly()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, 0)
			backup := f.store.Clone()
			f.advanceTo(20)
			f.connectSource(formatNewSource("a", 20) + formatTicks(20, 20, 1) + goodbye)
			f.stepClock(-3)
			f.isUnreachable, f.enrollments = true, nil
			f.restoreDisk(backup)
			f.connectSource(formatNewSource("b", -3) + formatTicks(-3, 0, 0) + goodbye)
			hideStart(f)
			f.isUnreachable = false
			f.advanceTo(80)
			if f.readReport(0).IsAllocated() {
				t.Error("the relay reported a round that lacks an acknowledged event")
			}
		})
	}
}

// The answer of a paused tally shows only that the run began at some time before the pause ended.
func TestSlowFirstStatusDoesNotCostRound(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.restartRelay()
	isFirst := true
	f.runtime.RunUntilIdle(f.relay, func(tally network.Collector, request protocol.Message) protocol.Message {
		if isFirst {
			isFirst = false
			f.runtime.SetTime(time.Unix(startTick+5, 0))
		}
		return f.answerAsTally(tally, request)
	})
	f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
	f.requireCounts([2]int64{1, 0})
}

// The checkpoint that the crashed run resumed could be restored, and would claim that this run never ran.
func TestRestartedRelayWithoutCheckpointAcknowledgesOnlyOnceEnrolled(t *testing.T) {
	f := newDescribedFixture(t, 0)
	assert.RequireNoError(t, f.relay.Shutdown())
	f.restartRelay()
	f.restartRelay()
	f.advanceTo(5)
	f.isUnreachable = true
	f.advanceTo(61)
	session := f.connectSource(formatNewSource("a", 60) + formatTicks(60, 60, 1))
	f.advanceTo(65)
	requireNoCountedAck(t, session)
	f.isUnreachable = false
	f.advanceTo(70)
	requireOutput(t, session, formatLine(tick.Ack{Tick: startTick + 60, Counted: true}), false)
}

func TestRoundSurvivesCrashBeforeFirstPeriodicCheckpointAfterItsDescriptor(t *testing.T) {
	f := newFixture(t)
	f.options.CheckpointInterval = time.Minute
	f.restartRelay()
	f.advanceBy(time.Second)
	f.sendStatus(&protocol.Status{Descriptors: []protocol.SignedDescriptor{f.rounds[0].Signed}})
	f.startRelay(time.Unix(startTick+1, 0))
	f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
	f.requireCounts([2]int64{1, noReport})
}

// The run in between follows a crash, so only its epoch contradicts the restored checkpoint.
func TestOutdatedCheckpointIsDetectedWithClockBehind(t *testing.T) {
	for name, isRestoredRunBehind := range map[string]bool{"of the restored run": true, "of the run in between": false} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, 0)
			f.connectSource(prologue + goodbye)
			assert.RequireNoError(t, f.relay.Shutdown())
			backup := f.store.Clone()
			f.restartRelay()
			f.advanceTo(5)
			if !isRestoredRunBehind {
				f.stepClock(-15)
			}
			f.restartRelay()
			f.advanceBy(time.Second)
			f.stepClock(6)
			f.advanceTo(61)
			session := f.connectSource(formatNewSource("b", 61) + formatTicks(61, 61, 1) + goodbye)
			requireOutput(t, session, formatLine(tick.Ack{Tick: startTick + 61, Counted: true}), false)
			if isRestoredRunBehind {
				f.stepClock(0)
			}
			f.restoreDisk(backup)
			f.requireCounts([2]int64{noReport, noReport})
		})
	}
}

// Both clocks are right. A status from before the start is read after a pause, and ticks precede the next status.
func TestStaleStatusAfterLongPauseDoesNotCostRound(t *testing.T) {
	f := newDescribedFixture(t, 0)
	session := f.connectSource(prologue)
	f.advanceTo(-2)
	f.runtime.SetTime(f.runtime.Now().Add(100 * time.Millisecond))
	f.runtime.RunUntilIdle(f.relay, func(tally network.Collector, request protocol.Message) protocol.Message {
		response := f.answerAsTally(tally, request)
		if _, isStatus := request.(*protocol.StatusRequest); isStatus && !f.isUnreachable {
			f.runtime.SetTime(time.Unix(startTick+61, 0))
			f.isUnreachable = true
		}
		return response
	})
	text := formatTicks(0, 0, 1) + formatTicks(1, 59, 0) + goodbye
	sendChunks(session, text, len(text))
	f.advanceBy(time.Millisecond)
	f.isUnreachable = false
	f.requireCounts([2]int64{1, 0})
}

// The run in between has no checkpoint to resume, so only its epoch contradicts the restored one.
func TestOutdatedCheckpointIsDetectedWithClockAhead(t *testing.T) {
	// The clock is ahead only at the start of a run, by so much that the run needs the descriptors again.
	restartAhead := func(f *fixture) {
		offset := f.runtime.Now().Unix() - startTick
		f.stepClock(200)
		f.restartRelay()
		f.stepClock(offset)
		f.sendStatus(&protocol.Status{Descriptors: []protocol.SignedDescriptor{f.rounds[0].Signed, f.rounds[1].Signed}})
	}
	for name, test := range map[string]struct{ startFirstRun, startRunInBetween func(*fixture) }{
		"in the run that wrote it": {restartAhead, (*fixture).restartRelay},
		"in the run in between":    {(*fixture).restartRelay, restartAhead},
		"in a run without a status": {func(f *fixture) {
			f.stepClock(40)
			f.restartRelay()
			assert.RequireNoError(f.t, f.relay.Shutdown())
			f.stepClock(-9)
			f.restartRelay()
		}, (*fixture).restartRelay},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, 0)
			test.startFirstRun(f)
			f.advanceTo(-5)
			f.connectSource(prologue + goodbye)
			assert.RequireNoError(t, f.relay.Shutdown())
			backup := f.store.Clone()
			f.restartRelay()
			f.advanceTo(5)
			test.startRunInBetween(f)
			f.advanceTo(61)
			session := f.connectSource(formatNewSource("b", 61) + formatTicks(61, 61, 1) + goodbye)
			requireOutput(t, session, formatLine(tick.Ack{Tick: startTick + 61, Counted: true}), false)
			f.restoreDisk(backup)
			f.requireCounts([2]int64{noReport, noReport})
		})
	}
}

func TestRepeatedPausesDoNotExtendStartDelayWithoutBound(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.clockOffset += time.Hour
	f.restartRelay()
	f.advanceTo(3)
	session := f.connectSource(prologue + formatTicks(0, 2, 1))
	// Each Step is 1.1 s late, which is a pause, and counts as one second of the 57 that are left.
	for range 58 {
		f.advanceBy(2100 * time.Millisecond)
	}
	requireOutput(t, session, "ahead of the tally's", false)
}

// The checkpoint's epoch is not yet the tally's time, so a claim from there would cover the run that crashed.
func TestCheckpointBeforeFirstStatusDoesNotContradictEarlierRun(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.advanceTo(-4)
	if lineages, _ := f.listLineages(); len(lineages) == 0 {
		t.Fatal("the first run has not enrolled")
	}
	f.restartRelay()
	f.restartCleanly()
	f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
	f.requireCounts([2]int64{1, 0})
}

// countingMasker counts the layers that it creates.
type countingMasker struct {
	node.Masker
	layerCount int
}

func (m *countingMasker) CreateLayer(request *mask.LayerRequest, layered vector.Vector) ([]byte, error) {
	m.layerCount++
	return m.Masker.CreateLayer(request, layered)
}

// Each checkpoint costs a layer for the round that is counting.
func TestStatusWithSeveralDescriptorsCostsOneCheckpoint(t *testing.T) {
	f := newFixture(t)
	masker := &countingMasker{Masker: f.options.Masker}
	f.options.Masker, f.options.CheckpointInterval = masker, time.Minute
	f.restartRelay()
	f.sendStatus(&protocol.Status{Descriptors: []protocol.SignedDescriptor{f.rounds[0].Signed}})
	f.advanceTo(2)
	f.connectSource(prologue + formatTicks(0, 0, 1))
	masker.layerCount = 0
	f.sendStatus(&protocol.Status{Descriptors: []protocol.SignedDescriptor{f.rounds[1].Signed, f.SignDescriptor(f.DraftDescriptor(t, roundID+120))}})
	if len(f.latestPoll.Rounds) != 3 || masker.layerCount != 1 {
		t.Errorf("the relay holds %d rounds and has created %d layers, expected 3 and 1", len(f.latestPoll.Rounds), masker.layerCount)
	}
}

// By its own clock, the restored run would take the source to have ended before the round.
func TestSourceOfRestoredCheckpointIsAwaitedWithClockBehind(t *testing.T) {
	for name, afterRestore := range map[string]func(*fixture){"same run": func(*fixture) {}, "restart before the first status": (*fixture).restartRelay} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, time.Second)
			session := f.connectSource(formatHello("a", -11) + formatTicks(-10, -10, 0))
			f.advanceTo(-2)
			backup := f.store.Clone()
			f.advanceTo(5)
			sendChunks(session, formatTicks(-9, -1, 0)+formatTicks(0, 4, 1)+goodbye, 1)
			requireOutput(t, session, formatLine(tick.Ack{Tick: startTick + 4, Counted: true}), false)
			f.stepClock(-2)
			f.isUnreachable = true
			f.restoreDisk(backup)
			afterRestore(f)
			f.isUnreachable = false
			f.advanceTo(59)
			f.connectSource(formatNewSource("b", 59) + formatTicks(59, 59, 2) + formatTicks(60, 119, 4)).Close()
			f.requireCounts([2]int64{noReport, 4})
		})
	}
}

// Both copies have the checkpoint's first layer, so their start claims are equal, and its downtime is withdrawn.
func TestCopiesOfUnverifiedVectorDoNotBothAcknowledge(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.isUnreachable = true
	f.restartRelay()
	f.stepClock(1)
	f.connectSource(prologue + formatTicks(0, 0, 0) + goodbye)
	assert.RequireNoError(t, f.relay.Shutdown())
	f.isUnreachable = false
	f.stepClock(-9)
	backup, copiedAt, countingCopyCount := f.store.Clone(), f.runtime.Now(), 0
	for index, name := range []string{"b", "c"} {
		f.store = backup.Clone()
		f.startRelay(copiedAt.Add(time.Duration(index) * time.Second))
		f.advanceTo(5)
		session := f.connectSource(formatNewSource(name, 4) + formatTicks(4, 4, 1) + goodbye)
		f.advanceTo(7)
		if strings.Contains(readOutput(session), formatLine(tick.Ack{Tick: startTick + 4, Counted: true})) {
			countingCopyCount++
		}
	}
	if countingCopyCount > 1 {
		t.Errorf("%d copies have acknowledged a tick as counted and no enrollment was refused, expected at most 1", countingCopyCount)
	}
}

func TestCheckpointWithoutVectorKeepsStartUnverified(t *testing.T) {
	f := newDescribedFixture(t, 0)
	backup := f.store.Clone()
	f.advanceTo(20)
	f.stepClock(-3)
	f.isUnreachable, f.enrollments = true, nil
	f.restoreDisk(backup)
	f.restartCleanly()
	f.isUnreachable = false
	f.connectSource(formatNewSource("b", -3) + formatTicks(-3, 0, 0) + goodbye)
	f.requireCounts([2]int64{noReport, 0})
}
