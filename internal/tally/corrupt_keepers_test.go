package tally_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestEnrollmentIsRefusedOnlyIfMostKeepersMayHaveForgottenAChain(t *testing.T) {
	for corruptCount := range nodetest.KeeperCount + 1 {
		f := newDescribedFixture(t)
		f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
			if response, isParts := answer.(*protocol.PartsResponse); isParts {
				response.Tags[0].MayConflict = keeperIndex < corruptCount
			}
			return answer
		}
		// A first answer can rest on a majority with an intact keeper, but a report needs every tag.
		f.sendEnrollment(0, f.contributions[0].Enrollment)
		answer := f.sendFromRelay(0, &protocol.EnrollRequest{Round: roundID, Enrollment: f.contributions[0].Enrollment, WaitsForAll: true})
		if 2*corruptCount > nodetest.KeeperCount {
			nodetest.RequireRefusal(t, answer, "have lost enrollments")
		} else {
			nodetest.RequireAnswer[protocol.Confirmation](t, answer)
		}
	}
}
