package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
)

// A reverted machine has the state of the snapshot, so pauseMachine stands for a revert whose clocks advance, and freezeMachine for
// one whose clocks are reverted too. The lost execution has had one event per second.

// runRevertScenarios is runScenarios with an allowance that exceeds every stall.
func runRevertScenarios(t *testing.T, scenarios map[string]scenario) {
	for name, test := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, oneSource).setAllowance(25 * time.Second)
			test.run(f, f.startDaemon())
			f.requireCounts(test.expected...)
		})
	}
}

// restartTally begins the node's uptime anew.
func (f *fixture) restartTally() {
	node := f.tally.nodes[0]
	node.restart()
	node.uptimeOffset -= time.Duration(node.readUptime(f.now)) * time.Millisecond
}

func TestRevertWithAdvancingClocksCostsTheRound(t *testing.T) {
	runRevertScenarios(t, map[string]scenario{
		"10 s":             {func(f *fixture, _ *daemon) { f.pauseMachine(20, 30) }, []int64{noReport, 60}},
		"6.25 s":           {func(f *fixture, _ *daemon) { f.pauseMachine(20, 26.25) }, []int64{noReport, 60}},
		"across the end":   {func(f *fixture, _ *daemon) { f.pauseMachine(53, 67) }, []int64{noReport, noReport}},
		"mostly before it": {func(f *fixture, _ *daemon) { f.pauseMachine(50, 60.2) }, []int64{noReport, 60}},
		"and a restart before the next heartbeat": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			d.isStalled = true
			f.pauseMachine(20, 30)
			f.restartCleanly()
			d.isStalled = false
		}, []int64{noReport, 60}},
		"between two runs of the daemon": {func(f *fixture, d *daemon) {
			f.advanceTo(19)
			d.stop()
			f.pauseMachine(20, 30)
			f.startDaemon()
		}, []int64{noReport, 60}},
		"beside a stopped relay": {func(f *fixture, _ *daemon) {
			f.stopRelayBetween(15, 35, func() { f.pauseMachine(20, 30) })
		}, []int64{noReport, 60}},
		"before the relay's start in a boot": {func(f *fixture, d *daemon) {
			f.advanceTo(19)
			f.powerOff(d)
			f.powerOn()
			f.startDaemon()
			f.pauseMachine(20, 30)
			f.startRelay()
		}, []int64{noReport, 60}},
	})
}

func TestRevertWithRevertedClocksCostsTheRound(t *testing.T) {
	runRevertScenarios(t, map[string]scenario{
		// The next reading follows the second round's start, so the revert can be in either round.
		"with a wall clock that stays behind": {func(f *fixture, _ *daemon) { f.freezeMachine(20, 30) }, []int64{noReport, noReport}},
		"with one that is set": {func(f *fixture, _ *daemon) {
			f.freezeMachine(20, 30)
			f.stepClock(10 * time.Second)
		}, []int64{noReport, 60}},
		"and a restart of the tally": {func(f *fixture, _ *daemon) {
			f.advanceTo(5)
			f.announceRounds()
			f.freezeMachine(20, 30)
			f.stepClock(10 * time.Second)
			f.restartTally()
		}, []int64{noReport, 60}},
		"beside a stopped relay": {func(f *fixture, _ *daemon) {
			f.stopRelayBetween(15, 35, func() { f.freezeMachine(20, 30); f.stepClock(10 * time.Second) })
		}, []int64{noReport, 60}},
		"and a restart while cut off": {func(f *fixture, _ *daemon) {
			f.isCutOff = true
			f.freezeMachine(20, 30)
			f.stepClock(10 * time.Second)
			f.restartCleanly()
			f.isCutOff = false
		}, []int64{noReport, 60}},
	})
}

func TestRevertCostsTheRoundOfARelayWithoutSources(t *testing.T) {
	for name, revert := range map[string]func(*fixture){
		"advancing clocks": func(f *fixture) { f.pauseMachine(20, 30) },
		"reverted clocks":  func(f *fixture) { f.freezeMachine(20, 30); f.stepClock(10 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, batchOnly).setAllowance(25 * time.Second)
			f.advanceTo(1)
			f.sendBatch(3).requireOutcome(stream.Committed)
			revert(f)
			f.requireCounts(noReport, 0)
		})
	}
}

