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
	expected := f.round.Times.ExpiryTime().Add(-timeToExpiry)
	f.advanceTo(expected.Add(-time.Millisecond))
	if len(f.proposals) != 0 && f.runtime.Now().Before(expected) {
		f.t.Fatalf("the tally has proposed earlier than %s before the expiry", timeToExpiry)
	}
	f.advanceTo(expected)
	if len(f.proposals) != 1 {
		f.t.Fatalf("the tally has sent %d proposals by %s before the expiry, expected 1", len(f.proposals), timeToExpiry)
	}
}

// The durations are times to the expiry, and report_grace is 10 s.
func TestTallyWaitsForRelaysAfterItsLateReturn(t *testing.T) {
	for _, test := range []struct{ restart, proposal time.Duration }{
		{10 * time.Second, 5 * time.Second},
		{6 * time.Second, 3500 * time.Millisecond},
		{4 * time.Second, 1500 * time.Millisecond},
		{2 * time.Second, time.Second},
		{time.Second / 2, time.Second / 2},
	} {
		t.Run(test.restart.String(), func(t *testing.T) {
			f := newEnrolledFixture(t)
			f.runtime.SetTime(f.round.Times.ExpiryTime().Add(-test.restart))
			f.restartTally()
			f.sendReports(0x7f)
			f.requireProposalAt(test.proposal)
			f.requireTotal(0x7f)
		})
	}
}

func TestTallyProposesBeforeExpiryWhileEnrollmentWaitsForKeeper(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	f.round = f.tally.Ledger().Get(roundID).Round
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
	f.advanceTo(f.round.Times.EndTime())
	f.sendReports(0x7f)
	for f.runtime.Now().Before(f.round.Times.ExpiryTime().Add(-2 * time.Second)) {
		f.advanceTo(f.runtime.Now().Add(time.Second))
	}
	f.requireProposalAt(time.Second)
	f.requireTotal(0x7f)
}
