package tally_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestStatusNamesTheIncludedEnrollmentUntilTheCutoff(t *testing.T) {
	const excludedIndex = 6
	const relayBits = (1<<nodetest.RelayCount - 1) &^ (1 << excludedIndex)
	f := newEnrolledFixture(t)
	requireStatus := func(relayIndex int, expected protocol.RoundStatus) {
		t.Helper()
		request := &protocol.StatusRequest{Rounds: []protocol.HeldRound{{Round: roundID}}}
		if actual := nodetest.RequireAnswer[protocol.Status](t, f.sendFromRelay(relayIndex, request)).Rounds[0]; actual != expected {
			t.Fatalf("the status of relay %d is %+v, expected %+v", relayIndex, actual, expected)
		}
	}
	f.sendReports(relayBits)
	f.requireTotal(relayBits)
	for range 2 {
		for index, contribution := range f.contributions {
			expected := protocol.RoundStatus{Round: roundID, Closed: true, HasResult: true}
			if index != excludedIndex {
				expected.IncludedEnrollment = contribution.Report.Enrollment
			}
			requireStatus(index, expected)
		}
		f.restartTally()
	}
	f.advanceTo(f.round.Times.GetExpiryTime())
	requireStatus(0, protocol.RoundStatus{Round: roundID, Closed: true, HasResult: true, IncludedEnrollment: f.contributions[0].Report.Enrollment})
	f.advanceTo(f.round.Times.GetInclusionCutoff())
	requireStatus(0, protocol.RoundStatus{Round: roundID, Closed: true})
}

func TestTallyLimitsRoundsInStatusRequest(t *testing.T) {
	f := newEnrolledFixture(t)
	request := new(protocol.StatusRequest)
	for index := range protocol.RoundID(protocol.MaxListedRoundCount) {
		request.Rounds = append(request.Rounds, protocol.HeldRound{Round: roundID + 60*index})
	}
	nodetest.RequireRefusal(t, f.sendFromRelay(0, request), "")
	request.Rounds = append(request.Rounds, protocol.HeldRound{Round: roundID + 60*protocol.MaxListedRoundCount})
	nodetest.RequireRefusal(t, f.sendFromRelay(0, request), "at most 288 rounds")
	request.Rounds = []protocol.HeldRound{{Round: roundID}, {Round: roundID}}
	nodetest.RequireRefusal(t, f.sendFromRelay(0, request), "ascending order")
}
