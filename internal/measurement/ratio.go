package measurement

import (
	"cmp"
	"fmt"
	"slices"
)

// Ratio is a quotient that readers derive from two published totals. It costs no privacy.
type Ratio struct {
	Name string `cbor:"name"`
	// Numerator and Denominator each name a statistic or a distinct count. The ratio has the numerator's bins.
	// The denominator has the same bins, or none.
	Numerator   string `cbor:"numerator"`
	Denominator string `cbor:"denominator"`
	Presentation
}

// validateRatios follows the checks of the statistics and distinct counts, whose names are in names.
func (m *Measurement) validateRatios(names map[string]bool) error {
	operands := map[string]interface {
		GetBinCount() int
		ListBinNames() []string
	}{}
	for index := range m.Statistics {
		operands[m.Statistics[index].Name] = &m.Statistics[index]
	}
	for index := range m.Distincts {
		operands[m.Distincts[index].Name] = &m.Distincts[index]
	}
	binCount := 0
	for index, ratio := range m.Ratios {
		numerator := operands[ratio.Numerator]
		denominator := operands[ratio.Denominator]
		err := cmp.Or(addName(names, ratio.Name), ratio.validate())
		switch {
		case err != nil:
		case numerator == nil:
			err = failKey("numerator", "%.128q is no statistic or distinct count", ratio.Numerator)
		case denominator == nil:
			err = failKey("denominator", "%.128q is no statistic or distinct count", ratio.Denominator)
		case denominator.GetBinCount() > 1 && !slices.Equal(denominator.ListBinNames(), numerator.ListBinNames()):
			err = failKey("denominator", "%q must have the same bins as %q, or none", ratio.Denominator, ratio.Numerator)
		}
		if err != nil {
			return err.setTable("ratio", index, ratio.Name)
		}
		binCount += numerator.GetBinCount()
		if binCount > MaxCounterCount {
			return fmt.Errorf("ratios have more bins together than the limit of %d", MaxCounterCount)
		}
	}
	return nil
}
