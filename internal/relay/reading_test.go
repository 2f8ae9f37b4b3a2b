package relay_test

import (
	"testing"
	"time"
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
