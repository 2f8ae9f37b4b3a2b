package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
)

func newReportedFixture(t *testing.T) *fixture {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	f.requireCounts(60)
	return f
}

// offerCommitment returns the consent that the relay shows after the tally has asked for one.
func (f *fixture) offerCommitment(commitment protocol.Commitment) protocol.Consent {
	f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, Reported: f.tally.reports[roundID] != nil, Commitment: commitment}}
	f.tally.news.Token++
	for range 40 {
		f.advanceBy(timeStep)
	}
	return f.tally.latestPoll.Rounds[0].Consent
}

func TestRelayConsentsToOneCommitmentPerRound(t *testing.T) {
	for name, interrupt := range map[string]func(*machine){"same run": func(*machine) {}, "restart": (*machine).restartCleanly, "crash": (*machine).startRelay} {
		t.Run(name, func(t *testing.T) {
			f := newReportedFixture(t)
			expected := protocol.Consent{Commitment: protocol.Commitment{1}, IsTimely: true}
			for _, commitment := range []protocol.Commitment{{1}, {2}} {
				if actual := f.offerCommitment(commitment); actual != expected {
					t.Fatalf("the consent is %+v, expected %+v", actual, expected)
				}
				interrupt(f.machine)
			}
		})
	}
}

func TestRelayShowsOnlyAStoredConsent(t *testing.T) {
	f := newReportedFixture(t)
	f.isDiskFull = true
	if consent := f.offerCommitment(protocol.Commitment{1}); consent != (protocol.Consent{}) {
		t.Fatalf("the consent is %+v with a full disk", consent)
	}
	f.isDiskFull = false
	f.advanceTo(85)
	if consent := f.offerCommitment(protocol.Commitment{2}); consent.Commitment != (protocol.Commitment{1}) {
		t.Errorf("the consent is %+v, expected the first commitment", consent)
	}
}

func TestRelayWithoutAReportGivesNoConsent(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	f.advanceTo(30)
	f.offerCommitment(protocol.Commitment{1})
	f.tally.news.Rounds = nil
	f.requireCounts(60)
	if consent := f.offerCommitment(protocol.Commitment{2}); consent.Commitment != (protocol.Commitment{2}) {
		t.Errorf("the consent is %+v, expected the commitment that followed the report", consent)
	}
}

func TestLateConsentIsTimelyOnlyForTheSoleRecipientOfTheReport(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(*fixture)
		isTimely  bool
	}{
		"same runs":     {func(*fixture) {}, true},
		"tally restart": {func(f *fixture) { f.tally.nodes[0].restart() }, false},
		"relay restart": {func(f *fixture) { f.tally.nodes[0].restart(); clear(f.tally.reports); f.restartCleanly() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReportedFixture(t)
			test.interrupt(f)
			f.advanceTo(f.rounds[0].GetConsentCutoff().Sub(roundID.Time()).Seconds())
			expected := protocol.Consent{Commitment: protocol.Commitment{1}, IsTimely: test.isTimely}
			if actual := f.offerCommitment(expected.Commitment); actual != expected {
				t.Errorf("the consent is %+v, expected %+v", actual, expected)
			}
		})
	}
}
