package failover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

// The node in use is the last member, and has answered slowly. Every later probe stays unanswered.
func TestSearchTriesMembersBeforeReplacedAddresses(t *testing.T) {
	peers := nodetest.NewPeers(t)
	start := time.Unix(1_800_000_000, 0)
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), start)
	selector := failover.Selector{Env: env}
	selector.UpdatePlan(peers.Generations[0].Tally, network.SignMembership(peers.GetTallyKey(), 1, []string{"a.example:1", "b.example:1", "c.example:1"}), nil)
	addresses := selector.ListAddresses()
	selector.BeginProbe(addresses[2])
	runtime.SetTime(start.Add(2 * time.Second))
	selector.EndProbe(addresses[2], nil, false)
	selector.Leave(nodetest.ErrUnreachable)

	var probed []string
	for range 4 {
		for _, address := range selector.Step(node.NewAlarm(runtime.Now(), time.Minute), time.Time{}, false) {
			selector.BeginProbe(address)
			probed = append(probed, address)
		}
		runtime.SetTime(runtime.Now().Add(time.Second))
	}
	if expected := []string{addresses[0], addresses[1], peers.Generations[0].Tally.Address}; !slices.Equal(probed, expected) {
		t.Errorf("the search probed %q within 3 s, expected %q", probed, expected)
	}
}

func TestOneSlowAnswerDoesNotLengthenTheProbeTimeout(t *testing.T) {
	peers := nodetest.NewPeers(t)
	start := time.Unix(1_800_000_000, 0)
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), start)
	selector := failover.Selector{Env: env}
	selector.UpdatePlan(peers.Generations[0].Tally, network.SignMembership(peers.GetTallyKey(), 1, []string{"a.example:1", "b.example:1", "c.example:1"}), nil)
	address := selector.ListAddresses()[0]
	for _, roundTrip := range []time.Duration{10 * time.Millisecond, 900 * time.Millisecond} {
		selector.BeginProbe(address)
		runtime.SetTime(runtime.Now().Add(roundTrip))
		selector.EndProbe(address, nil, false)
	}
	selector.BeginProbe(address)
	runtime.SetTime(runtime.Now().Add(1100 * time.Millisecond))
	if selector.Step(node.NewAlarm(runtime.Now(), time.Minute), time.Time{}, false); selector.Address != "" {
		t.Errorf("the selector still uses %s after a probe has been unanswered for 1.1 s", selector.Address)
	}
}

func TestForwardClockStepDoesNotLengthenTheDialInterval(t *testing.T) {
	peers := nodetest.NewPeers(t)
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), time.Unix(1_800_000_000, 0))
	selector := failover.Selector{Env: env}
	selector.UpdatePlan(peers.Generations[0].Tally, nil, nil)
	for range 3 {
		addresses := selector.Step(node.NewAlarm(runtime.Now(), time.Minute), time.Time{}, false)
		if len(addresses) != 1 {
			t.Fatalf("%q are due 2 s after a failed probe, expected one address", addresses)
		}
		selector.BeginProbe(addresses[0])
		runtime.StepWallClock(3 * time.Hour)
		selector.EndProbe(addresses[0], nodetest.ErrUnreachable, false)
		runtime.SetTime(runtime.Now().Add(2 * time.Second))
	}
}

func TestUnresponsiveAddressesDoNotDelayTheDialsOfAThird(t *testing.T) {
	peers := nodetest.NewPeers(t)
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), time.Unix(1_800_000_000, 0))
	selector := failover.Selector{Env: env}
	refusingAddress := peers.Generations[0].Tally.Address
	selector.UpdatePlan(peers.Generations[0].Tally, network.SignMembership(peers.GetTallyKey(), 1, []string{"a.example:1", "b.example:1", refusingAddress}), nil)
	dialCount := 0
	for range 200 {
		for _, address := range selector.Step(node.NewAlarm(runtime.Now(), time.Minute), time.Time{}, false) {
			if selector.BeginProbe(address) && address == refusingAddress {
				selector.EndProbe(address, nodetest.ErrUnreachable, false)
				dialCount++
			}
		}
		runtime.SetTime(runtime.Now().Add(100 * time.Millisecond))
	}
	if dialCount < 12 {
		t.Errorf("the third address got %d dials in 20 s, expected 12 or more", dialCount)
	}
}
