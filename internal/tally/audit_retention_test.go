package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestNodeWithoutAuditRetentionReportsThatItVoidsAudits(t *testing.T) {
	for _, test := range []struct {
		name                  string
		isEnabled             bool
		siblingRetainedRounds int
		expected              string
	}{
		{"one node", true, 7, "audit_retained_rounds is 0"},
		{"all nodes", true, 0, ""},
		{"no audits", false, 7, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, 3)
			if test.isEnabled {
				c.Measurement.EnableAudit()
				c.settings = c.BuildSettings()
			}
			for slot, retainedRounds := range []int{test.siblingRetainedRounds, test.siblingRetainedRounds, 0} {
				c.auditRetainedRounds = retainedRounds
				c.startNode(slot, nodetest.NewStore())
			}
			c.describeRound()
			c.advanceBy(5 * time.Second)
			requireProblem(t, c.nodes[2].tally.GetHealth(), node.NodesDiffer, test.expected)
			requireProblem(t, c.nodes[0].tally.GetHealth(), node.NodesDiffer, "")
		})
	}
}
