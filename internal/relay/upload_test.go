package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (n *mockNode) answerUploadRequest(now time.Time) *protocol.UploadResponse {
	response := &protocol.UploadResponse{IsGranted: !now.Before(n.grantAt), ExtraTimeout: max(n.grantAt.Sub(now), 0) / 2}
	if !n.blockedAt.IsZero() {
		response.IdleTime = now.Sub(n.blockedAt)
	}
	return response
}

// newQueueFixture returns a relay whose node grants the enrollment of its seal 8 s after the round's end. That is more
// than twice the stall timeout.
func newQueueFixture(t *testing.T) (f *fixture, shard []*mockNode) {
	f, shard = newClusterFixture(t, 3)
	f.advanceTo(59.9)
	shard[0].grantAt = roundID.Time().Add(68 * time.Second)
	return f, shard
}

func TestQueuedRelayStaysAndSendsFewRequests(t *testing.T) {
	f, shard := newQueueFixture(t)
	shard[0].requests = nil
	f.requireConfirmation(68, shard, 1, 0, 0)
	grantCount := countRequests[protocol.UploadRequest](shard[0])
	probeCount := countRequests[protocol.StatusRequest](shard[0])
	if grantCount > 7 || probeCount > 0 {
		t.Errorf("the relay sent %d requests for a grant and %d probes, expected at most 7 and none", grantCount, probeCount)
	}
}

func TestQueuedRelayLeavesAnUnresponsiveNode(t *testing.T) {
	f, shard := newQueueFixture(t)
	f.advanceTo(62)
	shard[0].isUnresponsive = true
	f.requireConfirmation(65, shard, 0, 1, 0)
}

func TestRelayLeavesAQueueThatDoesNotMove(t *testing.T) {
	f, shard := newQueueFixture(t)
	shard[0].blockedAt = f.now
	f.requireConfirmation(63.6, shard, 0, 1, 0)
}

func TestRelayOutwaitsLossesForTheExtraTimeout(t *testing.T) {
	for extraTimeout, expectedCounts := range map[time.Duration][]int{0: {1, 1, 0}, time.Hour: {1, 0, 0}} {
		f, shard := newClusterFixture(t, 3)
		f.tally.news.ExtraTimeout = extraTimeout
		f.tally.announce()
		shard[0].reportLatency = 500 * time.Millisecond
		f.advanceTo(60.3)
		shard[0].isUnresponsive = true
		f.advanceTo(62.5)
		shard[0].isUnresponsive = false
		f.requireConfirmation(62.6, shard, expectedCounts...)
	}
}

// The commit outlasts the timeout of other requests, and ten stall timeouts.
func TestRelayStaysWithANodeThatHoldsItsReport(t *testing.T) {
	f, shard := newClusterFixture(t, 3)
	f.advanceTo(60)
	shard[0].reportLatency = 35 * time.Second
	shard[0].showsPendingReport = true
	f.requireConfirmation(95.5, shard, 1, 0, 0)
}

func (r *heldRuntime) getProgressAge(peer network.Collector) (age time.Duration, isKnown bool) {
	return 0, slices.ContainsFunc(r.fixture.tally.nodes, func(n *mockNode) bool { return n.address == peer.Address && n.isReceiving })
}

// The report takes 8 s, and the probes travel behind it.
func TestSlowUploadIsNotRepeated(t *testing.T) {
	for name, firstProgressSecond := range map[string]float64{"steady": 60.5, "after the relay has left the node": 62} {
		t.Run(name, func(t *testing.T) {
			f, shard := newClusterFixture(t, 3)
			f.advanceTo(60.05)
			shard[0].atReport = func() { shard[0].latency = 8 * time.Second }
			shard[1].latency = 900 * time.Millisecond
			f.advanceTo(firstProgressSecond)
			shard[0].isReceiving = true
			f.requireConfirmation(68.1, shard, 1, 0, 0)
		})
	}
}

// The first round needs its enrollment again, which waits for the keepers until a second after the end of the next round.
func TestEarlierRoundsReportPrecedesALaterOne(t *testing.T) {
	f, shard := newClusterFixture(t, 1)
	f.announceRounds()
	f.advanceTo(59)
	shard[0].reportRefusal = protocol.Refuse(protocol.Unavailable, "no reports")
	f.advanceTo(118)
	shard[0].tags = shard[0].tags[1:]
	shard[0].reportRefusal = nil
	f.tally.areKeepersDown = true
	f.advanceTo(121)
	f.tally.areKeepersDown = false
	f.requireCounts(60, 60)
	if first, second := f.tally.confirmedAt[roundID], f.tally.confirmedAt[roundID+60]; second.Before(first) {
		t.Errorf("the reports arrived at %s and %s, expected the first round's first", first, second)
	}
}

// The tally's nodes refuse the first round's report, as while its shards wait for a majority.
func TestReportDoesNotYieldToARefusedRound(t *testing.T) {
	f, shard := newClusterFixture(t, 1)
	f.announceRounds()
	f.advanceTo(59)
	shard[0].reportRefusal = protocol.Refuse(protocol.Unavailable, "no reports")
	f.advanceTo(119)
	shard[0].requests = nil
	f.advanceTo(120.2)
	isLaterReport := func(request protocol.Message) bool {
		report, isReport := request.(*protocol.Report)
		return isReport && report.Round == roundID+60
	}
	if !slices.ContainsFunc(shard[0].requests, isLaterReport) {
		t.Error("the second round's report has not left 0.2 s after its end")
	}
}
