package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

// The first ID's hello precedes the step, and the second ID has ended before the clock returns. So no hello reports a step.
func TestBatchUnderAClockThatIsBehindOnlyInAPause(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.useTimedDaemons()
	f.advanceTo(5)
	first := f.startDaemon()
	first.hello.Batch = true
	f.advanceTo(6)
	f.pauseRelay(func() {
		first.goodbye = tick.Goodbye{StepMilliseconds: 15_000, SteppedAtMilliseconds: (startTick + 6) * 1000}
		first.stop()
		f.stepClock(-15 * time.Second)
		second := f.startDaemon()
		second.hello.Batch = true
		f.advanceTo(10)
		second.stop()
		f.stepClock(15 * time.Second)
	})
	assert.RequireNoError(t, f.checkExactOrExcluded(5))
}

func TestStepThatTheRelayHasSeenIsNotChargedAgainByAGoodbye(t *testing.T) {
	f := newDescribedFixture(t, relay.BatchMode)
	f.useTimedDaemons()
	f.advanceTo(5)
	first := f.startDaemon()
	first.hello.Batch = true
	f.advanceTo(6)
	f.stepClock(1500 * time.Millisecond)
	first.goodbye = tick.Goodbye{StepMilliseconds: 1500, SteppedAtMilliseconds: (startTick+6)*1000 + 1500}
	first.stop()
	assert.RequireNoError(t, f.checkReported())
}
