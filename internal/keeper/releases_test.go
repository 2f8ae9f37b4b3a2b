package keeper_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// buildResultRequest certifies a proposal, and returns the request that carries its releases.
func (f *fixture) buildResultRequest() *protocol.AdvanceRequest {
	proposal := f.buildProposal()
	releases := make([]*protocol.Release, keeperCount)
	for index := range releases {
		for _, contribution := range f.contributions {
			f.AddParts(f.t, f.round, index, contribution.Enrollment.ExtractPart(index))
		}
		releases[index] = f.round.SignRelease(f.GetKeeperKey(index), proposal.ComputeDigest(), f.SumMasks(f.t, f.round, index, proposal.ListEnrollments()))
	}
	if !f.sendProposal(proposal, allKeepers).AcceptsReleases {
		f.t.Fatal("the keeper's release does not have AcceptsReleases set")
	}
	result, err := f.round.AssembleResult(f.Roster, proposal, f.SignVotes(f.round.Scope, proposal.ComputeDigest(), allKeepers), releases)
	assert.RequireNoError(f.t, err)
	inventory := protocol.Inventory{Times: f.round.Times, Summary: codec.HashValue(result.Summarize(codec.Encode(result)))}
	evidence := protocol.Evidence{Round: roundID, Attestation: f.round.SignAttestation(f.GetTallyKey(), inventory.Summary)}
	return &protocol.AdvanceRequest{Inventory: inventory, Evidence: evidence, Releases: releases}
}

func TestKeeperAssemblesOnlyTheTallysResult(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	valid := f.buildResultRequest()
	for name, change := range map[string]func(*protocol.AdvanceRequest){
		"other summary":   func(request *protocol.AdvanceRequest) { request.Inventory.Summary[0]++ },
		"no attestation":  func(request *protocol.AdvanceRequest) { request.Evidence.Attestation = nil },
		"null release":    func(request *protocol.AdvanceRequest) { request.Releases[2] = nil },
		"too few":         func(request *protocol.AdvanceRequest) { request.Releases = request.Releases[:keeperCount-1] },
		"too many":        func(request *protocol.AdvanceRequest) { request.Releases = slices.Repeat(request.Releases, 2) },
		"changed sum":     func(request *protocol.AdvanceRequest) { request.Releases[0].MaskSum[0]++ },
		"swapped keepers": func(request *protocol.AdvanceRequest) { slices.Reverse(request.Releases) },
		"swapped keepers with their summary": func(request *protocol.AdvanceRequest) {
			slices.Reverse(request.Releases)
			entry := f.keeper.GetLedger().Get(roundID)
			result, err := f.round.AssembleResult(f.Roster, entry.Proposal, entry.Votes, request.Releases)
			assert.RequireNoError(t, err)
			request.Inventory.Summary = codec.HashValue(result.Summarize(result.Encode()))
			request.Evidence.Attestation = f.round.SignAttestation(f.GetTallyKey(), request.Inventory.Summary)
		},
	} {
		request := nodetest.CopyMessage(valid).(*protocol.AdvanceRequest)
		change(request)
		if nodetest.RequireAnswer[protocol.AdvanceResponse](t, f.sendRequest(request)).Inventory.HasResult() {
			t.Fatalf("%s: the keeper has stored a result", name)
		}
	}
	for range 2 {
		response := nodetest.RequireAnswer[protocol.AdvanceResponse](t, f.sendRequest(valid))
		assert.RequireNoError(t, f.round.VerifyReceipt(f.index, valid.Inventory.Summary, response.Evidence.Receipts[f.index]))
	}
	f.restartKeeper()
	stored := nodetest.RequireAnswer[protocol.Evidence](t, f.sendRequest(&protocol.FetchRequest{Inventory: protocol.Inventory{Times: f.round.Times}}))
	_, _, err := protocol.VerifyResult(f.Generations, stored.Result)
	assert.RequireNoError(t, err)
}

func TestForecastChangesNoVoteOrRelease(t *testing.T) {
	runForKeepers(t, func(t *testing.T, f *fixture) {
		proposal := f.buildProposal(7)
		expected := f.SumMasks(t, f.round, f.index, proposal.ListEnrollments())
		for _, forecast := range [][]byte{{1, 2, 3}, bytes.Repeat([]byte{1}, 64), f.buildProposal(0, 6).Enrollments} {
			request := buildAdvanceRequest(protocol.Evidence{Round: roundID})
			request.Forecast = forecast
			if nodetest.RequireAnswer[protocol.AdvanceResponse](t, f.sendRequest(request)).Release != nil || f.hasVoted() || f.countRoundKeys() != 1 {
				t.Fatalf("forecast %x has caused a release, a vote or an erasure", forecast)
			}
		}
		if release := f.sendProposal(proposal, allKeepers).Release; release == nil || !bytes.Equal(release.MaskSum, expected) {
			t.Fatal("the release after a forecast is not the sum over the proposal")
		}
	})
}

func TestOfferedProposalNeedsTheFirstVote(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	proposal := f.buildProposal(7)
	forecast := f.buildProposal(0, 7).Enrollments
	request := buildAdvanceRequest(protocol.Evidence{Round: roundID})
	request.Forecast = forecast
	f.sendRequest(request)
	request.Forecast = nil
	request.ProposalDelta = protocol.NewProposalDelta(proposal, forecast)
	request.Inventory.Proposal = proposal.ComputeDigest()
	if nodetest.RequireAnswer[protocol.AdvanceResponse](t, f.sendRequest(request)).Inventory.HasProposal() || f.hasVoted() {
		t.Fatal("keeper 1 has adopted a proposal without the vote of keeper 0")
	}
	request.ProposalDelta = nil
	request.Evidence.Votes = f.SignVotes(f.round.Scope, proposal.ComputeDigest(), 1)
	if nodetest.RequireAnswer[protocol.AdvanceResponse](t, f.sendRequest(request)).Inventory.Proposal != proposal.ComputeDigest() || !f.hasVoted() {
		t.Fatal("keeper 1 has not voted for the offered proposal")
	}
}
