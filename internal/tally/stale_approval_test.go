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
