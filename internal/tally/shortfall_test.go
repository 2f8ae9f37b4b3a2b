package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestPollTellsAKeeperOfTooFewReports(t *testing.T) {
	f := newEnrolledFixture(t)
	pollShortfall := func() (text string) {
		f.tally.Handle(f.GetKeeperKey(0).Public(), new(protocol.SyncRequest), func(answer protocol.Message) {
			text = answer.(*protocol.SyncResponse).Shortfalls[roundID.String()]
		})
		return text
	}
	f.advanceTo(f.round.GetReportDeadline().Add(4 * time.Second))
	assert.ExpectText(t, pollShortfall(), "Too few relays have reported", "0 of 8 relays")
	f.sendReports(0xff)
	f.advanceTo(f.runtime.Now().Add(4 * time.Second))
	if text := pollShortfall(); text != "" {
		t.Errorf("shortfall is %q after all reports, expected none", text)
	}
}
