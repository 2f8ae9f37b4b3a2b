package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

func newReportedFixture(t *testing.T) *fixture {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.requireCounts(60)
	return f
}

// announceCommitment returns the consent that the relay shows after the tally has asked for one.
func (f *fixture) announceCommitment(commitment protocol.Commitment) protocol.Commitment {
	f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, Reported: f.tally.reports[roundID] != nil, Commitment: commitment}}
	f.tally.news.Token++
	for range 40 {
		f.advanceBy(timeStep)
	}
	// A restarted relay must not be shown the commitment again.
	f.tally.news.Rounds[0].Commitment = protocol.Commitment{}
	for _, held := range f.tally.latestPoll.Rounds {
		if held.Round == roundID {
			return held.Consent
		}
	}
	return protocol.Commitment{}
}

func TestRelayConsentsToOneCommitmentPerRound(t *testing.T) {
	for name, interrupt := range map[string]func(*machine){"same run": func(*machine) {}, "restart": (*machine).restartCleanly, "crash": (*machine).startRelay} {
		t.Run(name, func(t *testing.T) {
			f := newReportedFixture(t)
			expected := protocol.Commitment{1}
			for _, commitment := range []protocol.Commitment{{1}, {2}} {
				if actual := f.announceCommitment(commitment); actual != expected {
					t.Fatalf("the consent is %+v, expected %+v", actual, expected)
				}
				interrupt(f.machine)
			}
		})
	}
}

func TestRelayShowsOnlyAStoredConsent(t *testing.T) {
	f := newReportedFixture(t)
	f.isDiskFull, f.isDiskCopyOnWrite = true, true
	if consent := f.announceCommitment(protocol.Commitment{1}); consent != (protocol.Commitment{}) {
		t.Fatalf("the consent is %+v with a full disk", consent)
	}
	f.isDiskFull = false
	f.advanceTo(85)
	if consent := f.announceCommitment(protocol.Commitment{2}); consent != (protocol.Commitment{1}) {
		t.Errorf("the consent is %+v, expected the first commitment", consent)
	}
}

func TestRelayWithAFullDiskConsentsToOneCommitment(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.isDiskFull = true
	f.startDaemon()
	f.requireCounts(60)
	for _, commitment := range []protocol.Commitment{{1}, {2}} {
		if consent := f.announceCommitments(commitment, roundID)[roundID]; consent != (protocol.Commitment{1}) {
			t.Fatalf("the consent is %v after the offer %v, expected the first commitment", consent, commitment)
		}
		f.startRelay()
	}
}

func TestFullDiskHoldsTheLongestConsentHistory(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.stopRelay()
	f.advanceBy(24 * time.Hour)
	f.isDiskFull = true
	f.startRelay()
	f.advanceBy(time.Second) // The stored rounds expire.
	for index := range protocol.RoundID(protocol.MaxHeldRoundCount + 1) {
		if id := roundID + 60*index; f.announceCommitments(protocol.Commitment{1}, id)[id] != (protocol.Commitment{1}) {
			t.Fatalf("round %d has no consent", index)
		}
	}
}

// newExcludedFixture returns a relay that has crashed in the round, after the round's end.
func newExcludedFixture(t *testing.T) *fixture {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(30)
	f.startRelay()
	f.advanceTo(65)
	if f.tally.reports[roundID] != nil {
		t.Fatal("the relay has reported after a crash")
	}
	return f
}

func TestExcludedRelayConsentsToOneCommitment(t *testing.T) {
	for name, interrupt := range map[string]func(*machine){"same run": func(*machine) {}, "restart": (*machine).restartCleanly, "crash": (*machine).startRelay} {
		t.Run(name, func(t *testing.T) {
			f := newExcludedFixture(t)
			if consent := f.announceCommitment(protocol.Commitment{1}); consent != (protocol.Commitment{1}) {
				t.Fatalf("the consent is %v, expected the first commitment", consent)
			}
			interrupt(f.machine)
			if consent := f.announceCommitment(protocol.Commitment{2}); consent != (protocol.Commitment{1}) {
				t.Errorf("the consent is %v, expected the first commitment", consent)
			}
		})
	}
}

func TestRelayConsentsWhenItReturnsAfterItsReport(t *testing.T) {
	for name, interrupt := range map[string]func(*machine){"restart": (*machine).restartCleanly, "crash": (*machine).startRelay} {
		t.Run(name, func(t *testing.T) {
			f := newReportedFixture(t)
			f.advanceTo(f.rounds[0].Times.GetExpiryTime().Sub(roundID.Time()).Seconds() - 5)
			interrupt(f.machine)
			if consent := f.announceCommitment(protocol.Commitment{1}); consent != (protocol.Commitment{1}) {
				t.Errorf("the consent is %v, expected the commitment", consent)
			}
		})
	}
}

