package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Seven relays have reported at the round's end, and keep the queue full. The seal of the last arrives shortly before the deadline, and its
// report half a grace period after it. The seal counts as an advance of the queue only once.
func TestSealAdvancesTheQueueThatMovesTheDeadline(t *testing.T) {
	for _, sendsReport := range []bool{true, false} {
		f := newDescribedFixture(t)
		for index, contribution := range f.contributions[:7] {
			f.sendEnrollment(index, contribution.Enrollment)
		}
		f.advanceTo(f.round.Times.GetEndTime())
		f.sendReports(0x7f)
		f.tally.GetLedger().GetEnvironment().MaxQueuedUploads = 1
		deadline, grace := f.round.GetReportDeadline(), f.Measurement.Schedule.ReportGrace
		queueUntil := func(end time.Time, repeatsSeal bool) {
			for ; f.runtime.Now().Before(end) && len(f.proposals) == 0; f.advanceTo(f.runtime.Now().Add(250 * time.Millisecond)) {
				for index := range 7 {
					f.sendFromRelay(index, &protocol.UploadRequest{Class: protocol.UploadClass{Round: roundID, IsReport: true}, Size: 4000})
				}
				if repeatsSeal {
					nodetest.RequireAnswer[protocol.Confirmation](t, f.sendEnrollment(7, f.contributions[7].Enrollment))
				}
			}
		}
		queueUntil(deadline.Add(-time.Second), false)
		if queueUntil(deadline.Add(grace/2), true); len(f.proposals) > 0 {
			t.Fatal("the tally has proposed within a grace period of a seal, while relays were queued")
		}
		if sendsReport {
			f.sendReports(0x80)
			f.requireTotal(0xff)
		} else if queueUntil(deadline.Add(3*grace/2), true); len(f.proposals) == 0 {
			t.Error("a repeated seal has kept the round open")
		}
	}
}
