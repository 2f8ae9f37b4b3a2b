package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
)

// The tally holds the relay's next poll until its status changes, which may be after the round has started.
func TestRelayAdoptsRefusedDescriptorOnceItsNetworkIsInstalled(t *testing.T) {
	f := newFixture(t)
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), f.store, nil, f.runtime.Now())
	env.GetSettings = func() *node.Settings { return f.settings }
	f.runtime, f.relay = runtime, relay.New(env, f.options)
	f.AddGeneration("test", roundID+60, nodetest.KeeperCount)
	f.nextStatus = &protocol.Status{Descriptors: []protocol.SignedDescriptor{f.SignDescriptor(f.DraftDescriptor(t, roundID+60))}}
	f.advanceBy(time.Millisecond)
	if rounds := f.relay.GetHealth().Rounds; f.nextStatus != nil || len(rounds) > 0 {
		t.Fatalf("the relay holds %v, expected it to have refused the descriptor", rounds)
	}

	f.settings, f.isUnreachable = &node.Settings{Chain: f.Chain}, true
	f.advanceBy(time.Second)
	if rounds := f.relay.GetHealth().Rounds; len(rounds) != 1 || rounds[0].ID != (roundID+60).String() {
		t.Errorf("the relay holds %v, expected round %s", rounds, roundID+60)
	}
}

func TestRelayFollowsSuccessorWhoseDescriptorHasTheSameBody(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.AddGeneration("test", roundID+60, nodetest.KeeperCount)
	moved := f.SignRound(t, f.rounds[1].Descriptor)
	f.sendStatus(&protocol.Status{Successors: f.Chain[1:], Descriptors: []protocol.SignedDescriptor{moved.Signed}})
	if moved.Digest != f.rounds[1].Digest {
		t.Fatal("the descriptors have different bodies")
	}
	f.rounds[1] = moved
	f.connectSource(prologue + formatTicks(0, 59, 2) + formatTicks(60, 60, 1) + goodbye)
	f.requireCounts([2]int64{2, 1})
}
