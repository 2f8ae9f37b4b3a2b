package relay_test

import (
	"testing"
	"time"
)

func TestStreamWaitsBrieflyForItsDescriptor(t *testing.T) {
	for name, test := range map[string]struct {
		// announce gets the second at which the late round starts.
		announce func(f *fixture, start float64)
		expected int64
	}{
		"slightly late": {func(f *fixture, start float64) { f.advanceTo(start + 1.5); f.announceRounds() }, 60},
		"too late": {func(f *fixture, start float64) {
			f.advanceTo(start + 2.5)
			f.announceRounds()
			f.requireCause(start+5, "descriptor arrived after its start")
		}, noReport},
		"in a pause of a relay with a slow link": {func(f *fixture, start float64) {
			f.advanceTo(start - 4)
			f.pauseRelay(func() { f.announceRounds(); f.advanceTo(start + 8) })
			f.tally.nodes[0].isUnresponsive = true
			f.advanceTo(start + 12)
			f.tally.nodes[0].isUnresponsive = false
		}, 60},
		"in a stop of the relay": {func(f *fixture, start float64) {
			f.tally.nodes[0].latency = 300 * time.Millisecond
			f.stopRelayBetween(start-4, start+8, f.announceRounds)
		}, 60},
	} {
		t.Run(name+", first round", func(t *testing.T) {
			f := newFixture(t, oneSource)
			f.startDaemon()
			test.announce(f, 0)
			f.requireCounts(test.expected, 60)
		})
		t.Run(name+", second round", func(t *testing.T) {
			f := newFixture(t, oneSource)
			f.announceDescriptor(f.rounds[0].Signed)
			f.startDaemon()
			test.announce(f, 60)
			f.requireCounts(60, test.expected, 60)
		})
	}
}

func TestSourceHoldsItsEventsOnlyBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		prepare    func(*fixture)
		maxSeconds float64
	}{
		"keepers that confirm no enrollment": {func(f *fixture) { f.tally.areKeepersDown = true; f.announceRounds() }, 1},
		"no descriptor":                      {func(*fixture) {}, 2},
		"no tally":                           {func(f *fixture) { f.isCutOff = true }, 2},
	} {
		f := newFixture(t, oneSource)
		test.prepare(f)
		d := f.startDaemon()
		f.advanceTo(29.5)
		writtenSize := len(d.log)
		if f.advanceTo(29 + test.maxSeconds); d.receivedSize < writtenSize {
			t.Errorf("%s: the relay has received %d bytes, expected the %d up to second 29.5", name, d.receivedSize, writtenSize)
		}
	}
}

func TestStoppingRelayWaitsOnlyForASourceThatMayBeStoppingToo(t *testing.T) {
	for name, test := range map[string]struct {
		stopTimeout         time.Duration
		isStalled, expected bool
	}{
		"no request": {0, true, false}, "goes on": {time.Second, false, false},
		"silent": {3 * time.Second, true, true}, "drains its traffic": {3 * time.Second, false, true},
	} {
		f := newDescribedFixture(t, oneSource)
		d := f.startDaemon(func(d *daemon) { d.stopTimeout = test.stopTimeout })
		f.advanceTo(10)
		signaledAt := f.now
		d.isStalled = test.isStalled
		f.advanceTo(12)
		if actual := f.relay.HasStoppingSource(signaledAt); actual != test.expected {
			t.Errorf("%s: HasStoppingSource is %t, expected %t", name, actual, test.expected)
		}
		d.isStalled = false
		if d.stop(); f.relay.HasStoppingSource(signaledAt) {
			t.Errorf("%s: the relay waits after the last heartbeat", name)
		}
	}
}

// The first run's follower stays connected, and sends its last frames up to 3 s late.
func TestRunWaitsForTheFollowerOfItsPredecessor(t *testing.T) {
	restartAt := func(second, delay float64) func(*fixture, *daemon) {
		return func(f *fixture, d *daemon) {
			f.advanceTo(second)
			d.isDisconnected = true
			d.stop()
			f.startDaemon()
			f.advanceTo(second + delay)
			d.isDisconnected = false
		}
	}
	runScenarios(t, map[string]scenario{
		"in the round":            {restartAt(20.2, 3), []int64{60, 60}},
		"before its end":          {restartAt(58.2, 3), []int64{60, 60}},
		"follower that is paused": {restartAt(57.2, 30), []int64{noReport, 60}},
	})
}

// The daemon has exited without an answer, so only its socket has the frames that wait for the boot's first reading.
func TestStoppingRelayTakesTheFramesThatAwaitAReading(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(14 * time.Second)
	d := f.reboot(f.startDaemon(), 20, 20, 0)
	f.isCutOff = true
	f.advanceTo(22)
	d.stop()
	f.advanceTo(24)
	f.relay.ObserveClock()
	d.advance()
	d.kill()
	f.restartCleanly()
	f.startDaemon()
	f.isCutOff = false
	f.requireCounts(58)
}
