package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// The reporting run of relay 7 has stopped, and the node with its report has restarted, so that report cannot be subtracted. The notice reaches the last node.
func TestConflictThatCannotBeSubtractedIsFlaggedInTheResult(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount int
		// noticeDelay follows the report deadline.
		noticeDelay time.Duration
		interrupt   func(*cluster)
	}{
		"before the closing":             {1, -time.Second, func(*cluster) {}},
		"before the closing, node fails": {3, -time.Second, func(c *cluster) { c.stopNode(2) }},
		"after the closing":              {3, 2 * time.Second, func(*cluster) {}},
		"after the closing, restart":     {1, 2 * time.Second, func(c *cluster) { c.startNode(0, c.nodes[0].store) }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newReportingCluster(t, test.nodeCount)
			c.sendReports(allRelays)
			c.dropRetainedReports(c.listRunningSlots(7)[0])
			c.unresponsiveRelays = allRelays
			c.advanceTo(c.round.GetReportDeadline().Add(test.noticeDelay))
			c.sendToNode(test.nodeCount-1, 7, &protocol.ConflictNotice{Round: roundID})
			test.interrupt(c)
			c.unresponsiveRelays = 0x80
			if result := c.requireTotal(allRelays); !slices.Equal(result.Proposal.Disputed, []int{7}) || result.Totals.DisputedCount != 1 {
				t.Errorf("the result disputes %v, counted as %d, expected relay 7", result.Proposal.Disputed, result.Totals.DisputedCount)
			}
		})
	}
}

func TestSubtractedReportIsNotFlagged(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(allRelays)
	f.sendFromRelay(7, &protocol.ConflictNotice{Round: roundID})
	f.requireRefusalCode(f.sendFromRelay(7, f.contributions[7].Report), protocol.Conflict)
	if f.requireTotal(0x7f); len(f.readResult().Proposal.Disputed) > 0 {
		t.Errorf("the result disputes %v, expected no relay", f.readResult().Proposal.Disputed)
	}
}

func TestApprovedProposalNeedsNoConsentAfterARestart(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(allRelays)
	f.hideProposals()
	f.closeRound()
	f.tamper = nil
	f.unresponsiveRelays = allRelays
	f.restartTally()
	f.requireTotal(allRelays)
}
