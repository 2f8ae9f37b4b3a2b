package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// memoryNetworkBackup implements relay.NetworkBackup.
type memoryNetworkBackup struct{ update protocol.NetworkUpdate }

func (b *memoryNetworkBackup) ReadLearnedNetwork() (protocol.NetworkUpdate, error) {
	return b.update, nil
}

func (b *memoryNetworkBackup) WriteLearnedNetwork(update protocol.NetworkUpdate) error {
	b.update = update
	return nil
}

func TestRelayWithoutItsStateFindsTheTallysLaterNodes(t *testing.T) {
	f, _ := newClusterFixture(t, 3)
	f.options.NetworkBackup = new(memoryNetworkBackup)
	f.restartCleanly()
	f.advanceTo(20)
	f.tally.nodes[0].err = nodetest.ErrUnreachable
	f.tally.nodes[1].requests, f.tally.nodes[2].requests = nil, nil
	f.store = nodetest.NewStore()
	f.startRelay()
	f.advanceTo(40)
	if countRequests[protocol.StatusRequest](f.tally.nodes[1:]...) == 0 {
		t.Error("the relay has asked only the address in its network file")
	}
}

func TestUnlistedRelayLearnsTheTallysNodesFromItsRefusal(t *testing.T) {
	f := newFixture(t, oneSource)
	addresses := []string{f.Generations[0].Tally.Address, "tally-1.example:1", "tally-2.example:1"}
	f.tally = newMockTally(addresses...)
	refusal := protocol.Refuse(protocol.Unavailable, "not listed")
	refusal.Network = &protocol.NetworkUpdate{Memberships: listMembership(f.GetTallyKey().Public(), f.GetTallyKey(), addresses...)}
	for _, node := range f.tally.nodes {
		node.err = refusal
	}
	f.advanceTo(20)
	f.requireHealth("waiting until every collector has approved")
	if countRequests[protocol.StatusRequest](f.tally.nodes[1:]...) == 0 {
		t.Error("the relay has asked only the address in its network file")
	}
}

func TestSuccessorsAddressAppliesFromItsStart(t *testing.T) {
	f := newFixture(t, oneSource)
	successor := *f.Generations[0]
	successor.Start = startSecond + 180
	successor.Previous = f.Generations[0].ComputeDigest()
	successor.Tally.Address = "moved.example:1"
	f.settings.Generations, f.tally = network.Generations{f.Generations[0], &successor}, newMockTally(f.Generations[0].Tally.Address, successor.Tally.Address)
	f.tally.nodes[1].err = nodetest.ErrUnreachable
	f.startRelay()
	f.announceRounds()
	f.startDaemon()
	f.requireCounts(60)
	earlyCount := countRequests[protocol.StatusRequest](f.tally.nodes[1])
	f.advanceTo(190)
	if laterCount := countRequests[protocol.StatusRequest](f.tally.nodes[1]); earlyCount != 0 || laterCount == 0 {
		t.Errorf("the new address got %d requests before its start and %d in all, expected none before and some after", earlyCount, laterCount)
	}
}

func TestRelayRemembersASuccessorsResult(t *testing.T) {
	f := newFixture(t, oneSource)
	successor := *f.Generations[0]
	successor.Start = startSecond
	successor.Previous = f.Generations[0].ComputeDigest()
	f.Generations = network.Generations{f.Generations[0], &successor}
	f.settings.Generations = f.Generations
	for index, round := range f.rounds {
		f.rounds[index] = f.SignRound(t, f.DraftDescriptor(t, round.ID))
	}
	backup := new(memoryNetworkBackup)
	f.options.NetworkBackup = backup
	f.startRelay()
	f.announceRounds()
	f.startDaemon()
	f.requireCounts(60)
	f.publishFirstRound(true)
	f.advanceTo(80)
	f.store = nodetest.NewStore()
	f.startRelay()
	if backup.update.PublishedRound != roundID {
		t.Errorf("the backup has the published round %s, expected %s", backup.update.PublishedRound, roundID)
	}
}
