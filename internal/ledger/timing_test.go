package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A suspended relay learns of a late descriptor only from this poll, also if it is the round's first.
func TestLastPollPrecedesStartOfRoundWithoutDescriptor(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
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

func TestOpenRoundKeepsItsTimingAfterASlowerScheduleIsDescribed(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	settings := peers.BuildSettings()
	shortRound := peers.BuildRound(t, roundID)
	slower := *peers.Measurement
	slower.Schedule.ReportGrace = time.Minute
	peers.Measurement = &slower
	settings.Measurements = append(settings.Measurements, node.ApproveMeasurement(&slower))
	env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), settings, roundID.Time())
	l := ledger.Open(env)
	assert.RequireNoError(t, l.Merge(&protocol.Evidence{Round: roundID, Descriptor: &shortRound.Signed}))
	expected := l.GetTiming()
	assert.RequireNoError(t, l.Merge(&protocol.Evidence{Round: roundID + 60, Descriptor: &peers.BuildRound(t, roundID+60).Signed}))
	if actual := l.GetTiming(); actual != expected {
		t.Errorf("timing is %+v, expected %+v while the short round is open", actual, expected)
	}
}
