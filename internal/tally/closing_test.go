package tally_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

// Keeper 0 assembles the result, keeper 1 offers to and then fails, and keeper 2 does not offer to.
func TestTallySendsResultToKeepersThatDoNotAssembleIt(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0xff)
	var received [nodetest.KeeperCount][]string
	answer := func(keeper network.Collector, message protocol.Message) protocol.Message {
		keeperIndex := f.Generations[0].FindKeeper(keeper.PublicKey)
		request, isAdvance := message.(*protocol.AdvanceRequest)
		if !isAdvance {
			return f.answerAsKeeper(keeperIndex, message)
		}
		if len(request.Releases) > 0 {
			received[keeperIndex] = append(received[keeperIndex], "releases")
		}
		if len(request.Evidence.Result) > 0 {
			received[keeperIndex] = append(received[keeperIndex], "result")
		}
		if keeperIndex == 1 && len(request.Releases) > 0 {
			return &protocol.AdvanceResponse{Inventory: f.tally.GetLedger().GetPeerInventory(keeper.PublicKey, roundID), Evidence: protocol.Evidence{Round: roundID}}
		} else if keeperIndex == 2 && len(request.Evidence.Result) > 0 {
			return nil
		}
		response := f.answerAdvance(keeperIndex, request)
		response.AcceptsReleases = keeperIndex != 2
		return response
	}
	for !f.tally.GetLedger().Get(roundID).IsPublished() && f.runtime.Now().Before(f.round.Times.GetExpiryTime()) {
		f.runtime.SetTime(f.runtime.Now().Add(f.tally.GetLedger().GetTiming().SyncInterval))
		f.runtime.RunUntilIdle(f.tally, answer)
		f.consentAsRelays(func(int) []*tally.Tally { return []*tally.Tally{f.tally} })
	}
	for keeperIndex, expected := range [][]string{{"releases"}, {"releases", "result"}, {"result"}} {
		if actual := slices.Compact(received[keeperIndex]); !slices.Equal(actual, expected) {
			t.Errorf("keeper %d received %q, expected %q", keeperIndex, actual, expected)
		}
	}
	f.requireTotal(0xff)
}

func TestTallyIncludesReportThatFollowsItsForecast(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	f.advanceTo(f.round.GetReportDeadline().Add(-3 * time.Second))
	var forecasts [][]byte
	f.runtime.SetTime(f.round.GetReportDeadline().Add(-time.Second))
	f.runtime.RunUntilIdle(f.tally, func(keeper network.Collector, message protocol.Message) protocol.Message {
		if request, isAdvance := message.(*protocol.AdvanceRequest); isAdvance && !request.NeedsRelease {
			forecasts = append(forecasts, request.Forecast)
		}
		return f.answerAsKeeper(f.Generations[0].FindKeeper(keeper.PublicKey), message)
	})
	expected := f.BuildProposal(f.round, append(slices.Clone(f.contributions[:7]), nil)).Enrollments
	if !slices.EqualFunc(forecasts, slices.Repeat([][]byte{expected}, nodetest.KeeperCount), bytes.Equal) {
		t.Errorf("forecasts are %x, expected %x for each keeper", forecasts, expected)
	}
	f.sendReports(0x80)
	f.requireTotal(0xff)
}

// Keeper 2 loses its memory before each request.
func TestKeeperGetsTheProposalOnceUnlessItLosesIt(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	var received [nodetest.KeeperCount][]string
	f.onRequest = func(keeperIndex int, message protocol.Message) protocol.Message {
		request, isAdvance := message.(*protocol.AdvanceRequest)
		if !isAdvance || !request.Inventory.HasProposal() || request.Inventory.Votes.Has(keeperIndex) {
			return nil
		}
		form := "digest"
		if request.ProposalDelta != nil {
			form = "delta"
		} else if request.Evidence.Proposal != nil {
			form = "whole"
		}
		received[keeperIndex] = append(received[keeperIndex], form)
		if keeperIndex == 2 && form != "whole" {
			return &protocol.AdvanceResponse{Inventory: f.tally.GetLedger().GetPeerInventory(f.Generations[0].Keepers[2].PublicKey, roundID), Evidence: protocol.Evidence{Round: roundID}}
		}
		return nil
	}
	f.advanceTo(f.round.GetReportDeadline().Add(-time.Second))
	f.requireTotal(0x7f)
	for keeperIndex, expected := range [][]string{{"delta"}, {"delta", "digest"}, {"delta", "digest", "whole"}} {
		if !slices.Equal(received[keeperIndex], expected) {
			t.Errorf("keeper %d received %q, expected %q", keeperIndex, received[keeperIndex], expected)
		}
	}
}

// No keeper gets the first copy of the result, which the tally then fails to read.
func TestTallyAssemblesADroppedResultAgain(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0xff)
	var certified *ledger.Entry
	f.onRequest = func(_ int, message protocol.Message) protocol.Message {
		if entry := f.tally.GetLedger().Get(roundID); entry != nil && entry.IsAssemblable() {
			certified = entry
		}
		if request, isAdvance := message.(*protocol.AdvanceRequest); isAdvance && request.Inventory.HasResult() {
			return protocol.Refuse(protocol.Unavailable, "the keeper is catching up")
		}
		return nil
	}
	if f.closeRound(); !f.tally.GetLedger().Get(roundID).Inventory.HasResult() {
		t.Fatal("the tally has assembled no result")
	}
	assert.RequireNoError(t, f.store.Remove(ledger.ResultDirectory+"/"+roundID.String()))
	if f.advanceTo(f.runtime.Now().Add(2 * time.Second)); f.tally.GetLedger().Get(roundID) != nil {
		t.Fatal("the tally has not dropped the round's entry")
	}
	f.onRequest = nil
	f.offerEvidence(protocol.Evidence{Round: roundID, Descriptor: certified.Descriptor, Proposal: certified.Proposal, Votes: certified.Votes}, certified.Inventory)
	f.requireTotal(0xff)
}
