package relay_test

import (
	"maps"
	"reflect"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// These tests assert the outcomes under "Proven limits" in docs/threat-model.md. A daemon has one event per second.

func TestUndeclaredDaemonThatNeverConnectsIsMissing(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.startDaemon(omitRunFile, (*daemon).disconnect)
	f.requireCounts(60)
}

// The run from second 10 on reaches neither its run file nor the relay, and crashes. Beside a running relay, it has a wrong socket
// path. Beside a stopped one, it cannot write its run file.
func TestUnrecordedRunCountsAsDowntime(t *testing.T) {
	for crashSecond, expected := range map[float64]int64{11: 59, 13: noReport} {
		for _, isRelayStopped := range []bool{false, true} {
			f := newDescribedFixture(t, oneSource)
			d := f.startDaemon()
			runDaemon := func() { f.crashDaemon(f.replaceDaemon(d, 10, 10, omitRunFile, (*daemon).disconnect), crashSecond) }
			if isRelayStopped {
				f.stopRelayBetween(5, 15, runDaemon)
			} else {
				runDaemon()
			}
			f.requireCounts(expected)
		}
	}
}

// The reverted relay and daemon have the state of second 20, and clocks that show revertSecond.
func TestRevertWithAdvancingClocksCountsAsAStall(t *testing.T) {
	for revertSecond, expected := range map[float64]int64{23: 57, 25: noReport} {
		f := newDescribedFixture(t, oneSource)
		f.startDaemon()
		f.pauseMachine(20, revertSecond)
		f.requireCounts(expected)
	}
}

// The machine is off from second 20 to 30, or boots at once and is then reverted.
func TestRevertBeforeTheFirstReadingOfABootPassesForDowntime(t *testing.T) {
	for _, bootSecond := range []float64{30, 20} {
		f := newFixture(t, oneSource).setAllowance(25 * time.Second)
		f.reboot(f.startDaemon(), 20, bootSecond, 0)
		f.suspendMachine(bootSecond, 30)
		f.requireCounts(50)
	}
}

// A second writer of the log appends its events of one second, and no heartbeat.
func TestForeignWriterCostsTheRoundOnlyIfItHasAnEvent(t *testing.T) {
	for foreignEvents, expected := range map[string]int64{"": 60, streamEvent: noReport} {
		f := newDescribedFixture(t, oneSource)
		d := f.startDaemon()
		f.advanceTo(30.2)
		d.log = append(d.log, foreignEvents...)
		f.requireCounts(expected)
	}
}

// The relay's inputs are those of a right clock beside a tally that is stale for 2 s. It counts from second -8 to 52.
func TestBrieflyRightReadingsPassForStaleOnes(t *testing.T) {
	runWithRightReadingsBetween(t, oneSource, 8*time.Second, 20, 22).requireCounts(60)
}

// The relay's disk of second -3 starts in another boot. In the second execution, the original is cut off and has traffic.
func TestPowerLossInTheEnrollWindowEqualsACopyOfACutOffRelay(t *testing.T) {
	var traces [2][]protocol.Message
	for index, isCopied := range []bool{false, true} {
		cryptotest.SetGlobalRandom(t, 1)
		f := newDescribedFixture(t, oneSource)
		f.startDaemon()
		f.advanceTo(-3)
		f.isCutOff = true
		original := f.machine
		f.machine = f.addMachine(oneSource, f.store.Clone())
		f.runFiles = maps.Clone(original.runFiles)
		f.startDaemon()
		if !isCopied {
			original.relay, original.daemons = nil, nil
		}
		for f.now.Unix() < startSecond+69 {
			f.advanceBy(timeStep)
			for _, call := range f.runtime.calls {
				traces[index] = append(traces[index], call.request)
			}
		}
		f.requireCounts(conflict)
		if isCopied {
			original.daemons[0].requireAck(60, true)
		}
	}
	if len(traces[0]) == 0 || !reflect.DeepEqual(traces[0], traces[1]) {
		t.Errorf("the new run has %d and %d open requests, expected equal ones", len(traces[0]), len(traces[1]))
	}
}
