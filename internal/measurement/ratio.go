package measurement

import (
	"cmp"
	"fmt"

	"github.com/kalvane/kalcount/internal/codec"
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
	if len(m.Ratios) == 0 {
		return nil
	}
	type binSet struct {
		count  int
		digest codec.Digest
	}
	binSets := map[string]binSet{}
	for index := range m.Statistics {
		binSets[m.Statistics[index].Name] = binSet{m.Statistics[index].GetBinCount(), codec.HashValue(m.Statistics[index].ListBinNames())}
	}
	for index := range m.Distincts {
		binSets[m.Distincts[index].Name] = binSet{m.Distincts[index].GetBinCount(), codec.HashValue(m.Distincts[index].ListBinNames())}
	}
	binCount := 0
	for index, ratio := range m.Ratios {
		numerator := binSets[ratio.Numerator]
		denominator := binSets[ratio.Denominator]
		err := cmp.Or(addName(names, ratio.Name), ratio.validate())
		switch {
		case err != nil:
		case numerator.count == 0:
			err = failKey("numerator", "%.128q is no statistic or distinct count", ratio.Numerator)
		case denominator.count == 0:
			err = failKey("denominator", "%.128q is no statistic or distinct count", ratio.Denominator)
		case denominator.count > 1 && denominator != numerator:
			err = failKey("denominator", "%q must have the same bins as %q, or none", ratio.Denominator, ratio.Numerator)
		}
		if err != nil {
			return err.setTable("ratio", index, ratio.Name)
		}
		binCount += numerator.count
		if binCount > MaxCounterCount {
			return fmt.Errorf("ratios have more bins together than the limit of %d", MaxCounterCount)
		}
	}
	return nil
}
