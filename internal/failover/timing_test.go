package failover_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestProbeBehindAnUploadWaitsForIt(t *testing.T) {
	for progressTime, expected := range map[time.Duration]time.Duration{0: 2 * time.Second, 81 * time.Second: 104 * time.Second} {
		peers := nodetest.NewPeers(t)
		start := time.Unix(1_800_000_000, 0)
		env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), start)
		env.GetProgressAge = func(network.Collector) (time.Duration, bool) {
			return max(runtime.Now().Sub(start)-progressTime, 0), progressTime > 0
		}
		selector := failover.Selector{Env: env}
		selector.UpdatePlan(peers.Generations[0].Tally, network.SignMembership(peers.GetTallyKey(), 1, []string{"a.example:1", "b.example:1", "c.example:1"}), nil)
		selector.BeginProbe(selector.ListAddresses()[0])
		selector.EndProbe(selector.ListAddresses()[0], nil, false)
		for selector.Address != "" {
			runtime.SetTime(runtime.Now().Add(time.Second))
			for _, address := range selector.Step(node.NewAlarm(runtime.Now(), time.Minute), start, false) {
				selector.BeginProbe(address)
			}
		}
		if duration := runtime.Now().Sub(start); duration != expected {
			t.Errorf("the selector has left the node %s after a request with progress for %s, expected %s", duration, progressTime, expected)
		}
	}
}

func TestLateAnswerReturnsAQueuedRelayToItsNode(t *testing.T) {
	for isUploading, expectedIndex := range map[bool]int{false: 0, true: 1} {
		peers := nodetest.NewPeers(t)
		start := time.Unix(1_800_000_000, 0)
		env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), start)
		selector := failover.Selector{Env: env}
		selector.UpdatePlan(peers.Generations[0].Tally, network.SignMembership(peers.GetTallyKey(), 1, []string{"a.example:1", "b.example:1", "c.example:1"}), nil)
		addresses := selector.ListAddresses()
		selector.BeginProbe(addresses[0])
		selector.EndProbe(addresses[0], nil, false)
		for selector.Address != "" {
			runtime.SetTime(runtime.Now().Add(time.Second))
			for _, address := range selector.Step(node.NewAlarm(runtime.Now(), time.Minute), start, false) {
				selector.BeginProbe(address)
			}
		}
		selector.EndProbe(addresses[1], nil, false)
		if selector.EndProbe(addresses[0], nil, isUploading); selector.Address != addresses[expectedIndex] {
			t.Errorf("with isUploading %t the node in use is %s, expected %s", isUploading, selector.Address, addresses[expectedIndex])
		}
	}
}

func TestDialIntervalKeepsItsLimitAfterTheLastRound(t *testing.T) {
	peers := nodetest.NewPeers(t)
	round := peers.BuildRound(t, nodetest.RoundID)
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), round.ID.Time())
	selector := failover.Selector{Env: env}
	selector.UpdatePlan(peers.Generations[0].Tally, nil, round)
	selector.UpdatePlan(peers.Generations[0].Tally, nil, nil)
	for end := runtime.Now().Add(10 * time.Minute); runtime.Now().Before(end); {
		alarm := node.NewAlarm(runtime.Now(), time.Hour)
		if addresses := selector.Step(alarm, time.Time{}, true); len(addresses) > 0 {
			selector.BeginProbe(addresses[0])
			selector.EndProbe(addresses[0], nodetest.ErrUnreachable, false)
		} else if interval, limit := alarm.Next.Sub(alarm.Now), failover.ComputeRetryLimit(round); interval > limit {
			t.Fatalf("the next dial follows after %s, expected at most %s", interval, limit)
		} else {
			runtime.SetTime(alarm.Next)
		}
	}
}

func TestLateAnswerLengthensTheWaitsUntilTheRelayIsIdle(t *testing.T) {
	peers := nodetest.NewPeers(t)
	round := peers.BuildRound(t, nodetest.RoundID)
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), round.ID.Time())
	selector := failover.Selector{Env: env}
	selector.UpdatePlan(peers.Generations[0].Tally, network.SignMembership(peers.GetTallyKey(), 1, []string{"a.example:1", "b.example:1", "c.example:1"}), round)
	address := selector.ListAddresses()[0]
	computeHoldTime := func(answerTime time.Duration) time.Duration {
		selector.BeginProbe(address)
		runtime.SetTime(runtime.Now().Add(answerTime))
		selector.EndProbe(address, nil, false)
		selector.RecordExtraTimeout(0)
		return selector.BuildUploadRequest(round, new(protocol.Report)).HoldTime
	}
	usualTime := computeHoldTime(0)
	for _, test := range []struct{ answerTime, expectedIncrease time.Duration }{
		{100 * time.Millisecond, 200 * time.Millisecond},
		{0, 200 * time.Millisecond},
		{time.Hour, round.Measurement.Schedule.ReportGrace / 6},
	} {
		expected := min(usualTime+test.expectedIncrease, failover.ComputeStallTimeout(round)/2)
		if actual := computeHoldTime(test.answerTime); actual != expected {
			t.Errorf("after an answer time of %s the hold time is %s, expected %s", test.answerTime, actual, expected)
		}
	}
	selector.Step(node.NewAlarm(runtime.Now(), time.Minute), time.Time{}, true)
	if actual := computeHoldTime(0); actual != usualTime {
		t.Errorf("after an idle step the hold time is %s, expected %s", actual, usualTime)
	}
}
