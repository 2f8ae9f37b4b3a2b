package relay_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/stream"
)

func TestDaemonsStallIsFreeForTwoSecondsWheneverItBegins(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"within the allowance": {func(f *fixture, d *daemon) { f.stallDaemon(d, 20.9, 24.8) }, []int64{56}},
		"beyond it":            {func(f *fixture, d *daemon) { f.stallDaemon(d, 20.9, 25.5) }, []int64{noReport}},
	})
}

func TestStallAcrossTheEndIsBlamedOnTheDaemon(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.stallDaemon(f.startDaemon(), 59.5, 66.5)
	f.advanceTo(69)
	if detail := f.relay.GetHealth().Rounds[0].Detail; !strings.Contains(detail, "has not covered") || strings.Contains(detail, "NTP") {
		t.Errorf("the reason is %q, expected the daemon's stall", detail)
	}
}

func TestOneSlowReadingIsNoVerdict(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	node := f.tally.nodes[0]
	f.advanceTo(59)
	node.latency = 2200 * time.Millisecond
	f.advanceTo(64)
	node.latency = 0
	f.requireCounts(60, 60)
	for _, reply := range d.replies {
		if ack, isAck := reply.(stream.Ack); isAck && ack.Sequence > 10 && (ack.Revoked || !ack.Counted) {
			t.Fatalf("an acknowledgment is %+v, expected only counted ones", ack)
		}
	}
}

func (f *fixture) requireLogCount(text string, expectedCount int) {
	f.t.Helper()
	if count := strings.Count(f.log.String(), text); count != expectedCount {
		f.t.Errorf("the log has %q %d times, expected %d:\n%s", text, count, expectedCount, f.log.String())
	}
}

// The tally answers the held status request just after the end.
func TestHeldStatusCausesNoWarningAtABatchRelay(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(1)
	f.sendBatch(3)
	f.advanceTo(59.95)
	f.tally.news.Token++
	f.requireCounts(3)
	f.requireLogCount("not expected to count", 0)
}

func TestWarningOfARoundThatCountsIsRetracted(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.isCutOff = true
	f.offsetClockBetween(-8, -5, 10*time.Second)
	f.isCutOff = false
	f.requireCounts(60)
	f.requireLogCount("not expected to count", 1)
	f.requireLogCount("is expected to count again", 1)
}

func TestCrashAcrossTheEndIsLogged(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(59)
	f.crashRelay()
	f.advanceTo(61)
	f.startRelay()
	f.requireLogCount("round="+roundID.String()+` reason="the relay has crashed`, 1)
}

func TestRoundWithoutABatchIsNotReportedAsZero(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(1)
	f.sendBatch(3)
	f.hasEmptyJob = false
	f.advanceTo(70)
	f.beginBatch().kill()
	f.requireHealth("will count once a batch commits")
	f.advanceTo(115)
	f.requireHealth("no batch has committed", node.NoSource)
	f.advanceTo(125)
	f.requireHealth("no batch has committed", node.NoSource)
	f.sendBatch(0)
	f.requireHealth("will count")
	f.requireCounts(3, noReport, 0)
}

func TestBatchOfARoundThatExcludesTheRelayIsAbsent(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(1)
	first := f.sendBatch(3)
	f.startRelay()
	f.advanceTo(65)
	f.publishFirstRound(false)
	f.advanceTo(66)
	f.repeatBatch(first.id, 3).requireOutcome(stream.Absent)
}

// The keepers have voted on the first round when the relay resumes it.
func TestOverdueEnrollmentDoesNotBlockADaemonsExit(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	f.stopRelayBetween(58, 75, func() { f.tally.unansweredRound = roundID })
	f.advanceTo(80)
	d.stop()
	f.advanceTo(80.5)
	hasNegativeAck := false
	for _, reply := range d.replies {
		ack, _ := reply.(stream.Ack)
		hasNegativeAck = hasNegativeAck || !ack.Counted && strings.Contains(ack.Reason, "by the report deadline")
	}
	if ack := findReply[stream.Ack](d.replies); !d.hasEnded || !hasNegativeAck || !ack.Counted || ack.FirstSequence != 70 {
		t.Errorf("the replies are %+v, expected a negative acknowledgment, and then a last one from heartbeat 70", d.replies)
	}
}

func TestDaemonRestartsWhileTheRelayAwaitsATable(t *testing.T) {
	f, table := newTableFixture(t, oneSource)
	first := f.startDaemon()
	second := f.replaceDaemon(first, 2, 2)
	f.replaceDaemon(second, 4, 4)
	f.advanceTo(6)
	f.tally.table = table
	if f.advanceTo(69); !f.readReport(0).IsAllocated() {
		t.Errorf("the round has no report: %+v", f.relay.GetHealth())
	}
}

// The readings at the end add their round trip, which excludes a relay whose gap equals the limit.
func TestStatusPredictsNothingAtTheGapLimit(t *testing.T) {
	for until, test := range map[float64]struct {
		headline string
		expected int64
	}{
		23.6: {"will count", 56}, 24: {"may not count", noReport}, 24.1: {"may not count", noReport}, 24.4: {"will not count", noReport},
	} {
		f := newFixture(t, oneSource).setAllowance(4 * time.Second)
		f.replaceDaemon(f.startDaemon(), 20, until)
		f.advanceTo(58)
		if headline := f.relay.GetHealth().Headline; !strings.Contains(headline, test.headline) {
			t.Errorf("after a gap from second 20 to %v, the headline is %q, expected %q", until, headline, test.headline)
		}
		f.tally.nodes[0].latency = timeStep
		f.requireCounts(test.expected)
	}
}

func TestClockThatIsBehindAtTheStartIsNotTakenForASecondDaemon(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.crashDaemon(f.startDaemon(), 10)
	f.stepClockAt(40, -30*time.Second)
	f.advanceTo(66.5)
	f.stepClock(30 * time.Second)
	health := fmt.Sprint(f.relay.GetHealth())
	if f.advanceTo(70); strings.Contains(health+f.log.String(), "second daemon") {
		t.Errorf("the health is %s and the log has\n%s\nexpected only the clock as a cause", health, f.log.String())
	}
}
