package tally_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// refuseAdvances makes the keepers refuse every AdvanceRequest for which isRefused holds.
func (f *fixture) refuseAdvances(isRefused func(*protocol.AdvanceResponse) bool) {
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isAdvance := answer.(*protocol.AdvanceResponse); isAdvance && isRefused(response) {
			return protocol.Refuse(protocol.Unavailable, "the keeper is starting")
		}
		return answer
	}
}

// No relay repeats a confirmed report here, as if each had died.
func TestRoundSurvivesAnyOneNodeInAnyPhase(t *testing.T) {
	faults := map[string]func(c *cluster, slot int, old *nodetest.Store){
		"destroyed": func(c *cluster, slot int, _ *nodetest.Store) { c.stopNode(slot) },
		"restarted": func(c *cluster, slot int, _ *nodetest.Store) { c.startNode(slot, c.nodes[slot].store) },
		"wiped":     func(c *cluster, slot int, _ *nodetest.Store) { c.startNode(slot, nodetest.NewStore()) },
		"reverted":  func(c *cluster, slot int, old *nodetest.Store) { c.startNode(slot, old) },
	}
	phases := []struct {
		name string
		run  func(*cluster)
	}{
		{"describe", (*cluster).describeRound},
		{"enroll", func(c *cluster) {
			c.enrollRelays()
			c.advanceBy(time.Second)
		}},
		{"count", func(c *cluster) { c.advanceTo(c.round.Times.GetEndTime()) }},
		{"first reports", func(c *cluster) { c.sendReports(0x0f) }},
		{"last reports", func(c *cluster) { c.sendReports(0x70) }},
		{"propose", func(c *cluster) {
			c.refuseAdvances(func(*protocol.AdvanceResponse) bool { return true })
			c.runUntil(time.Minute, func() bool { return len(c.proposals) > 0 })
		}},
		{"vote", func(c *cluster) {
			c.refuseAdvances(func(response *protocol.AdvanceResponse) bool { return response.Release != nil })
			c.advanceBy(5 * time.Second)
		}},
		{"release", func(c *cluster) { c.tamper = nil }},
	}
	for faultName, applyFault := range faults {
		for faultIndex, faultPhase := range phases {
			t.Run(fmt.Sprintf("%s before %s", faultName, faultPhase.name), func(t *testing.T) {
				for slot := range 3 {
					c := newCluster(t, 3)
					old := nodetest.NewStore()
					for index, phase := range phases {
						if index == faultIndex {
							applyFault(c, slot, old)
							c.advanceBy(time.Second)
						}
						old = c.nodes[slot].store.Clone()
						phase.run(c)
					}
					if inclusion := c.requireTotal(0x7f).Proposal.Inclusions[7]; inclusion != protocol.NoReport {
						t.Errorf("slot %d: the relay that has only enrolled is %s", slot, inclusion)
					}
					if c.findRunningNode().GetLedger().Get(roundID+60) == nil {
						t.Errorf("slot %d: the next round has no descriptor", slot)
					}
				}
			})
		}
	}
}

func newReportingCluster(t *testing.T, nodeCount int) *cluster {
	c := newCluster(t, nodeCount)
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	return c
}

func TestReplacedNodesCarryTheRound(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0xff)
	for slot := range 2 {
		c.startNode(slot, nodetest.NewStore())
		c.advanceBy(2 * time.Second)
	}
	c.stopNode(2)
	c.requireTotal(0xff)
}

func TestNodeThatKeepsRestartingDelaysTheRoundOnce(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	for limit := c.round.GetReportDeadline().Add(2 * c.round.Measurement.Schedule.ReportGrace); len(c.proposals) == 0; {
		if c.runtime.Now().After(limit) {
			t.Fatalf("no proposal by %s", limit)
		}
		c.stopNode(2)
		c.advanceBy(2 * time.Second)
		c.startNode(2, c.nodes[2].store)
		c.advanceBy(2 * time.Second)
	}
	c.requireTotal(0x7f)
}

