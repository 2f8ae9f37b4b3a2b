package measurement

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestEverySpellingOfAnIntegerReadsAlike(t *testing.T) {
	const statistic = "[[statistic]]\nname = 'n'\nevent = 'e'\nuser_bound = 4e8\ngroup_by = 'f'\n"
	const distinct = "[[distinct]]\nname = 'n'\nevent = 'e'\nfield = 'f'\nepsilon = 1\nexpected_total = 1\n"
	for _, format := range []string{
		statistic + "edges = [%s]", statistic + "values = [%s]", statistic + "classes.a = [%s]", distinct + "bits = %s",
	} {
		parseSpelling := func(spelling string) (*Measurement, error) {
			return Parse("m.toml", fmt.Appendf(nil, "privacy = { epsilon = 1, delta = 1e-9 }\n"+format, spelling))
		}
		expected, err := parseSpelling("64000")
		assert.RequireNoError(t, err)
		for _, spelling := range []string{"64_000", "64e3", "6.4E4", "64000.0"} {
			parsed, err := parseSpelling(spelling)
			assert.RequireNoError(t, err)
			if parsed.ComputeDigest() != expected.ComputeDigest() {
				t.Errorf("%q with %s has another digest than with 64000", format, spelling)
			}
		}
		for _, spelling := range []string{"0.5", "1e19", "nan", "inf"} {
			_, err := parseSpelling(spelling)
			assert.ExpectError(t, err, "is not an integer of at most 18 digits")
		}
		if _, err := parseSpelling("[64]"); err == nil {
			t.Errorf("%q accepts a list in place of an integer", format)
		}
	}
}
