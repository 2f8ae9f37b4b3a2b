package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestRoundIsFetchedWhenItsDepartedHolderReturns(t *testing.T) {
	const publishedID = roundID - 600
	c := newCluster(t, 1)
	successor := c.rekeyCollectors(1)
	c.publishRound(publishedID)
	c.runFor(time.Minute)
	holder := c.findNode("keeper-2/0")
	holder.isDown = true
	for _, collector := range successor.ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	c.runFor(time.Minute)
	c.describeLaterRound(c.findNode("tally/0"))
	if err := checkList(c.findNode("tally/0").Ledger, true); err != nil {
		t.Errorf("ListRounds returns the error %v while the departed collector is down", err)
	}
	holder.isDown = false
	c.runFor(10 * time.Second)
	for _, collector := range successor.ListCollectors() {
		if _, err := c.findNode(collector.Address).ReadResult(publishedID); err != nil {
			t.Errorf("%s returns the error %v after the holder's return", collector.Address, err)
		}
	}
}
