package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// measureTraffic runs three rounds of twelve nodes whose links have the given bytes per second. It returns the bytes of all transfers.
func measureTraffic(t *testing.T, rate float64, planFault func(*simulator)) (byteCount float64) {
	size := newSmallLayout(3, 3, 3, 3)
	size.sketchBitCount = 1 << 17
	size.schedule.RoundDuration = 20 * time.Second
	s := runSchedule(t, runOptions{seed: 2, isLogged: *isLogged, profile: &profile{name: "slow collectors", layout: size, plan: func(s *simulator) {
		s.setHorizon(3)
		for _, c := range s.collectors {
			for _, h := range c.nodes {
				s.limitRate(h, rate)
			}
		}
		planFault(s)
	}}})
	if s.violation != "" {
		t.Fatal(s.violation)
	}
	for _, receivedSize := range s.links.receivedSizes {
		byteCount += receivedSize
	}
	var turnaround time.Duration
	for _, round := range s.observations.rounds {
		if round.result != nil {
			turnaround = max(turnaround, round.publishedAt-convertTick(round.Times.End))
		}
	}
	t.Logf("at %.0f bytes per second: %.0f bytes, and a result after %s", rate, byteCount, turnaround)
	return byteCount
}

// checkAmplification fails if links of 1 Mbit/s carry over 1.2 times the bytes of fast ones.
func checkAmplification(t *testing.T, planFault func(*simulator)) error {
	fastCount := measureTraffic(t, 10_000_000, planFault)
	if slowCount := measureTraffic(t, 125_000, planFault); slowCount > 1.2*fastCount {
		return fmt.Errorf("the nodes transfer %.0f bytes at 1 Mbit/s, expected at most 1.2 times the %.0f at 80 Mbit/s", slowCount, fastCount)
	}
	return nil
}

func TestSlowLinksOfCollectorsAddNoTraffic(t *testing.T) {
	assert.RequireNoError(t, checkAmplification(t, func(*simulator) {}))
}

func TestSlowLinksAddNoTrafficAfterATakeover(t *testing.T) {
	assert.RequireNoError(t, checkAmplification(t, func(s *simulator) {
		for roundIndex := range time.Duration(2) {
			deadline := (roundIndex+1)*s.schedule.RoundDuration + s.schedule.ReportGrace
			s.runAt(deadline-time.Second, func() { s.collectors[0].nodes[0].pause(4 * time.Second) })
		}
	}))
}

// closeBesideASlowKeeper has the tally return just before the second deadline, so that it proposes two rounds in turn. The link
// of keeper 0 then falls to the rate at which one proposal takes 70% of the time until the first expires.
func closeBesideASlowKeeper(t *testing.T, sumSize int, chargesPolls bool) error {
	size := newSmallLayout(1, 1, 1, 1)
	size.sketchBitCount = 8 * sumSize
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "slow keeper", layout: size, plan: func(s *simulator) {
		s.setHorizon(3)
		s.encodesPolls = true
		s.runFaultStep(11*time.Second-s.now, func() { s.collectors[0].nodes[0].stop(18*time.Second, true) })
		keeper, expiry := s.collectors[1].nodes[0], s.schedule.RoundDuration+s.schedule.ReportGrace+s.schedule.PublishTimeout
		s.limitRate(keeper, 100_000)
		s.links.chargesSmallMessages = chargesPolls
		s.links.onAdvance = func(t *transfer, _ float64) {
			if _, isAdvance := t.request.(*protocol.AdvanceRequest); isAdvance && t.size > float64(sumSize) {
				s.limitRate(keeper, t.size/(0.7*(expiry-s.now).Seconds()))
				s.links.onAdvance = nil
			}
		}
		s.runFaultStep(expiry+time.Second-s.now, func() { clear(s.links.rates) })
	}}})
	if round := s.observations.rounds[0]; round.result == nil && round.proposal != nil {
		return fmt.Errorf("the first round has expired with a proposal: %s", s.violation)
	} else if round.result == nil || s.violation != "" {
		t.Fatalf("%s has the result %v: %s", round, round.result != nil, s.violation)
	}
	return nil
}

func TestEarlierRoundPrecedesLaterOnesAtASlowKeeper(t *testing.T) {
	assert.RequireNoError(t, closeBesideASlowKeeper(t, 128<<10, false))
}

