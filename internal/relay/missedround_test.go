package relay_test

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// The relay has no descriptor of the first round, and reaches the tally 2 s after its end.
func TestRunThatHasMissedARoundFencesItsReport(t *testing.T) {
	for name, test := range map[string]struct {
		sourceCount      int
		run              func(*fixture)
		isNoticeExpected bool
	}{
		"with a daemon":    {oneSource, func(f *fixture) { f.startDaemon() }, true},
		"without sources":  {batchOnly, func(*fixture) {}, true},
		"without a daemon": {oneSource, func(*fixture) {}, false},
		"started after the end, with the frames of the round": {oneSource, func(f *fixture) {
			f.stopRelayBetween(-9, 61, func() { f.startDaemon() })
		}, true},
		"started after the end, with a daemon from its last second": {oneSource, func(f *fixture) {
			f.stopRelayBetween(-9, 61, func() { f.advanceTo(59); f.startDaemon() })
		}, true},
		"started after the end, when its predecessor may have reported": {oneSource, func(f *fixture) {
			f.startDaemon()
			f.advanceTo(61)
			f.startRelay()
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.sourceCount)
			f.isCutOff = true
			test.run(f)
			f.advanceTo(62)
			f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, End: startSecond + 60}}
			f.tally.announce(f.rounds[1].Signed)
			f.isCutOff = false
			f.advanceTo(69)
			noticeCount := countRequests[protocol.ConflictNotice](f.tally.nodes...)
			if f.tally.conflicts[roundID] != test.isNoticeExpected || noticeCount > 1 {
				t.Errorf("the tally has had %d notices, expected one: %t", noticeCount, test.isNoticeExpected)
			}
		})
	}
}

// A tally with an old disk can show a round as open that the relay has dropped after its result.
func TestRunSendsNoNoticeForARoundThatItHasReported(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.requireCounts(60)
	f.tally.closeRound(roundID)
	f.advanceTo(70)
	f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, End: startSecond + 60}}
	f.tally.announce(f.rounds[1].Signed)
	f.advanceTo(75)
	if f.tally.conflicts[roundID] {
		t.Error("the relay has disputed its own report")
	}
}

// No other run has enrolled. The tally lists each relay with a notice as a conflict.
func TestRelayThatIsOnlyCutOffForARound(t *testing.T) {
	f := newFixture(t, oneSource)
	f.isCutOff = true
	f.startDaemon()
	f.advanceTo(62)
	f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, End: startSecond + 60}}
	f.tally.announce(f.rounds[1].Signed)
	f.isCutOff = false
	f.advanceTo(69)
	var violation error
	if f.tally.conflicts[roundID] && len(f.tally.chains[roundID]) == 0 {
		violation = errors.New("the tally has a conflict without an enrollment")
	}
	knownissue.ExpectFailure(t, "cut-off-relay-is-named-conflict", violation, "a conflict without an enrollment")
}

// The copy's first run has received the round's frames, and its checkpoint does not say so.
func TestCopyThatRestartsAfterAMissedRound(t *testing.T) {
	f := newFixture(t, oneSource)
	f.isCutOff = true
	f.startDaemon()
	f.advanceTo(61)
	f.restartCleanly()
	f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, End: startSecond + 60}}
	f.tally.announce(f.rounds[1].Signed)
	f.isCutOff = false
	f.advanceTo(69)
	var violation error
	if !f.tally.conflicts[roundID] {
		violation = errors.New("the tally has no notice")
	}
	knownissue.ExpectFailure(t, "restarted-copy-sends-no-notice", violation, "no notice")
}
