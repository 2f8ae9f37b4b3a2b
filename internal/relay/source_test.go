package relay_test

import (
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
)

// formatRun returns the lines of a source that runs from tick first to tick last, in which it has streamCount events.
func formatRun(source string, first, last int64, streamCount int) string {
	return formatNewSource(source, first) + formatTicks(first, last-1, 0) + formatTicks(last, last, streamCount) + goodbye
}

func (f *fixture) closeRound(roundIndex int) {
	f.sendStatus(&protocol.Status{Rounds: []protocol.RoundStatus{{Round: f.rounds[roundIndex].ID, Closed: true}}})
}

func TestRoundAfterDaemonNeedsSource(t *testing.T) {
	daemonRun := formatRun("a", -590, 10, 1)
	for name, test := range map[string]struct {
		connections []string
		expected    [2]int64
	}{
		"daemon":                      {[]string{daemonRun}, [2]int64{1, noReport}},
		"daemon without events":       {[]string{formatRun("a", -590, 10, 0)}, [2]int64{0, noReport}},
		"one tick short of a daemon":  {[]string{formatRun("a", -589, 10, 1)}, [2]int64{1, 0}},
		"daemon ends in last tick":    {[]string{formatRun("a", -590, 59, 1)}, [2]int64{1, noReport}},
		"daemon ends in first tick":   {[]string{formatRun("a", -590, 60, 0)}, [2]int64{0, 0}},
		"short run in the same round": {[]string{daemonRun, formatRun("b", 20, 30, 2)}, [2]int64{3, noReport}},
		"idle run in the next round":  {[]string{daemonRun, formatRun("b", 60, 61, 0)}, [2]int64{1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isRestarted := range []bool{false, true} {
				f := newDescribedFixture(t, 0)
				f.advanceTo(59)
				for _, text := range test.connections {
					f.connectSource(text).Close()
				}
				if isRestarted {
					f.advanceTo(70)
					f.closeRound(0)
					assert.RequireNoError(t, f.relay.Shutdown())
					f.restartRelay()
				}
				f.requireCounts(test.expected)
			}
		})
	}
}

func TestRelayReportsAgainFromRoundOfDaemonsSuccessor(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.advanceTo(10)
	f.connectSource(formatRun("a", -590, 10, 1)).Close()
	f.advanceTo(70)
	f.closeRound(0)
	assert.ExpectText(t, f.relay.GetHealth().Headline, "will not count while no source is connected")
	var laterRounds [2]*protocol.Round
	for index := range laterRounds {
		laterRounds[index] = f.SignRound(t, f.DraftDescriptor(t, roundID+protocol.RoundID(120+60*index)))
		f.offerDescriptor(laterRounds[index].Signed)
	}
	f.advanceTo(122)
	f.connectSource(formatRun("b", 121, 122, 2)).Close()
	f.advanceTo(245)
	f.requireCounts([2]int64{1, noReport})
	f.rounds = laterRounds
	f.requireCounts([2]int64{2, 0})
}

func TestShortSourceInRoundAfterDaemonCoversLaterRounds(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.connectSource(formatRun("a", -610, -10, 0)).Close()
	f.advanceTo(10)
	f.connectSource(formatRun("b", 9, 10, 1)).Close()
	assert.RequireNoError(t, f.relay.Shutdown())
	f.restartRelay()
	f.advanceTo(70)
	f.closeRound(0)
	f.requireCounts([2]int64{1, 0})
}

func TestDaemonIsRememberedWhileRelayHoldsNoRound(t *testing.T) {
	f := newFixture(t)
	f.offerDescriptor(f.rounds[0].Signed)
	f.advanceTo(10)
	f.connectSource(formatRun("a", -590, 10, 1)).Close()
	f.advanceTo(70)
	f.closeRound(0)
	f.rounds[1] = f.SignRound(t, f.DraftDescriptor(t, roundID+120))
	if !f.offerDescriptor(f.rounds[1].Signed) {
		t.Fatal("the relay has not adopted the descriptor")
	}
	f.advanceTo(185)
	f.requireCounts([2]int64{1, noReport})
}

func TestConnectedDaemonCoversRoundBeforeItsFirstTick(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.connectSource(formatNewSource("a", -700) + formatTicks(-700, -11, 0))
	assert.ExpectText(t, f.relay.GetHealth().Headline, "this relay will count in round")
}

func TestEndedDaemonsDoNotFillSourceLimit(t *testing.T) {
	f := newFixture(t)
	for index := range 16384 {
		f.connectSource(formatRun(strconv.Itoa(index), -700, -20, 0)).Close()
	}
	f.advanceTo(-5)
	requireOutput(t, f.connectSource(formatNewSource("a", -5)), "welcome", false)
}

func TestDaemonIsForgottenIfSuccessorsRoundClosesFirst(t *testing.T) {
	for name, test := range map[string]struct {
		connectionTick, firstTick, lastTick int64
		isRestarted                         bool
	}{
		"successor inside the round":                                {70, 69, 70, false},
		"successor spans the round's start, and the relay restarts": {59, 58, 60, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, 0)
			f.advanceTo(10)
			f.connectSource(formatRun("a", -590, 10, 1)).Close()
			f.advanceTo(test.connectionTick)
			f.connectSource(formatRun("b", test.firstTick, test.lastTick, 2)).Close()
			if test.isRestarted {
				assert.RequireNoError(t, f.relay.Shutdown())
				f.restartRelay()
			}
			thirdRound := f.SignRound(t, f.DraftDescriptor(t, roundID+120))
			f.offerDescriptor(thirdRound.Signed)
			f.requireCounts([2]int64{1, 2})
			f.closeRound(1)
			f.closeRound(0)
			f.advanceTo(185)
			f.rounds[1] = thirdRound
			f.requireCounts([2]int64{1, 0})
		})
	}
}
