package tally_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The roster in use still admits the relay, but only with requests that have no vector or enrollment.
func TestUnconfirmedRoundDoesNotAdmitItsRelaysForEver(t *testing.T) {
	const rosterLimit = 16 << 10
	f := newEnrolledFixture(t)
	f.settings = f.BuildSettings()
	f.settings.Rosters = nil
	relay := nodetest.GetRelayKey(0).Public()
	schedule := f.Measurement.Schedule
	if limit := f.tally.GetRequestLimit(relay); limit <= rosterLimit {
		t.Fatalf("the request limit is %d in an open round, expected more than %d", limit, rosterLimit)
	}
	f.onRequest = func(_ int, request protocol.Message) protocol.Message {
		if _, isPoll := request.(*protocol.SyncRequest); isPoll {
			return nil
		}
		return protocol.Refuse(protocol.Unavailable, "the keeper takes no step")
	}
	f.advanceTo(f.round.Times.GetExpiryTime().Add(4*schedule.RoundDuration + schedule.ReportGrace))
	if limit := f.tally.GetRequestLimit(relay); limit > rosterLimit {
		t.Errorf("the request limit is %d after every round of the relay has expired, expected at most %d", limit, rosterLimit)
	}
}