// The sum is small, so that polls and descriptors take over 30% of the link.
func TestProposalPrecedesPollsAtASlowKeeper(t *testing.T) {
	assert.RequireNoError(t, closeBesideASlowKeeper(t, 16<<10, true))
}

// The proposal takes 3 s to reach keeper 0, which exceeds the usual delay of a takeover.
func TestSlowFirstVoteCausesNoTakeover(t *testing.T) {
	size := newSmallLayout(3, 1, 1, 1)
	size.sketchBitCount = 1 << 19
	senders := map[string]bool{}
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "slow vote", layout: size, plan: func(s *simulator) {
		s.setHorizon(1)
		s.limitRate(s.collectors[1].nodes[0], 22_000)
		s.liftLimitsAfterResult()
		s.links.onAdvance = func(t *transfer, _ float64) {
			if _, isAdvance := t.request.(*protocol.AdvanceRequest); isAdvance && t.isRequest && t.size > float64(size.sketchBitCount/8) {
				senders[t.sender.name] = true
			}
		}
	}}})
	if s.violation != "" || len(senders) != 1 {
		t.Errorf("these nodes have closed the round, expected one: %v; violation: %q", senders, s.violation)
	}
}

// The tally's links are full whenever a node sends a descriptor, which takes longer than the usual delays of both takeovers. The first
// is due before two polls have shown that. In most schedules the last node's fetch of the descriptor outlasts its delay.
func TestFullLinksDelayATakeover(t *testing.T) {
	for seed := range uint64(4) {
		checkTakeoverOnFullLinks(t, seed)
	}
}

func checkTakeoverOnFullLinks(t *testing.T, seed uint64) {
	size := newSmallLayout(3, 1, 1, 1)
	size.schedule.RoundDuration = time.Minute
	size.schedule.EnrollWindow = 30 * time.Second
	size.schedule.ReportGrace = 10 * time.Second
	size.schedule.PublishTimeout = 2 * time.Minute
	senders := map[string]bool{}
	s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: &profile{name: "full links", layout: size, plan: func(s *simulator) {
		s.setHorizon(2)
		s.runFaultStep(time.Second-s.now, func() {
			s.encodesPolls = true
			for _, h := range s.collectors[0].nodes {
				s.limitRate(h, 8000)
			}
			s.links.chargesSmallMessages = true
			s.liftLimitsAfterResult()
			s.links.onAdvance = func(t *transfer, _ float64) {
				if _, isDescription := t.request.(*protocol.DescribeRequest); isDescription {
					senders[t.sender.name] = true
				}
			}
		})
	}}})
	if s.violation != "" || len(senders) == 0 || senders["tally.2"] {
		t.Errorf("seed %d: these nodes have described a round, expected some but not the last: %v; violation: %q", seed, senders, s.violation)
	}
}

// runWithRoundTrip returns an error unless the first round includes every relay. It expires 32 s after its end.
func runWithRoundTrip(t *testing.T, roundTrip time.Duration) error {
	_, err := runFirstRound(t, []int{3, 1, 1, 1}, func(s *simulator) {
		s.runFaultStep(time.Second-s.now, func() { s.conditions.pathDelay = roundTrip / 2 })
		s.runFaultStep(time.Minute, func() { s.conditions.pathDelay = 0 })
	})
	return err
}

func TestRoundTripsOfSecondsCostNoRound(t *testing.T) {
	assert.RequireNoError(t, runWithRoundTrip(t, time.Second))
	knownissue.ExpectFailure(t, "slow-links-delay-results", runWithRoundTrip(t, 2*time.Second), "is published: false")
}

// Shortly before the deadline every path becomes longer, which looks like full links. Node 0 of the tally answers its polls, and cannot
// reach a keeper, so another must take over.
func TestLongerPathsDoNotDelayATakeoverUntilTheExpiry(t *testing.T) {
	_, err := runFirstRound(t, []int{3, 1, 1, 1}, func(s *simulator) {
		s.runFaultStep(s.schedule.RoundDuration+s.schedule.ReportGrace/2-s.now, func() {
			s.conditions.pathDelay = 250 * time.Millisecond
			s.conditions.partitions = append(s.conditions.partitions, partition{until: time.Minute, blocks: func(caller, callee *host, _ bool) bool {
				return caller == s.collectors[0].nodes[0] && callee == s.collectors[1].nodes[0]
			}})
		})
		s.runFaultStep(time.Minute, func() { s.conditions.pathDelay = 0 })
	})
	assert.RequireNoError(t, err)
}
