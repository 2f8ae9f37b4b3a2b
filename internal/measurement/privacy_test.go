package measurement

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestNoiseFraction(t *testing.T) {
	const header = "statistic = [{name = 'n', event = 'e', user_bound = 1}]\n[privacy]\nepsilon = 1\ndelta = 1e-6\n"
	omitted, err := Parse("m.toml", []byte(header))
	assert.RequireNoError(t, err)
	if privacy := omitted.Privacy; privacy.GetNoiseFraction() != "0.93" || privacy.MinIncludedFraction != "0.85" {
		t.Errorf("the defaults are %+v, expected noise_fraction 0.93 and min_included_fraction 0.85", privacy)
	}
	for lines, test := range map[string]struct {
		cause         string
		hasSameDigest bool
	}{
		"noise_fraction = 0.930":  {"", true},
		"noise_fraction = 1":      {"", false},
		`noise_fraction = "auto"`: {"", false},
		`noise_fraction = "0.9"`:  {`m.toml:5: privacy.noise_fraction: "0.9" is neither "auto" nor a number`, false},
		"noise_fraction = 0.25":   {"m.toml:5: privacy.noise_fraction: 0.25 must be greater than max_colluding_fraction", false},
		"noise_fraction = 93":     {"privacy.noise_fraction: must be a positive number", false},
		"min_included_fraction = 1\nmax_colluding_fraction = 0.95": {"", false},
	} {
		m, err := Parse("m.toml", []byte(header+lines))
		assert.RequireError(t, err, test.cause)
		if err == nil && (m.ComputeDigest() == omitted.ComputeDigest()) != test.hasSameDigest {
			t.Errorf("%s: the digest equals that without the key: %t", lines, !test.hasSameDigest)
		}
	}
}
