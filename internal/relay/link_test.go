package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// listMembership returns one record for collector, signed by signer.
func listMembership(collector identity.PublicKey, signer identity.PrivateKey, addresses ...string) []protocol.CollectorMembership {
	return []protocol.CollectorMembership{{Collector: collector, Membership: network.SignMembership(signer, 1, addresses)}}
}

// newClusterFixture returns a relay with a daemon whose network file has one address of a tally with nodeCount nodes,
// and the nodes of its shard in order of preference. The relay holds only the first round.
func newClusterFixture(t *testing.T, nodeCount int) (f *fixture, shard []*mockNode) {
	return newClusterFixtureWithGap(t, nodeCount, 0)
}

// newClusterFixtureWithGap is newClusterFixture with maxSourceGap, of which 0 selects the default.
func newClusterFixtureWithGap(t *testing.T, nodeCount int, maxSourceGap time.Duration) (f *fixture, shard []*mockNode) {
	f = newFixture(t, oneSource)
	shard = f.replaceTallyWithCluster(nodeCount, maxSourceGap)
	f.tally.announce(f.rounds[0].Signed)
	f.advanceBy(timeStep)
	f.startDaemon()
	return f, shard
}

// replaceTallyWithCluster precedes the announcement of any round, and returns the nodes of the relay's shard in order of preference.
func (f *fixture) replaceTallyWithCluster(nodeCount int, maxSourceGap time.Duration) (shard []*mockNode) {
	addresses := []string{f.Generations[0].Tally.Address}
	for slot := 1; slot < nodeCount; slot++ {
		addresses = append(addresses, fmt.Sprintf("tally-%d.example:1", slot))
	}
	f.tally = newMockTally(addresses...)
	f.tally.news.Memberships = listMembership(f.GetTallyKey().Public(), f.GetTallyKey(), addresses...)
	for index, round := range f.rounds {
		descriptor := round.Descriptor
		descriptor.TallyNodeCount, descriptor.ShardCount = nodeCount, nodeCount
		descriptor.Measurement.Schedule.MaxSourceGap = maxSourceGap
		f.rounds[index] = f.SignRound(f.t, descriptor)
	}
	for _, slot := range f.rounds[0].ListShardNodes(f.rounds[0].FindShard(nodetest.GetRelayKey(0).Public())) {
		shard = append(shard, f.tally.nodes[slot])
	}
	return shard
}

// requireConfirmation checks the time of the first round's report, and how often it was sent to each of nodes.
func (f *fixture) requireConfirmation(latestSecond float64, nodes []*mockNode, expectedReportCounts ...int) {
	f.t.Helper()
	f.advanceTo(latestSecond)
	f.requireCounts(60)
	var reportCounts []int
	for _, node := range nodes {
		reportCounts = append(reportCounts, countRequests[protocol.Report](node))
	}
	second := f.tally.confirmedAt[roundID].Sub(roundID.Time()).Seconds()
	f.t.Logf("confirmed at second %v", second)
	if second > latestSecond || !slices.Equal(reportCounts, expectedReportCounts) {
		f.t.Errorf("confirmed at second %v after %v reports, expected at most %v and %v", second, reportCounts, latestSecond, expectedReportCounts)
	}
}

