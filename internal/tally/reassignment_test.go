package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The ledger can fetch the successor's descriptor before the tally's next Step.
func TestTallyDropsItsStateOfReassignedRound(t *testing.T) {
	f := newEnrolledFixture(t)
	f.AddGeneration(f.Generations[0].Name, roundID, 4)
	f.settings = f.BuildSettings()
	f.tally.GetLedger().Step(node.NewAlarm(f.runtime.Now(), time.Minute))
	assert.RequireNoError(t, f.tally.GetLedger().Merge(&protocol.Evidence{Round: roundID, Descriptor: &f.BuildRound(t, roundID).Signed}))
	f.runtime.RunUntilIdle(f.tally, func(network.Collector, protocol.Message) protocol.Message { return nil })
	if names := f.env.ListFilesOrExit("enrollments"); len(names) > 0 {
		t.Errorf("the tally has the enrollment logs %q for a round of another tally, expected none", names)
	}
}

func TestStatusHasTheMembershipOfTheSuccessorsTally(t *testing.T) {
	f := newEnrolledFixture(t)
	f.AddGeneration(f.Generations[0].Name, roundID+600, nodetest.KeeperCount)
	f.settings = f.BuildSettings()
	f.onRequest = func(keeperIndex int, _ protocol.Message) protocol.Message {
		if keeperIndex < 0 {
			return protocol.Refuse(protocol.Unavailable, "the successor is starting")
		}
		return nil
	}
	f.runUntilIdle()
	for _, collector := range f.Generations[1].ListCollectors() {
		membership := network.SignMembership(f.Keys[collector.PublicKey], 1, []string{collector.Address, "other:7000"})
		f.sendFrom(collector.PublicKey, &protocol.SyncRequest{Membership: &protocol.CollectorMembership{Collector: collector.PublicKey, Membership: membership}})
	}
	records := nodetest.RequireAnswer[protocol.Status](t, f.sendFromRelay(0, new(protocol.StatusRequest))).Memberships
	if len(records) != 1 || records[0].Collector != f.Generations[1].Tally.PublicKey {
		t.Errorf("the status has the memberships %+v, expected only that of the successor's tally", records)
	}
}
