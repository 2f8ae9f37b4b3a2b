package ledger_test

import (
	"testing"
	"time"
)

// A pause of the tally's machine would go unnoticed while the keepers are down.
func TestTimeHasRecentVotesOnlyWhileOtherCollectorsAnswer(t *testing.T) {
	c := newCluster(t, 1)
	tally := c.findNode("tally/0")
	c.runFor(5 * time.Second)
	timing := tally.GetTiming()
	for range 20 {
		if c.runFor(timing.SyncInterval / 2); !tally.HasRecentClockVotes() {
			t.Fatal("the tally lacks recent votes although every keeper answers")
		}
	}
	for _, isDown := range []bool{true, false} {
		for _, address := range []string{"keeper-0/0", "keeper-1/0", "keeper-2/0"} {
			c.findNode(address).isDown = isDown
		}
		c.runFor(2*timing.SyncTimeout - timing.SyncInterval)
		if _, _, isConfirmed := tally.ReadClockForRelays(); !isConfirmed || tally.HasRecentClockVotes() == isDown {
			t.Errorf("with isDown %t, isConfirmed is %t and HasRecentClockVotes %t, expected true and %t", isDown, isConfirmed, isDown, !isDown)
		}
	}
}
