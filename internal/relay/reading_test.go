package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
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