func TestOutageThatCannotBeARevertKeepsTheRound(t *testing.T) {
	runRevertScenarios(t, map[string]scenario{
		"stall of the machine for 5 s":      {func(f *fixture, _ *daemon) { f.pauseMachine(20.95, 25.95) }, []int64{55}},
		"suspension of the machine for 5 s": {func(f *fixture, _ *daemon) { f.freezeMachine(20, 25); f.stepClock(5 * time.Second) }, []int64{55}},
		"stall of the daemon":               {func(f *fixture, d *daemon) { f.stallDaemon(d, 20, 40) }, []int64{40}},
		"pause of the relay":                {func(f *fixture, _ *daemon) { f.advanceTo(20); f.pauseRelay(func() { f.advanceTo(40) }) }, []int64{60}},
		"both in turn": {func(f *fixture, d *daemon) {
			f.advanceTo(10)
			d.disconnect()
			f.stallDaemon(d, 10, 20)
			f.advanceTo(21)
			f.pauseRelay(func() { f.advanceTo(40) })
			d.isDisconnected = false
		}, []int64{50}},
		"restart of both": {func(f *fixture, d *daemon) {
			f.advanceTo(19)
			d.stop()
			f.stopRelayBetween(20, 39)
			f.startDaemon()
		}, []int64{40}},
		"suspension while both are stopped": {func(f *fixture, d *daemon) {
			f.advanceTo(5)
			f.announceRounds()
			f.advanceTo(20)
			f.powerOff(d)
			f.freezeMachine(20, 30)
			f.stepClock(10 * time.Second)
			f.startRelay()
			f.startDaemon()
		}, []int64{50}},
		"reboot": {func(f *fixture, d *daemon) { f.reboot(d, 20, 40, 0) }, []int64{40}},
		"step of the collectors' time": {func(f *fixture, _ *daemon) {
			f.advanceTo(20)
			f.tally.timeOffset = 10 * time.Second
			f.stepClock(10 * time.Second)
		}, []int64{50}},
		"suspension of the tally": {func(f *fixture, _ *daemon) {
			f.advanceTo(20)
			f.tally.nodes[0].uptimeOffset = -10 * time.Second
		}, []int64{60}},
		"stale answer before a restart of the tally": {func(f *fixture, _ *daemon) {
			f.advanceTo(20)
			f.tally.timeOffset, f.tally.nodes[0].uptimeOffset = -10*time.Second, -10*time.Second
			f.announceRounds()
			f.tally.timeOffset = 0
			f.restartTally()
		}, []int64{60}},
		"reboot among times that may be stale, and a restart of the tally": {func(f *fixture, d *daemon) {
			f.advanceTo(10)
			f.tally.timeOffset = -8 * time.Second
			f.reboot(d, 10, 10, 0)
			f.advanceTo(12)
			f.tally.news.MayBeStale = true
			f.advanceTo(40)
			f.tally.timeOffset, f.tally.news.MayBeStale = 0, false
			f.restartTally()
		}, []int64{60}},
		"restart of the collectors with clocks that are ahead": {func(f *fixture, _ *daemon) {
			f.advanceTo(5)
			f.announceRounds()
			f.advanceTo(20)
			f.tally.timeOffset = 7 * time.Second
			f.restartTally()
		}, []int64{53}},
		"restart of the tally": {func(f *fixture, _ *daemon) { f.advanceTo(20); f.restartTally() }, []int64{60}},
	})
}

func TestAllowanceOfAWholeRoundToleratesAnyStall(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(60 * time.Second)
	f.startDaemon()
	f.pauseMachine(20, 30)
	f.requireCounts(50)
}

// The lost execution may have committed a batch. The daemon has run on, and its log is sent again.
func TestRevertOfOnlyTheRelayCostsTheRound(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(25 * time.Second)
	restoreCount := uint64(3)
	f.options.CountRestores = func() uint64 { return restoreCount }
	f.restartCleanly()
	f.startDaemon()
	f.advanceTo(80)
	f.pauseRelay(func() { f.advanceTo(82); restoreCount++ })
	f.requireCounts(60, noReport, 60)
}
