package keeper_test

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (f *fixture) restartWithEmptyState() {
	f.store = nodetest.NewStore()
	f.restartKeeper()
	f.sendEvidence(protocol.Evidence{Round: roundID, Descriptor: &f.round.Signed})
}

func TestKeeperWithEmptyStateRefusesSecondChain(t *testing.T) {
	f := newScheduledFixture(t, 1)
	f.restartWithEmptyState()
	f.requireTag(nodetest.BuildContribution(t, f.round, 0, 1).Enrollment, "another chain")
}

// The tally may have lost the enrollments too, and their relays may be gone.
func TestKeeperWithEmptyStateNeedsNoPartAgain(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.restartWithEmptyState()
	if response := f.sendProposal(f.buildProposal(), allKeepers); response.Release == nil {
		t.Errorf("the keeper lacks %d parts, and has not released", len(response.Missing))
	}
}

func TestNodeWithOldStateRefusesSecondChainWhileTheOtherHolderIsDown(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.describeRound(0)
	oldState := c.nodes[1].state.Clone()
	c.nodes[2].isStopped = true
	c.enrollRelays(0)
	c.nodes[0].isStopped = true
	c.restartNode(1, disk{oldState, c.nodes[1].keys})
	c.startNode(2, c.nodes[2].disk)
	c.runFor(recoveryTime)
	second := c.buildPartsRequest(nodetest.BuildContribution(t, c.round, 0, 1))
	for slot := 1; slot < nodeCount; slot++ {
		if !nodetest.RequireAnswer[protocol.PartsResponse](t, c.sendRequest(slot, second)).Tags[0].IsConflict {
			t.Errorf("node %d does not refuse a second chain as a conflict", slot)
		}
	}
}

// takePartRecords removes the keeper's only part log, and returns its records.
func (f *fixture) takePartRecords() (records [][]byte) {
	_, err := f.RoundKeys[f.index].OpenPartLog(f.round.Times, func(_ int64, record []byte) { records = append(records, bytes.Clone(record)) })
	assert.RequireNoError(f.t, err)
	assert.RequireNoError(f.t, f.RoundKeys[f.index].RemovePartLog(f.round.Times))
	return records
}

func TestPartLogsOfReleasesAndOfMergedDirectoriesAreImported(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	records := f.takePartRecords()
	otherTimes := f.round.Times
	otherTimes.Expiry++
	for index, times := range []protocol.Times{f.round.Times, otherTimes} {
		log, err := f.RoundKeys[f.index].OpenPartLog(times, nil)
		assert.RequireNoError(t, err)
		_, err = log.Append(records[2*index : 2*index+3])
		assert.RequireNoError(t, err)
	}
	released, err := f.store.OpenLog("parts/"+roundID.String(), nil)
	assert.RequireNoError(t, err)
	_, err = released.Append(records[4:])
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, migrate.MovePartLogs(f.store, f.RoundKeys[f.index]))
	f.restartKeeper()
	if logs, _ := f.RoundKeys[f.index].ListPartLogs(); len(logs) != 1 || len(f.env.ListFilesOrExit("parts")) > 0 {
		t.Errorf("the part logs are %v and %q, expected one beside the key", logs, f.env.ListFilesOrExit("parts"))
	}
	if response := f.sendProposal(f.buildProposal(), allKeepers); response.Release == nil {
		t.Errorf("the keeper lacks %d parts, and has not released", len(response.Missing))
	}
}
