package tally_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
	"github.com/kalvane/kalcount/tests/knownissue"
)

const allRelays = 0xff

// hideProposals makes the keepers record each proposal and take no step.
func (f *fixture) hideProposals() {
	f.refuseAdvances(func(*protocol.AdvanceResponse) bool { return true })
}

func (f *fixture) countMaskedSums() int {
	sums := map[string]bool{}
	for _, proposal := range f.proposals {
		sums[string(proposal.MaskedSum)] = true
	}
	return len(sums)
}

func (f *fixture) requireMaskedSumCount(expected int) {
	f.t.Helper()
	if actual := f.countMaskedSums(); actual != expected {
		f.t.Fatalf("the keepers have %d masked sums at %s, expected %d", actual, f.runtime.Now(), expected)
	}
}

// repeatReports has the relays whose bits are set enroll and report at a tally that may have lost both.
func (f *fixture) repeatReports(relayBits uint8) {
	for index, contribution := range f.contributions {
		if relayBits>>index&1 != 0 {
			f.sendEnrollment(index, contribution.Enrollment)
			f.sendFromRelay(index, contribution.Report)
		}
	}
}

// The tally returns with a disk that lacks the report of relay 7, which has died.
func TestTallyThatLosesItsDiskMakesNoSecondProposal(t *testing.T) {
	for _, test := range []struct {
		// savedRelays have reported to the old disk. The others select the relays that give no consent to each run.
		savedRelays, firstSilentRelays, secondSilentRelays uint8
	}{{0, 0, 0x80}, {0x7f, 0, 0x80}, {0x7f, 0, allRelays}, {0, allRelays, 0x80}, {0x7f, allRelays, 0x80}, {0x7f, 0x0f, 0xf0}} {
		t.Run(fmt.Sprintf("%+x", test), func(t *testing.T) {
			f := newEnrolledFixture(t)
			f.sendReports(test.savedRelays)
			reverted := f.store.Clone()
			f.sendReports(allRelays)
			f.hideProposals()
			for f.silentRelays = test.firstSilentRelays; len(f.proposals) == 0 && f.runtime.Now().Before(f.round.Times.GetExpiryTime()); {
				f.advanceTo(f.runtime.Now().Add(time.Second))
			}
			f.requireMaskedSumCount(1)
			f.store, f.silentRelays = reverted, test.secondSilentRelays
			f.restartTally()
			f.repeatReports(0x7f)
			for f.runtime.Now().Before(f.round.Times.GetExpiryTime()) {
				f.advanceTo(f.runtime.Now().Add(time.Second / 2))
			}
			f.requireMaskedSumCount(1)
		})
	}
}

func TestClusterThatLosesEveryDiskMakesNoSecondProposal(t *testing.T) {
	c := newReportingCluster(t, 3)
	var reverted []*nodetest.Store
	for _, n := range c.nodes {
		reverted = append(reverted, n.store.Clone())
	}
	c.sendReports(allRelays)
	c.hideProposals()
	c.advanceTo(c.round.GetReportDeadline().Add(time.Second))
	c.requireMaskedSumCount(1)
	for slot, store := range reverted {
		c.startNode(slot, store)
	}
	c.advanceBy(5 * time.Second)
	c.sendReports(0x7f)
	c.advanceTo(c.round.Times.GetExpiryTime())
	c.requireMaskedSumCount(1)
}

// A set of 7 relays needs top-up noise, of which a second sample would weaken the first.
func TestRestoredTallyRepeatsTheMaskedSumOfTheSameReports(t *testing.T) {
	f := newFixture(t)
	f.Measurement.Privacy.NoiseFraction, f.Measurement.Statistics[0].UserBound = "1", 1<<30
	f.settings = f.BuildSettings()
	f.restartTallyWithOwnNoise()
	f.enrollAllRelays()
	reverted := f.store.Clone()
	f.sendReports(0x7f)
	f.hideProposals()
	f.closeRound()
	f.store, f.tamper = reverted, nil
	f.restartTallyWithOwnNoise()
	f.sendReports(0x7f)
	if f.closeRound(); f.readResult() == nil {
		t.Fatal("the restored tally has not published the round")
	}
	f.requireMaskedSumCount(1)
	if string(f.readResult().Proposal.MaskedSum) == string(f.BuildProposal(f.round, f.contributions[:7]).MaskedSum) {
		t.Error("the masked sum has no top-up noise")
	}
}

func (f *fixture) restartTallyWithOwnNoise() {
	f.env, f.runtime = nodetest.NewEnvironment(f.GetTallyKey(), f.store, f.settings, f.runtime.Now())
	f.env.DrawNoiseSeed = nil
	f.tally = tally.New(f.env)
	f.runUntilIdle()
}

