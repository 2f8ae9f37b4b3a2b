package failover_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// A relay's three preferred nodes of seven hang at a deadline that leaves half a grace period for the consents.
func TestRelayPassesAHungMinorityBeforeTheExpiry(t *testing.T) {
	const nodeCount, hungCount = 7, 3
	peers := nodetest.NewPeers(t)
	peers.Measurement.Schedule.ReportGrace = 32 * time.Second
	round := peers.BuildRound(t, nodetest.RoundID)
	expiry := round.Times.GetExpiryTime()
	deadline := expiry.Add(-round.Measurement.Schedule.ReportGrace / 2)
	tally := peers.Generations[0].Tally
	for slot := 1; slot < nodeCount; slot++ {
		tally.OtherAddresses = append(tally.OtherAddresses, fmt.Sprintf("node-%d.example:1", slot))
	}
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), deadline)
	selector := failover.Selector{Env: env, Admission: protocol.Admission{Reconnection: time.Hour}}
	selector.UpdatePlan(tally, nil, round)
	hung := slices.Clone(selector.ListAddresses()[:hungCount])
	selector.BeginProbe(hung[0])
	selector.EndProbe(hung[0], nil, false)
	violation := fmt.Errorf("the relay has dialed only %q by the expiry", hung)
	for ; runtime.Now().Before(expiry); runtime.SetTime(runtime.Now().Add(50 * time.Millisecond)) {
		selector.UpdatePlan(tally, nil, round)
		selector.LimitWaits(expiry)
		for _, address := range selector.Step(node.NewAlarm(runtime.Now(), time.Minute), deadline, false) {
			selector.BeginProbe(address)
			if !slices.Contains(hung, address) {
				violation = nil
			}
		}
	}
	knownissue.ExpectFailure(t, "hung-minority-withholds-consents", violation, "has dialed only")
}
