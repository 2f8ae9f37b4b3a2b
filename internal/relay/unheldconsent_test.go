package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// announceCommitments returns the consents that the relay shows after the tally has offered commitment in each of the rounds.
func (f *fixture) announceCommitments(commitment protocol.Commitment, ids ...protocol.RoundID) map[protocol.RoundID]protocol.Commitment {
	f.tally.commitments = map[protocol.RoundID]protocol.Commitment{}
	f.tally.news.Token = f.tally.news.Token + 1
	for _, id := range ids {
		f.tally.commitments[id] = commitment
	}
	for range 40 {
		f.advanceBy(timeStep)
	}
	f.tally.commitments = nil
	consents := map[protocol.RoundID]protocol.Commitment{}
	for index, held := range f.tally.latestPoll.Rounds {
		if index >= protocol.MaxListedRoundCount || index > 0 && held.Round <= f.tally.latestPoll.Rounds[index-1].Round {
			f.t.Fatalf("the tally would refuse the rounds %+v", f.tally.latestPoll.Rounds)
		}
		if held.Consent != (protocol.Commitment{}) {
			consents[held.Round] = held.Consent
			if held.ConsentSignature != protocol.SignConsent(nodetest.GetRelayKey(0), held.Round, held.Consent) {
				f.t.Errorf("the consent of round %s lacks the relay's signature", held.Round)
			}
		}
	}
	return consents
}

func TestRelayConsentsOnceInARoundThatItDoesNotHold(t *testing.T) {
	for name, test := range map[string]struct {
		id            protocol.RoundID
		createFixture func(*testing.T) *fixture
	}{
		"crash after an exclusion": {roundID, newExcludedFixture},
		"corrupt report": {roundID, func(t *testing.T) *fixture {
			f := newReportedFixture(t)
			f.corruptFile = "sealed-reports"
			return f
		}},
		"unsaved report": {roundID, func(t *testing.T) *fixture {
			f := newDescribedFixture(t, oneSource)
			f.isDiskFull = true
			f.startDaemon()
			f.requireCounts(60)
			f.isDiskFull = false
			return f
		}},
		"downtime since before the descriptor": {roundID + 60, func(t *testing.T) *fixture {
			f := newFixture(t, oneSource)
			f.tally.announce(f.rounds[0].Signed)
			f.advanceTo(-5)
			f.stopRelay()
			f.advanceTo(125)
			f.tally.announce(f.rounds[2].Signed)
			return f
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := test.createFixture(t)
			for _, commitment := range []protocol.Commitment{{1}, {2}} {
				f.startRelay()
				if consent := f.announceCommitments(commitment, test.id)[test.id]; consent != (protocol.Commitment{1}) {
					t.Fatalf("the consent is %v after the offer %v, expected the first commitment", consent, commitment)
				}
			}
			f.tally.closeRound(test.id)
			f.advanceBy(time.Second)
			f.advanceBy(time.Second)
			if rounds := f.tally.latestPoll.Rounds; slices.ContainsFunc(rounds, func(held protocol.HeldRound) bool { return held.Round == test.id }) {
				t.Errorf("the request lists %+v after round %s has closed", rounds, test.id)
			}
		})
	}
}

func TestRelayThatHasLostItsConsentsGivesNoneInAnEndedRound(t *testing.T) {
	for name, loseConsents := range map[string]func(*fixture){
		"empty disk":       func(f *fixture) { f.store = nodetest.NewStore() },
		"missing consents": func(f *fixture) { assert.RequireNoError(f.t, f.store.Remove("consents")) },
		"corrupt consents": func(f *fixture) { f.corruptFile = "consents" },
		"corrupt consents without a schedule": func(f *fixture) {
			f.store = nodetest.NewStore()
			f.corruptFile = "consents"
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newExcludedFixture(t)
			f.announceCommitments(protocol.Commitment{1}, roundID)
			loseConsents(f)
			// The second start finds the file that the first has written.
			for range 2 {
				f.startRelay()
				f.corruptFile = ""
				for range 2 {
					if consents := f.announceCommitments(protocol.Commitment{2}, roundID); len(consents) > 0 {
						t.Fatalf("the consents are %v, expected none", consents)
					}
				}
			}
			f.advanceTo(182)
			f.startRelay()
			if consents := f.announceCommitments(protocol.Commitment{3}, roundID, roundID+120); len(consents) != 1 || consents[roundID+120] != (protocol.Commitment{3}) {
				t.Errorf("the consents are %v, expected one in the third round", consents)
			}
		})
	}
}

