package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestGapNamesTheCollectorThatWasDown(t *testing.T) {
	const reason = "keeper-1 did not answer this collector in that period"
	c, round := newExpiringCluster(t, 1)
	requireGapReason := func(expected string) {
		t.Helper()
		if rounds, _ := c.findNode("tally/0").ListRounds(); rounds[0].GapReason != expected {
			t.Fatalf("gap reason is %q, expected %q", rounds[0].GapReason, expected)
		}
	}
	c.runFor(time.Second)
	requireGapReason("")
	c.findNode("keeper-1/0").isDown = true
	c.runFor(3 * time.Second)
	c.findNode("keeper-1/0").isDown = false
	c.runFor(3 * time.Second)
	requireGapReason(reason)

	stopped := c.findNode("tally/0")
	restarted := c.startNode(c.peers.Chain[0].Tally, 0, stopped.settings, stopped.store)
	requireGapReason(reason)
	c.runFor(time.Second)
	requireGapReason("tally was not running and " + reason)

	next := c.peers.BuildRound(t, protocol.RoundID(round.Times.End))
	assert.RequireNoError(t, restarted.Merge(&protocol.Evidence{Round: next.ID, Descriptor: &next.Signed}))
	requireGapReason("")
}
