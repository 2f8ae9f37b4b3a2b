package results

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/estimate"
)

func TestFormatUnits(t *testing.T) {
	for expected, actual := range map[string]string{
		"-0.2":                       FormatQuantity(-0.2, false),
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

func TestFormatInterval(t *testing.T) {
	for expected, interval := range map[string]estimate.Interval{
		"19.6610 GB (19.6527 to 19.6693 GB)": {Value: 19_661_000_000, Low: 19_652_742_000, High: 19_669_258_000},
		"0.999 MB (0.980 to 1.018 MB)":       {Value: 999_000, Low: 980_500, High: 1_017_500},
		"-1 kB (-22 to 20 kB)":               {Value: -1_200, Low: -21_900, High: 19_500},
		"-0.3 kB (-1.3 to 0.8 kB)":           {Value: -260, Low: -1_270, High: 750},
		"0 B (-1 to 1 B)":                    {Low: -1, High: 1},
	} {
		if quantity, ends := FormatInterval(interval, true); quantity+" ("+ends+")" != expected {
			t.Errorf("text is %s (%s), expected %s", quantity, ends, expected)
		}
	}
}

func TestPrintedIntervalContainsTheExactOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		value := int64(math.Pow(10, 13*random.Float64())) * int64(1-2*random.IntN(2))
		margin := 1 + int64(math.Pow(10, 13*random.Float64()))
		_, ends := FormatInterval(estimate.Interval{Value: value, Low: value - margin, High: value + margin}, false)
		words := strings.Fields(strings.ReplaceAll(ends, ",", ""))
		exponent := 0
		if len(words) == 4 {
			exponent = map[string]int{"million": 6, "billion": 9, "trillion": 12}[words[3]]
		}
		low, lowErr := strconv.ParseFloat(words[0]+"e"+strconv.Itoa(exponent), 64)
		high, highErr := strconv.ParseFloat(words[2]+"e"+strconv.Itoa(exponent), 64)
		assert.RequireNoError(t, lowErr)
		assert.RequireNoError(t, highErr)
		if int64(low) > value-margin || int64(high) < value+margin || high-low > 2.2*float64(margin) {
			t.Fatalf("%d ± %d is printed as %s", value, margin, ends)
		}
	}
}
