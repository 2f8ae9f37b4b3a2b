package measurement

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func parseWithAuditTable(table string) (*Measurement, error) {
	return Parse("m.toml", []byte("privacy = {epsilon = 1, delta = 1e-9}\nstatistic = [{name = 's', event = 'e', user_bound = 1}]\n"+table))
}

func TestOnlyAnEnabledAuditChangesTheDigest(t *testing.T) {
	for _, test := range []struct {
		table, otherTable string
		isEqual           bool
	}{
		{"", "[audit]", true},
		{"", "[audit]\nenabled = false\nnoise_factor = 3", true},
		{"", "[audit]\nenabled = true", false},
		{"[audit]\nenabled = true", "[audit]\nenabled = true\nnoise_factor = 2.0", true},
		{"[audit]\nenabled = true", "[audit]\nenabled = true\nnoise_factor = 1", false},
	} {
		m, err := parseWithAuditTable(test.table)
		assert.RequireNoError(t, err)
		other, err := parseWithAuditTable(test.otherTable)
		assert.RequireNoError(t, err)
		if isEqual := m.ComputeDigest() == other.ComputeDigest(); isEqual != test.isEqual {
			t.Errorf("%q and %q have equal digests: %t, expected %t", test.table, test.otherTable, isEqual, test.isEqual)
		}
	}
}

func TestAuditNoiseFactorIsAtLeastOne(t *testing.T) {
	for _, keys := range []string{"noise_factor = 0.99\nenabled = true", "noise_factor = 0\nenabled = true", "noise_factor = nan\nenabled = true", "noise_factor = inf"} {
		_, err := parseWithAuditTable("[audit]\n" + keys)
		assert.ExpectError(t, err, "m.toml:4:")
		assert.ExpectError(t, err, "expected 1 to 1000")
	}
}