func TestSavedReportDoesNotReplaceMissingConsentsOfLaterRounds(t *testing.T) {
	f := newReportedFixture(t)
	f.startRelay()
	f.advanceTo(125)
	if consents := f.announceCommitments(protocol.Commitment{1}, roundID+60); len(consents) != 1 {
		t.Fatalf("the consents are %v, expected one", consents)
	}
	assert.RequireNoError(t, f.store.Remove("consents"))
	f.startRelay()
	if consents := f.announceCommitments(protocol.Commitment{2}, roundID+60); len(consents) > 0 {
		t.Errorf("the consents are %v, expected none", consents)
	}
}

func TestRelayGivesNoSecondConsentAfterTheFirstHasLeftItsRecord(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.stopRelay()
	f.advanceBy(24 * time.Hour)
	f.startRelay()
	f.advanceBy(time.Second) // The stored rounds expire.
	for index := range protocol.RoundID(protocol.MaxHeldRoundCount + 1) {
		if id := roundID + 60*index; f.announceCommitments(protocol.Commitment{1}, id)[id] != (protocol.Commitment{1}) {
			t.Fatalf("round %d has no consent", index)
		}
	}
	f.restartCleanly()
	if consents := f.announceCommitments(protocol.Commitment{2}, roundID); len(consents) > 0 {
		t.Errorf("the consents are %v, expected none", consents)
	}
}

func TestRelayGivesNoConsentInAFutureRoundWithoutADescriptor(t *testing.T) {
	f := newReportedFixture(t)
	if consents := f.announceCommitments(protocol.Commitment{1}, roundID+600); len(consents) > 0 {
		t.Errorf("the consents are %v, expected none", consents)
	}
}

func TestRelayProbesItsNodeWhileARoundThatItDoesNotHoldIsOverdue(t *testing.T) {
	f := newFixture(t, oneSource)
	f.advanceTo(61)
	// The round is open, and has no commitment yet.
	f.tally.commitments = map[protocol.RoundID]protocol.Commitment{roundID: {}}
	f.tally.announce(f.rounds[1].Signed)
	countProbesUntil := func(seconds float64) (count int) {
		node := f.tally.nodes[0]
		node.requests = nil
		f.advanceTo(seconds)
		for _, request := range node.requests {
			if status, isStatus := request.(*protocol.StatusRequest); isStatus && status.Token == 0 {
				count++
			}
		}
		return count
	}
	countProbesUntil(66)
	if onTimeCount, overdueCount := countProbesUntil(71), countProbesUntil(80); onTimeCount != 0 || overdueCount < 3 {
		t.Errorf("the relay has sent %d probes around the deadline and %d in the next grace period, expected 0 and at least 3", onTimeCount, overdueCount)
	}
	f.tally.commitments = nil
	countProbesUntil(85)
	if count := countProbesUntil(95); count != 0 {
		t.Errorf("the relay has sent %d probes after the round has closed, expected none", count)
	}
}

func TestRelayShowsOnlyAStoredConsentInARoundThatItDoesNotHold(t *testing.T) {
	f := newExcludedFixture(t)
	f.startRelay()
	f.isDiskFull, f.isDiskCopyOnWrite = true, true
	if consents := f.announceCommitments(protocol.Commitment{1}, roundID); len(consents) > 0 {
		t.Fatalf("the consents are %v with a full disk, expected none", consents)
	}
	if held := f.tally.latestPoll.Rounds[0]; held != (protocol.HeldRound{Round: roundID}) {
		t.Fatalf("the first listed round is %+v, expected round %s without a descriptor", held, roundID)
	}
	f.isDiskFull = false
	f.advanceTo(85)
	if consent := f.announceCommitments(protocol.Commitment{2}, roundID)[roundID]; consent != (protocol.Commitment{1}) {
		t.Errorf("the consent is %v, expected the first commitment", consent)
	}
}
