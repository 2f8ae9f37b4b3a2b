package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestRelayWithCorruptConsentsGivesNoSecondConsent(t *testing.T) {
	for name, test := range map[string]struct {
		createFixture func(*testing.T) *fixture
		interrupt     func(*machine)
	}{
		"crash after a report":       {newReportedFixture, (*machine).startRelay},
		"restart after an exclusion": {newExcludedFixture, (*machine).restartCleanly},
	} {
		t.Run(name, func(t *testing.T) {
			f := test.createFixture(t)
			f.announceCommitment(protocol.Commitment{1})
			// The second start finds the file that the first has written.
			for _, f.corruptFile = range []string{"consents", ""} {
				test.interrupt(f.machine)
				if consent := f.announceCommitment(protocol.Commitment{2}); consent != (protocol.Commitment{}) {
					t.Fatalf("with corruptFile = %q the consent is %v, expected none", f.corruptFile, consent)
				}
			}
			later := protocol.HeldRound{Round: f.rounds[2].ID, Consent: protocol.Commitment{3}}
			f.advanceTo(182)
			f.tally.news.Rounds = []protocol.RoundStatus{{Round: later.Round, Commitment: later.Consent}}
			f.tally.news.Token = f.tally.news.Token + 1
			f.advanceTo(184)
			isLater := func(held protocol.HeldRound) bool { return held.Round == later.Round && held.Consent == later.Consent }
			if rounds := f.tally.latestPoll.Rounds; !slices.ContainsFunc(rounds, isLater) {
				t.Errorf("the held rounds are %+v, expected a consent in round %s", rounds, later.Round)
			}
		})
	}
}

// restartWithCorruptConsents stops the relay cleanly. Only the next run finds the file corrupt.
func (m *machine) restartWithCorruptConsents() {
	m.corruptFile = "consents"
	m.restartCleanly()
	m.corruptFile = ""
}

func TestRelayWithCorruptConsentsReportsNoRoundInWhichItCannotConsent(t *testing.T) {
	for name, test := range map[string]struct {
		second   float64
		expected []int64
	}{
		"before the start": {-5, []int64{60, 60}},
		"in the round":     {30, []int64{noReport, 60}},
		"after the report": {65, []int64{60, noReport, 60}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, oneSource)
			f.startDaemon()
			f.advanceTo(test.second)
			f.restartWithCorruptConsents()
			f.requireCounts(test.expected...)
		})
	}
}

func TestRelayWithCorruptConsentsWithholdsAnUnverifiedReport(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(59)
	f.isCutOff = true
	f.advanceTo(66)
	f.requireHealth("sealed, and waiting for the collectors' time", node.CollectorUnreachable)
	f.restartWithCorruptConsents()
	f.isCutOff = false
	f.advanceTo(80)
	f.requireCounts(noReport)
}

// The mock tally repeats the descriptor of the ended round, as one whose time is held back does.
func TestRelayWithCorruptConsentsAndAnEarlyClockGivesNoSecondConsent(t *testing.T) {
	for name, test := range map[string]struct {
		removedFiles               []string
		clockStep, tallyTimeOffset time.Duration
	}{
		"no schedule, both clocks before the end": {[]string{"schedule"}, -20 * time.Second, -20 * time.Second},
		"wall clock before the start":             {nil, -time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newExcludedFixture(t)
			f.announceCommitment(protocol.Commitment{1})
			f.relay = nil
			for _, name := range test.removedFiles {
				assert.RequireNoError(t, f.store.Remove(name))
			}
			f.stepClock(test.clockStep)
			f.corruptFile = "consents"
			f.tally.timeOffset = test.tallyTimeOffset
			f.startRelay()
			f.advanceBy(time.Second)
			if consent := f.announceCommitment(protocol.Commitment{2}); consent != (protocol.Commitment{}) {
				t.Errorf("the consent is %v, expected none", consent)
			}
		})
	}
}

func TestRelayThatFindsCorruptConsentsWithItsClockFarAheadConsentsInLaterRounds(t *testing.T) {
	f := newFixture(t, oneSource)
	f.stepClock(24 * time.Hour)
	f.restartWithCorruptConsents()
	f.announceRounds()
	f.stepClock(-24 * time.Hour)
	f.advanceTo(65)
	if consent := f.announceCommitment(protocol.Commitment{1}); consent != (protocol.Commitment{1}) {
		t.Errorf("the consent is %v, expected the commitment", consent)
	}
}

func TestRelayWithMissingConsentsBesideItsRoundGivesNoSecondConsent(t *testing.T) {
	for name, createFixture := range map[string]func(*testing.T) *fixture{"report": newReportedFixture, "checkpoint": newExcludedFixture} {
		t.Run(name, func(t *testing.T) {
			f := createFixture(t)
			f.announceCommitment(protocol.Commitment{1})
			if name == "checkpoint" {
				f.stopRelay()
			}
			assert.RequireNoError(t, f.store.Remove("consents"))
			f.startRelay()
			if consent := f.announceCommitment(protocol.Commitment{2}); consent != (protocol.Commitment{}) {
				t.Errorf("the consent is %v, expected none", consent)
			}
		})
	}
}
