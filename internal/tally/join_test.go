package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// revertBesideLaggingNode has nodes 0 and 1 confirm the reports of relayBits. Node 0 then stops, and node 1 restarts on a
// disk without them.
func (c *cluster) revertBesideLaggingNode(relayBits uint8) {
	reverted := c.nodes[1].store.Clone()
	c.stopNode(2)
	c.sendReports(relayBits)
	c.stopNode(0)
	c.startNode(1, reverted)
	c.startNode(2, c.nodes[2].store)
}

func TestRevertedNodeWaitsForThePeerWithTheConfirmedReport(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	c.revertBesideLaggingNode(0x80)
	c.advanceBy(3 * c.Measurement.Schedule.ReportGrace)
	c.startNode(0, c.nodes[0].store)
	c.requireTotal(0xff)
}

// See "Proven limits" in docs/threat-model.md.
func TestRevertedNodeExcludesAConfirmedReportWhosePeerStaysDown(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	c.revertBesideLaggingNode(0x80)
	c.advanceTo(c.round.Times.GetExpiryTime().Add(-max(c.Measurement.Schedule.ReportGrace, 12*time.Second) - time.Second))
	if len(c.proposals) > 0 {
		t.Fatal("the tally has proposed before the last grace period")
	}
	if inclusion := c.requireTotal(0x7f).Proposal.Inclusions[7]; inclusion != protocol.NotEnrolled {
		t.Errorf("relay 7 is %s, expected %s", inclusion, protocol.NotEnrolled)
	}
}

func TestKeeperClocksCannotBackdateARun(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	c.revertBesideLaggingNode(0x80)
	c.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isSync := answer.(*protocol.SyncResponse); isSync {
			response.Time -= (2 * time.Minute).Milliseconds()
		}
		return answer
	}
	c.advanceBy(10 * time.Second)
	c.tamper = nil
	c.advanceBy(c.Measurement.Schedule.ReportGrace * 2)
	c.startNode(0, c.nodes[0].store)
	c.requireTotal(0xff)
}

func TestRestartedMajorityPublishesBeforeTheExpiry(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	c.stopNode(0)
	c.startNode(1, c.nodes[1].store)
	c.requireTotal(0x7f)
}

func TestNodeWhoseClockIsAheadJoinsNewRoundsWithOnePeer(t *testing.T) {
	c := newCluster(t, 3)
	c.stopNode(2)
	c.nodes[1].clockOffset = 24 * time.Hour
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	c.sendReports(0xff)
	c.requireTotal(0xff)
}

func TestPartialJoinLeavesTimeToReportUnderAShortGrace(t *testing.T) {
	c := newCluster(t, 3)
	c.Measurement.Schedule.ReportGrace = 2 * time.Second
	*c.settings = *c.BuildSettings()
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	c.stopNode(2)
	c.startNode(0, c.nodes[0].store)
	c.advanceTo(c.round.Times.GetExpiryTime().Add(-5 * time.Second))
	c.sendReports(0xff)
	c.requireTotal(0xff)
}
