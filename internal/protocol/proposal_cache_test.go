package protocol_test

import (
	"bytes"
	"math"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// listEnrollments returns one digest for each bit that is set in relayBits.
func listEnrollments(relayBits int) (enrollments []byte) {
	for index := range 5 {
		if relayBits>>index&1 != 0 {
			enrollments = append(enrollments, bytes.Repeat([]byte{byte(index)}, len(codec.Digest{}))...)
		}
	}
	return enrollments
}

func TestProposalDeltaHoldsOnlyWhatTheForecastLacks(t *testing.T) {
	for proposalBits := range 32 {
		for forecastBits := range 32 {
			proposal := &protocol.Proposal{Enrollments: listEnrollments(proposalBits), MaskedSum: []byte{1}}
			forecast := listEnrollments(forecastBits)
			delta := protocol.NewProposalDelta(proposal, forecast)
			switch isSubset := forecastBits&^proposalBits == 0; {
			case isSubset != (delta != nil):
				t.Fatalf("proposal %05b and forecast %05b give the delta %v", proposalBits, forecastBits, delta)
			case !isSubset:
			case !bytes.Equal(delta.Rest.Enrollments, listEnrollments(proposalBits&^forecastBits)) || delta.Apply(forecast).ComputeDigest() != proposal.ComputeDigest():
				t.Fatalf("the delta of proposal %05b and forecast %05b is wrong", proposalBits, forecastBits)
			}
		}
	}
}

func TestMalformedProposalDeltaGivesNoProposal(t *testing.T) {
	forecast := listEnrollments(0b00101)
	delta := protocol.NewProposalDelta(&protocol.Proposal{Enrollments: listEnrollments(0b01111)}, forecast)
	if delta.Apply(listEnrollments(0b00110)) != nil {
		t.Error("a delta applies to another forecast")
	}
	for _, delta.Positions = range [][]int{nil, {1}, {1, 1}, {3, 1}, {-1, 3}, {1, 4}, {1, math.MaxInt}, {math.MinInt, 3}, {1, 2, 3}} {
		if delta.Apply(forecast) != nil {
			t.Errorf("the positions %v give a proposal", delta.Positions)
		}
	}
}

func TestOfferCacheSuppliesOnlyTheNamedProposal(t *testing.T) {
	forecast := listEnrollments(0b011)
	proposal := &protocol.Proposal{Enrollments: listEnrollments(0b111)}
	inventory := protocol.Inventory{Proposal: proposal.ComputeDigest()}
	withDelta := protocol.AdvanceRequest{Inventory: inventory, ProposalDelta: protocol.NewProposalDelta(proposal, forecast)}
	var cache protocol.ProposalCache
	for index, step := range []struct {
		request     protocol.AdvanceRequest
		hasProposal bool
	}{
		{withDelta, false},
		{protocol.AdvanceRequest{Inventory: inventory}, false},
		{protocol.AdvanceRequest{Forecast: forecast}, false},
		{withDelta, true},
		{protocol.AdvanceRequest{Inventory: inventory}, true},
		{protocol.AdvanceRequest{Inventory: protocol.Inventory{Proposal: codec.Digest{1}}}, false},
	} {
		actual := cache.CompleteRequest(step.request).Evidence.Proposal
		if (actual != nil) != step.hasProposal || actual != nil && actual.ComputeDigest() != inventory.Proposal {
			t.Errorf("step %d gives the proposal %v", index, actual)
		}
	}
}
