package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// The entry of a round with a result has neither its descriptor nor its proposal, and stays open until the receipts arrive.
func TestAbsenceSkipsARoundThatAwaitsItsReceipts(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0xff)
	f.refuseAdvances(func(response *protocol.AdvanceResponse) bool { return response.Inventory.HasResult() })
	f.advanceTo(f.round.GetReportDeadline().Add(time.Second))
	if entry := f.tally.GetLedger().Get(roundID); !entry.Inventory.HasResult() || entry.IsClosed() {
		t.Fatalf("the inventory is %+v, expected a result without receipts", entry.Inventory)
	}
	if absence := f.tally.GetAbsence(); absence == nil || absence.Round != (roundID+60).String() {
		t.Errorf("the absence is %+v, expected that of the next round", absence)
	}
}
