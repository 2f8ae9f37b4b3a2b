package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// newForgottenSetFixture returns a tally that has lost its reports after it has drafted a set without relay 7, for which all but
// unresponsiveRelays have given their consent. The keepers hide any proposal from that run, and return the pending sets to the next.
// A copy of each of copiedRelays has sent its notice after the pending proposal.
func newForgottenSetFixture(t *testing.T, unresponsiveRelays uint8, editSet func(*protocol.PendingSet), copiedRelays ...int) *fixture {
	f := newEnrolledFixture(t)
	reverted := f.store.Clone()
	set := f.recordPendingSet()
	f.sendReports(0x7f)
	f.hideProposals()
	f.unresponsiveRelays = unresponsiveRelays
	f.advanceTo(f.round.GetReportDeadline())
	if len(set.Relays) == 0 {
		t.Fatal("the keepers have no draft set at the deadline")
	}
	for _, relayIndex := range copiedRelays {
		f.sendFromRelay(relayIndex, &protocol.ConflictNotice{Round: roundID})
		f.advanceTo(f.runtime.Now().Add(time.Second))
	}
	editSet(set)
	f.store = reverted
	f.unresponsiveRelays = 0
	f.restartWithPendingSet(*set)
	return f
}

// recordPendingSet returns the address at which the keepers store the latest pending set.
func (f *fixture) recordPendingSet() *protocol.PendingSet {
	set := new(protocol.PendingSet)
	f.onRequest = func(_ int, request protocol.Message) protocol.Message {
		if request, isPendingSet := request.(*protocol.PendingSetRequest); isPendingSet {
			*set = request.Set
		}
		return nil
	}
	return set
}

// restartWithPendingSet makes the keepers offer set as evidence to the next run.
func (f *fixture) restartWithPendingSet(set protocol.PendingSet) {
	f.onRequest = func(_ int, request protocol.Message) protocol.Message {
		if _, isFetch := request.(*protocol.FetchRequest); isFetch {
			return &protocol.Evidence{Round: roundID, PendingSets: []protocol.PendingSet{set}}
		}
		return nil
	}
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		switch response := answer.(type) {
		case *protocol.SyncResponse:
			response.Inventories = []protocol.Inventory{{Times: f.round.Times, Descriptor: f.round.Digest, PendingSets: 1}}
		case *protocol.AdvanceResponse:
			response.LatestProposal = f.proposalCache[0].GetProposal()
		}
		return answer
	}
	f.restartTally()
}

func keepSet(*protocol.PendingSet) {}

func TestRestoredTallyTakesOnlyTheReportsOfItsPendingSet(t *testing.T) {
	f := newForgottenSetFixture(t, 0xf0, keepSet)
	f.requireRefusalCode(f.sendFromRelay(7, f.contributions[7].Report), protocol.Unavailable)
	f.sendReports(0x7f)
	if f.advanceTo(f.runtime.Now().Add(2 * time.Second)); f.readResult() == nil {
		t.Error("the round is not published 2 s after the last report of the draft set")
	}
	f.requireTotal(0x7f)
}

func TestTallyThatIsRestoredOneGracePeriodBeforeTheExpiryRebuildsItsPendingSet(t *testing.T) {
	f := newForgottenSetFixture(t, 0xf0, keepSet)
	f.startTally(f.round.Times.GetExpiryTime().Add(-f.Measurement.Schedule.ReportGrace))
	f.runUntilIdle()
	f.requireRefusalCode(f.sendFromRelay(7, f.contributions[7].Report), protocol.Unavailable)
	f.sendReports(0x7f)
	f.requireTotal(0x7f)
}

// The tally has lost the enrollments too, and confirms none until keeper 2 returns. If relay 6 is gone, no relay has consented.
func TestKeeperOutageExtendsTheWaitForThePendingSet(t *testing.T) {
	for _, test := range []struct{ unresponsiveRelays, earlyRelays, lateRelays uint8 }{{0xf0, 0x7f, 0}, {allRelays, 0x3f, 0x80}} {
		f := newForgottenSetFixture(t, test.unresponsiveRelays, keepSet)
		for _, name := range f.env.ListFilesOrExit("enrollments") {
			f.env.DeleteOrExit("enrollments/" + name)
		}
		f.onRequest = func(keeperIndex int, _ protocol.Message) protocol.Message {
			if keeperIndex == 2 {
				return protocol.Refuse(protocol.Unavailable, "the keeper is down")
			}
			return nil
		}
		f.restartTally()
		for index, contribution := range f.contributions {
			f.sendEnrollment(index, contribution.Enrollment)
		}
		grace := f.Measurement.Schedule.ReportGrace
		returnTime := f.round.Times.GetExpiryTime().Add(-grace * 3 / 2)
		f.advanceTo(returnTime)
		f.requireRefusalCode(f.sendFromRelay(0, f.contributions[0].Report), protocol.EnrollFirst)
		f.onRequest = nil
		f.advanceTo(returnTime.Add(grace / 5))
		f.requireRefusalCode(f.sendFromRelay(7, f.contributions[7].Report), protocol.Unavailable)
		f.sendReports(test.earlyRelays)
		f.advanceTo(returnTime.Add(grace / 2))
		f.sendReports(test.lateRelays)
		f.requireTotal(int64(test.earlyRelays | test.lateRelays))
	}
}

