package measurement

import (
	"regexp"
	"testing"
	"time"
)

// The digest of a file depends on the values of the keys that it omits.
func TestOmittedReportGraceDoesNotFollowTheShippedFile(t *testing.T) {
	parsed, err := Parse("m.toml", regexp.MustCompile(`(?m)^report_grace.*`).ReplaceAll([]byte(DefaultTOML), nil))
	if err != nil || parsed.Schedule.ReportGrace != 10*time.Minute {
		t.Errorf("measurement is %v with error %v, expected a report_grace of 10m", parsed, err)
	}
}

// With audits, a collector that is seized after its vote still has the group sums of several rounds.
func TestShippedMeasurementKeepsNoAuditRecords(t *testing.T) {
	if audit := NewDefault().Audit; audit != nil {
		t.Errorf("the shipped measurement has the audit %v, expected none", audit)
	}
}
