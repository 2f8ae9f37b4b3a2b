package ledger_test

import (
	"testing"
	"time"
)

func TestRestartOfSiblingBetweenTwoPollsEndsItsRunOfAnswers(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(3 * time.Second)
	tally, stopped, restartedAt := c.peers.Chain[0].Tally, c.findNode("tally/1"), c.now
	c.startNode(tally.At(stopped.address), 1, stopped.settings, stopped.store)
	c.runFor(3 * time.Second)
	for _, sibling := range c.findNode("tally/0").ListNodes(tally.PublicKey) {
		if !sibling.IsReachable || sibling.ReachableSince.Before(restartedAt) == (sibling.Slot == 1) {
			t.Errorf("node %d is reachable: %t, since %s; node 1 restarted at %s", sibling.Slot, sibling.IsReachable, sibling.ReachableSince, restartedAt)
		}
	}
}
