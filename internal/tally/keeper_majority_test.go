package tally_test

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestKeeperThatAnswersOnlyPollsIsNoShortageOfRelays(t *testing.T) {
	f := newDescribedFixture(t)
	f.onRequest = func(keeperIndex int, request protocol.Message) protocol.Message {
		if _, isParts := request.(*protocol.PartsRequest); isParts && keeperIndex == 1 {
			return protocol.Refuse(protocol.Unavailable, "no other node consents")
		}
		return nil
	}
	for index, contribution := range f.contributions {
		f.sendEnrollment(index, contribution.Enrollment)
		f.sendFromRelay(index, &protocol.StatusRequest{})
	}
	for grace := f.Measurement.Schedule.ReportGrace; f.runtime.Now().Before(f.round.GetReportDeadline().Add(grace)); {
		f.advanceTo(f.runtime.Now().Add(grace / 4))
		for index := range f.contributions {
			f.sendFromRelay(index, &protocol.StatusRequest{})
		}
		for _, problem := range f.tally.GetHealth().Problems {
			if problem.Kind == node.TooFewRelays && strings.Contains(problem.Description, roundID.String()) {
				t.Fatalf("the tally reports %q at %s", problem.Description, f.runtime.Now())
			}
		}
	}
}

// The relay acknowledges events after this confirmation, so it must not depend on the tally's disk.
func TestTallyConfirmsStorageOnlyWithMajorityOfKeepers(t *testing.T) {
	for answeringCount, isExpected := range []bool{false, false, true} {
		f := newDescribedFixture(t)
		f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
			if keeperIndex >= answeringCount {
				return nil
			}
			return answer
		}
		answer := f.sendFromRelay(7, &protocol.EnrollRequest{Round: roundID, Enrollment: nodetest.BuildContribution(t, f.round, 7, 1).Enrollment})
		if _, isConfirmed := answer.(*protocol.Confirmation); isConfirmed != isExpected {
			t.Errorf("%d of 3 keepers answer: isConfirmed is %t, expected %t", answeringCount, isConfirmed, isExpected)
		}
	}
}
