package results

import (
	"math"
	"testing"
)

func TestFormatUnits(t *testing.T) {
	for expected, actual := range map[string]string{
		"0":                          FormatQuantity(-0.2, false),
		"999,999":                    FormatQuantity(999_999, false),
		"1.00 million":               FormatQuantity(999_999.7, false),
		"-41.2 million":              FormatQuantity(-41_234_567, false),
		"1.00 billion":               FormatQuantity(999_600_000, false),
		"999 B":                      FormatQuantity(999, true),
		"10.0 kB":                    FormatQuantity(9_999, true),
		"198 TB":                     FormatQuantity(1.98e14, true),
		"9.22 EB":                    FormatQuantity(math.MaxInt64, true),
		"-123":                       FormatInteger(-123),
		"-9,223,372,036,854,775,808": FormatInteger(math.MinInt64),
		"99.9%":                      FormatPercent(0.99999),
		"100.0%":                     FormatPercent(1),
	} {
		if actual != expected {
			t.Errorf("text is %q, expected %q", actual, expected)
		}
	}
}
