package ledger_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestNodeThatAwaitsItsHistorySignsOnlyTheFilesOfTheLatestRound(t *testing.T) {
	peers := nodetest.NewPeers(t)
	source, started := openCollector(peers, nodetest.NewStore()), openCollector(peers, nodetest.NewStore())
	round := peers.BuildRound(t, roundID+60)
	assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed}))
	approvals := started.GetApprovals()
	expectSigning := func(isExpectedForLatest, isExpectedForOther bool) {
		t.Helper()
		maySignLatest := started.MaySignFiles(approvals, round.MeasurementDigest, round.Roster)
		maySignOther := started.MaySignFiles(approvals, codec.Digest{1}, round.Roster) || started.MaySignFiles(approvals, round.MeasurementDigest, codec.Digest{1})
		if maySignLatest != isExpectedForLatest || maySignOther != isExpectedForOther {
			t.Errorf("the latest files may be signed: %t, others: %t; expected %t and %t", maySignLatest, maySignOther, isExpectedForLatest, isExpectedForOther)
		}
	}
	approvals.AwaitsHistory = true
	expectSigning(false, false)
	started.pullFrom(t, source, "keeper-0", "keeper-1")
	expectSigning(true, false)
	approvals.AwaitsHistory = false
	expectSigning(true, true)
}

// A backup of v0.1.0 tells its files in use only by its rounds.
func TestFileHistoryHasRoundsOfFormatVersion1(t *testing.T) {
	peers := nodetest.NewPeers(t)
	opened, descriptor := openCollector(peers, nodetest.NewStore()), peers.DraftDescriptor(t, roundID)
	protocoltest.ConvertToVersion1(&descriptor)
	round := peers.SignRound(t, descriptor)
	assert.RequireNoError(t, opened.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed}))
	if history, _ := opened.ListFileHistory(0); len(history) != 1 || history[0].Roster.Digest != round.Roster {
		t.Errorf("the history is %+v, expected one round", history)
	}
}
