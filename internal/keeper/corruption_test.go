package keeper_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// corruptPartLog leaves what a start makes of a log in which the last lostCount records are corrupt.
func corruptPartLog(t testing.TB, keys *nodetest.RoundKeys, times protocol.Times, lostCount int) {
	var records [][]byte
	_, err := keys.OpenPartLog(times, func(_ int64, record []byte) { records = append(records, bytes.Clone(record)) })
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, keys.RemovePartLog(times))
	log, err := keys.OpenPartLog(times, nil)
	assert.RequireNoError(t, err)
	_, err = log.Append(append(records[:len(records)-lostCount], node.PartLogCorruptionRecord))
	assert.RequireNoError(t, err)
}

func requireMayConflict(t testing.TB, answer protocol.Message, expected bool) {
	t.Helper()
	if tag := nodetest.RequireAnswer[protocol.PartsResponse](t, answer).Tags[0]; tag.Refusal != "" || tag.MayConflict != expected {
		t.Errorf("the tag has the refusal %q and MayConflict %t, expected none and %t", tag.Refusal, tag.MayConflict, expected)
	}
}

func TestKeeperWithCorruptLogMarksThePartsThatFollowTheCorruption(t *testing.T) {
	f := newScheduledFixture(t, 1)
	corruptPartLog(t, f.RoundKeys[f.index], f.round.Times, 1)
	second := nodetest.BuildContribution(t, f.round, len(f.contributions)-1, 1)
	for range 2 {
		f.restartWithEmptyState()
		requireMayConflict(t, f.sendRequest(f.buildPartsRequest(second.Enrollment)), true)
		requireMayConflict(t, f.sendRequest(f.buildPartsRequest(f.contributions[0].Enrollment)), false)
	}
}

func TestRevertedKeyDirectoryCountsAsCorruptOnlyIfItLacksParts(t *testing.T) {
	for _, lacksParts := range []bool{true, false} {
		f := newFixture(t, 1)
		round := f.describeRound(roundID)
		snapshot := f.RoundKeys[f.index].Clone()
		f.enrollRelays(round)
		f.runFor(time.Second)
		if lacksParts {
			f.RoundKeys[f.index] = snapshot
		}
		for range 2 {
			f.restartKeeper()
			requireMayConflict(t, f.sendRequest(f.buildPartsRequest(f.contributions[0].Enrollment)), lacksParts)
		}
	}
}

func (c *cluster) restartWithCorruptLog(slot, lostCount int) {
	corruptPartLog(c.t, c.nodes[slot].roundKeys, c.round.Times, lostCount)
	c.restartNode(slot, c.nodes[slot].disk)
}

func TestCorruptNodeMarksPartsUntilItHasMergedBothSiblings(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.describeRound(0)
	c.nodes[2].isStopped = true
	c.sendRequest(0, c.buildPartsRequest(c.contributions[0]))
	c.nodes[0].isStopped = true
	c.restartWithCorruptLog(1, 1)
	c.startNode(2, c.nodes[2].disk)
	c.runFor(recoveryTime)
	second := c.buildPartsRequest(nodetest.BuildContribution(t, c.round, 0, 1))
	for slot := 1; slot < nodeCount; slot++ {
		requireMayConflict(t, c.sendRequest(slot, second), true)
	}
	c.startNode(0, c.nodes[0].disk)
	c.runFor(recoveryTime)
	c.nodes[0].isStopped = true
	c.restartNode(1, c.nodes[1].disk)
	c.runFor(recoveryTime)
	requireMayConflict(t, c.sendRequest(1, c.buildPartsRequest(c.contributions[1])), false)
	if isHeld(c.sendRequest(1, second)) {
		t.Error("node 1 holds the second chain after its repair")
	}
}

func TestTwoCorruptNodesDoNotRepairEachOther(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.describeRound(0)
	c.nodes[2].isStopped = true
	c.sendRequest(0, c.buildPartsRequest(c.contributions[0]))
	c.restartWithCorruptLog(0, 1)
	c.restartWithCorruptLog(1, 1)
	c.startNode(2, c.nodes[2].disk)
	c.runFor(recoveryTime)
	for slot := range nodeCount {
		requireMayConflict(t, c.sendRequest(slot, c.buildPartsRequest(nodetest.BuildContribution(t, c.round, slot, 1))), true)
	}
}

func TestCorruptionOutlivesTheLossOfItsMark(t *testing.T) {
	f := newScheduledFixture(t, 1)
	f.runFor(time.Second)
	for range 2 {
		f.takePartRecords()
		f.restartKeeper()
	}
	requireMayConflict(t, f.sendRequest(f.buildPartsRequest(f.contributions[0].Enrollment)), true)
}
