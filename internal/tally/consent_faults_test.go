package tally_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// The keepers hide the first proposal. The next run's wall clock is before the round's end at its start.
func TestTallyWithAnOldDiskAndAnOldClockMakesNoSecondProposal(t *testing.T) {
	for name, test := range map[string]struct{ savedRelays, unresponsiveRelays uint8 }{"reports on the disk": {0x7f, allRelays}, "repeated reports": {0, 0x80}} {
		t.Run(name, func(t *testing.T) {
			c := newReportingCluster(t, 1)
			c.sendReports(test.savedRelays)
			reverted := c.nodes[0].store.Clone()
			c.sendReports(allRelays)
			c.hideProposals()
			c.advanceTo(c.round.GetReportDeadline().Add(time.Second))
			c.requireMaskedSumCount(1)
			lag := c.runtime.Now().Sub(c.round.Times.GetEndTime()) + time.Second
			c.tamper = func(_ int, answer protocol.Message) protocol.Message {
				if response, isSync := answer.(*protocol.SyncResponse); isSync {
					response.Time -= lag.Milliseconds()
				}
				return answer
			}
			c.startNode(0, reverted)
			c.nodes[0].clockOffset = -lag
			c.unresponsiveRelays = test.unresponsiveRelays
			c.advanceBy(2 * time.Second)
			c.sendReports(0x7f &^ test.savedRelays)
			c.advanceTo(c.round.Times.GetExpiryTime().Add(lag))
			c.requireMaskedSumCount(1)
		})
	}
}

func TestTallyWhoseClockIsBehindPublishesWithAQuorumOfConsents(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].clockOffset = -time.Hour
	c.describeRound()
	c.enrollRelays()
	c.advanceTo(c.round.Times.GetEndTime())
	c.sendReports(allRelays)
	c.unresponsiveRelays = 0x03
	c.requireTotal(allRelays)
}

func TestNodeThatIsCutOffFromItsSiblingsSendsItsRelaysOnAtTheDeadline(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(allRelays)
	c.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isSync := answer.(*protocol.SyncResponse); isSync {
			response.Keeper.ReachableTallyNodes = []protocol.TallyNodeSet{{Tally: c.Generations[0].Tally.PublicKey, Slots: 0b111}}
		}
		return answer
	}
	for slot, n := range c.nodes {
		n.isPeerUnreachable = func(peer network.Collector) bool {
			return peer.PublicKey == c.Generations[0].Tally.PublicKey && (slot == 2 || peer.Address == "tally-2:7000")
		}
	}
	c.unresponsiveRelays = allRelays
	c.advanceTo(c.round.GetReportDeadline().Add(-2 * time.Second))
	c.getRoundStatus(2, 0)
	c.advanceTo(c.round.GetReportDeadline().Add(time.Second))
	nodetest.RequireRefusal(t, c.sendToNode(2, 0, new(protocol.StatusRequest)), "cut off from a majority")
	c.unresponsiveRelays = 0
	c.requireTotal(allRelays)
}

// Only node 1 reaches both siblings, and a quorum needs the relays of all three nodes.
func TestNodeWithoutTheFirstKeeperCollectsConsentsForItsSiblings(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(allRelays)
	addresses := c.Generations[0].Tally.ListAddresses()
	c.nodes[0].isPeerUnreachable = func(peer network.Collector) bool { return peer.Address == addresses[2] }
	c.nodes[1].isPeerUnreachable = func(peer network.Collector) bool { return peer.Name == "keeper-0" }
	c.nodes[2].isPeerUnreachable = func(peer network.Collector) bool { return peer.Address == addresses[0] }
	c.unresponsiveRelays = allRelays
	c.runUntil(c.round.GetReportDeadline().Sub(c.runtime.Now())+20*time.Second, func() bool {
		for relayIndex := range 7 {
			c.consentAt(c.nodes[relayIndex%3].tally, relayIndex)
		}
		return len(c.proposals) > 0
	})
	c.requireTotal(allRelays)
}

