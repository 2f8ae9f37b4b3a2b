package roster

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// thousandsPattern matches the numbers in which the separator can be read as a decimal or a thousands separator.
var thousandsPattern = regexp.MustCompile(`^\+?[1-9][0-9]{0,2}[.,][0-9]{3}$`)

// weightParser parses the cells of one weight column.
type weightParser struct {
	// separator is the decimal separator of the cells so far, or "".
	separator string
	// mayGroupWithPoint is false only if the delimiter is a comma, which rules out the locales in which a point is a
	// thousands separator.
	mayGroupWithPoint bool
}

func (p *weightParser) parseWeight(cell string) (float64, error) {
	text := cell
	if index := strings.IndexAny(cell, ".,"); index >= 0 {
		separator, fraction := cell[index:index+1], cell[index+1:]
		if (separator == "," || p.mayGroupWithPoint) && thousandsPattern.MatchString(cell) {
			return 0, fmt.Errorf("weight %q is ambiguous: write %s if %q is a thousands separator, or %s0 if it is a decimal separator",
				cell, cell[:index]+fraction, separator, cell)
		}
		if p.separator != "" && p.separator != separator {
			return 0, fmt.Errorf("weight %.40q has the separator %q, but an earlier weight has %q", cell, separator, p.separator)
		}
		p.separator = separator
		text = cell[:index] + "." + fraction
	}
	weight, err := strconv.ParseFloat(text, 64)
	if isInRange := weight == 0 || (weight >= 1e-30 && weight <= 1e30); err != nil || !isInRange {
		return 0, fmt.Errorf("weight %.40q is not 0 or a positive number such as 1500 or 0.25", cell)
	}
	return weight, nil
}

// scaleWeights sets each relay's weight to its row's, times the least power of ten that makes all of
// them integers. If the total would then exceed MaxTotalWeight, it takes a lower power and rounds.
func scaleWeights(rows []row) {
	exponent := 0
	for _, row := range rows {
		if row.weight != math.Trunc(row.weight) {
			_, fraction, _ := strings.Cut(strconv.FormatFloat(row.weight, 'f', -1, 64), ".")
			exponent = max(exponent, len(fraction))
		}
	}
	for !applyWeightFactor(rows, math.Pow10(exponent)) {
		exponent--
	}
}

// FitWeights divides the weights by the least power of ten with which their total is within MaxTotalWeight.
func (r *Roster) FitWeights() {
	rows := make([]row, len(r.Relays))
	for index, relay := range r.Relays {
		rows[index].weight = float64(relay.Weight)
	}
	scaleWeights(rows)
	for index, row := range rows {
		r.Relays[index].Weight = row.relay.Weight
	}
}

// applyWeightFactor reports whether the scaled weights fit MaxTotalWeight.
func applyWeightFactor(rows []row, factor float64) bool {
	totalWeight := 0.0
	for index := range rows {
		weight := math.Round(rows[index].weight * factor)
		totalWeight += weight
		if totalWeight > MaxTotalWeight {
			return false
		}
		rows[index].relay.Weight = uint64(weight)
	}
	return true
}
