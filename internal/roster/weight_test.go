package roster

import (
	"strings"
	"testing"
)

func TestAmbiguousWeightsAreRefused(t *testing.T) {
	for _, test := range []struct{ delimiter, weight, cause string }{
		{";", "2.500", `r.csv:3: weight "2.500" is ambiguous: write 2500 if "." is a thousands separator, or 2.5000 if it is a decimal separator`},
		{";", "2,500", `r.csv:3: weight "2,500" is ambiguous: write 2500 if "," is a thousands separator, or 2,5000 if it is a decimal separator`},
		{";", "250.000", "ambiguous"},
		{";", "2500", ""},
		{";", "2.5000", ""},
		{";", "2.5", ""},
		{";", "0.500", ""},
		{";", ".500", ""},
		{";", "2.5e3", ""},
		{";", "1234.500", ""},
		{",", "2.500", ""},
	} {
		_, err := parseText(strings.NewReplacer(",", test.delimiter, "1.25", test.weight).Replace(cleanText))
		if (err == nil) != (test.cause == "") || err != nil && !strings.Contains(err.Error(), test.cause) {
			t.Errorf("delimiter %q, weight %q: error is %v, expected %q", test.delimiter, test.weight, err, test.cause)
		}
	}
}
