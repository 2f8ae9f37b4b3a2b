package keeper_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

const benchmarkRelayCount, benchmarkBatchLength = 2048, 128

func enlargeRoster(peers *nodetest.Peers) {
	peers.Roster = protocoltest.NewRoster(benchmarkRelayCount)
	for index := range peers.Roster.Relays {
		peers.Roster.Relays[index].Roles = nodetest.GetRelayRoles(index)
	}
}

func buildBenchmarkRequests(b *testing.B, round *protocol.Round) (contributions []*nodetest.Contribution, requests []*protocol.PartsRequest) {
	for index := range benchmarkRelayCount {
		contributions = append(contributions, nodetest.BuildContribution(b, round, index, 1))
	}
	for batch := range slices.Chunk(contributions, benchmarkBatchLength) {
		request := &protocol.PartsRequest{Round: round.ID, Descriptor: round.Digest}
		for _, contribution := range batch {
			request.Parts = append(request.Parts, contribution.Enrollment.ExtractPart(0))
		}
		requests = append(requests, request)
	}
	return contributions, requests
}

// BenchmarkOneNode measures the parts and the vote of one round, without disk, pipe and network.
func BenchmarkOneNode(b *testing.B) {
	var partsTime, voteTime time.Duration
	for b.Loop() {
		f := newFixture(b, 0)
		enlargeRoster(f.Peers)
		f.settings = f.BuildSettings()
		f.restartKeeper()
		f.round = f.describeRound(roundID)
		contributions, requests := buildBenchmarkRequests(b, f.round)
		proposal := f.BuildProposal(f.round, contributions)
		start := time.Now()
		for _, request := range requests {
			nodetest.RequireRefusal(b, f.sendRequest(request), "")
			f.keeper.Step()
		}
		partsTime = partsTime + time.Since(start)
		start = time.Now()
		if f.sendProposal(proposal, allKeepers).Release == nil {
			b.Fatal("the keeper has not released")
		}
		voteTime += time.Since(start)
	}
	reportTimes(b, partsTime, voteTime)
}

func reportTimes(b *testing.B, partsTime, voteTime time.Duration) {
	b.ReportMetric(float64(partsTime.Microseconds())/float64(b.N)/benchmarkRelayCount, "us/part")
	b.ReportMetric(voteTime.Seconds()*1000/float64(b.N), "ms/vote")
}

// BenchmarkThreeNodes measures the work of all three nodes. The vote goes through another node than the parts.
func BenchmarkThreeNodes(b *testing.B) {
	var partsTime, voteTime time.Duration
	for b.Loop() {
		c := newCluster(b, 1, nodeCount)
		enlargeRoster(c.Peers)
		c.setAddressCount(nodeCount)
		c.describeRound(0)
		contributions, requests := buildBenchmarkRequests(b, c.round)
		advance := c.buildAdvance(c.BuildProposal(c.round, contributions), allKeepers)
		start := time.Now()
		for _, request := range requests {
			nodetest.RequireRefusal(b, c.sendRequest(0, request), "")
		}
		c.runFor(clockTick)
		partsTime = partsTime + time.Since(start)
		start = time.Now()
		c.sendRequest(1, advance)
		if nodetest.RequireAnswer[protocol.AdvanceResponse](b, c.sendRequest(1, advance)).Release == nil {
			b.Fatal("the keeper has not released")
		}
		voteTime += time.Since(start)
	}
	reportTimes(b, partsTime, voteTime)
}
