package tally_test

import (
	"slices"
	"testing"
	"time"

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
		c, isWithdrawn := newCluster(t, test.nodeCount), 2*test.approvingCount <= test.nodeCount
		c.describeRound()
		newer, stale := *c.Measurement, *c.settings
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
