package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
)

func newSmallLayout(nodeCounts ...int) *layout {
	return &layout{relayCount: 6, nodeCounts: nodeCounts, schedule: measurement.Schedule{
		RoundDuration: 12 * time.Second, EnrollWindow: 8 * time.Second, ReportGrace: 8 * time.Second,
		PublishTimeout: 24 * time.Second, MaxSourceGap: 2 * time.Second,
	}}
}

// runFirstRound runs plan, and returns the round that starts at 0 and an error unless it includes every relay.
func runFirstRound(t *testing.T, nodeCounts []int, plan func(*simulator)) (*observedRound, error) {
	size := newSmallLayout(nodeCounts...)
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "revision", layout: size, plan: func(s *simulator) {
		s.setHorizon(1)
		plan(s)
	}}})
	round := s.observations.rounds[0]
	if convertTick(round.ID) != 0 || s.violation != "" && !strings.HasPrefix(s.violation, "liveness") {
		t.Fatalf("the first round is %s, with the violation %q", round, s.violation)
	}
	if s.violation != "" || round.result == nil {
		return round, fmt.Errorf("%s is published: %t, with %d confirmed reports and the violation %q",
			round, round.result != nil, len(round.confirmed), s.violation)
	}
	for _, r := range s.relays {
		if inclusion := round.getInclusion(r); inclusion != protocol.Included {
			return round, fmt.Errorf("%s is %s, expected included", r.name, inclusion)
		}
	}
	return round, nil
}

// A keeper loses its key 4 s before the start, and a tally node that holds relays' long polls is paused.
func TestRelaysOfAnUnresponsiveTallyNodeReceiveARevision(t *testing.T) {
	runRevision := func(pauseDuration time.Duration) error {
		round, err := runFirstRound(t, []int{3, 1, 1, 1}, func(s *simulator) {
			s.runAt(-3800*time.Millisecond, func() {
				s.collectors[2].nodes[0].wipeDisk(100 * time.Millisecond)
				s.collectors[0].nodes[1].pause(pauseDuration)
			})
		})
		if round.Revision != 2 {
			t.Fatalf("%s has revision %d, expected 2", round, round.Revision)
		}
		return err
	}
	assert.RequireNoError(t, runRevision(time.Second))
	assert.RequireNoError(t, runRevision(6*time.Second))
}

// The tally polls the new nodes after they have reached node 0, and before they have the descriptor or node 0 has reached them.
// The partitions extend that state until 4 s before the start.
func TestKeeperGrowthCausesNoRevision(t *testing.T) {
	round, err := runFirstRound(t, []int{1, 1, 1}, func(s *simulator) {
		keeper := s.collectors[2]
		s.callHooks = append(s.callHooks, func(c *call, _ protocol.Message) bool {
			if _, isFetch := c.request.(*protocol.FetchRequest); isFetch && c.caller.collector == keeper && c.caller.slot > 0 {
				s.addPartition(-4*time.Second-s.now, func(caller, _ *host, isRequest bool) bool { return caller == c.caller.host && !isRequest })
			}
			return s.now > 0
		})
		s.runAt(-7*time.Second, func() {
			for _, slot := range []int{1, 2} {
				keeper.nodes = append(keeper.nodes, s.addNode(keeper, slot, keeper.nodes[0].settings))
				s.runAfter(time.Second, keeper.nodes[slot].start)
			}
			keeper.replicatedAt = s.now + time.Second
			s.addPartition(3*time.Second, func(caller, callee *host, _ bool) bool {
				return caller == keeper.nodes[0] && callee.collector == keeper && callee.process != nil
			})
			keeper.installMembership(keeper.nodes...)
		})
	})
	assert.RequireNoError(t, err)
	if round.Revision != 1 {
		t.Errorf("%s has revision %d, although no key is lost", round, round.Revision)
	}
}
