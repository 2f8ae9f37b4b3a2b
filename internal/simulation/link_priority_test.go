package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestRestartedTallySendsNoDescriptorThatAKeeperHolds(t *testing.T) {
	sentCount := 0
	_, err := runFirstRound(t, []int{1, 1, 1}, func(s *simulator) {
		s.runAt(2*time.Second, func() {
			s.collectors[0].nodes[0].stop(time.Second, true)
			s.callHooks = append(s.callHooks, func(c *call, response protocol.Message) (isDone bool) {
				if request, isAdvance := c.request.(*protocol.AdvanceRequest); isAdvance && response == nil && request.Evidence.Descriptor != nil {
					sentCount++
				}
				return s.now > 4*time.Second
			})
		})
	})
	assert.RequireNoError(t, err)
	if sentCount > 0 {
		t.Errorf("the tally has sent %d descriptors after its restart, expected 0", sentCount)
	}
}

// runBesideSlowKeepers limits the links of two keepers to rate until the first result. A sum has 64 KiB.
func runBesideSlowKeepers(t *testing.T, tallyNodeCount int, roundDuration time.Duration, rate float64, plan func(*simulator)) *simulator {
	size := newSmallLayout(tallyNodeCount, 1, 1)
	size.sketchBitCount = 8 * 64 << 10
	size.schedule.RoundDuration = roundDuration
	size.schedule.PublishTimeout = 3 * roundDuration
	return runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "slow keepers", layout: size, plan: func(s *simulator) {
		for _, c := range s.collectors[1:] {
			s.limitRate(c.nodes[0], rate)
		}
		s.liftLimitsAfterResult()
		plan(s)
	}}})
}

// The first closing is in transfer from before the description of the fourth round until after its start.
func TestSlowClosingWithholdsNoDescriptorUntilItsStart(t *testing.T) {
	s := runBesideSlowKeepers(t, 1, 20*time.Second, 7000, func(s *simulator) { s.setHorizon(4) })
	if publishedAt := s.observations.rounds[0].publishedAt; s.violation != "" || publishedAt < 3*s.schedule.RoundDuration {
		t.Errorf("the first result is published at %s, expected after the fourth start; violation: %q", publishedAt, s.violation)
	}
}

// The first vote takes so long that the other nodes take over.
func TestNodesThatHaveTakenOverYieldOnASlowKeepersLink(t *testing.T) {
	proposalSenders, resultSenders := map[string]bool{}, map[string]bool{}
	s := runBesideSlowKeepers(t, 3, 2*time.Minute, 5000, func(s *simulator) {
		s.setHorizon(1)
		s.links.onAdvance = func(t *transfer, _ float64) {
			request, isAdvance := t.request.(*protocol.AdvanceRequest)
			if !isAdvance || !t.isRequest || t.size < 64<<10 {
				return
			}
			if request.Inventory.HasResult() {
				resultSenders[t.sender.name] = true
			} else {
				proposalSenders[t.sender.name] = true
			}
		}
	})
	if s.violation != "" || len(proposalSenders) < 2 || len(resultSenders) != 1 {
		t.Errorf("%v have sent a proposal and %v a result, expected several nodes and one; violation: %q", proposalSenders, resultSenders, s.violation)
	}
}

// A single node publishes the round 18 s before its expiry. With three, two take over during the first vote, and near the expiry none yields.
func TestReplicatedTallyClosesBeforeTheExpiryOnSlowKeepersLinks(t *testing.T) {
	checkClosing := func(tallyNodeCount int) error {
		round := runBesideSlowKeepers(t, tallyNodeCount, 20*time.Second, 7000, func(s *simulator) { s.setHorizon(1) }).observations.rounds[0]
		if round.result == nil {
			t.Fatalf("with %d nodes %s has no result", tallyNodeCount, round)
		}
		if delay := round.publishedAt - convertTick(round.Times.Expiry); delay > 0 {
			return fmt.Errorf("with %d nodes the result follows the expiry by %s", tallyNodeCount, delay)
		}
		return nil
	}
	assert.RequireNoError(t, checkClosing(1))
	knownissue.ExpectFailure(t, "slow-links-delay-results", checkClosing(3), "follows the expiry")
}

// This is TestPlannedRateCarriesEveryReport of tests/links with its closing, and without the losses that make its outcome random. At
// 7 KB/s the first round's reports and closing need about a minute of the three until its expiry. The later rounds take the rest.
func TestLinksThatSlowAtARoundsEndCarryItsClosing(t *testing.T) {
	size := newSmallLayout(3, 1, 1)
	size.relayCount = 36
	size.sketchBitCount = 8 * 16 << 10
	size.schedule.RoundDuration = time.Minute
	size.schedule.EnrollWindow = time.Minute
	size.schedule.ReportGrace = 2 * time.Minute
	size.schedule.PublishTimeout = time.Minute
	checkClosing := func(rate float64) error {
		s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "slowed links", layout: size, plan: func(s *simulator) {
			s.setHorizon(1)
			s.runFaultStep(s.schedule.RoundDuration-time.Second-s.now, func() {
				s.encodesPolls = true
				for _, h := range s.collectors[0].nodes {
					s.limitRate(h, rate)
				}
				s.links.chargesSmallMessages = true
				s.liftLimitsAfterResult()
			})
			s.runFaultStep(270*time.Second-s.now, func() { clear(s.links.rates) })
		}}})
		round := s.observations.rounds[0]
		if round.result == nil || round.publishedAt > convertTick(round.Times.Expiry) {
			return fmt.Errorf("%s has %d confirmed reports and no result by its expiry", round, len(round.confirmed))
		}
		if s.violation != "" {
			t.Fatal(s.violation)
		}
		return nil
	}
	assert.RequireNoError(t, checkClosing(26_000))
	knownissue.ExpectFailure(t, "slow-links-delay-results", checkClosing(7000), "36 confirmed reports and no result")
}

// The node joins its rounds only once it has their parts.
func TestWipedNodeOnASlowLinkFetchesEachPartOnce(t *testing.T) {
	copyCounts := map[codec.Digest]int{}
	_, err := runFirstRound(t, []int{1, 3, 1}, func(s *simulator) {
		wiped := s.collectors[1].nodes[2]
		s.runAt(time.Second, func() {
			s.limitRate(wiped, 20_000)
			s.liftLimitsAfterResult()
			wiped.wipeDisk(time.Second)
			s.callHooks = append(s.callHooks, func(c *call, response protocol.Message) (isDone bool) {
				if answer, isAnswer := response.(*protocol.ReplicaResponse); isAnswer && c.caller.host == wiped && convertTick(c.request.(*protocol.ReplicaRequest).Times.ID) == 0 {
					for _, part := range answer.Parts {
						copyCounts[part.Header.ComputeDigest()]++
					}
				}
				return s.now > s.schedule.RoundDuration-time.Second
			})
		})
	})
	assert.RequireNoError(t, err)
	if len(copyCounts) == 0 {
		t.Fatal("the wiped node has fetched no part")
	}
	var violation error
	if maxCount := slices.Max(slices.Collect(maps.Values(copyCounts))); maxCount > 1 {
		violation = fmt.Errorf("the wiped node has fetched %d copies of a part before its join", maxCount)
	}
	knownissue.ExpectFailure(t, "slow-links-delay-results", violation, "copies of a part")
}
