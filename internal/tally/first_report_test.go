package tally_test

import "testing"

// See "Proven limits" in docs/threat-model.md.
func TestStoredSumEqualsTheOnlyMaskedReport(t *testing.T) {
	f := newEnrolledFixture(t)
	maskedCounter := f.contributions[0].Report.Vector[:8]
	f.sendReports(0x01)
	if !f.store.Contains(maskedCounter) {
		t.Error("after one report, the store lacks the masked counter of relay 0")
	}
	f.sendReports(0x02)
	if f.store.Contains(maskedCounter) {
		t.Error("after two reports, the store contains the masked counter of relay 0")
	}
}
