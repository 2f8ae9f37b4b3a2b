package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

// declareLoss runs a forwarder's source that has lost the given tick, relative to startTick.
func (f *fixture) declareLoss(lostTick int64) *relay.Session {
	start := startTick + lostTick
	hello := tick.Hello{Version: tick.Version, Source: "backlog", Batch: true, Start: start, StartMilliseconds: start * 1000, Acknowledged: start}
	return f.connectSource(formatLine(hello) + goodbye)
}

func TestDeclaredLossWithholdsAReportThatWaitsForItsFile(t *testing.T) {
	for lostTick, expected := range map[int64]int64{59: noReport, 60: 60} {
		f := newDescribedFixture(t, relay.ContinuousMode)
		f.useTimedDaemons()
		f.startDaemon()
		f.advanceTo(59.9)
		f.runtime.areTasksHeld = true
		f.advanceTo(60.7)
		f.declareLoss(lostTick)
		f.releaseTasks()
		f.requireCounts(expected)
		f.startRelay()
		f.advanceTo(69.5)
		f.requireCounts(expected)
	}
}

func TestSecondDaemonFirstConnectsBetweenTheSealAndTheReport(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.startDaemon()
	f.advanceTo(50)
	second := f.startDaemon()
	second.isDisconnected = true
	f.advanceTo(59.9)
	f.runtime.areTasksHeld = true
	f.advanceTo(60.5)
	second.isDisconnected = false
	if f.advanceTo(60.7); f.readReport(0).IsAllocated() {
		t.Fatal("the report has not waited for its file")
	}
	f.releaseTasks()
	f.requireCounts(noReport)
}

func TestReportWaitsForItsFileIfTheClockAdvancesWithinAStep(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.startDaemon()
	f.advanceTo(59.9)
	f.runtime.areTasksHeld, f.runtime.clockIncrement = true, 1
	if f.advanceTo(60.7); f.readReport(0).IsAllocated() {
		t.Error("the report has not waited for its file")
	}
	f.requireCounts(60)
}
