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

// selectWeight returns the weight of role, or else that of all relays.
func selectWeight[Weight any](weights map[Role]Weight, role Role) Weight {
	if weight, isSet := weights[role]; isSet {
		return weight
	}
	return weights[Common]
}

// scaleWeights sets each relay's weights from its row's. Each column is scaled by itself, because its unit may differ.
func scaleWeights(rows []row, roles []Role) {
	columns := map[Role][]uint64{}
	for _, role := range roles {
		hasColumn := role == Common
		weights := make([]float64, len(rows))
		for index := range rows {
			if row := &rows[index]; row.relay.HasRole(role) {
				weights[index] = row.weight
				if weight, isSet := row.roleWeights[role]; isSet {
					weights[index] = weight
					hasColumn = hasColumn || weight != row.weight
				}
			}
		}
		if hasColumn {
			columns[role] = scaleColumn(weights)
		}
	}
	for index := range rows {
		rows[index].relay.SetWeights(func(role Role) uint64 { return selectWeight(columns, role)[index] })
	}
}

// scaleColumn returns weights times the least power of ten that makes all of them integers. If the total would then
// exceed MaxTotalWeight, it takes a lower power and rounds.
func scaleColumn(weights []float64) []uint64 {
	exponent := 0
	for _, weight := range weights {
		if weight != math.Trunc(weight) {
			_, fraction, _ := strings.Cut(strconv.FormatFloat(weight, 'f', -1, 64), ".")
			exponent = max(exponent, len(fraction))
		}
	}
	scaled := make([]uint64, len(weights))
	for !applyWeightFactor(scaled, weights, math.Pow10(exponent)) {
		exponent--
	}
	return scaled
}

// applyWeightFactor sets scaled to weights times factor, and reports whether they fit MaxTotalWeight.
func applyWeightFactor(scaled []uint64, weights []float64, factor float64) bool {
	totalWeight := 0.0
	for index := range weights {
		weight := math.Round(weights[index] * factor)
		totalWeight += weight
		if totalWeight > MaxTotalWeight {
			return false
		}
		scaled[index] = uint64(weight)
	}
	return true
}
