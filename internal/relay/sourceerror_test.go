package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/tick"
)

// Each error is within max_source_gap, and can take its time from the first round.
func TestSourceErrorsAtBothBoundariesAddUp(t *testing.T) {
	declareStall := func(f *fixture, d *daemon, boundary int64) {
		f.advanceTo(float64(boundary - 1))
		d.disconnect()
		d.hello.Stall, d.isDisconnected = tick.Stall{First: startTick + boundary - 1, Last: startTick + boundary, Milliseconds: 1700}, false
	}
	sendLaggingBatch := func(f *fixture) {
		f.advanceTo(0.5)
		hello := tick.Hello{Version: tick.Version, Source: "behind", Start: startTick - 1, Acknowledged: startTick - 2, Batch: true}
		for range 2 {
			hello.NowMilliseconds = f.now.UnixMilli() - 1200
			f.connectSource(formatLine(hello) + formatTicks(-1, -1, 0) + goodbye).Close()
			f.advanceBy(250 * time.Millisecond)
		}
	}
	sendLeadingBatch := func(f *fixture) {
		f.advanceTo(58.5)
		hello := tick.Hello{Version: tick.Version, Source: "ahead", Start: startTick + 60, Acknowledged: startTick + 59, Batch: true}
		f.connectSource(formatLine(hello) + formatTicks(60, 60, 0) + goodbye)
	}
	runScenarios(t, map[string]scenario{
		"two stalls": {func(f *fixture, d *daemon) {
			declareStall(f, d, 0)
			declareStall(f, d, 60)
			f.advanceTo(59.5)
			f.requireHealth("stalls across its start and end", node.RoundIncomplete)
		}, []int64{noReport, 60}},
		"two stalls and a restart": {func(f *fixture, d *daemon) {
			declareStall(f, d, 0)
			f.advanceTo(30)
			d.hello.Stall = tick.Stall{}
			f.restartCleanly()
			declareStall(f, d, 60)
		}, []int64{noReport, 60}},
		"one stall that is declared twice": {func(f *fixture, d *daemon) {
			declareStall(f, d, 0)
			f.advanceTo(1)
			declareStall(f, d, 0)
		}, []int64{60, 60}},
		"lag":  {func(f *fixture, _ *daemon) { sendLaggingBatch(f) }, []int64{60, 60}},
		"lead": {func(f *fixture, _ *daemon) { sendLeadingBatch(f) }, []int64{60, 60}},
		"lag and lead": {func(f *fixture, _ *daemon) {
			sendLaggingBatch(f)
			sendLeadingBatch(f)
		}, []int64{noReport, 60}},
	})
}
