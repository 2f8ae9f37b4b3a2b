package relay_test

import (
	"slices"
	"testing"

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
			f.offerCommitment(protocol.Commitment{1})
			// The second start finds the file that the first has written.
			for _, f.corruptFile = range []string{"consents", ""} {
				test.interrupt(f.machine)
				if consent := f.offerCommitment(protocol.Commitment{2}); consent != (protocol.Commitment{}) {
					t.Fatalf("with corruptFile = %q the consent is %v, expected none", f.corruptFile, consent)
				}
			}
			later := protocol.HeldRound{Round: f.rounds[2].ID, Consent: protocol.Commitment{3}}
			f.advanceTo(182)
			f.tally.news.Rounds, f.tally.news.Token = []protocol.RoundStatus{{Round: later.Round, Commitment: later.Consent}}, f.tally.news.Token+1
			f.advanceTo(184)
			isLater := func(held protocol.HeldRound) bool { return held.Round == later.Round && held.Consent == later.Consent }
			if rounds := f.tally.latestPoll.Rounds; !slices.ContainsFunc(rounds, isLater) {
				t.Errorf("the held rounds are %+v, expected a consent in round %s", rounds, later.Round)
			}
		})
	}
}
