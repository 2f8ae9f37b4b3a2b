package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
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

// The link of one node falls to 4% of its rate. Small messages pass the simulation's links, so a partition stands for lost polls.
func TestRelaysLeaveADegradedNode(t *testing.T) {
	for name, test := range map[string]struct{ losesInboundPolls, losesOutboundPolls bool }{
		"inbound polls fail": {true, false}, "all polls fail": {true, true}, "no poll fails": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, round := runOverload(t, 0, newOverloadProfile(3, 4*time.Second, func(s *simulator) {
				degraded := s.collectors[0].nodes[2]
				s.runFaultStep(s.schedule.RoundDuration-time.Second-s.now, func() {
					const duration = 2 * time.Minute
					s.limitRate(degraded, s.links.rates[degraded]/25)
					s.addPartition(duration, func(caller, callee *host, _ bool) bool {
						isInboundPoll := callee == degraded && caller.role != relayRole
						return test.losesInboundPolls && isInboundPoll || test.losesOutboundPolls && caller == degraded
					})
					degraded.addInterval(unavailable, s.now, s.now+duration)
				})
			}))
			expectIncludedCount(t, s, round, overloadRelayCount)
		})
	}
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

func (t *transfer) isFirstReport() bool {
	report, isReport := t.request.(*protocol.Report)
	return isReport && report.Round.Time().Equal(firstStart)
}

// recordReportSizes returns the bytes of the first round's reports that will reach each node, as a fraction of all reports.
func (s *simulator) recordReportSizes() map[*host]float64 {
	sizes := map[*host]float64{}
	s.links.onAdvance = func(t *transfer, size float64) {
		if t.isFirstReport() {
			sizes[t.receiver] += size / (overloadRelayCount * overloadReportSize)
		}
	}
	return sizes
}

func sumValues(sizes map[*host]float64) (sum float64) {
	for _, size := range sizes {
		sum += size
	}
	return sum
}

// restartNodesInTurn restarts each node of the tally, from firstSlot on, at intervals from the first round's end. A node drains
// before a clean stop.
func (s *simulator) restartNodesInTurn(firstSlot int, interval time.Duration, isClean bool) {
	nodes := s.collectors[0].nodes
	for index := range nodes {
		h := nodes[(firstSlot+index)%len(nodes)]
		stop := func() { h.stop(time.Second, isClean) }
		s.runFaultStep(s.schedule.RoundDuration+time.Duration(index+1)*interval-s.now, func() {
			if p := h.process; isClean {
				p.execute(func() { p.machine.(*tally.Tally).Drain(func() { s.runAfter(maxLatency, stop) }) })
			} else {
				stop()
			}
		})
	}
}

// The links have about half of the rate that plan states.
func TestRestartsInTurnRepeatFewReports(t *testing.T) {
	for _, test := range []struct {
		isClean  bool
		maxRatio float64
	}{{true, 1.4}, {false, 1.7}} {
		for firstSlot := range 3 {
			var sizes map[*host]float64
			s, round := runOverload(t, uint64(firstSlot), newOverloadProfile(3, 12*time.Second, func(s *simulator) {
				sizes = s.recordReportSizes()
				s.restartNodesInTurn(firstSlot, 4*time.Second, test.isClean)
			}))
			expectIncludedCount(t, s, round, overloadRelayCount)
			const maxNodeRatio = 0.85
			ratio, nodeRatio := sumValues(sizes), slices.Max(slices.Collect(maps.Values(sizes)))
			if ratio > test.maxRatio || nodeRatio > maxNodeRatio {
				t.Errorf("%+v, first slot %d: the nodes received %.2f times the reports, and one %.2f times, expected at most %g", test, firstSlot, ratio, nodeRatio, maxNodeRatio)
			}
		}
	}
}

// The links have about a fifth of the rate that plan states, so the first round closes during the reports of the second.
func TestRestartsInTurnCostNoRoundOnVerySlowLinks(t *testing.T) {
	const burstTime = 30 * time.Second
	for firstSlot := range 3 {
		s, round := runOverload(t, uint64(firstSlot), newOverloadProfile(3, burstTime, func(s *simulator) { s.restartNodesInTurn(firstSlot, burstTime/4, false) }))
		expectIncludedCount(t, s, round, overloadRelayCount)
	}
}

// The failed node's relays wait for the commit of their reports, and meanwhile for the grants of their next enrollments.
func TestQueuedEnrollmentDoesNotRepeatAPendingReport(t *testing.T) {
	const burstTime = 30 * time.Second
	arrivalCounts := map[string]int{}
	runOverload(t, 0, newOverloadProfile(3, burstTime, func(s *simulator) {
		failed := s.collectors[0].nodes[0]
		s.runFaultStep(s.schedule.RoundDuration+burstTime/4-s.now, func() { failed.powerOff(2 * time.Minute) })
		s.links.onAdvance = func(t *transfer, size float64) {
			if t.isFirstReport() && t.receiver != failed && size == t.size-t.sentSize {
				arrivalCounts[t.sender.name]++
			}
		}
	}))
	if maxCount := slices.Max(slices.Collect(maps.Values(arrivalCounts))); maxCount != 1 {
		t.Errorf("the running nodes received these numbers of reports, expected one per relay: %v", arrivalCounts)
	}
}

func TestSlowClosingSharesItsLinkWithNoFetch(t *testing.T) {
	var fetchedSize float64
	runOverload(t, 0, newOverloadProfile(3, 12*time.Second, func(s *simulator) {
		s.links.onAdvance = func(t *transfer, size float64) {
			if _, isFetch := t.request.(*protocol.FetchRequest); isFetch && s.now > s.schedule.RoundDuration && s.observations.rounds[0].result == nil {
				fetchedSize += size
			}
		}
	}))
	if fetchedSize > overloadReportSize {
		t.Errorf("collectors fetched %.0f bytes before the publication, expected less than one sum", fetchedSize)
	}
}