func TestReportFailsOver(t *testing.T) {
	// A report needs a reading whose round trip is within max_source_gap.
	maxSourceGaps := map[string]time.Duration{"busy with every request": 3 * time.Second}
	for name, test := range map[string]struct {
		second       float64
		injectFault  func(shard []*mockNode)
		latestSecond float64
		reportCounts []int
	}{
		"no fault":                    {0, func([]*mockNode) {}, 60.1, []int{1, 0, 0}},
		"silent before the time":      {59.9, func(shard []*mockNode) { shard[0].isUnresponsive = true }, 62, []int{0, 1, 0}},
		"silent before the seal":      {60.05, func(shard []*mockNode) { shard[0].isUnresponsive = true }, 62, []int{0, 1, 0}},
		"silent before the report":    {60.05, func(shard []*mockNode) { shard[0].atReport = func() { shard[0].isUnresponsive = true } }, 62, []int{1, 1, 0}},
		"two silent nodes":            {59.9, func(shard []*mockNode) { shard[0].isUnresponsive, shard[1].isUnresponsive = true, true }, 64, []int{0, 0, 1}},
		"refused connections":         {60, func(shard []*mockNode) { shard[0].err = nodetest.ErrUnreachable }, 60.2, []int{0, 1, 0}},
		"unavailable":                 {0, func(shard []*mockNode) { shard[0].reportRefusal = protocol.Refuse(protocol.Unavailable, "alone") }, 60.2, []int{1, 1, 0}},
		"report that is never stored": {0, func(shard []*mockNode) { shard[0].reportLatency = time.Hour }, 63.6, []int{1, 1, 0}},
		"busy with reports": {0, func(shard []*mockNode) {
			for _, node := range shard {
				node.reportLatency = 3 * time.Second
			}
		}, 63.2, []int{1, 0, 0}},
		"busy with every request": {59, func(shard []*mockNode) {
			for _, node := range shard {
				node.latency = 2500 * time.Millisecond
			}
		}, 73.5, []int{1, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			f, shard := newClusterFixtureWithGap(t, 6, maxSourceGaps[name])
			f.advanceTo(test.second)
			test.injectFault(shard)
			f.requireConfirmation(test.latestSecond, shard, append(test.reportCounts, 0, 0)...)
		})
	}
}

func TestRelayWaitsForRetryAfterAtTheSameNode(t *testing.T) {
	f, shard := newClusterFixture(t, 3)
	shard[0].reportRefusal = &protocol.Refusal{Code: protocol.Unavailable, RetryAfter: 2 * time.Second}
	f.advanceTo(62)
	shard[0].reportRefusal = nil
	f.requireConfirmation(62.2, shard, 2, 0, 0)
}

func TestPollLeavesUnresponsiveNodeAndReturnsOnce(t *testing.T) {
	f, shard := newClusterFixture(t, 3)
	f.advanceTo(20)
	shard[0].isUnresponsive = true
	f.announceRounds()
	f.advanceTo(37)
	if roundCount := len(f.relay.GetHealth().Rounds); roundCount != len(f.rounds) {
		t.Fatalf("the relay holds %d rounds more than half a round after the latest answer of its node, expected %d", roundCount, len(f.rounds))
	}
	f.requireHealth("will count")
	f.advanceTo(70)
	shard[0].isUnresponsive = false
	f.requireCounts(60, 60, 60)
	if first, second := countRequests[protocol.Report](shard[0]), countRequests[protocol.Report](shard[1]); first != 2 || second != 1 {
		t.Errorf("the nodes got %d and %d reports, expected 2 and 1", first, second)
	}
}

func TestStoredMembershipOutlivesTheAddressInTheNetworkFile(t *testing.T) {
	f, _ := newClusterFixture(t, 3)
	f.advanceTo(20)
	f.tally.nodes[0].err = nodetest.ErrUnreachable
	f.restartCleanly()
	f.requireCounts(60)
}

func TestRelayIgnoresMembershipOfAnotherKey(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	other := &mockNode{address: "other.example:1"}
	f.tally.nodes, f.tally.news.Memberships = append(f.tally.nodes, other), listMembership(f.GetTallyKey().Public(), f.GetKeeperKey(0), other.address)
	f.announceRounds()
	f.advanceTo(30)
	if len(other.requests) > 0 {
		t.Errorf("the relay sent %d requests to an address that the tally has not signed", len(other.requests))
	}
}

func TestSingleNodeGetsOneRequestOfEachKind(t *testing.T) {
	f, shard := newClusterFixture(t, 1)
	f.requireConfirmation(60.1, shard, 1)
	// The first status and its poll, the enrollment and its grant, the time, the seal's enrollment and its grant, and the report.
	if count := len(shard[0].requests); count != 8 {
		t.Errorf("the relay sent %d requests, expected 8", count)
	}
}

