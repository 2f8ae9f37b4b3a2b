package relay_test

import "testing"

// The first daemon crashes in second -8, and the next one runs from then on.
func TestFramesBesideAnOrphanedDaemonDoNotCount(t *testing.T) {
	runWithOrphanUntil := func(endSecond float64, hasOrphan bool) func(*fixture, *daemon) {
		return func(f *fixture, first *daemon) {
			f.advanceTo(-8)
			first.kill()
			f.startDaemon()
			f.advanceTo(-5)
			f.stopRelay()
			f.advanceTo(endSecond)
			uptimes := map[string]int64{"another boot": 1 << 50}
			if hasOrphan {
				uptimes[f.getBootID()] = f.uptime.Milliseconds()
			}
			f.options.CheckOrphanedDaemons = func(string) map[string]int64 {
				f.requireUnlockedRelay()
				return uptimes
			}
			f.advanceTo(61)
			f.startRelay()
		}
	}
	runScenarios(t, map[string]scenario{
		"none":                   {runWithOrphanUntil(60.5, false), []int64{60}},
		"until before the round": {runWithOrphanUntil(-3, true), []int64{60}},
		"until within the round": {runWithOrphanUntil(0.5, true), []int64{noReport}},
		"until after the round":  {runWithOrphanUntil(60.5, true), []int64{noReport}},
	})
}
