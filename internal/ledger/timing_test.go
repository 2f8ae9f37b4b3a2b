package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A suspended relay learns of a late descriptor only from this poll, also if it is the round's first.
func TestLastPollPrecedesStartOfRoundWithoutDescriptor(t *testing.T) {
	peers := nodetest.NewPeers(t)
	c, round := openCollector(peers, nodetest.NewStore()), peers.SignRound(t, peers.DraftDescriptor(t, roundID))
	assert.RequireNoError(t, c.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
	const timeToStart = 5 * time.Second
	expected := timeToStart - c.GetTiming().SyncInterval*3/2
	for name, start := range map[string]time.Time{"described round": roundID.Time(), "next round": round.Times.EndTime()} {
		c.runtime.SetTime(start.Add(-timeToStart))
		if actual := c.GetPollSchedule().TimeToLastPoll; actual != expected {
			t.Errorf("TimeToLastPoll before the %s is %s, expected %s", name, actual, expected)
		}
	}
}
