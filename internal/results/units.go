package results

import (
	"fmt"
	"math"
	"strconv"
)

var (
	byteUnits  = []string{" B", " kB", " MB", " GB", " TB", " PB", " EB"}
	countUnits = []string{"", " thousand", " million", " billion", " trillion", " quadrillion", " quintillion"}
)

// FormatInteger returns value with thousands separators. Importing golang.org/x/text/message for this would add
// its initialization to the start of every relay and worker process.
func FormatInteger(value int64) string {
	text := strconv.FormatInt(value, 10)
	for index := len(text) - 3; index > 0 && text[index-1] != '-'; index -= 3 {
		text = text[:index] + "," + text[index:]
	}
	return text
}

// FormatPercent returns a share with one decimal. A share below 1 never appears as 100%.
func FormatPercent(share float64) string {
	if share < 1 {
		share = min(share, 0.999)
	}
	return fmt.Sprintf("%.1f%%", 100*share)
}

// FormatQuantity returns value with three significant digits and a decimal unit, such as "412 million" or
// "1.98 TB". A count below one million is written in full.
func FormatQuantity(value float64, isBytes bool) string {
	units := countUnits
	if isBytes {
		units = byteUnits
	} else if math.Abs(value) < 999_999.5 {
		return FormatInteger(int64(math.Round(value)))
	}
	unitIndex := 0
	for math.Abs(value) >= 999.5 && unitIndex < len(units)-1 {
		value /= 1000
		unitIndex++
	}
	decimalCount := 0
	for limit := 99.95; unitIndex > 0 && decimalCount < 2 && math.Abs(value) < limit; limit /= 10 {
		decimalCount++
	}
	return strconv.FormatFloat(value, 'f', decimalCount, 64) + units[unitIndex]
}
