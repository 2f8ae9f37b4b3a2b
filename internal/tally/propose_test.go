package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// requireProposalAt requires that the tally sends its first proposal timeToExpiry before the expiry.
func (f *fixture) requireProposalAt(timeToExpiry time.Duration) {
	f.t.Helper()
	expected := f.round.Times.GetExpiryTime().Add(-timeToExpiry)
	f.advanceTo(expected.Add(-time.Millisecond))
	if len(f.proposals) != 0 && f.runtime.Now().Before(expected) {
		f.t.Fatalf("the tally has proposed earlier than %s before the expiry", timeToExpiry)
	}
	f.advanceTo(expected)
	if len(f.proposals) != 1 {
		f.t.Fatalf("the tally has sent %d proposals by %s before the expiry, expected 1", len(f.proposals), timeToExpiry)
	}
}

func newFixtureWithGrace(t *testing.T, grace time.Duration) *fixture {
	f := newFixture(t)
	f.Measurement.Schedule.ReportGrace, f.Measurement.Schedule.PublishTimeout = grace, 2*grace
	f.settings = f.BuildSettings()
	return f
}

// restart and proposal are times to the expiry.
func TestTallyWaitsForRelaysAfterItsLateReturn(t *testing.T) {
	for _, test := range []struct{ grace, restart, proposal time.Duration }{
		{4 * time.Minute, 4 * time.Minute, 2 * time.Minute},
		{4 * time.Minute, 150 * time.Second, 90 * time.Second},
		{4 * time.Minute, 90 * time.Second, 30 * time.Second},
		{4 * time.Minute, 30 * time.Second, 12 * time.Second},
		{time.Minute, 15 * time.Second, 7500 * time.Millisecond},
		{time.Minute, 5 * time.Second, 2500 * time.Millisecond},
	} {
		t.Run(test.restart.String(), func(t *testing.T) {
			f := newFixtureWithGrace(t, test.grace)
			f.enrollAllRelays()
			f.runtime.SetTime(f.round.Times.GetExpiryTime().Add(-test.restart))
			f.restartTally()
			f.sendReports(0x7f)
			f.requireProposalAt(test.proposal)
			f.requireTotal(0x7f)
		})
	}
}

func TestTallyProposesBeforeExpiryWhileEnrollmentWaitsForKeeper(t *testing.T) {
	f := newFixtureWithGrace(t, time.Minute)
	f.runUntilIdle()
	f.round = f.tally.GetLedger().Get(roundID).Round
	f.contributions = nodetest.BuildContributions(t, f.round)
	for index, contribution := range f.contributions[:7] {
		f.sendEnrollment(index, contribution.Enrollment)
	}
	f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
		if _, isParts := answer.(*protocol.PartsResponse); isParts && keeperIndex == 1 {
			return nil
		}
		return answer
	}
	f.sendEnrollment(7, f.contributions[7].Enrollment)
	f.advanceTo(f.round.Times.GetEndTime())
	f.sendReports(0x7f)
	for f.runtime.Now().Before(f.round.Times.GetExpiryTime().Add(-11 * time.Second)) {
		f.advanceTo(f.runtime.Now().Add(time.Second))
	}
	f.requireProposalAt(10 * time.Second)
	f.requireTotal(0x7f)
}
