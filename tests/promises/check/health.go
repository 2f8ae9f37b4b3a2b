package check

import (
	"slices"
	"strings"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// checkRedundancy checks that a node reports redundancy_lost once exactly one other node of its collector has
// been down for two settle times, and does not once all collectors' nodes have been up for as long.
func (c *checker) checkRedundancy() {
	allNodes := c.Setup.ListNodes(c.collectors...)
	for _, health := range c.Healths {
		from, to := health.Time.Add(-2*c.settle), health.Time.Add(c.settle)
		if from.Before(c.Setup.FirstRound) {
			continue
		}
		isReported := strings.Contains(health.Body, "redundancy_lost")
		if isReported && c.nodeFaults.isFaultFree(from, to, allNodes...) {
			c.addViolation("redundancy", "%s reports redundancy_lost in round %s, although every node has been up for %s", health.Node, c.findRoundAt(health.Time).id, 2*c.settle)
		}
		siblings := c.Setup.ListNodes(record.GetCollectorName(health.Node))
		upNodes := slices.DeleteFunc(slices.Clone(siblings), func(node string) bool { return c.nodeFaults.isDown(node, from, to) })
		if len(upNodes) == len(siblings)-1 && slices.Contains(upNodes, health.Node) && c.nodeFaults.isFaultFree(from, to, upNodes...) {
			c.report.RedundancyCheckCount++
			if !isReported {
				c.addViolation("redundancy", "%s answers /healthz with %q in round %s, although another of its collector's nodes has been down for %s",
					health.Node, health.Body, c.findRoundAt(health.Time).id, 2*c.settle)
			}
		}
	}
}
