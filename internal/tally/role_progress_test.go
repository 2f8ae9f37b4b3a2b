package tally_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestHealthCountsTheRelaysOfEachMeasuredRole(t *testing.T) {
	f := newEnrolledFixture(t)
	f.advanceTo(f.round.GetReportDeadline().Add(time.Second))
	progress := f.tally.GetHealth().Rounds[0]
	if len(progress.Roles) == 0 || progress.Shortfall == "" {
		t.Fatalf("progress is %+v, expected roles and a shortfall", progress)
	}
	for _, role := range progress.Roles {
		if role.EnrolledCount != role.ListedCount || role.ReportedCount != 0 || role.RequiredCount == 0 {
			t.Errorf("role is %+v, expected every relay enrolled and none reported", role)
		}
	}
}

// Only 4 relays are no exits, so the total of all relays less that of the exits could cover fewer than 3 honest ones.
func TestHealthNamesARoleThatIsWithheldForItsOverlap(t *testing.T) {
	for eventType, isWithheld := range map[string]bool{"exit_stream": true, "guard_connection": false} {
		f := newFixture(t)
		f.Measurement.Distincts[0].Event = eventType
		f.settings = f.BuildSettings()
		f.startTally(f.runtime.Now())
		f.enrollAllRelays()
		f.sendReports(0xff)
		detail := f.tally.GetHealth().Rounds[0].Detail
		if strings.Contains(detail, "would withhold the statistics of: exit, because another role") != isWithheld {
			t.Errorf("with the event %s the detail is %q, expected a withheld role: %t", eventType, detail, isWithheld)
		}
	}
}

func TestHealthGivesTheDeadlineOfAnEndedRound(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0xff)
	assert.ExpectText(t, f.tally.GetHealth().Rounds[0].Detail, "no result before the report deadline, 2027-01-15T08:01:10Z")
}
