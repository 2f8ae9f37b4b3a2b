package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// signWithheldDraft has the keeper sign a draft, and does not send it the descriptor.
func (f *fixture) signWithheldDraft(id protocol.RoundID) protocol.Descriptor {
	f.t.Helper()
	nodetest.RequireRefusal(f.t, f.requestRoundKey(id), "")
	descriptor := f.DraftDescriptor(f.t, id)
	nodetest.RequireRefusal(f.t, f.sendRequest(f.buildDescribeRequest(descriptor)), "")
	return descriptor
}

func TestKeyWithoutDraftBlocksNoOverlappingRound(t *testing.T) {
	f := newFixture(t, 1)
	nodetest.RequireRefusal(t, f.requestRoundKey(roundID), "")
	longDraft := f.buildDescribeRequest(f.DraftDescriptor(t, roundID))
	shorter := *f.Measurement
	shorter.Schedule.RoundDuration /= 2
	f.Measurement = &shorter
	f.settings.Measurements = append(f.settings.Measurements, node.ApproveMeasurement(&shorter))
	f.restartKeeper()
	f.signWithheldDraft(roundID + 30)
	f.store = nodetest.NewStore()
	f.restartKeeper()
	nodetest.RequireRefusal(t, f.sendRequest(longDraft), "overlaps")
}

func TestKeyWithoutDraftIsErasedAfterTheStart(t *testing.T) {
	f := newFixture(t, 1)
	nodetest.RequireRefusal(t, f.requestRoundKey(roundID), "")
	f.runFor(roundID.Time().Sub(f.runtime.Now()))
	f.requireKeyCount(1)
	f.runFor(f.keeper.GetLedger().GetTiming().SyncTimeout)
	f.requireKeyCount(0)
	if logs, err := f.RoundKeys[f.index].ListPartLogs(); len(logs) > 0 || err != nil {
		t.Errorf("part logs are %v with error %v, expected none", logs, err)
	}
}

func TestKeyOfWithheldDescriptorOutlivesTheStart(t *testing.T) {
	f := newFixture(t, 1)
	round := f.SignRound(t, f.signWithheldDraft(roundID))
	f.store = nodetest.NewStore()
	f.restartKeeper()
	f.runFor(round.GetReportDeadline().Sub(f.runtime.Now()))
	f.enrollRelays(round)
	if f.sendProposal(f.buildProposal(), allKeepers).Release == nil {
		t.Error("the keeper has not released")
	}
}

func TestSharesWithoutDraftAreErasedAlthoughOneNodeIsDown(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.requireKey(0)
	c.nodes[2].isStopped = true
	c.runFor(roundID.Time().Sub(c.now) + recoveryTime)
	if count := len(c.listKeyFiles(0, 1)); count != 0 {
		t.Errorf("the running nodes hold %d shares, expected none", count)
	}
}

func TestNodeThatMissedTheDraftKeepsItsShare(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.requireKey(0)
	c.runFor(2 * clockTick)
	c.setIsolated(2, true)
	round := c.draftRound(0)
	c.runFor(roundID.Time().Sub(c.now) + recoveryTime)
	c.nodes[0].isStopped = true
	c.setIsolated(2, false)
	c.runFor(10 * time.Second)
	c.adoptRound(1, round)
	c.enrollRelays(1)
	c.requireRelease(2, c.buildProposal())
}
