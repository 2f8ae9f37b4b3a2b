package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Node 0 coordinates and remains a voter. No shard has a majority until node 1 has joined, which requires node 2.
func TestJoinWaitOfSiblingMovesTheDeadline(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	c.stopNode(2)
	c.startNode(1, nodetest.NewStore())
	c.advanceTo(c.round.GetReportDeadline().Add(2 * c.Measurement.Schedule.ReportGrace))
	c.startNode(2, c.nodes[2].store)
	c.advanceBy(8 * time.Second)
	if len(c.proposals) > 0 {
		t.Fatal("the tally has proposed less than a grace period after the shards regained their majority")
	}
	c.sendReports(0x80)
	c.requireTotal(0xff)
}

func TestRunThatDoesNotHoldItsSlotCannotCloseShards(t *testing.T) {
	c := newReportingCluster(t, 3)
	sender := protocol.NodeRun{Slot: 1, ID: 2}
	for shard := range c.round.ShardCount {
		var answer protocol.Message
		request := &protocol.ShardRequest{Round: roundID, Descriptor: c.round.Digest, Shard: shard, Closes: true, Sender: sender}
		c.nodes[0].tally.Handle(c.GetTallyKey().Public(), request, func(message protocol.Message) { answer = message })
		c.advanceBy(time.Second)
		if refusal, isRefusal := answer.(*protocol.Refusal); !isRefusal || refusal.Code != protocol.Conflict {
			t.Fatalf("shard %d: answer is %+v, expected the refusal %s", shard, answer, protocol.Conflict)
		}
	}
	c.sendReports(0xff)
	c.requireTotal(0xff)
}
