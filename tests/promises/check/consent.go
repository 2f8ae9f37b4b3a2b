package check

import (
	"math"
	"time"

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
	return requiredCount < c.countPossibleReporters(r) && (2*wipedCount > nodeCount || 2*restartedCount > nodeCount && requiredCount < quorum)
}

// countPossibleReporters is countPossibleRelays without the relays that were down from the round's end until its expiry.
func (c *checker) countPossibleReporters(r round) (relayCount int) {
	for index := range c.Setup.RelayCount {
		relay := record.FormatRelayName(index)
		if !c.nodeFaults.hasFault(relay, r.start.Add(time.Second), r.end.Add(-time.Second), record.Kill, record.Wipe) && !c.nodeFaults.isDown(relay, r.end, r.expiry) {
			relayCount++
		}
	}
	return relayCount
}
