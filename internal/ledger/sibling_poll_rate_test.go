package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A node that resumes from a pause reads the requests of every run that a sibling has had meanwhile.
func TestRequestsOfManyFormerRunsCauseOnePoll(t *testing.T) {
	const runCount = 20
	c := newCluster(t, 3)
	c.runFor(time.Second)
	resumed := c.findNode("tally/0")
	pollCount := 0
	for index := range uint64(runCount) {
		resumed.VerifySibling(protocol.NodeRun{Slot: 1, ID: index + 1}, func(*protocol.Refusal) {})
	}
	resumed.runtime.RunUntilIdle(resumed, func(peer network.Collector, request protocol.Message) protocol.Message {
		if _, isPoll := request.(*protocol.SyncRequest); isPoll && peer.Address == "tally/1" {
			if pollCount++; pollCount > 2 {
				t.Fatalf("the node has sent %d polls without a pause, expected at most 2", pollCount)
			}
		}
		return c.respond(peer, request)
	})
	if pollCount == 0 {
		t.Error("the node has not polled the slot")
	}
}
