package tally

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/grant"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// newUnmeasuredTally returns a node that has just started, with one round of the shipped intervals and relayCount reports of 38 KB.
func newUnmeasuredTally(t *testing.T, relayCount, nodeCount int) (*Tally, *collection) {
	peers := nodetest.NewSeededPeers(t)
	round := *peers.BuildRound(t, nodetest.RoundID)
	round.TallyNodeCount = nodeCount
	round.Measurement.Schedule.ReportGrace = 30 * time.Minute
	round.Measurement.Schedule.EnrollWindow = time.Hour
	round.Shape = vector.NewShape(vector.Segment{Size: vector.Size{CounterCount: 4750}})
	relays := make([]roster.Relay, relayCount)
	c := &collection{round: &round, roster: &node.Roster{Roster: &roster.Roster{Relays: relays}}, requiredRate: computeRequiredRate(&round, relays)}
	env, runtime := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), nil, round.ID.Time())
	tally := &Tally{env: env, ledger: new(ledger.Ledger), uploads: grant.NewQueue(env), announcer: announcer{downloads: newDownloadQueue(runtime)}}
	tally.collections.Store(&[]*collection{c})
	return tally, c
}

func TestSpreadsSuitTheRequiredRateBeforeAnyBurst(t *testing.T) {
	const requestSize, handshakeSize = 500, 3000
	for _, test := range []struct{ relayCount, nodeCount int }{{100, 1}, {300, 3}, {6500, 1}, {6500, 3}} {
		tally, c := newUnmeasuredTally(t, test.relayCount, test.nodeCount)
		tally.updateAdmission()
		admission := tally.announcer.admission
		computeUtilization := func(sizePerRelay int, spread time.Duration) float64 {
			return float64(sizePerRelay*test.relayCount/test.nodeCount) / spread.Seconds() / c.requiredRate
		}
		utilization := max(computeUtilization(requestSize, min(admission.Enrollment, admission.Report)), computeUtilization(handshakeSize, admission.Reconnection))
		if utilization > 0.5 || admission.BurstDelay < admission.Report || tally.announcer.isSuspending {
			t.Errorf("%+v: the admission %+v takes %.2f of the link, expected at most 0.5, and a BurstDelay of at least Report", test, admission, utilization)
		}
	}
}

func TestFewRelaysAreNotSpread(t *testing.T) {
	tally, _ := newUnmeasuredTally(t, 3*bufferedRelayCount, 3)
	if tally.updateAdmission(); tally.announcer.admission != (protocol.Admission{}) {
		t.Errorf("the admission is %+v, expected none", tally.announcer.admission)
	}
}

func TestPollersThatNoRoundListsAreDeleted(t *testing.T) {
	tally, c := newUnmeasuredTally(t, 1, 1)
	listed, waiting, removed := identity.PublicKey{1}, identity.PublicKey{2}, identity.PublicKey{3}
	c.roster.Indexes = map[identity.PublicKey]int{listed: 0}
	pollers := map[identity.PublicKey]*poller{listed: {}, waiting: {pending: make([]pendingRequest, 1)}, removed: {}}
	tally.announcer.pollers = pollers
	if tally.deleteUnlistedPollers(); len(pollers) != 2 || pollers[removed] != nil {
		t.Errorf("the pollers are %v, expected the listed one and the waiting one", pollers)
	}
}