func TestLateConflictOutlivesTheNodeThatHadItsNotice(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(allRelays)
	c.advanceTo(c.round.GetReportDeadline().Add(-3 * time.Second))
	setKeeperReachable := func(isReachable bool) {
		for _, n := range c.nodes {
			n.isPeerUnreachable = func(peer network.Collector) bool { return !isReachable && peer.Name == "keeper-0" }
		}
	}
	setKeeperReachable(false)
	c.advanceBy(6 * time.Second)
	c.sendToNode(2, 7, &protocol.ConflictNotice{Round: roundID})
	c.advanceBy(3 * time.Second)
	c.stopNode(2)
	setKeeperReachable(true)
	if disputed := c.requireTotal(allRelays).Proposal.Disputed; !slices.Equal(disputed, []int{7}) {
		t.Errorf("the result disputes %v, expected relay 7", disputed)
	}
}

func TestRestoredTallyWithoutReportsAdoptsItsProposalFromAKeeper(t *testing.T) {
	f := newEnrolledFixture(t)
	reverted := f.store.Clone()
	f.sendReports(allRelays)
	f.hideProposals()
	f.closeRound()
	f.store = reverted
	f.unresponsiveRelays = allRelays
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if response, isAdvance := answer.(*protocol.AdvanceResponse); isAdvance {
			response.LatestProposal = f.proposalCache[0].GetProposal()
		}
		return answer
	}
	f.restartTally()
	f.requireTotal(allRelays)
}

// newLowThresholdFixture needs 6 of 8 relays, of which 2 may collude. Its quorum is 6.
func newLowThresholdFixture(t *testing.T) *fixture {
	return newLowThresholdFixtureOfFormat(t, protocol.FormatVersion)
}

// newLowThresholdFixtureOfFormat can return a round from before an upgrade. In format 3, 5 of its 8 relays suffice.
func newLowThresholdFixtureOfFormat(t *testing.T, version int) *fixture {
	f := newFixture(t)
	f.Measurement.Privacy.MinIncludedFraction, f.Measurement.Privacy.MinRoleFraction = "0.6", "0.6"
	for index := range f.Measurement.Statistics {
		f.Measurement.Statistics[index].Role = roster.Common
	}
	for index := range f.Measurement.Distincts {
		f.Measurement.Distincts[index].Role = roster.Common
	}
	f.settings = f.BuildSettings()
	f.startTally(f.runtime.Now())
	if version != protocol.FormatVersion {
		descriptor := f.DraftDescriptor(t, roundID)
		descriptor.Version = version
		descriptor.MeasurementVersion = 0
		descriptor.RosterVersion = 0
		assert.RequireNoError(t, f.tally.GetLedger().Merge(&protocol.Evidence{Round: roundID, Descriptor: &f.SignRound(t, descriptor).Signed}))
	}
	f.enrollAllRelays()
	return f
}

func TestSetBelowTheQuorumIsPublishedWithEnoughConsents(t *testing.T) {
	for name, unresponsiveRelays := range map[string]uint8{"all included relays": 0xe0, "a quorum with excluded relays": 0x03} {
		t.Run(name, func(t *testing.T) {
			f := newLowThresholdFixtureOfFormat(t, 3)
			f.sendReports(0x1f)
			f.unresponsiveRelays = unresponsiveRelays
			f.requireTotal(0x1f)
		})
	}
}

func TestRoundIsPublishedWhileTheSurvivingRelaysMeetTheThresholds(t *testing.T) {
	f := newLowThresholdFixture(t)
	f.sendReports(0x7f)
	f.unresponsiveRelays = 0xc0
	f.requireTotal(0x7f)
}

// The unresponsive relays may have consented to the set of another run of the tally.
func TestRoundIsLostIfFewerRelaysThanTheQuorumSurviveTheirReports(t *testing.T) {
	f := newLowThresholdFixture(t)
	f.sendReports(0x3f)
	f.unresponsiveRelays = 0xe0
	f.advanceTo(f.round.Times.GetExpiryTime().Add(time.Second))
	evidence := f.tally.GetLedger()
	assert.ExpectText(t, evidence.BuildRoundInfo(evidence.Get(roundID)).Reason, "6 reported, 6 needed; consents: 1 missing")
	if len(f.proposals) > 0 {
		t.Error("the tally has signed a proposal without a quorum")
	}
}

