package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
)

// halfRuntime makes every random delay half of its limit.
type halfRuntime struct{ *heldRuntime }

func (halfRuntime) DrawRandom() uint64 { return 1 << 63 }

func newAdmissionFixture(t *testing.T, admission *protocol.Admission) *fixture {
	f := newFixture(t, oneSource)
	env, _ := nodetest.NewEnvironment(nodetest.GetRelayKey(0), f.store, f.settings, f.readClock())
	env.RawClock = f.getRawClock()
	f.runtime.calls, env.Runtime = nil, halfRuntime{f.runtime}
	f.relay = relay.New(env, f.options)
	f.tally.news.Admission = admission
	f.announceRounds()
	f.startDaemon()
	return f
}

func TestReportIsDelayedAsAnnouncedUpToHalfOfTheGracePeriod(t *testing.T) {
	for _, announced := range []time.Duration{-time.Hour, 0, 2 * time.Second, time.Hour} {
		f := newAdmissionFixture(t, &protocol.Admission{Report: announced})
		expected := min(max(announced, 0), f.rounds[0].Measurement.Schedule.ReportGrace/2) / 2
		f.advanceTo(59.9 + expected.Seconds())
		if count := countRequests[protocol.TimeRequest](f.tally.nodes...); count > 0 {
			t.Errorf("announced %s: the relay read the time before its delay of %s", announced, expected)
		}
		f.requireCounts(60)
		if delay := f.tally.confirmedAt[roundID].Sub(f.rounds[0].Times.GetEndTime()); delay < expected || delay > expected+4*timeStep {
			t.Errorf("announced %s: the report came after %s, expected %s", announced, delay, expected)
		}
	}
}

// The announced delay is 2 s, and the wait for sources after an interruption 2.5 s.
func TestReportDelayOverlapsTheWaitAfterAnInterruption(t *testing.T) {
	f := newAdmissionFixture(t, &protocol.Admission{Report: 4 * time.Second})
	f.advanceTo(59)
	f.pauseRelay(func() { f.advanceTo(63) })
	f.advanceTo(65.4)
	if f.tally.reports[roundID] != nil {
		t.Error("the relay has reported before an undeclared daemon could connect")
	}
	f.requireConfirmation(65.7, f.tally.nodes, 1)
}

func TestEnrollmentIsDelayedAsAnnounced(t *testing.T) {
	f := newAdmissionFixture(t, &protocol.Admission{Enrollment: 2 * time.Second})
	enrollSecond := f.rounds[1].GetEnrollTime().Sub(roundID.Time()).Seconds()
	for index, second := range []float64{enrollSecond + 0.9, enrollSecond + 1.1} {
		if f.advanceTo(second); len(f.tally.chains[f.rounds[1].ID]) != index {
			t.Errorf("at second %g the relay has %d enrollments, expected %d", second, len(f.tally.chains[f.rounds[1].ID]), index)
		}
	}
}

func TestDialsInAnOutageAreOneReconnectionTimeApartOrTwoWithoutARequest(t *testing.T) {
	// The relay has nothing to send at second 10, and a report from second 60 on.
	for startSecond, expectedCount := range map[float64]int{10: 4, 59.95: 8} {
		f := newAdmissionFixture(t, &protocol.Admission{Reconnection: time.Hour})
		f.advanceTo(startSecond)
		tallyNode := f.tally.nodes[0]
		interval := f.rounds[0].Measurement.Schedule.ReportGrace / 4
		tallyNode.err = nodetest.ErrUnreachable
		tallyNode.requests = nil
		f.advanceTo(startSecond + 8*interval.Seconds())
		if count := len(tallyNode.requests); count < expectedCount-1 || count > expectedCount {
			t.Errorf("from second %g the relay dialed %d times in 8 intervals of %s, expected %d", startSecond, count, interval, expectedCount)
		}
	}
}

func TestRelayLeavesAnUnresponsiveNodeWithoutAFurtherDelay(t *testing.T) {
	f, shard := newClusterFixture(t, 3)
	f.advanceTo(5)
	f.tally.news.Admission = &protocol.Admission{Reconnection: time.Second}
	f.tally.announce()
	f.advanceTo(59.9)
	shard[0].isUnresponsive = true
	f.requireConfirmation(61.7, shard, 0, 1, 0)
}

func TestProbeTimeoutCountsTheQueueFromTheRequest(t *testing.T) {
	f, shard := newClusterFixture(t, 3)
	f.advanceTo(5)
	f.tally.news.Admission = &protocol.Admission{Enrollment: 600 * time.Millisecond}
	f.tally.announce()
	f.advanceTo(59.9)
	shard[0].isUnresponsive = true
	f.requireConfirmation(61.7, shard, 0, 1, 0)
}

func TestRelayStaysWithANodeWhoseQueueIsAsLongAsAnnounced(t *testing.T) {
	f, shard := newClusterFixture(t, 3)
	f.advanceTo(5)
	f.tally.news.Admission = &protocol.Admission{Enrollment: 2 * time.Second, Reconnection: 2 * time.Second}
	f.tally.announce()
	f.advanceTo(59)
	shard[0].latency = 2 * time.Second
	f.requireConfirmation(68.1, shard, 1, 0, 0)
}

func TestRepeatedEnrollmentYieldsToThePreviousRoundsReport(t *testing.T) {
	f, shard := newClusterFixture(t, 3)
	f.announceRounds()
	f.advanceTo(59.9)
	shard[0].isUnresponsive = true
	grace := f.rounds[0].Measurement.Schedule.ReportGrace.Seconds()
	for expectedCount, second := range []float64{60, 60 + grace/2 - 0.2, 60 + grace/2 + 0.2} {
		f.advanceTo(second)
		if count := countRequests[protocol.EnrollRequest](shard[1]); count != expectedCount {
			t.Errorf("the second node has %d enrollments at second %g, expected %d", count, second, expectedCount)
		}
	}
	f.requireCounts(60, 60)
}
