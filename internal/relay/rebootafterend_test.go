package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
)

// The relay waits for late sources until second 62.5, and the tally stops just before it.
func TestRebootWithoutTheTallySparesARoundWhoseTimeWasRead(t *testing.T) {
	for cutOffSecond, expected := range map[float64]int64{59: noReport, 61: 3} {
		f := newDescribedFixture(t, relay.BatchMode)
		f.advanceTo(10)
		f.sendBatch(3)
		f.advanceTo(cutOffSecond)
		f.isCutOff = true
		f.advanceTo(61.5)
		f.powerOff(nil)
		f.advanceTo(65)
		f.isCutOff = false
		f.startRelay()
		f.requireCounts(expected, noReport)
	}
}