// No relay has consented. Relay 6 is gone, or reports a quarter of a grace period after relay 7.
func TestIncompletePendingSetYieldsBeforeTheExpiry(t *testing.T) {
	for _, slowRelays := range []uint8{0, 0x40} {
		f := newForgottenSetFixture(t, allRelays, keepSet)
		grace := f.Measurement.Schedule.ReportGrace
		deadline := f.round.Times.GetExpiryTime().Add(-12 * time.Second)
		f.sendReports(0x3f)
		f.advanceTo(deadline.Add(-grace / 4))
		f.sendReports(0x80)
		f.advanceTo(deadline.Add(-time.Millisecond))
		f.sendReports(slowRelays)
		for range 4 {
			f.advanceTo(f.runtime.Now().Add(time.Second))
		}
		if f.readResult() == nil {
			t.Error("the round is not published 8 s before its expiry")
		}
		f.requireTotal(int64(0xbf | slowRelays))
	}
}

func TestTallyThatAwaitsItsPendingSetAdoptsItsProposalFromAKeeper(t *testing.T) {
	f := newForgottenSetFixture(t, 0, keepSet)
	f.requireTotal(0x7f)
}

func TestForgedPendingSetExcludesNoRelay(t *testing.T) {
	f := newForgottenSetFixture(t, allRelays, func(set *protocol.PendingSet) { set.Relays = []byte{0xef} })
	f.sendReports(allRelays)
	f.requireTotal(allRelays)
}

func (f *fixture) requireDisputedTotal(expected int64, relayIndex int) {
	f.t.Helper()
	if f.requireTotal(expected); !slices.Equal(f.readResult().Proposal.Disputed, []int{relayIndex}) {
		f.t.Errorf("the result disputes %v, expected relay %d", f.readResult().Proposal.Disputed, relayIndex)
	}
}

// The copy of relay 6 has told only the run that has lost its disk.
func TestPendingSetKeepsAConflictNotice(t *testing.T) {
	f := newForgottenSetFixture(t, 0xf0, keepSet, 6)
	f.sendReports(0x7f)
	f.requireDisputedTotal(0x7f, 6)
}

// Excluding relay 6 would give another commitment.
func TestConflictNoticeFlagsARelayOfThePendingSet(t *testing.T) {
	for _, earlierRelays := range []uint8{0, 0x40} {
		f := newForgottenSetFixture(t, 0xf0, keepSet)
		f.sendReports(earlierRelays)
		f.requireRefusalCode(f.sendFromRelay(6, &protocol.ConflictNotice{Round: roundID}), protocol.Unavailable)
		f.advanceTo(f.runtime.Now().Add(2 * time.Second))
		f.sendReports(0x7f &^ earlierRelays)
		f.requireDisputedTotal(0x7f, 6)
	}
}

// refusePendingSets makes the keepers from the given index on refuse to store a pending set.
func (f *fixture) refusePendingSets(firstKeeperIndex int) {
	f.onRequest = func(keeperIndex int, request protocol.Message) protocol.Message {
		if _, isPendingSet := request.(*protocol.PendingSetRequest); isPendingSet && keeperIndex >= firstKeeperIndex {
			return protocol.Refuse(protocol.Unavailable, "the disk is stalled")
		}
		return nil
	}
}

func TestNoticeAndConsentAwaitHalfOfTheKeepers(t *testing.T) {
	f := newEnrolledFixture(t)
	notice := &protocol.ConflictNotice{Round: roundID}
	f.refusePendingSets(1)
	f.sendReports(allRelays)
	f.restartTally()
	f.requireRefusalCode(f.sendFromRelay(7, notice), protocol.Unavailable)
	f.requireTotal(-1)
	f.requireRefusalCode(f.sendFromRelay(7, notice), protocol.Unavailable)
	if f.consents[0] != (protocol.Commitment{}) {
		t.Error("the tally has asked for consent to a set that one of three keepers has stored")
	}
	f.unresponsiveRelays = allRelays
	f.refusePendingSets(2)
	f.advanceTo(f.runtime.Now().Add(time.Second))
	f.requireRefusalCode(f.sendFromRelay(7, notice), protocol.Rejected)
	f.unresponsiveRelays = 0
	f.requireDisputedTotal(allRelays, 7)
}

// Relay 7 has crashed, and acknowledges no tick of a later round until its notice has a final answer.
func TestConflictNoticeOfAnExcludedRelayAwaitsNoSignature(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	f.unresponsiveRelays = allRelays
	f.advanceTo(f.round.GetReportDeadline().Add(2 * time.Second))
	if len(f.proposals) > 0 {
		t.Fatal("the proposal is signed without consents")
	}
	f.requireRefusalCode(f.sendFromRelay(7, &protocol.ConflictNotice{Round: roundID}), protocol.Rejected)
}

// The copy of relay 7 stops after its notice, and the tally loses its disk before any pending proposal.
func TestConflictNoticeOutlivesItsSenderAndTheTally(t *testing.T) {
	f := newEnrolledFixture(t)
	reverted := f.store.Clone()
	set := f.recordPendingSet()
	f.sendFromRelay(7, &protocol.ConflictNotice{Round: roundID})
	f.store = reverted
	f.restartWithPendingSet(*set)
	f.repeatReports(allRelays)
	f.requireTotal(0x7f)
}
