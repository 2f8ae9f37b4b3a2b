package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Node 0 coordinates and keeps running. The other nodes restart with empty disks between two of its polls.
func TestShardThatLosesRecordsWaitsForItsRelays(t *testing.T) {
	for name, leadTime := range map[string]time.Duration{"before the first scan": 3 * time.Second, "after the first scan": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			c := newReportingCluster(t, 4)
			c.sendReports(0xff)
			c.advanceTo(c.round.GetReportDeadline().Add(-leadTime))
			for slot := 1; slot < len(c.nodes); slot++ {
				c.startNode(slot, nodetest.NewStore())
				// The keepers of this test serve no evidence by themselves.
				assert.RequireNoError(t, c.nodes[slot].tally.GetLedger().Merge(&protocol.Evidence{Round: roundID, Descriptor: &c.round.Signed}))
			}
			c.advanceTo(c.round.GetReportDeadline().Add(3 * time.Second))
			if len(c.proposals) > 0 {
				t.Fatal("the tally has proposed less than a grace period after the loss of a shard's records")
			}
			c.sendReports(0xff)
			c.requireTotal(0xff)
		})
	}
}

// The lost report was confirmed after the coordinator's latest scan, which has therefore no record to miss.
func TestClosingEndsAtAnOutageOfAShard(t *testing.T) {
	c := newReportingCluster(t, 4)
	const lateRelay = 7
	slots := c.listRunningSlots(lateRelay)
	if slices.Contains(slots, 0) {
		t.Fatalf("the shard of relay %d is on the nodes %v, expected others than the coordinator", lateRelay, slots)
	}
	c.sendReports(0xff &^ (1 << lateRelay))
	c.advanceTo(c.round.GetReportDeadline().Add(-100 * time.Millisecond))
	c.stopNode(slots[2])
	c.sendReports(1 << lateRelay)
	c.stopNode(slots[0])
	c.stopNode(slots[1])
	c.advanceBy(5 * time.Second)
	for index, store := range []*nodetest.Store{nodetest.NewStore(), nodetest.NewStore(), c.nodes[slots[2]].store} {
		c.startNode(slots[index], store)
	}
	c.advanceBy(5 * time.Second)
	c.sendReports(1 << lateRelay)
	c.requireTotal(0xff)
}
