package keeper_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// signAgain replaces the signatures in request that the other collectors and relay 7 can make.
func (f *fixture) signAgain(request protocol.Message) {
	switch request := request.(type) {
	case *protocol.PartsRequest:
		for index := range request.Parts {
			f.round.SignEnrollment(nodetest.GetRelayKey(7), &request.Parts[index])
		}
	case *protocol.AdvanceRequest:
		if proposal := request.Evidence.Proposal; proposal != nil {
			f.SignWithConsents(f.round, proposal, allRelays)
			request.Evidence.Votes = f.buildEvidence(proposal, allKeepers).Votes
		}
	}
}

// FuzzHandle sends a mutated request and then two valid proposals. The keeper must release at most one sum, and
// only for a set that carries the noise.
func FuzzHandle(f *testing.F) {
	const requestCount = 7
	bases := map[bool]*fixture{true: newEnrolledFixture(f, 0), false: newEnrolledFixture(f, 1)}
	nodetest.AddMutationSeeds(f, func(program []byte) {
		for selector := range byte(requestCount) {
			f.Add(selector, len(program) > 0 && program[1]%2 == 0, true, program)
		}
	})
	f.Fuzz(func(t *testing.T, selector byte, isFirst, isSignedAgain bool, program []byte) {
		honest := *bases[isFirst]
		peers := *honest.Peers
		honest.t = t
		honest.Peers = &peers
		honest.store = honest.store.Clone()
		honest.startKeeper(roundID.Time().Add(-time.Second))
		honest.synchronize()
		evidence := honest.buildEvidence(honest.buildProposal(7), allKeepers)
		evidence.Descriptor = &honest.round.Signed
		evidence.Roster = honest.Roster
		request := nodetest.CopyMessage([requestCount]protocol.Message{
			buildAdvanceRequest(evidence),
			buildAdvanceRequest(protocol.Evidence{Round: roundID, Aborts: honest.SignAborts(honest.round.Scope, 0b100)}),
			honest.buildPartsRequest(honest.contributions[7].Enrollment),
			honest.buildDescribeRequest(honest.round.Descriptor),
			&protocol.RoundKeyRequest{Round: roundID, Measurement: honest.round.MeasurementDigest},
			&protocol.FetchRequest{Inventory: honest.keeper.GetLedger().Get(roundID).Inventory},
			new(protocol.SyncRequest),
		}[selector%requestCount])
		if _, isDraft := request.(*protocol.DescribeRequest); isDraft && isSignedAgain {
			var descriptor protocol.Descriptor
			assert.RequireNoError(t, codec.Decode(honest.round.Signed.Body, &descriptor))
			nodetest.Mutate(&descriptor, program)
			request = honest.buildDescribeRequest(descriptor)
		} else if nodetest.Mutate(request, program); isSignedAgain {
			honest.signAgain(request)
		}
		var released []byte
		full := buildAdvanceRequest(honest.buildEvidence(honest.buildProposal(), allKeepers))
		for _, next := range []protocol.Message{request, request, full, full, buildAdvanceRequest(evidence)} {
			if response, isAdvance := honest.sendRequest(next).(*protocol.AdvanceResponse); isAdvance && response.Release != nil {
				if released != nil && !bytes.Equal(released, response.Release.MaskSum) || response.Inventory.Aborts.Has(honest.index) {
					t.Fatal("keeper released a second sum, or released after its abort")
				}
				released = response.Release.MaskSum
				assert.RequireNoError(t, honest.round.CheckInclusions(honest.Roster, honest.keeper.GetLedger().Get(roundID).Proposal.Inclusions))
			}
			honest.keeper.Step()
			honest.keeper.GetHealth()
		}
		honest.restartKeeper()
	})
}