func TestShardsAreRebuiltAfterTheLossOfAMajority(t *testing.T) {
	for _, wipedCount := range []int{2, 3} {
		c := newReportingCluster(t, 3)
		c.sendReports(0xff)
		for slot := range wipedCount {
			c.startNode(slot, nodetest.NewStore())
		}
		// The keepers of this test serve no evidence by themselves.
		for _, n := range c.nodes {
			if err := n.tally.GetLedger().Merge(&protocol.Evidence{Round: roundID, Descriptor: &c.round.Signed}); err != nil {
				t.Fatal(err)
			}
		}
		c.advanceBy(3 * time.Second)
		for index := range c.contributions {
			status := c.getRoundStatus(c.listRunningSlots(index)[0], index)
			if status.Reported != (wipedCount < 3) || status.NeedsEnrollment == status.Reported {
				t.Fatalf("%d empty disks: relay %d has the status %+v", wipedCount, index, status)
			}
			if !status.Reported {
				c.sendReports(1 << index)
			}
		}
		c.requireTotal(0xff)
	}
}

func TestNodeWithoutMajorityShowsAndConfirmsNoReport(t *testing.T) {
	c := newReportingCluster(t, 3)
	slots := c.listRunningSlots(0)
	c.stopNode(slots[1])
	c.stopNode(slots[2])
	for _, cause := range []string{"cannot commit", "reaches no other node"} {
		nodetest.RequireRefusal(t, c.sendToNode(slots[0], 0, c.contributions[0].Report), cause)
		c.advanceBy(15 * time.Second)
		if c.getRoundStatus(slots[0], 0).Reported {
			t.Fatal("the status shows a report that only one node has")
		}
	}
	c.startNode(slots[1], c.nodes[slots[1]].store)
	c.advanceBy(4 * time.Second)
	// The restarted node cannot tell whether its disk is current, and votes only once it has read the third.
	nodetest.RequireRefusal(t, c.sendToNode(slots[0], 0, c.contributions[0].Report), "no voter")
	c.startNode(slots[2], c.nodes[slots[2]].store)
	c.advanceBy(4 * time.Second)
	c.sendReports(0xff)
	c.requireTotal(0xff)
}

func TestNodeThatCannotDialRefusesRelays(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.nodes[0].isCallLost = func(protocol.Message) bool { return true }
	c.advanceBy(15 * time.Second)
	nodetest.RequireRefusal(t, c.sendToNode(0, 0, new(protocol.StatusRequest)), "no majority of the keepers")
	c.getRoundStatus(1, 0)
	c.nodes[0].isCallLost = nil
	c.advanceBy(15 * time.Second)
	c.getRoundStatus(0, 0)
}

func TestCoordinatorThatCannotDialDelaysNoProposal(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	c.nodes[0].isCallLost = func(protocol.Message) bool { return true }
	c.advanceTo(c.round.GetReportDeadline().Add(time.Second))
	if len(c.proposals) != 1 {
		t.Errorf("the keepers have %d proposals 1 s after the deadline, expected 1", len(c.proposals))
	}
}

func TestReportSentToEveryNodeCountsOnce(t *testing.T) {
	c := newReportingCluster(t, 3)
	confirmationCount := 0
	for index, contribution := range c.contributions {
		for slot := range c.nodes {
			c.sendToNode(slot, index, &protocol.EnrollRequest{Round: roundID, Enrollment: contribution.Enrollment, WaitsForAll: true})
		}
	}
	for index, contribution := range c.contributions {
		for _, n := range c.nodes {
			n.tally.Handle(nodetest.GetRelayKey(index).Public(), nodetest.CopyMessage(contribution.Report), func(answer protocol.Message) {
				nodetest.RequireAnswer[protocol.Confirmation](t, answer)
				confirmationCount++
			})
		}
	}
	c.advanceBy(3 * time.Second)
	if expected := len(c.nodes) * len(c.contributions); confirmationCount != expected {
		t.Errorf("%d requests are confirmed, expected %d", confirmationCount, expected)
	}
	c.requireTotal(0xff)
}

func TestEveryNodeServesStatusAndResult(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{2: 1, 4: 4, 12: 12} {
		c := newReportingCluster(t, nodeCount)
		if c.round.TallyNodeCount != expectedCount {
			t.Errorf("a tally of %d nodes uses %d, expected %d", nodeCount, c.round.TallyNodeCount, expectedCount)
		}
		c.sendReports(0x7f)
		c.advanceBy(2 * time.Second)
		for slot := range c.nodes {
			if !c.getRoundStatus(slot, 0).Reported || c.getRoundStatus(slot, 7).Reported {
				t.Errorf("node %d of %d does not show exactly the confirmed report", slot, nodeCount)
			}
			if progress := c.nodes[slot].tally.GetHealth().Rounds[0]; progress.EnrolledCount != 8 || progress.ReportedCount != 7 {
				t.Errorf("node %d of %d has the progress %+v, expected 8 enrolled and 7 reported", slot, nodeCount, progress)
			}
			if !slices.Contains(c.listRunningSlots(7), slot) {
				nodetest.RequireRefusal(t, c.sendToNode(slot, 7, c.contributions[7].Report), "does not store")
			}
		}
		c.requireTotal(0x7f)
		c.advanceBy(2 * time.Second)
		for slot, n := range c.nodes {
			if _, err := n.tally.GetLedger().ReadResult(roundID); err != nil {
				t.Errorf("node %d of %d: %v", slot, nodeCount, err)
			}
		}
	}
}