func TestRestoredTallyAdoptsOnlyItsOwnProposalFromAKeeper(t *testing.T) {
	f := newEnrolledFixture(t)
	reverted := f.store.Clone()
	f.sendReports(allRelays)
	f.hideProposals()
	f.closeRound()
	forged := f.BuildProposal(f.round, f.contributions)
	f.round.SignProposal(f.GetKeeperKey(0), forged)
	offer := forged
	f.store, f.silentRelays = reverted, 0x80
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isAdvance := answer.(*protocol.AdvanceResponse); isAdvance {
			response.Offer = offer
		}
		return answer
	}
	f.restartTally()
	f.sendReports(0x7f)
	f.requireTotal(-1)
	offer = f.offers[0].GetProposal()
	f.requireTotal(allRelays)
	f.requireMaskedSumCount(1)
}

func TestQuorumOfConsentsPublishesAtTheDeadline(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(allRelays)
	f.silentRelays = 0x03
	f.advanceTo(f.round.GetReportDeadline().Add(time.Second))
	if f.readResult() == nil {
		t.Error("the round is not published 1 s after its deadline")
	}
}

func TestReportsOfDeadRelaysArePublishedAtTheLastVotingTime(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(allRelays)
	f.silentRelays = allRelays
	f.advanceTo(f.round.GetLastVotingTime().Add(-time.Second))
	f.requireMaskedSumCount(0)
	f.advanceTo(f.round.GetLastVotingTime())
	f.requireTotal(allRelays)
}

func TestKeepersTimeCannotAdvanceTheProposalWithoutConsent(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(allRelays)
	f.silentRelays = allRelays
	f.closeRound()
	lead := f.round.GetLastVotingTime().Sub(f.runtime.Now())
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isSync := answer.(*protocol.SyncResponse); isSync {
			response.Time += lead.Milliseconds()
		}
		return answer
	}
	f.advanceTo(f.runtime.Now().Add(4 * time.Second))
	if agreed, _, _ := f.tally.GetLedger().ReadClock(); agreed.Before(f.round.GetLastVotingTime()) {
		t.Fatalf("the agreed time is %s, expected the keepers' time", agreed)
	}
	f.requireMaskedSumCount(0)
}

func TestOnlyAnAuthenticCommitmentPreventsTheProposalWithoutConsent(t *testing.T) {
	for _, isAuthentic := range []bool{false, true} {
		f := newEnrolledFixture(t)
		f.sendReports(allRelays)
		f.silentRelays, f.consents[0].Commitment = allRelays&^1, protocol.Commitment{1}
		if isAuthentic {
			f.consents[0].Commitment = f.round.ComputeCommitment(f.GetTallyKey(), f.BuildProposal(f.round, f.contributions[:7]))
		}
		f.advanceTo(f.round.GetLastVotingTime().Add(time.Second))
		if isPublished := f.readResult() != nil; isPublished == isAuthentic {
			t.Errorf("isPublished is %t while isAuthentic is %t", isPublished, isAuthentic)
		}
	}
}

func TestRestartedTallyReportsThatItLacksConsents(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(allRelays)
	f.silentRelays = allRelays
	f.restartTally()
	f.advanceTo(f.round.GetLastVotingTime().Add(-time.Second))
	isReported := slices.ContainsFunc(f.tally.GetHealth().Problems, func(problem node.Problem) bool {
		return strings.Contains(problem.Description, "lacks the consent of 6 relays")
	})
	if !isReported {
		t.Errorf("the problems are %+v, expected the missing consents", f.tally.GetHealth().Problems)
	}
	f.silentRelays = 0
	f.requireTotal(allRelays)
}

// The copy runs from before the round's end, lacks the report of relay 7, and hears from no relay after the deadline.
func TestCopyOfTheTallyMakesNoSecondProposal(t *testing.T) {
	f := newEnrolledFixture(t)
	f.hideProposals()
	copied := *f
	copied.store = f.store.Clone()
	copied.startTally(f.runtime.Now().Add(-time.Second))
	copied.advanceTo(f.runtime.Now())
	f.sendReports(allRelays)
	copied.sendReports(0x7f)
	copied.silentRelays = allRelays
	f.closeRound()
	copied.advanceTo(f.round.Times.GetExpiryTime())
	var violation error
	if count := f.countMaskedSums(); count > 1 {
		violation = fmt.Errorf("the keepers have %d masked sums of one round", count)
	}
	knownissue.ExpectFailure(t, "second-proposal-from-concurrent-tally", violation)
}
