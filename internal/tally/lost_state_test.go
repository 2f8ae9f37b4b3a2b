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
		savedRelays, firstUnresponsiveRelays, secondUnresponsiveRelays uint8
		// firstCount is the number of masked sums of the first run, and totalCount that of both.
		firstCount, totalCount int
	}{
		{0, 0, 0x80, 1, 1}, {0x7f, 0, 0x80, 1, 1}, {0x7f, 0, allRelays, 1, 1}, {0x7f, 0x03, 0x80, 1, 1},
		{0, allRelays, 0x80, 0, 1}, {0x7f, allRelays, 0x80, 0, 1}, {0x7f, 0x0f, 0xf0, 0, 0},
	} {
		t.Run(fmt.Sprintf("%+x", test), func(t *testing.T) {
			f := newEnrolledFixture(t)
			f.sendReports(test.savedRelays)
			reverted := f.store.Clone()
			f.sendReports(allRelays)
			f.hideProposals()
			f.unresponsiveRelays = test.firstUnresponsiveRelays
			f.advanceTo(f.round.GetReportDeadline().Add(5 * time.Second))
			f.requireMaskedSumCount(test.firstCount)
			f.store = reverted
			f.unresponsiveRelays = test.secondUnresponsiveRelays
			f.restartTally()
			f.repeatReports(0x7f)
			for f.runtime.Now().Before(f.round.Times.GetExpiryTime()) {
				f.advanceTo(f.runtime.Now().Add(time.Second / 2))
			}
			f.requireMaskedSumCount(test.totalCount)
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
	f.Measurement.Privacy.NoiseFraction = "1"
	f.Measurement.Statistics[0].UserBound = 1 << 30
	f.settings = f.BuildSettings()
	f.restartTallyWithOwnNoise()
	f.enrollAllRelays()
	reverted := f.store.Clone()
	f.sendReports(0x7f)
	f.hideProposals()
	f.closeRound()
	f.store = reverted
	f.tamper = nil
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
	f.store = reverted
	f.unresponsiveRelays = 0x80
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isAdvance := answer.(*protocol.AdvanceResponse); isAdvance {
			response.LatestProposal = offer
		}
		return answer
	}
	f.restartTally()
	f.sendReports(0x7f)
	f.requireTotal(-1)
	offer = f.proposalCache[0].GetProposal()
	f.requireTotal(allRelays)
	f.requireMaskedSumCount(1)
}

func TestQuorumOfConsentsPublishesAtTheDeadline(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(allRelays)
	f.unresponsiveRelays = 0x03
	f.advanceTo(f.round.GetReportDeadline().Add(time.Second))
	if f.readResult() == nil {
		t.Error("the round is not published 1 s after its deadline")
	}
}

// Relay 0 shows a commitment that no tally has made, so the quorum needs 6 of the others.
func TestConsentToAnotherCommitmentNeitherCountsNorBlocksTheQuorum(t *testing.T) {
	for unresponsiveRelays, expectedCount := range map[uint8]int{0x02: 1, 0x06: 0} {
		f := newEnrolledFixture(t)
		f.sendReports(allRelays)
		f.unresponsiveRelays = unresponsiveRelays
		f.consents[0] = protocol.Commitment{1}
		f.advanceTo(f.round.Times.GetExpiryTime())
		f.requireMaskedSumCount(expectedCount)
	}
}

func TestTallyWaitsForMissingConsentsUntilTheExpiry(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){"same run": func(*fixture) {}, "restart": (*fixture).restartTally} {
		t.Run(name, func(t *testing.T) {
			f := newEnrolledFixture(t)
			f.sendReports(allRelays)
			f.unresponsiveRelays = 0x1f
			interrupt(f)
			f.advanceTo(f.round.Times.GetExpiryTime().Add(-2 * time.Second))
			f.requireMaskedSumCount(0)
			health := f.tally.GetHealth()
			isReported := slices.ContainsFunc(health.Problems, func(problem node.Problem) bool {
				return strings.Contains(problem.Description, "lacks the consent of 3 relays")
			})
			if !isReported || health.Rounds[0].Detail != "waiting for the consent of 3 more relays" {
				t.Errorf("the health is %+v, expected 3 missing consents", health)
			}
			f.unresponsiveRelays = 0x03
			f.requireTotal(allRelays)
		})
	}
}

// The copy runs from before the round's end, lacks the report of relay 4, and hears from no relay that consents to the other tally.
func TestCopyOfTheTallyMakesNoSecondProposal(t *testing.T) {
	for name, test := range map[string]struct {
		newFixture                                   func(*testing.T) *fixture
		unresponsiveRelays, unresponsiveRelaysOfCopy uint8
		expectedCount                                int
	}{
		"the copy hears no relay": {func(t *testing.T) *fixture { return newEnrolledFixture(t) }, 0, allRelays, 1},
		// Relays 0 and 1 collude, so the relays that consent to each tally meet the thresholds.
		"the relays are split": {newLowThresholdFixture, 0xe0, 0x1c, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := test.newFixture(t)
			f.hideProposals()
			copied := *f
			copied.store = f.store.Clone()
			copied.startTally(f.runtime.Now().Add(-time.Second))
			copied.advanceTo(f.runtime.Now())
			f.sendReports(allRelays)
			copied.sendReports(0xef)
			f.unresponsiveRelays = test.unresponsiveRelays
			copied.unresponsiveRelays = test.unresponsiveRelaysOfCopy
			f.advanceTo(f.round.Times.GetExpiryTime())
			copied.advanceTo(f.round.Times.GetExpiryTime())
			f.requireMaskedSumCount(test.expectedCount)
		})
	}
}