func TestRetryAfterOutageSendsOneReportAndFewProbes(t *testing.T) {
	f, shard := newClusterFixture(t, 1)
	f.advanceTo(60)
	shard[0].err, shard[0].requests = nodetest.ErrUnreachable, nil
	f.advanceTo(62)
	if count := len(shard[0].requests); count > 3 {
		t.Errorf("the relay dialed %d times in an outage of 2 s, expected at most 3", count)
	}
	f.requireHealth("does not answer", node.NoDescriptor, node.CollectorUnreachable)
	shard[0].restart()
	f.requireConfirmation(63.3, shard, 1)
}

func TestRelayRepeatsOnlyTheReportThatTheTallyLacks(t *testing.T) {
	f, shard := newClusterFixture(t, 1)
	f.advanceTo(61)
	shard[0].restart()
	f.requireConfirmation(60.1, shard, 1)
	clear(f.tally.reports)
	shard[0].restart()
	f.requireConfirmation(71, shard, 2)
}

func TestRelayAwaitsApprovalWithoutProblem(t *testing.T) {
	f := newFixture(t, oneSource)
	f.tally.nodes[0].err = fmt.Errorf("call tally: %w", node.ErrKeyNotListed)
	f.advanceTo(-8)
	f.requireHealth("waiting until every collector has approved")
	f.tally.nodes[0].err = nil
	f.tally.news.AwaitsApproval = true
	f.advanceTo(-6)
	f.requireHealth("waiting until every collector has approved")
	f.tally.news.AwaitsApproval = false
	f.tally.announce()
	f.advanceTo(-5)
	f.requireHealth("no descriptor", node.NoDescriptor)
	f.announceRounds()
	f.requireHealth("is not connected", node.NoSource)
	f.startDaemon()
	f.advanceTo(-4)
	f.requireHealth("will count in round")
	f.tally.nodes[0].err = node.ErrKeyNotListed
	f.advanceTo(-3)
	f.requireHealth("roster", node.CollectorUnreachable)
}

func TestEnrollmentGoesToItsShardAfterNodesAreAdded(t *testing.T) {
	f, _ := newClusterFixture(t, 6)
	// The first round keeps the only node that the tally had when it was described.
	descriptor := f.rounds[0].Descriptor
	descriptor.TallyNodeCount, descriptor.ShardCount, descriptor.Revision = 1, 1, 2
	f.rounds[0] = f.SignRound(t, descriptor)
	// Each shard of six nodes omits one, and the relay's shard depends on their number.
	descriptor = f.rounds[1].Descriptor
	for descriptor.ShardCount < 600 && slices.Contains(descriptor.ListShardNodes(descriptor.FindShard(nodetest.GetRelayKey(0).Public())), 0) {
		descriptor.ShardCount += descriptor.TallyNodeCount
	}
	f.rounds[1] = f.SignRound(t, descriptor)
	f.announceRounds()
	slots := f.rounds[1].ListShardNodes(f.rounds[1].FindShard(nodetest.GetRelayKey(0).Public()))
	if slices.Contains(slots, 0) {
		t.Fatalf("the second round's shard is %v, expected one without slot 0", slots)
	}
	f.advanceTo(20)
	f.tally.nodes[slots[0]].err = nodetest.ErrUnreachable
	f.advanceTo(65)
	f.tally.closeRound(roundID)
	f.requireCounts(60, 60)
	for _, slot := range []int{0, slots[1]} {
		if count := countRequests[protocol.Report](f.tally.nodes[slot]); count != 1 {
			t.Errorf("slot %d got %d reports, expected 1", slot, count)
		}
	}
}

// A call's timeout sets how soon the transport gives up a dead connection. Only the long poll may outlast the grace period.
func TestRequestsAfterTheEndHaveTheTimeoutOfAReport(t *testing.T) {
	f, shard := newClusterFixture(t, 1)
	requireTimeouts := func(expected ...time.Duration) {
		t.Helper()
		var timeouts []time.Duration
		for _, call := range f.runtime.calls {
			timeouts = append(timeouts, call.timeout)
		}
		if !slices.Equal(timeouts, expected) {
			t.Errorf("the open calls have the timeouts %v, expected %v", timeouts, expected)
		}
	}
	f.advanceTo(59)
	shard[0].tags = nil
	f.tally.areKeepersDown = true
	f.advanceTo(61)
	requireTimeouts(2*time.Minute, 30*time.Second)
	shard[0].restart()
	shard[0].isUnresponsive = true
	f.advanceTo(63)
	requireTimeouts(30 * time.Second)
}

