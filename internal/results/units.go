package results

import (
	"fmt"
	"math"
	"strconv"

	"github.com/kalvane/kalcount/internal/estimate"
)

// unitBytes is the unit that is shown in decimal multiples, such as kB.
const unitBytes = "bytes"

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
	}
	if math.Abs(value) < 99.95 && value != math.Trunc(value) {
		return strconv.FormatFloat(value, 'g', 3, 64) + units[0]
	}
	if !isBytes && math.Abs(value) < 999_999.5 {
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
	return formatFixedPoint(interval, 0, isBytes)
}

// formatRealInterval is FormatInterval for finite real numbers.
func formatRealInterval(interval Interval, isBytes bool) (quantity, ends string) {
	magnitude := max(-interval.Low, interval.High)
	fractionDigitCount := max(math.Ceil(math.Log10(20/(interval.High-interval.Low))), 0)
	if interval == (Interval{math.Trunc(interval.Estimate), math.Trunc(interval.Low), math.Trunc(interval.High)}) {
		fractionDigitCount = 0
	}
	factor := math.Pow(10, fractionDigitCount)
	if max(magnitude, 1)*factor > math.MaxInt64/2 {
		return fmt.Sprintf("%g", interval.Estimate), fmt.Sprintf("%g to %g", interval.Low, interval.High)
	}
	return formatFixedPoint(estimate.Interval{
		Value: int64(math.Round(interval.Estimate * factor)),
		Low:   int64(math.Floor(interval.Low * factor)),
		High:  int64(math.Ceil(interval.High * factor)),
	}, int(fractionDigitCount), isBytes)
}

// roundBound rounds a bound to the three significant digits that are printed.
func roundBound(bound float64, round func(float64) float64) float64 {
	step := math.Pow(10, max(math.Floor(math.Log10(math.Abs(bound)))-2, -18))
	return round(bound/step) * step
}

// formatFixedPoint is FormatInterval for numbers whose last fractionDigitCount digits follow the decimal point.
func formatFixedPoint(interval estimate.Interval, fractionDigitCount int, isBytes bool) (quantity, ends string) {
	magnitude := max(-float64(interval.Low), float64(interval.High)) / math.Pow10(fractionDigitCount)
	units := countUnits
	if isBytes {
		units = byteUnits
	}
	unitIndex := 0
	if isBytes || magnitude >= 1e6 {
		unitIndex = int(math.Log10(max(magnitude, 1))) / 3
	}
	stepExponent := int(math.Log10(max((float64(interval.High)-float64(interval.Low))/20, 1)))
	unitExponent := 3*unitIndex + fractionDigitCount
	step := int64(math.Pow10(stepExponent))
	unit := int64(math.Pow10(unitExponent))
	// formatFloor rounds value + offset down to a multiple of step.
	formatFloor := func(value, offset int64) string {
		value += offset
		value -= (value%step + step) % step
		sign := ""
		if value < 0 {
			sign = "-"
			value = -value
		}
		text := sign + FormatInteger(value/unit)
		if decimalCount := unitExponent - stepExponent; decimalCount > 0 {
			text += fmt.Sprintf(".%0*d", decimalCount, value%unit/step)
		}
		return text
	}
	return formatFloor(interval.Value, step/2) + units[unitIndex], formatFloor(interval.Low, 0) + " to " + formatFloor(interval.High, step-1) + units[unitIndex]
}
