package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
)

func TestStaleTimeOfTheTallyCostsNoRound(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"at the seal": {func(f *fixture, _ *daemon) {
			f.advanceTo(59)
			f.tally.timeOffset = -35 * time.Second
			f.advanceTo(62)
			f.tally.timeOffset = 0
		}, []int64{60, 60}},
		"after an answer that the pause has delayed": {func(f *fixture, _ *daemon) {
			f.advanceTo(59.7)
			f.tally.nodes[0].isSilent = true
			f.advanceTo(63.7)
			f.tally.nodes[0].isSilent, f.tally.timeOffset = false, -4*time.Second
			f.advanceTo(65)
			f.tally.timeOffset = 0
		}, []int64{60, 60}},
		"in a status": {func(f *fixture, _ *daemon) {
			f.advanceTo(30)
			f.tally.timeOffset = -35 * time.Second
			f.tally.nodes[0].restart()
			f.advanceTo(32)
			f.tally.timeOffset = 0
		}, []int64{60, 60}},
		"lead that later readings confirm": {func(f *fixture, _ *daemon) {
			f.advanceTo(30)
			f.tally.timeOffset = -35 * time.Second
		}, []int64{noReport, noReport}},
	})
}

func TestClockReasonLeavesOpenWhoseClockIsWrong(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.startDaemon()
	f.advanceTo(10)
	f.tally.timeOffset = 6 * time.Second
	f.tally.nodes[0].restart()
	f.advanceTo(15)
	f.requireHealth("tell the collectors' operators", node.ClockSkew)
	f.requireHealth("differed from the collectors' time", node.ClockSkew)
}

// The first reading for the seal leaves the offset open by 3 s, after quick ones in the same run.
func TestSlowReadingAfterQuickOnesIsRepeated(t *testing.T) {
	for gain, expected := range map[time.Duration]int64{0: 60, 3 * time.Second: noReport} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		f.startDaemon()
		f.advanceTo(-9)
		f.clockOffset += gain
		f.advanceTo(56)
		f.tally.nodes[0].latency = 4 * time.Second
		f.advanceTo(63.95 - gain.Seconds())
		f.tally.nodes[0].latency = 0
		f.requireCounts(expected)
		// A lead that nothing explains is read again for a poll interval.
		if count := countRequests[protocol.TimeRequest](f.tally.nodes...); count < 2 || gain == 0 && count != 2 {
			t.Errorf("with a gain of %s the relay read the time %d times, expected 2, or more after a gain", gain, count)
		}
	}
}
