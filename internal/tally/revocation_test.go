package tally_test

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// The copy's notice reaches another node than the report has, if there is one. The reporting run sends nothing more.
func TestConflictExcludesTheReportOfARunThatHasStopped(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 5} {
		c := newReportingCluster(t, nodeCount)
		c.sendReports(0xff)
		slots := c.listRunningSlots(7)
		c.sendToNode(slots[len(slots)-1], 7, &protocol.ConflictNotice{Round: roundID})
		c.unresponsiveRelays = 0x80
		if proposal := c.requireTotal(0x7f).Proposal; proposal.Inclusions[7] != protocol.Conflicted || len(proposal.Disputed) > 0 {
			t.Errorf("%d nodes: the relay is %s and %v are disputed, expected only a conflict", nodeCount, proposal.Inclusions[7], proposal.Disputed)
		}
	}
}

// dropRetainedReports restarts a node, so that only their relays can repeat the reports that it has received.
func (c *cluster) dropRetainedReports(slot int) {
	c.startNode(slot, c.nodes[slot].store)
	c.runUntilIdle()
}

func TestReportThatTheShardRefusesDoesNotReplaceTheRetainedOne(t *testing.T) {
	c := newReportingCluster(t, 3)
	slot := c.listRunningSlots(7)[0]
	included := c.contributions[7].Report
	other, err := vector.FromBytes(c.round.GetShape(nodetest.GetRelayRoles(7)), bytes.Clone(included.Vector))
	assert.RequireNoError(t, err)
	difference := vector.New(other.GetShape())
	difference.GetCounters()[0] = 1 << 20
	difference.SetChecksums()
	other.Subtract(difference)
	for _, report := range []*protocol.Report{included, c.round.SignReport(nodetest.GetRelayKey(7), included.Enrollment, other.Bytes())} {
		c.nodes[slot].tally.Handle(nodetest.GetRelayKey(7).Public(), nodetest.CopyMessage(report), func(protocol.Message) {})
	}
	c.sendReports(0x7f)
	c.sendToNode(slot, 7, &protocol.ConflictNotice{Round: roundID})
	c.requireTotal(0x7f)
}
