package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The entry of a round with a result has neither its descriptor nor its proposal, and stays open until the receipts arrive.
func TestAbsenceSkipsARoundThatAwaitsItsReceipts(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0xff)
	f.refuseAdvances(func(response *protocol.AdvanceResponse) bool { return response.Inventory.HasResult() })
	f.advanceTo(f.round.GetReportDeadline().Add(time.Second))
	if entry := f.tally.GetLedger().Get(roundID); !entry.Inventory.HasResult() || entry.IsClosed() {
		t.Fatalf("the inventory is %+v, expected a result without receipts", entry.Inventory)
	}
	if absence := f.tally.GetAbsence(); absence == nil || absence.Round != (roundID+60).String() {
		t.Errorf("the absence is %+v, expected that of the next round", absence)
	}
}

// The relays of node 2 poll only there, and node 0 learns of their enrollments through node 1.
func TestRelaysOfANodeBehindACutLinkAreNotAbsent(t *testing.T) {
	c := newCluster(t, 3)
	c.nodes[0].isPeerUnreachable = func(peer network.Collector) bool { return peer.Address == "tally-2:7000" }
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(roundID.Time().Add(30 * time.Second))
	if absence := c.nodes[0].tally.GetAbsence(); absence != nil {
		t.Errorf("the absence is %+v, expected none", absence)
	}
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.TooFewRelays, "")
}

func TestNodeThatIsDownHidesNoAbsentRelay(t *testing.T) {
	c := newCluster(t, 3)
	c.stopNode(2)
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(roundID.Time().Add(30 * time.Second))
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.TooFewRelays, "can still report")
	if absence := c.nodes[0].tally.GetAbsence(); absence != nil {
		t.Errorf("the absence is %+v, expected none while node 2 may be serving relays", absence)
	}
	c.advanceTo(c.round.GetReportDeadline().Add(time.Second))
	if absence := c.nodes[0].tally.GetAbsence(); absence == nil || len(absence.Relays) != len(c.contributions) {
		t.Errorf("the absence is %+v, expected every relay, since none has reported", absence)
	}
}

// Every relay polls node 2 until that dies, and no other node afterwards.
func TestRelaysThatPolledADeadNodeDoNotCountAsRunningForEver(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(roundID.Time())
	for index := range c.contributions {
		c.getRoundStatus(2, index)
	}
	c.advanceBy(3 * time.Second)
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.TooFewRelays, "")
	c.stopNode(2)
	c.advanceBy(40 * time.Second)
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.TooFewRelays, "can still report")
}

// Every relay polls node 2, which runs but reaches no sibling.
func TestRelaysOfAnIsolatedNodeAreNotTooFew(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	c.enrollRelays()
	for _, n := range c.nodes[:2] {
		n.isPeerUnreachable = func(peer network.Collector) bool { return peer.Address == "tally-2:7000" }
	}
	c.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isSync := answer.(*protocol.SyncResponse); isSync {
			response.Keeper.ReachableTallyNodes = []protocol.TallyNodeSet{{Tally: c.Generations[0].Tally.PublicKey, Slots: 0b111}}
		}
		return answer
	}
	c.nodes[2].isPeerUnreachable = func(peer network.Collector) bool { return peer.PublicKey == c.round.Network.Tally.PublicKey }
	for c.advanceTo(roundID.Time()); c.nodes[0].Runtime.Now().Before(roundID.Time().Add(40 * time.Second)); c.advanceBy(5 * time.Second) {
		for index := range c.contributions {
			c.sendToNode(2, index, &protocol.StatusRequest{Rounds: []protocol.HeldRound{{Round: roundID, Descriptor: c.round.Digest}}})
		}
	}
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.TooFewRelays, "")
}

// The reports are late for a reason that has moved the deadline.
func TestRelaysAreNotAbsentWhileTheDeadlineWaitsForThem(t *testing.T) {
	for name, delayReports := range map[string]func(c *cluster, slot int){
		"slow commit": func(c *cluster, slot int) {
			c.nodes[slot].isCallPending = isRegisterCall
			c.beginReport(slot, 0)
		},
		"failed node": func(c *cluster, slot int) { c.stopNode((slot + 1) % len(c.nodes)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newReportingCluster(t, 3)
			slot := c.listRunningSlots(0)[0]
			c.advanceTo(c.round.GetReportDeadline().Add(-3 * time.Second))
			for index := range c.contributions {
				c.getRoundStatus(slot, index)
			}
			delayReports(c, slot)
			c.advanceBy(4 * time.Second)
			if absence := c.nodes[slot].tally.GetAbsence(); absence != nil && len(absence.Relays) > 0 {
				t.Errorf("the absence is %+v, expected no relay", absence)
			}
			if shortfall := c.nodes[slot].tally.GetHealth().Rounds[0].Shortfall; shortfall != "" {
				t.Errorf("the shortfall is %q, expected none", shortfall)
			}
		})
	}
}