func TestAnswersPostponeTheHeartbeat(t *testing.T) {
	f, shard := newClusterFixture(t, 3)
	f.advanceTo(5)
	shard[0].requests = nil
	for second := 20.0; second < 60; second += 15 {
		f.advanceTo(second)
		f.tally.announce()
	}
	countProbes := func() (count int) {
		for _, request := range shard[0].requests {
			if status, isStatus := request.(*protocol.StatusRequest); isStatus && status.Token == 0 {
				count++
			}
		}
		return count
	}
	f.advanceTo(58)
	earlyCount := countProbes()
	f.requireConfirmation(60.1, shard, 1, 0, 0)
	if earlyCount != 0 || countProbes() != 1 {
		t.Errorf("the relay sent %d probes by second 58 and %d in all, expected only the one for a revision", earlyCount, countProbes())
	}
}

func TestRelayRepeatsLostReportWhileItPollsOutsideTheShard(t *testing.T) {
	f, _ := newClusterFixture(t, 3)
	// The round keeps the only node that the tally had when it was described.
	descriptor := f.rounds[0].Descriptor
	descriptor.TallyNodeCount, descriptor.ShardCount, descriptor.Revision = 1, 1, 2
	f.rounds[0] = f.SignRound(t, descriptor)
	f.tally.announce(f.rounds[0].Signed)
	shard := f.tally.nodes[:1]
	f.requireConfirmation(61, shard, 1)
	// The outage moves the long poll to another node, and the next heartbeat is half a round later.
	shard[0].err = nodetest.ErrUnreachable
	f.advanceTo(72)
	shard[0].restart()
	clear(f.tally.reports)
	f.tally.announce()
	f.requireConfirmation(73, shard, 2)
}

func TestRelayLearnsTheSuccessorsNodesFromThePreviousTally(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.AddGeneration("test", roundID+60, nodetest.KeeperCount)
	key := f.Generations[1].Tally.PublicKey
	other := &mockNode{address: "other.example:1"}
	f.tally.nodes = append(f.tally.nodes, other)
	f.tally.news.Successors = f.Generations[1:]
	f.tally.news.Memberships = listMembership(key, f.Keys[key], other.address)
	f.announceRounds()
	f.advanceTo(30)
	if len(other.requests) == 0 {
		t.Error("the relay has sent no request to the node that only the previous tally has named")
	}
}

func TestRelayRepeatsLostReportWhileTheShardsFirstNodeIsDown(t *testing.T) {
	f, shard := newClusterFixture(t, 6)
	f.requireConfirmation(61, shard, 1, 0, 0, 0, 0)
	for _, node := range shard {
		node.err = nodetest.ErrUnreachable
	}
	f.advanceTo(75)
	shard[1].restart()
	clear(f.tally.reports)
	f.tally.announce()
	f.advanceTo(77)
	if f.tally.reports[roundID] == nil {
		t.Error("the relay has not repeated its report at the node of its shard that is running")
	}
}

// A long poll bounds the offset from above only, and a round that is abandoned takes no reading of its own.
func TestClockThatIsNoLongerBehindCostsNoFurtherRound(t *testing.T) {
	t.Run("slewed", func(t *testing.T) {
		f := newDescribedFixture(t, oneSource)
		f.startDaemon()
		f.stepClockAt(-9, -3*time.Second)
		f.advanceTo(20)
		// Both clocks gain 3 s.
		f.clockOffset += 3 * time.Second
		f.advanceTo(40)
		f.announceRounds()
		f.requireCounts(noReport, 60)
	})
	t.Run("corrected in a downtime, with a slow first status", func(t *testing.T) {
		f := newDescribedFixture(t, oneSource)
		f.stepClockAt(-9, -3*time.Second)
		f.advanceTo(20)
		f.stopRelay()
		f.stepClock(3 * time.Second)
		f.tally.nodes[0].latency = 4 * time.Second
		f.startRelay()
		f.startDaemon()
		f.advanceTo(23.9)
		f.tally.nodes[0].latency = 0
		f.requireCounts(noReport, 60)
	})
}
