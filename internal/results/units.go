package results

import (
	"fmt"
	"math"
	"strconv"

	"github.com/kalvane/kalcount/internal/estimate"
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

// FormatInterval returns a value and its interval, such as "19.661 GB" and "19.641 to 19.681 GB". The digits give
// half of the interval's width two significant ones, and the ends are rounded outward.
func FormatInterval(interval estimate.Interval, isBytes bool) (quantity, ends string) {
	magnitude, units := max(-float64(interval.Low), float64(interval.High)), countUnits
	if isBytes {
		units = byteUnits
	}
	unitIndex := 0
	if isBytes || magnitude >= 1e6 {
		unitIndex = int(math.Log10(max(magnitude, 1))) / 3
	}
	stepExponent := int(math.Log10(max((float64(interval.High)-float64(interval.Low))/20, 1)))
	step, unit := int64(math.Pow10(stepExponent)), int64(math.Pow10(3*unitIndex))
	// formatFloor rounds value + offset down to a multiple of step.
	formatFloor := func(value, offset int64) string {
		value += offset
		value -= (value%step + step) % step
		sign := ""
		if value < 0 {
			sign, value = "-", -value
		}
		text := sign + FormatInteger(value/unit)
		if decimalCount := 3*unitIndex - stepExponent; decimalCount > 0 {
			text += fmt.Sprintf(".%0*d", decimalCount, value%unit/step)
		}
		return text
	}
	return formatFloor(interval.Value, step/2) + units[unitIndex], formatFloor(interval.Low, 0) + " to " + formatFloor(interval.High, step-1) + units[unitIndex]
}
