package node_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

func TestPollSkipsBurstsButNotTheLastRevision(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	schedule := node.PollSchedule{Interval: 300 * time.Second, TimeToBurst: 1000 * time.Second, TimeToLastPoll: 910 * time.Second, LastPollWindow: time.Minute}
	for name, test := range map[string]struct{ ageSeconds, relayCount, minSeconds, maxSeconds int }{
		"long before the burst":        {0, 100_000, 225, 300},
		"before the last poll":         {800, 100_000, 110, 170},
		"too many relays for the poll": {800, 200_000, 375, 500},
		"after the last poll":          {920, 100_000, 285, 380},
		"after the burst":              {1001, 100_000, 225, 300},
	} {
		for range 100 {
			delay := schedule.DrawDelay(time.Duration(test.ageSeconds)*time.Second, test.relayCount, random.Uint64).Seconds()
			if delay < float64(test.minSeconds) || delay > float64(test.maxSeconds) {
				t.Fatalf("%s: delay is %.1f s, expected %d to %d", name, delay, test.minSeconds, test.maxSeconds)
			}
		}
	}
}

func TestPollsFollowEachExpectedCommitmentAndBackOff(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	schedule := node.PollSchedule{
		Interval: 300 * time.Second, TimeToBurst: 990 * time.Second, CommitmentWindow: 4 * time.Second,
		TimesToCommitment: []time.Duration{9000 * time.Second, 1000 * time.Second},
	}
	for name, test := range map[string]struct{ ageSeconds, minSeconds, maxSeconds int }{
		"long before the first":        {0, 225, 300},
		"before a burst and the first": {900, 100, 104},
		"just after the first":         {1001, 3, 4},
		"overdue":                      {1160, 30, 40},
		"long overdue":                 {5000, 225, 300},
		"before the second":            {8990, 10, 14},
	} {
		for range 100 {
			delay := schedule.DrawDelay(time.Duration(test.ageSeconds)*time.Second, 20_000, random.Uint64).Seconds()
			if delay < float64(test.minSeconds) || delay > float64(test.maxSeconds) {
				t.Fatalf("%s: delay is %.1f s, expected %d to %d", name, delay, test.minSeconds, test.maxSeconds)
			}
		}
	}
}

func TestPollsStayFrequentWhileADeadlineCanMoveBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	schedule := node.PollSchedule{
		Interval: 300 * time.Second, CommitmentWindow: time.Second,
		TimeToDeadline: new(1000 * time.Second), TimesToCommitment: []time.Duration{2800 * time.Second},
	}
	for ageSeconds, expected := range map[int][2]float64{0: {225, 300}, 990: {10, 25}, 1001: {11, 15}, 2500: {11, 15}} {
		for range 100 {
			if delay := schedule.DrawDelay(time.Duration(ageSeconds)*time.Second, 20_000, random.Uint64).Seconds(); delay < expected[0] || delay > expected[1] {
				t.Fatalf("at the age %d s the delay is %.1f s, expected it in %v", ageSeconds, delay, expected)
			}
		}
	}
}
