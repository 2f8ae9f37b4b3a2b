package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
)

// newLongRoundFixture returns a relay with a daemon and one round of 600 s, whose max_source_gap is 120 s.
func newLongRoundFixture(t *testing.T) *fixture {
	f := newFixture(t, oneSource)
	schedule := f.Measurement.Schedule
	f.Measurement.Schedule = measurement.NewSchedule(600*time.Second, schedule.ReportGrace, schedule.PublishTimeout)
	f.Measurement.Schedule.MaxSourceGap = 120 * time.Second
	f.rounds[0] = f.SignRound(t, f.DraftDescriptor(t, roundID))
	f.tally.announce(f.rounds[0].Signed)
	f.startDaemon()
	return f
}

// revertMemory gives the relay the state of second from, with clocks that show second until. Its daemon's log is sent again. A second
// fixture runs the lost execution, of which only the tally's state remains.
func (f *fixture) revertMemory(t *testing.T, from, until float64) {
	lost := newLongRoundFixture(t)
	lost.advanceTo(until)
	f.advanceTo(from)
	f.pauseRelay(func() { f.advanceTo(until) })
	f.tally.nodes[0].sequences = lost.tally.nodes[0].sequences
}

// pauseMachine stops the relay and its daemons, and none of their clocks.
func (f *fixture) pauseMachine(from, until float64) {
	f.advanceTo(from)
	isCutOff := f.isCutOff
	f.isCutOff = true
	f.advanceBy(time.Duration((until - from) * float64(time.Second)))
	f.isCutOff = isCutOff
}

func TestTallyWitnessesARevertBeyondTheAllowance(t *testing.T) {
	for name, test := range map[string]struct {
		run      func(*testing.T, *fixture)
		expected int64
	}{
		"revert to the start":   {func(t *testing.T, f *fixture) { f.revertMemory(t, 1, 121) }, conflict},
		"revert in the middle":  {func(t *testing.T, f *fixture) { f.revertMemory(t, 200, 320) }, conflict},
		"revert across the end": {func(t *testing.T, f *fixture) { f.revertMemory(t, 480, 601) }, conflict},
		"revert, a long partition and a restart": {func(t *testing.T, f *fixture) {
			f.revertMemory(t, 100, 220)
			f.isCutOff = true
			f.advanceTo(500)
			f.restartCleanly()
			f.isCutOff = false
		}, conflict},
		"pause": {func(_ *testing.T, f *fixture) { f.advanceTo(200); f.pauseRelay(func() { f.advanceTo(320) }) }, 600},
		"restarts of the relay and of the tally": {func(_ *testing.T, f *fixture) {
			f.advanceTo(200)
			f.restartCleanly()
			f.advanceTo(300)
			f.tally.nodes[0].restart()
		}, 600},
		"crash with an unverified report": {func(_ *testing.T, f *fixture) {
			f.advanceTo(599)
			f.isCutOff = true
			f.advanceTo(605)
			f.requireStoredReport()
			f.startRelay()
			f.isCutOff = false
		}, 600},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newLongRoundFixture(t)
			test.run(t, f)
			f.advanceTo(609)
			f.requireCounts(test.expected)
		})
	}
}

func TestSequenceRequestsDoNotDependOnEvents(t *testing.T) {
	var requestSeconds [2][600]int
	for index, eventCount := range []int{0, 50} {
		f := newLongRoundFixture(t)
		for second := range 600 {
			f.advanceTo(float64(second) + 0.9)
			f.daemons[0].eventCount = eventCount
			requestSeconds[index][second] = countRequests[protocol.SequenceRequest](f.tally.nodes...)
		}
	}
	if count := requestSeconds[0][599]; requestSeconds[0] != requestSeconds[1] || count < 18 || count > 19 {
		t.Errorf("an idle relay's requests by second are %v and a busy one's %v, expected the same 18 or 19", requestSeconds[0], requestSeconds[1])
	}
}

// In batch mode, the time at which the relay abandons a round is one at which it had a source.
func TestSequenceRequestsGoOnAfterTheRoundIsGivenUp(t *testing.T) {
	var requestCounts [2]int
	for index, isAbandoned := range []bool{false, true} {
		f := newLongRoundFixture(t)
		if f.advanceTo(100); isAbandoned {
			f.startDaemon(omitRunFile)
		}
		f.advanceTo(609)
		f.requireCounts([]int64{600, noReport}[index])
		requestCounts[index] = countRequests[protocol.SequenceRequest](f.tally.nodes...)
	}
	if requestCounts[0] != requestCounts[1] {
		t.Errorf("the relay has sent %d requests, and %d after giving up", requestCounts[0], requestCounts[1])
	}
}
