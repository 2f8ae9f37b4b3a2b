package relay_test

import "testing"

// The relay's second run ends before the daemon has reconnected, so the daemon can have run in both downtimes.
func TestDaemonThatCrashesAfterTwoQuickRestartsCostsItsRound(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"crash in the second downtime": {func(f *fixture, d *daemon) {
			f.useTimedDaemons()
			f.advanceTo(-3)
			f.stopRelay()
			d.disconnect()
			f.startRelay()
			f.advanceBy(2 * timeStep)
			f.stopRelay()
			f.advanceTo(1.6)
			d.kill()
			f.startRelay()
			f.startDaemon()
		}, []int64{noReport, 60}},
		"crash long before the downtime": {func(f *fixture, d *daemon) {
			f.useTimedDaemons()
			f.advanceTo(-8)
			d.kill()
			f.advanceTo(-2)
			f.stopRelay()
			f.advanceTo(1.6)
			f.startRelay()
			f.startDaemon()
		}, []int64{58, 60}},
	})
}
