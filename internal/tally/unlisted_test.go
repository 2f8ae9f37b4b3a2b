package tally_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The tally also answers a keeper's status request, and no roster lists that key.
func TestStatusMarksAHeldRoundWhoseRosterLacksThePeer(t *testing.T) {
	f := newDescribedFixture(t)
	request := &protocol.StatusRequest{Rounds: []protocol.HeldRound{{Round: roundID}}}
	listed := nodetest.RequireAnswer[protocol.Status](t, f.sendFromRelay(0, request))
	unlisted := nodetest.RequireAnswer[protocol.Status](t, f.sendFrom(f.Generations[0].Keepers[0].PublicKey, request))
	if listed.Rounds[0].IsUnlisted || !unlisted.Rounds[0].IsUnlisted {
		t.Errorf("the statuses have %+v and %+v, expected IsUnlisted in the second only", listed.Rounds[0], unlisted.Rounds[0])
	}
}