// countSumsWithCollusion has relays 0 and 1 consent twice. Relays 2 to 4 consent to the set firstRelays. The tally then loses its
// disk, and relays 5 to 7 report and consent with the colluding ones.
func countSumsWithCollusion(t *testing.T, version int, firstRelays uint8) int {
	f := newLowThresholdFixtureOfFormat(t, version)
	reverted := f.store.Clone()
	f.sendReports(firstRelays)
	f.hideProposals()
	f.unresponsiveRelays = 0xe0
	f.closeRound()
	f.store, f.unresponsiveRelays, f.consents[0], f.consents[1] = reverted, 0x1c, protocol.Commitment{}, protocol.Commitment{}
	f.restartTally()
	f.sendReports(0xe3)
	f.closeRound()
	return f.countMaskedSums()
}

func TestRelaysThatConsentTwiceGetNoHonestRelayIntoTwoSums(t *testing.T) {
	for _, firstRelays := range []uint8{allRelays, 0x3f} {
		if count := countSumsWithCollusion(t, 3, firstRelays); count != 1 {
			t.Errorf("the keepers have %d masked sums after the first set %#b, expected that of the second", count, firstRelays)
		}
		if count := countSumsWithCollusion(t, protocol.FormatVersion, firstRelays); count > 0 {
			t.Errorf("the keepers have %d masked sums after the first set %#b, expected none without a quorum", count, firstRelays)
		}
	}
}

func TestRelaysThatConsentTwiceGetNoSumsOfDisjointSets(t *testing.T) {
	if count := countSumsWithCollusion(t, protocol.FormatVersion, 0x1f); count > 0 {
		t.Errorf("the keepers have %d masked sums of sets that share no honest relay, expected none", count)
	}
}

func TestStatusNamesAnEndedRoundThatTheRelayDoesNotHold(t *testing.T) {
	f := newEnrolledFixture(t)
	if rounds := nodetest.RequireAnswer[protocol.Status](t, f.sendFromRelay(0, new(protocol.StatusRequest))).Rounds; len(rounds) != 1 || rounds[0].Round != roundID {
		t.Errorf("the rounds of the status are %+v, expected only the ended one", rounds)
	}
}

func TestTallyAsksForTheConsentOfARelayThatDoesNotHoldTheRound(t *testing.T) {
	c := newReportingCluster(t, 1)
	c.sendReports(allRelays)
	c.unresponsiveRelays = allRelays
	listRoundStatuses := func() []protocol.RoundStatus {
		return c.sendToNode(0, 0, new(protocol.StatusRequest)).(*protocol.Status).Rounds
	}
	c.advanceTo(c.round.GetReportDeadline().Add(time.Second))
	expected := c.getRoundStatus(0, 0)
	expected.End = c.round.Times.End
	if actual := listRoundStatuses(); expected.Commitment == (protocol.Commitment{}) || !slices.Equal(actual, []protocol.RoundStatus{expected}) {
		t.Errorf("the rounds of the status are %+v, expected %+v with a commitment", actual, expected)
	}
	c.unresponsiveRelays = 0
	c.requireTotal(allRelays)
	if actual := listRoundStatuses(); len(actual) > 0 {
		t.Errorf("the rounds of the status are %+v after the result, expected none", actual)
	}
}

// The relays that can store a consent are exactly the required 6 of 8.
func TestReportsOfRelaysThatCannotConsentCostNoRound(t *testing.T) {
	f := newLowThresholdFixture(t)
	thresholds, err := f.round.GetThresholds(f.Roster)
	if err != nil || thresholds[0].MinIncludedCount != 6 {
		t.Fatalf("the thresholds are %+v with the error %v, expected 6 required relays", thresholds, err)
	}
	f.unresponsiveRelays = 0xc0
	f.sendReports(allRelays)
	f.requireTotal(allRelays)
}
