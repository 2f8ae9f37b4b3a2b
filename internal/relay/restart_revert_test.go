package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// suspendMachine stops the uptime between two seconds, and then sets the wall clock.
func (f *fixture) suspendMachine(from, until float64) {
	f.freezeMachine(from, until)
	f.stepClock(time.Duration((until - from) * float64(time.Second)))
}

// stopRelayAfterReading stops the relay as a signal does.
func (f *fixture) stopRelayAfterReading(second float64) {
	f.advanceTo(second)
	f.powerOff(nil)
}

// The lost execution has had 10 events.
func TestRevertAroundARestartCostsTheRound(t *testing.T) {
	runRevertScenarios(t, map[string]scenario{
		"before a reboot without the tally": {func(f *fixture, d *daemon) {
			f.advanceTo(15)
			f.isCutOff = true
			f.freezeMachine(20, 30)
			f.reboot(d, 35, 35, 10*time.Second)
			f.isCutOff = false
		}, []int64{noReport, 60}},
		"in a boot without the tally": {func(f *fixture, d *daemon) {
			f.advanceTo(15)
			f.powerOff(d)
			f.isCutOff = true
			f.powerOn()
			f.startRelay()
			d = f.startDaemon()
			f.freezeMachine(20, 30)
			f.reboot(d, 35, 35, 10*time.Second)
			f.isCutOff = false
		}, []int64{noReport, 60}},
		"before a stop without the tally": {func(f *fixture, d *daemon) {
			f.advanceTo(15)
			f.isCutOff = true
			f.suspendMachine(20, 30)
			f.advanceTo(35)
			f.powerOff(d)
			f.isCutOff = false
			f.startRelay()
			f.startDaemon()
		}, []int64{noReport, 60}},
		"before a restart of the tally, with a wall clock that is set later": {func(f *fixture, _ *daemon) {
			f.advanceTo(5)
			f.announceRounds()
			f.freezeMachine(20, 30)
			f.restartTally()
			f.stepClockAt(35, 10*time.Second)
		}, []int64{noReport, 60}},
		"beside a relay that has stopped after its daemon": {func(f *fixture, d *daemon) {
			f.advanceTo(15)
			f.powerOff(d)
			f.startDaemon()
			f.suspendMachine(20, 30)
			f.startRelay()
		}, []int64{noReport, 60}},
		"in a short stop of the relay": {func(f *fixture, _ *daemon) {
			f.stopRelayAfterReading(20)
			f.suspendMachine(20.5, 30.5)
			f.startRelay()
		}, []int64{noReport, 60}},
		"with heartbeats that follow the reading": {func(f *fixture, d *daemon) {
			f.stopRelayAfterReading(20)
			d.disconnect()
			f.suspendMachine(20.5, 30.5)
			f.startRelay()
			f.advanceTo(35)
			d.isDisconnected = false
		}, []int64{noReport, 60}},
		"with heartbeats that follow another restart and the round's end": {func(f *fixture, d *daemon) {
			f.stopRelayAfterReading(20)
			d.disconnect()
			f.suspendMachine(20.5, 30.5)
			f.startRelay()
			f.stopRelayAfterReading(40)
			f.startRelay()
			f.advanceTo(62)
			d.isDisconnected = false
		}, []int64{noReport, 60}},
		"with a restart of the tally, and a wall clock that is set later": {func(f *fixture, d *daemon) {
			f.stopRelayAfterReading(20)
			d.disconnect()
			f.freezeMachine(20.5, 30.5)
			f.restartTally()
			f.startRelay()
			f.advanceTo(32)
			d.isDisconnected = false
			f.stepClockAt(35, 10*time.Second)
		}, []int64{noReport, 60}},
		"in the first run after a crash of the daemon": {func(f *fixture, d *daemon) {
			f.advanceTo(55)
			d.kill()
			f.stopRelayAfterReading(56)
			f.advanceTo(57)
			d = f.startDaemon((*daemon).disconnect)
			f.suspendMachine(65, 75)
			f.startRelay()
			f.advanceTo(76)
			d.isDisconnected = false
		}, []int64{noReport, noReport, 60}},
	})
}

func TestRevertBeforeAStopWithoutTheTallyCostsTheRoundOfARelayWithoutSources(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		f := newFixture(t, batchOnly).setAllowance(25 * time.Second)
		f.advanceTo(1)
		f.sendBatch(3).requireOutcome(stream.Committed)
		f.isCutOff = true
		f.suspendMachine(20, 30)
		f.stopRelayAfterReading(35)
		if isRebooted {
			f.powerOn()
		}
		f.isCutOff = false
		f.startRelay()
		f.requireCounts(noReport, 0)
	}
}

