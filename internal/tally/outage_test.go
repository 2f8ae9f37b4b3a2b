package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// requireLateReportCounts sends the last report half a grace period after an outage's end, which is now.
func (f *fixture) requireLateReportCounts() {
	f.t.Helper()
	f.advanceTo(f.runtime.Now().Add(f.Measurement.Schedule.ReportGrace / 2))
	f.sendReports(0x80)
	f.requireTotal(0xff)
}

func TestInboundOutageMovesTheDeadline(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	f.isInboundBlocked = true
	f.advanceTo(f.round.GetReportDeadline().Add(-time.Second))
	f.isInboundBlocked = false
	f.requireLateReportCounts()
}

// Each keeper answers polls, but the tally cannot fetch the round that they announce.
func TestCatchUpMovesTheDeadline(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		switch answer := answer.(type) {
		case *protocol.SyncResponse:
			answer.Inventories = []protocol.Inventory{{Times: protocol.ComputeTimes(roundID+600, f.Measurement.Schedule), Revision: 1, Descriptor: f.round.Digest}}
		case *protocol.Evidence:
			return nil
		}
		return answer
	}
	f.restartTally()
	f.advanceTo(f.round.GetReportDeadline().Add(f.Measurement.Schedule.ReportGrace))
	nodetest.RequireRefusal(t, f.sendFromRelay(7, f.contributions[7].Report), "catching up")
	f.tamper = nil
	f.requireLateReportCounts()
}

func TestReturnInTheVotingTimeWaitsForRetries(t *testing.T) {
	f := newEnrolledFixture(t)
	f.runtime.SetTime(f.round.Times.GetExpiryTime().Add(-4 * time.Second))
	f.restartTally()
	f.sendReports(0x7f)
	f.advanceTo(f.runtime.Now().Add(time.Second))
	f.sendReports(0x80)
	f.requireTotal(0xff)
}

// Relay 7 enrolls at the node with the cut link, and then dies.
func TestCutLinkToOneKeeperDelaysNoResult(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	slot := c.listRunningSlots(7)[0]
	c.contributions = c.contributions[:7]
	c.enrollRelays()
	c.nodes[slot].isPeerUnreachable = func(peer network.Collector) bool { return peer.Name == "keeper-2" }
	request := &protocol.EnrollRequest{Round: roundID, Enrollment: nodetest.BuildContribution(t, c.round, 7, 1).Enrollment}
	nodetest.RequireAnswer[protocol.Confirmation](t, c.sendToNode(slot, 7, request))
	c.advanceTo(c.round.Times.GetEndTime())
	c.sendReports(0x7f)
	c.advanceTo(c.round.GetReportDeadline().Add(time.Second))
	if len(c.proposals) != 1 {
		t.Errorf("the keepers have %d proposals 1 s after the deadline, expected 1", len(c.proposals))
	}
}

func TestRelayThatKeepsWaitingForAKeeperMovesTheDeadline(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	for _, n := range c.nodes {
		n.isPeerUnreachable = func(peer network.Collector) bool { return peer.Name == "keeper-2" }
	}
	request := &protocol.EnrollRequest{Round: roundID, Enrollment: c.contributions[7].Enrollment, WaitsForAll: true}
	for attempt := range 8 {
		c.sendToNode(c.listRunningSlots(7)[1+attempt%2], 7, request)
		c.advanceBy(2 * time.Second)
	}
	for _, n := range c.nodes {
		n.isPeerUnreachable = nil
	}
	c.advanceBy(c.Measurement.Schedule.ReportGrace / 2)
	c.sendReports(0x80)
	c.requireTotal(0xff)
}

func TestNoRelayIsAbsentUntilItCanHaveReconnected(t *testing.T) {
	f := newEnrolledFixture(t)
	f.restartTally()
	if absence := f.tally.GetAbsence(); absence != nil {
		t.Errorf("the absence is %+v just after the start, expected none", absence)
	}
	f.advanceTo(f.runtime.Now().Add(f.Measurement.Schedule.ReportGrace / 4))
	if f.tally.GetAbsence() == nil {
		t.Error("the tally has no absence a quarter of a grace period after its start")
	}
}

// Node 2 lacks the proposal when the keepers' statuses no longer list their keys.
func TestKeyThatIsErasedAtTheVoteIsNotReportedAsLost(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0xff)
	c.tamper = func(_ int, answer protocol.Message) protocol.Message {
		switch answer := answer.(type) {
		case *protocol.SyncResponse:
			if len(c.proposals) > 0 {
				answer.Keeper.RoundKeys = slices.DeleteFunc(answer.Keeper.RoundKeys, func(digest codec.Digest) bool { return slices.Contains(c.round.RoundKeyDigests, digest) })
			}
		case *protocol.AdvanceResponse:
			return nil
		}
		return answer
	}
	c.advanceTo(c.round.GetReportDeadline())
	c.advanceBy(time.Second)
	if len(c.proposals) != 1 || c.nodes[2].tally.GetLedger().Get(roundID).Proposal != nil {
		t.Fatal("expected a proposal that node 2 lacks")
	}
	requireProblem(t, c.nodes[2].tally.GetHealth(), node.RoundKeyLost, "")
}

func TestRelaysOfAShardWithoutMajorityAreNotBlamed(t *testing.T) {
	c := newReportingCluster(t, 5)
	for slot := 1; slot <= 3; slot++ {
		c.stopNode(slot)
	}
	c.advanceTo(c.round.GetReportDeadline().Add(5 * time.Second))
	if absence := c.nodes[0].tally.GetAbsence(); absence != nil {
		t.Errorf("the absence is %+v, expected none", absence)
	}
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.TooFewRelays, "")
}