// The part of one relay is at another node than the coordinator. That of another is at no node any more.
func TestPartsThatAKeeperLacksComeFromAnyNodeOrTheRelay(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0xff)
	c.startNode(2, nodetest.NewStore())
	findRelay := func(slot int) int {
		return slices.IndexFunc(c.contributions, func(contribution *nodetest.Contribution) bool {
			return protocol.HashRelay(contribution.Enrollment.Header.Relay)%3 == slot
		})
	}
	loggedRelay, lostRelay := findRelay(1), findRelay(2)
	missing := []codec.Digest{c.contributions[loggedRelay].Report.Enrollment, c.contributions[lostRelay].Report.Enrollment}
	c.onRequest = func(keeperIndex int, message protocol.Message) protocol.Message {
		switch request := message.(type) {
		case *protocol.PartsRequest:
			for _, part := range request.Parts {
				missing = slices.DeleteFunc(missing, func(digest codec.Digest) bool { return keeperIndex == 1 && digest == part.Header.ComputeDigest() })
			}
		case *protocol.AdvanceRequest:
			if keeperIndex == 1 && len(missing) > 0 {
				return &protocol.AdvanceResponse{Inventory: request.Inventory, Evidence: protocol.Evidence{Round: roundID}, Missing: missing}
			}
		}
		return nil
	}
	c.advanceTo(c.round.GetReportDeadline().Add(2 * time.Second))
	if len(missing) != 1 || !c.getRoundStatus(2, lostRelay).NeedsEnrollment {
		t.Fatalf("the keeper lacks %d parts, expected the one for which the status asks its relay", len(missing))
	}
	c.sendToNode(2, lostRelay, &protocol.EnrollRequest{Round: roundID, Enrollment: c.contributions[lostRelay].Enrollment})
	c.requireTotal(0xff)
}

func TestNodeThatTakesOverSignsTheSameProposal(t *testing.T) {
	c := newCluster(t, 3)
	drafts := map[codec.Digest]bool{}
	c.onRequest = func(_ int, message protocol.Message) protocol.Message {
		if request, isDescribe := message.(*protocol.DescribeRequest); isDescribe {
			drafts[codec.HashBytes(request.Draft.Body)] = true
			if c.nodes[0].tally != nil {
				return protocol.Refuse(protocol.Unavailable, "the keeper is starting")
			}
		}
		return nil
	}
	c.advanceBy(10 * time.Second)
	c.stopNode(0)
	c.runUntil(10*time.Second, func() bool { return c.findRunningNode().GetLedger().Get(roundID) != nil })
	if entry := c.findRunningNode().GetLedger().Get(roundID); entry == nil || len(drafts) != 1 || !drafts[entry.Round.Digest] {
		t.Errorf("the tally has signed %d drafts, expected only the descriptor", len(drafts))
	}
}

func TestFailureOfNodeMovesTheDeadlineByOneGracePeriod(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	c.advanceTo(c.round.GetReportDeadline().Add(-3 * time.Second))
	c.stopNode(0)
	deadline := c.runtime.Now().Add(c.Measurement.Schedule.ReportGrace)
	c.advanceTo(deadline.Add(-time.Second))
	if len(c.proposals) > 0 {
		t.Fatal("the tally has proposed less than a grace period after the failure")
	}
	c.advanceTo(deadline.Add(c.findRunningNode().GetLedger().GetTiming().SyncInterval))
	if len(c.proposals) != 1 {
		t.Error("the tally has not proposed a grace period and a poll interval after the failure")
	}
}

func TestAdmissionCoversTheRelaysOfFailedNodes(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	for runningCount := 3; runningCount >= 2; runningCount-- {
		c.getRoundStatus(0, 0)
		if count, expected := c.nodes[0].announcedRelayCount, len(c.Roster.Relays)/runningCount; count != expected {
			t.Errorf("with %d running nodes the announcement is for %d relays, expected %d", runningCount, count, expected)
		}
		c.stopNode(2)
		c.advanceBy(5 * time.Second)
	}
}
