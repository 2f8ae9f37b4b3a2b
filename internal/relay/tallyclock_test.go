package relay_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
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
