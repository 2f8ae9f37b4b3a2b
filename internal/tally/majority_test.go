package tally_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Half of the relays report before the nodes stop, and never again.
func TestAnyMajorityOfNodesPublishes(t *testing.T) {
	for _, test := range []struct {
		nodeCount    int
		stoppedSlots []int
	}{{5, []int{3, 4}}, {5, []int{0, 2}}, {6, []int{0, 1}}, {9, []int{0, 1, 2, 3}}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := newReportingCluster(t, test.nodeCount)
			c.sendReports(0x0f)
			for _, slot := range test.stoppedSlots {
				c.stopNode(slot)
			}
			c.advanceBy(time.Second)
			c.sendReports(0xf0)
			c.requireTotal(0xff)
			c.advanceBy(time.Minute)
			if c.findRunningNode().GetLedger().Get(roundID+180) == nil {
				t.Error("the majority has described no further round")
			}
		})
	}
}

func TestRestartedNodeJoinsThroughAMajorityOfVoters(t *testing.T) {
	c := newReportingCluster(t, 5)
	c.sendReports(0xff)
	c.stopNode(0)
	c.startNode(1, c.nodes[1].store)
	c.advanceBy(3 * time.Second)
	c.stopNode(2)
	c.advanceBy(2 * c.Measurement.Schedule.ReportGrace)
	if len(c.proposals) != 1 {
		t.Errorf("the keepers have %d proposals, expected 1", len(c.proposals))
	}
	c.requireTotal(0xff)
}

// A relay passes three unresponsive nodes in 6.6 s.
func TestDeadlineAllowsForTheFailoverFromSeveralNodes(t *testing.T) {
	c := newCluster(t, 7)
	c.Measurement.Schedule.ReportGrace = 5 * time.Second
	*c.settings = *c.BuildSettings()
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	for slot := range 3 {
		c.stopNode(slot)
	}
	c.sendReports(0x7f)
	c.advanceTo(c.round.Times.GetEndTime().Add(7 * time.Second))
	c.sendReports(0x80)
	c.requireTotal(0xff)
}

// The first rounds have no reports and stay open. After the restarts, no node can join their registers.
func TestRetriesOfStuckRoundsDoNotStarveANewOne(t *testing.T) {
	const unfinishedCount = 8
	c := newCluster(t, 5)
	c.Measurement.Schedule.PublishTimeout = time.Hour
	*c.settings = *c.BuildSettings()
	c.advanceTo(roundID.Time().Add(unfinishedCount * time.Minute))
	c.stopNode(4)
	for _, slot := range []int{2, 3} {
		c.startNode(slot, c.nodes[slot].store)
	}
	newID := roundID + (unfinishedCount+2)*60
	c.advanceTo(newID.Time().Add(-30 * time.Second))
	if c.nodes[0].tally.GetLedger().Get(newID) == nil {
		t.Fatalf("round %s is not described", newID)
	}
	for _, n := range c.nodes[:4] {
		for _, problem := range n.tally.GetHealth().Problems {
			if strings.Contains(problem.Description, "This node has not read its part of round "+newID.String()) {
				t.Error(problem.Description)
			}
		}
	}
}
