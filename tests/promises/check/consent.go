package check

import (
	"math"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// mayLackConsents reports whether r is a case of the known issue restarted-tally-lacks-consents. Both of its cases need
// a relay that may have reported and is not among the requiredCount healthy ones.
func (c *checker) mayLackConsents(r round, requiredCount int) bool {
	tally := c.collectors[0]
	limit := c.Setup.RelayCount + int(math.Ceil(record.MaxColludingFraction*float64(c.Setup.RelayCount)))
	quorum := max(limit/2, limit-c.Setup.MinIncludedCount) + 1
	restartedCount, nodeCount := c.countNodes(tally, func(node string) bool { return c.nodeFaults.hasFault(node, r.end, r.expiry, restartActions...) })
	wipedCount, _ := c.countNodes(tally, func(node string) bool { return c.nodeFaults.hasFaultStart(node, r.deadline, r.expiry, diskActions...) })
	return requiredCount < c.countPossibleRelays(r) && (2*wipedCount > nodeCount || 2*restartedCount > nodeCount && requiredCount < quorum)
}
