package tally_test

import (
	"testing"
	"time"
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