// The run's clock is before the round's end for its first second, so it takes the round from its schedule again.
func TestRelayThatTakesAnEndedRoundAgainGivesNoSecondConsent(t *testing.T) {
	f := newReportedFixture(t)
	f.announceCommitment(protocol.Commitment{1})
	f.tally.news.Rounds = nil
	f.tally.closeRound(roundID)
	f.advanceBy(time.Second)
	f.tally.closed = nil
	f.stepClock(-20 * time.Second)
	f.startRelay()
	f.advanceBy(time.Second)
	f.stepClock(20 * time.Second)
	if consent := f.announceCommitment(protocol.Commitment{2}); consent != (protocol.Commitment{1}) {
		t.Errorf("the consent is %v, expected the first commitment", consent)
	}
}

func TestRelayLeavesAnUnresponsiveNodeToConsent(t *testing.T) {
	f, shard := newClusterFixture(t, 3)
	f.requireCounts(60)
	shard[0].isUnresponsive = true
	f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, Reported: true, Commitment: protocol.Commitment{1}}}
	round := f.rounds[0]
	f.advanceTo(round.GetReportDeadline().Add(round.Measurement.Schedule.ReportGrace / 2).Sub(roundID.Time()).Seconds())
	if consent := f.tally.latestPoll.Rounds[0].Consent; consent != (protocol.Commitment{1}) {
		t.Errorf("the consent is %v half a grace period after the deadline, expected the commitment", consent)
	}
}

func TestRelayWhoseClockJumpsPastTheExpiryConsents(t *testing.T) {
	for name, interrupt := range map[string]func(*machine){"same run": func(*machine) {}, "restart": (*machine).restartCleanly, "crash": (*machine).startRelay} {
		t.Run(name, func(t *testing.T) {
			f := newReportedFixture(t)
			f.stepClock(24 * time.Hour)
			interrupt(f.machine)
			f.advanceBy(3 * time.Second)
			if consent := f.announceCommitment(protocol.Commitment{1}); consent != (protocol.Commitment{1}) {
				t.Errorf("the consent is %v, expected the commitment", consent)
			}
		})
	}
}

// Only a request resumes a suspended connection before its poll, or shows that the node has rebooted.
func TestRelayProbesTheOnlyNodeWhileARoundIsOverdue(t *testing.T) {
	f := newReportedFixture(t)
	round := f.rounds[0]
	countProbesUntil := func(instant time.Time) (count int) {
		node := f.tally.nodes[0]
		node.requests = nil
		f.advanceTo(instant.Sub(roundID.Time()).Seconds())
		for _, request := range node.requests {
			if status, isStatus := request.(*protocol.StatusRequest); isStatus && status.Token == 0 {
				count++
			}
		}
		return count
	}
	grace := round.Measurement.Schedule.ReportGrace
	countProbesUntil(round.GetReportDeadline().Add(-grace / 2))
	if count := countProbesUntil(round.GetReportDeadline().Add(grace / 10)); count != 0 {
		t.Errorf("the relay has sent %d probes around the deadline, expected none", count)
	}
	if count := countProbesUntil(round.GetReportDeadline().Add(grace)); count < 3 || count > 4 {
		t.Errorf("the relay has sent %d probes in a grace period after the deadline, expected 3 or 4", count)
	}
	f.tally.hasVote = true
	f.tally.news.Token++
	if count := countProbesUntil(round.Times.GetExpiryTime().Add(-time.Second)); count > 1 {
		t.Errorf("the relay has sent %d probes between a vote and the expiry, expected at most 1", count)
	}
}

func TestRelayReservesTheSpaceForItsConsentsAtEveryStart(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"first start": func(*fixture) {},
		"file without a reservation": func(f *fixture) {
			f.stopRelay()
			clear(f.capacities)
			assert.RequireNoError(f.t, f.store.Write("consents", codec.Encode(map[string]protocol.RoundID{"complete_from": roundID})))
			f.startRelay()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, oneSource)
			prepare(f)
			f.advanceBy(timeStep)
			f.isDiskFull = true
			f.announceRounds()
			f.startDaemon()
			f.requireCounts(60)
			if consent := f.announceCommitment(protocol.Commitment{1}); consent != (protocol.Commitment{1}) {
				t.Errorf("the consent is %v, expected the commitment", consent)
			}
		})
	}
}

func TestRelayWithAnUnstoredConsentReportsAfterAnAbortedRound(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.isDiskReadOnly = true
	f.startDaemon()
	f.requireCounts(60)
	f.announceCommitment(protocol.Commitment{1})
	f.tally.closeRound(roundID)
	f.requireCounts(60, 60, 60)
}
