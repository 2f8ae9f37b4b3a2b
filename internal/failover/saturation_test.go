package failover_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// countDialedNodes returns the number of other nodes that a relay dials within 10 s of a request, if every node answers each
// probe after answerTime.
func countDialedNodes(t *testing.T, answerTime time.Duration, admission protocol.Admission) int {
	peers := nodetest.NewPeers(t)
	round := peers.BuildRound(t, nodetest.RoundID)
	start := round.ID.Time()
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), start)
	selector := failover.Selector{Env: env, Admission: admission}
	membership := network.SignMembership(peers.GetTallyKey(), 1, []string{"a.example:1", "b.example:1", "c.example:1"})
	selector.UpdatePlan(peers.Generations[0].Tally, membership, round)
	addresses := selector.ListAddresses()
	selector.BeginProbe(addresses[0])
	selector.EndProbe(addresses[0], nil, false)

	answerDeadlines := map[string]time.Time{}
	isConnected := map[string]bool{addresses[0]: true}
	for runtime.Now().Sub(start) < 10*time.Second {
		runtime.SetTime(runtime.Now().Add(100 * time.Millisecond))
		for _, address := range addresses {
			if deadline, isProbing := answerDeadlines[address]; isProbing && !runtime.Now().Before(deadline) {
				delete(answerDeadlines, address)
				selector.EndProbe(address, nil, false)
			}
		}
		for _, address := range selector.Step(node.NewAlarm(runtime.Now(), time.Minute), start, false) {
			if selector.BeginProbe(address) {
				answerDeadlines[address] = runtime.Now().Add(answerTime)
				isConnected[address] = true
			}
		}
	}
	return len(isConnected) - 1
}

func TestRelayDialsNoOtherNodeWhileItsOwnAnswersWithinASecond(t *testing.T) {
	if dialedCount := countDialedNodes(t, 900*time.Millisecond, protocol.Admission{}); dialedCount != 0 {
		t.Errorf("the relay has dialed %d other nodes, expected 0", dialedCount)
	}
}

func TestTallyThatAnnouncesItsDelayGetsNoFurtherHandshakes(t *testing.T) {
	// The delay is at most a quarter of the grace period of 10 s.
	admission := protocol.Admission{BurstDelay: 2500 * time.Millisecond}
	for answerTime, expected := range map[time.Duration]int{3400 * time.Millisecond: 0, time.Hour: 1} {
		if dialedCount := countDialedNodes(t, answerTime, admission); min(dialedCount, 1) != expected {
			t.Errorf("with answers after %s, the relay has dialed %d other nodes, expected %d", answerTime, dialedCount, expected)
		}
	}
}

// countClosedConnections runs a relay with a request for 10 minutes, in which every node answers each probe after answerTime.
func countClosedConnections(t *testing.T, answerTime time.Duration) (closedCount, answerCount int) {
	peers := nodetest.NewPeers(t)
	round := peers.BuildRound(t, nodetest.RoundID)
	start := round.ID.Time()
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), peers.BuildSettings(), start)
	selector := failover.Selector{Env: env}
	tally := peers.Generations[0].Tally
	tally.OtherAddresses = []string{"a.example:1", "b.example:1"}
	selector.UpdatePlan(tally, nil, round)
	sentAt := map[string]time.Time{}
	var closed []string
	env.CloseIfSilent = func(peer network.Collector, _ time.Duration) { closed = append(closed, peer.Address) }
	for ; runtime.Now().Sub(start) < 10*time.Minute; runtime.SetTime(runtime.Now().Add(100 * time.Millisecond)) {
		for _, address := range selector.Step(node.NewAlarm(runtime.Now(), time.Minute), start, false) {
			if selector.BeginProbe(address) {
				sentAt[address] = runtime.Now()
			}
		}
		for _, address := range closed {
			closedCount++
			delete(sentAt, address)
			selector.EndProbe(address, os.ErrDeadlineExceeded, false)
		}
		closed = nil
		for _, address := range selector.ListAddresses() {
			if instant, isProbing := sentAt[address]; isProbing && runtime.Now().Sub(instant) >= answerTime {
				answerCount++
				delete(sentAt, address)
				selector.EndProbe(address, nil, false)
			}
		}
	}
	return closedCount, answerCount
}

// Other processes take the nodes' CPU time, which no announcement has foreseen. The relay cannot tell that from a failure, and dials
// each node. It must then keep those connections for long enough to get an answer.
func TestSaturatedTallyGetsNoRepeatedHandshakes(t *testing.T) {
	for _, answerTime := range []time.Duration{4 * time.Second, 12 * time.Second, 19 * time.Second} {
		if closedCount, answerCount := countClosedConnections(t, answerTime); closedCount > 2 || answerCount == 0 {
			t.Errorf("with answers after %s the relay has closed %d connections and got %d answers, expected at most 2 and some", answerTime, closedCount, answerCount)
		}
	}
}

func TestSaturatedTallyGetsNoFurtherHandshakes(t *testing.T) {
	var violation error
	if dialedCount := countDialedNodes(t, 5*time.Second, protocol.Admission{}); dialedCount > 0 {
		violation = fmt.Errorf("the relay has dialed %d other nodes, although all are equally saturated", dialedCount)
	}
	knownissue.ExpectFailure(t, "slow-links-delay-results", violation, "dialed 2 other nodes")
}

func TestSaturatedTallyLosesAtMostOneConnectionPerRelay(t *testing.T) {
	var violation error
	if closedCount, _ := countClosedConnections(t, 19*time.Second); closedCount > 1 {
		violation = fmt.Errorf("the relay has closed %d connections, expected at most 1", closedCount)
	}
	knownissue.ExpectFailure(t, "slow-links-delay-results", violation, "closed 2 connections")
}
