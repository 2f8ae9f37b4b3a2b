package protocol_test

import (
	"maps"
	"math"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestConsentListOmitsKnownAndSurplusConsents(t *testing.T) {
	consents := protocol.Consents{0: {1}, 7: {2}, 8: {3}, 20: {4}}
	for _, test := range []struct {
		list       protocol.ConsentList
		relayCount int
		expected   protocol.Consents
	}{
		{consents.Encode(nil, 4), 21, consents},
		{consents.Encode([]byte{1}, 2), 21, protocol.Consents{7: {2}, 8: {3}}},
		{consents.Encode(nil, 4), 8, protocol.Consents{0: {1}, 7: {2}}},
		{protocol.ConsentList{Relays: []byte{3}, Signatures: make([]byte, 100)}, 21, protocol.Consents{0: {}}},
	} {
		if actual := test.list.Decode(test.relayCount); !maps.Equal(actual, test.expected) {
			t.Errorf("the list has the consents %v, expected %v", actual, test.expected)
		}
	}
}

func TestHeldRoundFitsItsSizeLimit(t *testing.T) {
	held := protocol.HeldRound{Round: math.MaxInt64, HasAbandoned: true, Consent: protocol.Commitment{1}, ConsentSignature: protocol.ConsentSignature{1}}
	if size := len(codec.Encode(held)); size > protocol.MaxHeldRoundSize {
		t.Errorf("a held round has %d bytes, expected at most %d", size, protocol.MaxHeldRoundSize)
	}
}

func TestProofIsSignedAndIsInNoResult(t *testing.T) {
	builder := protocoltest.NewBuilder("test", 2, 20)
	published := builder.BuildPublication(t, publishedRoundID, protocoltest.Outcome{})
	round, result := published.Round, published.Result
	round.AttachConsents(builder.Keys[round.Network.Tally.PublicKey], result.Proposal, protocol.Consents{0: {1}}.Encode(nil, 1))
	_, err := round.VerifyProposal(result.Proposal)
	assert.RequireNoError(t, err)
	_, _, err = protocol.VerifyResult(builder.Generations, result.Encode())
	assert.ExpectError(t, err, "do not follow from the signed parts")
	result.Proposal.Proof.Consents.Signatures[0]++
	_, err = round.VerifyProposal(result.Proposal)
	assert.ExpectError(t, err, "consent-proof signature")
}
