package tally_test

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestTallyStoresNoReportWhileItHasOnlyOne(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x01)
	var violation error
	if f.store.Contains(f.contributions[0].Report.Vector[:8]) {
		violation = errors.New("the store contains the masked counter of relay 0")
	}
	knownissue.ExpectFailure(t, "first-report-equals-its-sum", violation)
}
