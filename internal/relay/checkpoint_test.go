package relay_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tick"
)

func (f *fixture) restartCleanly() {
	assert.RequireNoError(f.t, f.relay.Shutdown())
	f.restartRelay()
	f.advanceBy(time.Second)
}

func TestRelayResumesExactlyOrNotAtAll(t *testing.T) {
	restartRepeatedly := func(count int) func(*fixture) {
		return func(f *fixture) {
			for range count {
				f.restartCleanly()
			}
		}
	}
	for name, test := range map[string]struct {
		checkpointInterval time.Duration
		interrupt          func(*fixture)
		expected           int64
	}{
		"clean restart":                   {0, (*fixture).restartCleanly, 3},
		"restarts up to the layer limit":  {0, restartRepeatedly(protocol.MaxLayerCount/2 - 1), 3},
		"restarts beyond the layer limit": {0, restartRepeatedly(protocol.MaxLayerCount / 2), noReport},
		"crash":                           {0, (*fixture).restartRelay, noReport},
		"crash after a clean restart":     {0, func(f *fixture) { f.restartCleanly(); f.restartRelay() }, noReport},
		"crash with periodic checkpoints": {5 * time.Second, (*fixture).restartRelay, 3},
		"restored disk": {0, func(f *fixture) {
			assert.RequireNoError(f.t, f.relay.Shutdown())
			backup := f.store.Clone()
			f.restartRelay()
			f.advanceBy(time.Second)
			f.connectSource(formatHello("b", -11) + formatTicks(-10, 19, 0) + formatTicks(20, 20, 4) + goodbye)
			f.store = backup
			f.restartRelay()
		}, noReport},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, test.checkpointInterval)
			f.advanceTo(10)
			f.connectSource(prologue + formatTicks(0, 9, 1))
			f.advanceTo(20)
			test.interrupt(f)
			f.advanceTo(59)
			f.connectSource(formatHello("a", -1) + formatTicks(0, 9, 1) + formatTicks(10, 59, 2) + formatTicks(60, 119, 8)).Close()
			f.requireCounts([2]int64{test.expected, 8})
		})
	}
}

// resumeWithUnreachableTally returns a relay that has counted ticks 0 to 9 and restarted cleanly at second 10.
func resumeWithUnreachableTally(t *testing.T) *fixture {
	f := newDescribedFixture(t, 0)
	f.advanceTo(10)
	f.connectSource(prologue + formatTicks(0, 9, 1))
	f.isUnreachable = true
	f.restartCleanly()
	return f
}

func TestResumedRelayAcknowledgesOnlyOnceEnrolled(t *testing.T) {
	f := resumeWithUnreachableTally(t)
	session := f.connectSource(formatHello("a", 9) + formatTicks(10, 10, 1))
	f.advanceTo(15)
	if strings.Contains(readOutput(session), `"ack"`) {
		t.Fatal("the relay acknowledged a tick that a restored checkpoint would lose unnoticed")
	}
	f.isUnreachable = false
	f.advanceTo(20)
	requireOutput(t, session, formatLine(tick.Ack{Tick: startTick + 10, Counted: true}), false)
}

func TestRelayReportsLongWaitForStoredEnrollment(t *testing.T) {
	f := resumeWithUnreachableTally(t)
	for _, offset := range []int64{60, 75} {
		f.advanceTo(offset)
		if problems := fmt.Sprint(f.relay.GetHealth().Problems); strings.Contains(problems, "sources keep their events") != (offset == 75) {
			t.Errorf("problems at second %d are %s", offset, problems)
		}
	}
}

func TestRelayAcknowledgesOnlyCheckpointedTicks(t *testing.T) {
	f := newDescribedFixture(t, 5*time.Second)
	f.advanceTo(10)
	session := f.connectSource(prologue + formatTicks(0, 9, 1))
	f.advanceTo(12)
	if strings.Contains(readOutput(session), `"ack"`) {
		t.Fatal("the relay acknowledged a tick before a checkpoint held it")
	}
	f.advanceTo(17)
	requireOutput(t, session, formatLine(tick.Ack{Tick: startTick + 9, Counted: true}), false)
	requireOutput(t, f.connectSource(formatHello("b", -11)), "one source at a time", true)
}

// With equal masks, the difference of a checkpoint and a report would be a true count. Here it would be zero.
func TestCheckpointDoesNotShareMasksWithReport(t *testing.T) {
	f := newDescribedFixture(t, time.Second)
	f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
	f.advanceTo(30)
	checkpointed := f.store.Clone()
	f.requireCounts([2]int64{1, 0})
	if prefix := f.reports[0].Vector[:8]; checkpointed.Contains(prefix) || !f.store.Contains(prefix) {
		t.Error("expected the masked counter in the saved report and not in the checkpoint")
	}
}

func TestRelayRepeatsSameReportAfterCrash(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
	f.advanceTo(81) // A grace period after the deadline, the round is overdue.
	f.restartRelay()
	f.advanceTo(85)
	if len(f.reports) != 2 || string(protocol.EncodeMessage(f.reports[0])) != string(protocol.EncodeMessage(f.reports[1])) {
		t.Fatalf("the relay sent %d reports, expected 2 equal ones", len(f.reports))
	}
	f.sendStatus(&protocol.Status{Rounds: []protocol.RoundStatus{{Round: roundID, Closed: true}}})
	if f.store.Contains(f.reports[0].Vector) {
		t.Error("the relay kept the report of a closed round")
	}
}

func TestRelaySavesUnconfirmedReport(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
	f.advanceTo(59)
	f.isUnreachable = true
	f.advanceTo(69)
	f.restartRelay()
	f.isUnreachable = false
	f.requireCounts([2]int64{1, noReport})
}