func TestRestartThatCannotHideARevertKeepsTheRound(t *testing.T) {
	runRevertScenarios(t, map[string]scenario{
		"suspension before the follower has sent the last heartbeat": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			d.disconnect()
			d.stop()
			f.stopRelayAfterReading(20)
			f.suspendMachine(20, 30)
			f.startRelay()
			f.advanceTo(31)
			d.isDisconnected = false
			f.startDaemon()
		}, []int64{49, 60}},
		"suspension, and a daemon that starts just before the relay": {func(f *fixture, d *daemon) {
			f.advanceTo(15)
			f.powerOff(d)
			f.suspendMachine(20, 30)
			f.startDaemon()
			f.advanceTo(31)
			f.startRelay()
		}, []int64{45, 60}},
		"suspension, and a restart of the tally before the wall clock is set": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			f.powerOff(d)
			f.freezeMachine(20, 30)
			f.restartTally()
			f.startRelay()
			f.stepClockAt(31, 10*time.Second)
			f.startDaemon()
		}, []int64{49, 60}},
		"restart of the collectors with clocks that are ahead": {func(f *fixture, d *daemon) {
			f.stopRelayAfterReading(20)
			d.disconnect()
			f.advanceTo(25)
			f.tally.timeOffset = 7 * time.Second
			f.restartTally()
			f.startRelay()
			f.advanceTo(26)
			d.isDisconnected = false
		}, []int64{53}},
		"short reboot without the tally": {func(f *fixture, d *daemon) {
			f.isCutOff = true
			f.reboot(d, 20, 25, 0)
			f.isCutOff = false
		}, []int64{55, 60}},
		"long restart without the tally": {func(f *fixture, d *daemon) {
			f.advanceTo(20)
			f.isCutOff = true
			f.powerOff(d)
			f.advanceTo(40)
			f.startRelay()
			f.startDaemon()
			f.isCutOff = false
		}, []int64{40, 60}},
	})
}

func TestStopAsksASecondNodeForItsLastReading(t *testing.T) {
	f, shard := newClusterFixtureWithGap(t, 3, 25*time.Second)
	f.advanceTo(20)
	// The relay has no Step in which it could leave that node.
	shard[0].isUnresponsive = true
	f.daemons[0].stop()
	f.daemons[0].kill()
	stopping, isPrepared := f.relay, false
	stopping.PrepareShutdown(func() { isPrepared = true })
	f.pauseRelay(func() {
		for f.advanceBy(timeStep); !isPrepared; f.advanceBy(timeStep) {
			stopping.ObserveClock()
			f.runtime.completeCalls(false)
		}
	})
	f.stopRelay()
	f.advanceTo(40)
	shard[0].isUnresponsive = false
	f.powerOn()
	f.startRelay()
	f.startDaemon()
	f.requireCounts(40)
}

// A connection through a proxy needs several round trips.
func TestStopAwaitsASlowLastReading(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(25 * time.Second)
	d := f.startDaemon()
	f.advanceTo(20)
	d.stop()
	d.kill()
	f.tally.nodes[0].latency = 3 * time.Second
	isPrepared := false
	for f.relay.PrepareShutdown(func() { isPrepared = true }); !isPrepared; {
		f.advanceBy(timeStep)
	}
	f.stopRelay()
	f.tally.nodes[0].latency = 0
	f.advanceTo(35)
	f.powerOn()
	f.startRelay()
	f.startDaemon()
	f.requireCounts(45)
}

// The relay has no Step from the signal until its disk answers.
func TestSlowStopKeepsTheRoundOfARelayWithoutSources(t *testing.T) {
	f := newFixture(t, batchOnly).setAllowance(25 * time.Second)
	f.advanceTo(1)
	f.sendBatch(3).requireOutcome(stream.Committed)
	stopping := f.relay
	f.pauseRelay(func() {
		for second := range 10 {
			f.advanceTo(float64(2 + second))
			stopping.ObserveClock()
		}
	})
	f.restartCleanly()
	f.requireCounts(3)
}

// The lost execution has had 10 events.
func TestRevertBeforeARestartOfTheTallyWithAClockThatStaysBehind(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(25 * time.Second)
	f.startDaemon()
	f.advanceTo(5)
	f.announceRounds()
	f.freezeMachine(20, 30)
	f.restartTally()
	f.advanceTo(69)
	var violation error
	if report := f.readReport(0); report.IsAllocated() && report.GetCounters()[0] != 60 {
		violation = fmt.Errorf("the report has %d of 60 events", report.GetCounters()[0])
	}
	knownissue.ExpectFailure(t, "revert-before-a-tally-restart", violation, "has 50 of 60 events")
}
