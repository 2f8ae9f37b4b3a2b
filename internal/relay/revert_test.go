package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/knownissue"
)

// The reverted relay and daemon have the state of second 20 in second 30. The lost execution has had 10 events.
func TestRevertOfTenSecondsWithAdvancingClocks(t *testing.T) {
	f := newFixture(t, oneSource).setAllowance(14 * time.Second)
	f.startDaemon()
	f.pauseMachine(20, 30)
	f.advanceTo(69)
	var violation error
	if report := f.readReport(0); report.IsAllocated() && report.GetCounters()[0] != 60 {
		violation = fmt.Errorf("the report has %d of 60 events", report.GetCounters()[0])
	}
	knownissue.ExpectFailure(t, "memory-snapshot-with-advancing-clocks", violation, "has 50 of 60 events")
}
