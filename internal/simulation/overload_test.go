package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/tests/knownissue"
)

const (
	overloadRelayCount = 36
	// overloadReportSize is about that of a guard's report, and of a sum.
	overloadReportSize = 32 << 10
)

// newOverloadProfile gives the tally's links the rate at which the first round's reports need burstTime.
func newOverloadProfile(nodeCount int, burstTime time.Duration, planFault func(*simulator)) *profile {
	schedule := measurement.Schedule{
		RoundDuration: 120 * time.Second, EnrollWindow: 30 * time.Second, ReportGrace: 30 * time.Second, PublishTimeout: 240 * time.Second,
	}
	sizes := &layout{schedule: schedule, relayCount: overloadRelayCount, nodeCounts: []int{nodeCount, 1, 1}, sketchBitCount: 8 * overloadReportSize}
	return &profile{name: "overload", layout: sizes, keepsMajorities: true, plan: func(s *simulator) {
		s.faultHorizon = schedule.RoundDuration + schedule.ReportGrace
		for _, h := range s.collectors[0].nodes {
			s.limitRate(h, overloadRelayCount*overloadReportSize/float64(nodeCount)/burstTime.Seconds())
		}
		planFault(s)
		s.liftLimitsAfterResult()
	}}
}

// liftLimitsAfterResult lets the first result reach every node within propagationDelay.
func (s *simulator) liftLimitsAfterResult() {
	if rounds := s.observations.rounds; len(rounds) > 0 && rounds[0].result != nil {
		clear(s.links.rates)
	} else {
		s.runAfter(linkInterval, s.liftLimitsAfterResult)
	}
}

// runOverload fails t unless the schedule keeps every invariant, and its first round is published.
func runOverload(t *testing.T, seed uint64, overload *profile) (*simulator, *observedRound) {
	t.Helper()
	s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: overload})
	if s.violation != "" {
		t.Fatalf("seed %d: %s", seed, s.violation)
	}
	round := s.observations.rounds[0]
	if round.result == nil {
		t.Fatalf("seed %d: %s is not published", seed, round)
	}
	return s, round
}

func expectIncludedCount(t *testing.T, s *simulator, round *observedRound, expected int) {
	t.Helper()
	if count := round.result.Totals.IncludedCount; count != expected {
		t.Errorf("seed %d: %s includes %d relays, expected %d", s.seed, round, count, expected)
	}
}

func TestQueuedRelaysMoveTheDeadline(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		// At the scheduled deadline, the reports so far would suffice for a result.
		s, round := runOverload(t, 0, newOverloadProfile(nodeCount, 40*time.Second, func(*simulator) {}))
		expectIncludedCount(t, s, round, overloadRelayCount)
	}
}

func TestSlowRelayDoesNotMoveTheDeadline(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		s, round := runOverload(t, 0, newOverloadProfile(nodeCount, 4*time.Second, func(s *simulator) {
			// The oracle expects no report of a relay that is unavailable.
			slow := s.relays[0].host
			s.limitRate(slow, 1000)
			slow.addInterval(unavailable, s.schedule.RoundDuration, s.faultHorizon)
		}))
		expectIncludedCount(t, s, round, overloadRelayCount-1)
		if deadline := round.result.Proposal.Deadline; deadline != round.GetReportDeadline().UnixMilli() {
			t.Errorf("with %d nodes the deadline is %s, expected %s", nodeCount, time.UnixMilli(deadline).UTC(), round.GetReportDeadline())
		}
	}
}

// The link of one node falls to a fraction of its rate, and loses the other nodes' polls.
func TestRelaysLeaveTheQueueOfADegradedNode(t *testing.T) {
	_, round := runOverload(t, 0, newOverloadProfile(3, 4*time.Second, func(s *simulator) {
		degraded := s.collectors[0].nodes[2]
		s.runFaultStep(s.schedule.RoundDuration-time.Second-s.now, func() {
			const duration = 2 * time.Minute
			s.limitRate(degraded, s.links.rates[degraded]/25)
			s.addPartition(duration, func(caller, callee *host, _ bool) bool { return callee == degraded && caller.role != relayRole })
			degraded.addInterval(unavailable, s.now, s.now+duration)
			// The oracle would otherwise report the exclusions as a violation of its own.
			for _, relay := range s.relays {
				relay.host.addInterval(unavailable, s.now, s.now+duration)
			}
		})
	}))
	var violation error
	if count := round.result.Totals.IncludedCount; count < overloadRelayCount {
		violation = fmt.Errorf("the round excludes %d healthy relays", overloadRelayCount-count)
	}
	knownissue.ExpectFailure(t, "degraded-node-keeps-its-queue", violation, "healthy relays")
}

func TestOverloadedTallyIncludesEveryRelayDespiteAFaultyNode(t *testing.T) {
	faults := []func(*host, time.Duration){(*host).powerOff, (*host).pause, (*host).isolate}
	first, end := parseSeedRange(t, *seedRange)
	for seed := first; seed < first+max((end-first)/10, 1); seed++ {
		burstTime := time.Duration(1+seed%4) * 8 * time.Second
		s, round := runOverload(t, seed, newOverloadProfile(3, burstTime, func(s *simulator) {
			s.runFaultStep(s.schedule.RoundDuration+s.drawDuration(0, burstTime)-s.now, func() {
				drawElement(s, faults)(drawElement(s, s.collectors[0].nodes), s.drawDuration(time.Second, time.Minute))
			})
		}))
		expectIncludedCount(t, s, round, overloadRelayCount)
	}
}
