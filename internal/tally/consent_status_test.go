package tally_test

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The relay has dropped the closing round for MaxHeldRoundCount later ones.
func TestStatusHasRoomForACommitmentBesideAllHeldRounds(t *testing.T) {
	f := newEnrolledFixture(t)
	f.unresponsiveRelays = 1<<nodetest.RelayCount - 1
	f.sendReports(1<<nodetest.RelayCount - 1)
	f.advanceTo(f.round.GetReportDeadline())
	request := new(protocol.StatusRequest)
	for index := range protocol.RoundID(protocol.MaxHeldRoundCount) {
		request.Rounds = append(request.Rounds, protocol.HeldRound{Round: roundID + 60*(index+1)})
	}
	status := nodetest.RequireAnswer[protocol.Status](t, f.sendFromRelay(0, request))
	if !slices.ContainsFunc(status.Rounds, func(round protocol.RoundStatus) bool { return round.Commitment != protocol.Commitment{} }) {
		t.Error("the status has no commitment")
	}
}

// The keepers would refuse a proposal whose quorum rests on an invalid signature.
func TestConsentWithAnInvalidSignatureDoesNotCount(t *testing.T) {
	const relayBits = 1<<nodetest.RelayCount - 1
	f := newEnrolledFixture(t)
	f.unresponsiveRelays = relayBits
	f.sendReports(relayBits)
	f.advanceTo(f.round.GetReportDeadline())
	request := &protocol.StatusRequest{Rounds: []protocol.HeldRound{{Round: roundID, Descriptor: f.round.Digest}}}
	request.Rounds[0].Consent = nodetest.RequireAnswer[protocol.Status](t, f.sendFromRelay(0, request)).Rounds[0].Commitment
	request.Rounds[0].ConsentSignature = protocol.ConsentSignature{1}
	for relayIndex := range 2 {
		f.sendFromRelay(relayIndex, request)
	}
	f.unresponsiveRelays = 0b11
	f.requireTotal(relayBits)
}
