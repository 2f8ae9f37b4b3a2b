package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A suspended relay learns of a late descriptor only from this poll, also if it is the round's first.
func TestLastPollPrecedesStartOfRoundWithoutDescriptor(t *testing.T) {
	peers := nodetest.NewPeers(t)
	round := peers.SignRound(t, peers.DraftDescriptor(t, roundID))
	const timeToStart = 5 * time.Second
	for name, start := range map[string]time.Time{"described round": roundID.Time(), "next round": round.Times.GetEndTime()} {
		env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), peers.BuildSettings(), start.Add(-timeToStart))
		l := ledger.Open(env)
		assert.RequireNoError(t, l.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
		if actual, expected := l.GetPollSchedule().TimeToLastPoll, timeToStart-l.GetTiming().SyncInterval*3/2; actual != expected {
			t.Errorf("TimeToLastPoll before the %s is %s, expected %s", name, actual, expected)
		}
	}
}
