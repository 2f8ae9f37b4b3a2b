package tally_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The last keeper answers no part before the seal. All others mark the seal.
func TestMarkOfASealCountsUnlessItsKeeperHasHeldTheParentWithoutOne(t *testing.T) {
	for _, hasParent := range []bool{true, false} {
		f := newDescribedFixture(t)
		parent := f.contributions[0].Enrollment
		isSealed := false
		f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
			response, isParts := answer.(*protocol.PartsResponse)
			isLast := keeperIndex == nodetest.KeeperCount-1
			if isParts && isLast && !isSealed {
				return protocol.Refuse(protocol.Unavailable, "the keeper is down")
			}
			for index := 0; isParts && index < len(response.Tags); index++ {
				response.Tags[index].MayConflict = isSealed && !isLast
			}
			return answer
		}
		if hasParent {
			nodetest.RequireAnswer[protocol.Confirmation](t, f.sendFromRelay(0, &protocol.EnrollRequest{Round: roundID, Enrollment: parent}))
		}
		isSealed = true
		answer := f.sendFromRelay(0, &protocol.EnrollRequest{Round: roundID, Enrollment: nodetest.BuildSeal(t, f.round, 0, parent)})
		if hasParent {
			nodetest.RequireAnswer[protocol.Confirmation](t, answer)
		} else {
			nodetest.RequireRefusal(t, answer, "have lost enrollments")
		}
	}
}
