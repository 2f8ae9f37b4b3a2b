package tally_test

import (
	"testing"
	"time"
)

func TestStartWithClockAheadDoesNotDelayTheDeadline(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	f.startTally(f.runtime.Now().Add(time.Hour))
	f.tally.Step()
	f.runtime.StepWallClock(-time.Hour)
	f.requireTotal(0x7f)
}
