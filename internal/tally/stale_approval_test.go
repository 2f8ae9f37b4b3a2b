package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Keeper 2 restarts and approves the new measurement. It takes requests before it has answered another poll.
func TestTallyChoosesNoOlderMeasurementOnAStaleStatus(t *testing.T) {
	f := newFixture(t)
	newer := *f.Measurement
	newer.Schedule.PublishTimeout += time.Second
	f.settings.Measurements = append(f.settings.Measurements, node.ApproveMeasurement(&newer))
	failsPolls, hasApproved := false, false
	f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
		if response, isSync := answer.(*protocol.SyncResponse); isSync && keeperIndex == 2 && failsPolls {
			return nil
		} else if isSync && keeperIndex == 2 && !hasApproved {
			response.Keeper.Measurements = slices.Clone(response.Keeper.Measurements[:1])
		}
		return answer
	}
	f.runUntilIdle()
	next := f.tally.GetLedger().Get(roundID).Times.GetEndTime()
	failsPolls, hasApproved = true, true
	f.advanceTo(roundID.Time())
	failsPolls = false
	f.advanceTo(roundID.Time().Add(10 * time.Second))
	if entry := f.tally.GetLedger().Get(protocol.RoundID(next.Unix())); entry == nil || entry.Round.MeasurementDigest != newer.ComputeDigest() {
		t.Error("the next round does not have the measurement that every collector approves")
	}
}

// Every keeper approves a measurement that the tally's first nodes still approve, and that the others have withdrawn.
func TestTallyNodeUsesNoFileThatItsSiblingsHaveWithdrawn(t *testing.T) {
	for _, test := range []struct{ nodeCount, approvingCount int }{{3, 1}, {3, 2}, {4, 2}, {4, 3}} {
		c := newCluster(t, test.nodeCount)
		isWithdrawn := 2*test.approvingCount <= test.nodeCount
		c.describeRound()
		newer := *c.Measurement
		stale := *c.settings
		newer.Schedule.PublishTimeout += time.Second
		stale.Measurements = append(slices.Clone(stale.Measurements), node.ApproveMeasurement(&newer))
		c.settings = &stale
		for slot, n := range c.nodes {
			if slot < test.approvingCount {
				c.startNode(slot, n.store)
			}
		}
		c.advanceTo(roundID.Time().Add(10 * time.Second))
		entry := c.findRunningNode().GetLedger().Get(protocol.RoundID(c.round.Times.End))
		if entry == nil {
			t.Errorf("%+v: the next round has no descriptor", test)
		} else if isUsed := entry.Round.MeasurementDigest == newer.ComputeDigest(); isUsed == isWithdrawn {
			t.Errorf("%+v: isUsed is %t, expected %t", test, isUsed, !isWithdrawn)
		}
	}
}

// Node 0 misses the withdrawal, which its siblings store while it waits for the round keys.
func TestTallyNodeSignsNoFileThatItsSiblingsWithdrawDuringItsDraft(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	newer := *c.Measurement
	newer.Schedule.PublishTimeout += time.Second
	previous := c.settings.Measurements
	stale := *c.settings
	stale.Measurements = append(slices.Clone(previous), node.ApproveMeasurement(&newer))
	current := stale
	for slot, settings := range []*node.Settings{&stale, &current, &current} {
		c.settings = settings
		c.startNode(slot, c.nodes[slot].store)
	}
	c.settings = &stale
	c.onRequest = func(_ int, request protocol.Message) protocol.Message {
		if keyRequest, isKeyRequest := request.(*protocol.RoundKeyRequest); isKeyRequest && keyRequest.Measurement == newer.ComputeDigest() {
			current.Measurements = previous
		}
		return nil
	}
	c.advanceTo(roundID.Time().Add(10 * time.Second))
	if len(current.Measurements) != len(previous) {
		t.Fatal("no node has drafted a round with the newer measurement")
	}
	if entry := c.findRunningNode().GetLedger().Get(protocol.RoundID(c.round.Times.End)); entry != nil && entry.Round.MeasurementDigest == newer.ComputeDigest() {
		t.Error("the next round has the withdrawn measurement")
	}
}

// The tally's first nodes still have a successor that the others have withdrawn. The others answer, or are down.
func TestTallyNodeUsesNoSuccessorThatItsSiblingsHaveWithdrawn(t *testing.T) {
	for _, test := range []struct {
		nodeCount, approvingCount int
		stopsOthers               bool
	}{{3, 1, false}, {3, 2, true}, {4, 2, false}, {4, 2, true}, {4, 3, true}, {5, 2, false}, {5, 2, true}, {5, 3, true}} {
		c := newCluster(t, test.nodeCount)
		isWithdrawn := 2*test.approvingCount <= test.nodeCount
		c.describeRound()
		successor := *c.Generations[0]
		stale := *c.settings
		successor.Start = c.round.Times.End
		successor.Previous = c.Generations[0].ComputeDigest()
		c.Generations = append(slices.Clone(c.Generations), &successor)
		stale.Generations, c.settings = c.Generations, &stale
		isUsed := false
		c.onRequest = func(_ int, request protocol.Message) protocol.Message {
			if describe, isDescribe := request.(*protocol.DescribeRequest); isDescribe {
				round, err := protocol.ParseDescriptor(c.Generations, protocol.SignedDescriptor{Body: describe.Draft.Body})
				assert.RequireNoError(t, err)
				isUsed = isUsed || round.Network == &successor && slices.Equal(describe.Draft.Signatures[0], round.SignDescriptor(c.GetTallyKey()))
			}
			return nil
		}
		for slot := range test.approvingCount {
			c.startNode(slot, c.nodes[slot].store)
		}
		c.advanceBy(time.Second)
		for slot := test.approvingCount; slot < test.nodeCount && test.stopsOthers; slot++ {
			c.stopNode(slot)
		}
		if c.advanceTo(roundID.Time().Add(30 * time.Second)); isUsed == isWithdrawn {
			t.Errorf("%+v: isUsed is %t, expected %t", test, isUsed, !isWithdrawn)
		}
	}
}
