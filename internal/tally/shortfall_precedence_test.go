package tally_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestShortfallOfARoleDoesNotHideThatOfTheRound(t *testing.T) {
	for reports, expected := range map[uint8]string{0xfe: "would withhold the statistics of: exit", 0x7e: "6 of 8 relays, expected at least 7"} {
		f := newDescribedFixture(t)
		// Relay 0 is an exit.
		for index := 1; index < nodetest.RelayCount; index++ {
			nodetest.RequireAnswer[protocol.Confirmation](t, f.sendEnrollment(index, f.contributions[index].Enrollment))
		}
		f.advanceTo(f.round.Times.GetEndTime())
		f.sendReports(reports)
		assert.ExpectText(t, f.tally.GetHealth().Rounds[0].Shortfall, expected)
	}
}
