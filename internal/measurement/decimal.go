package measurement

import (
	"math/big"
	"strconv"
)

// Decimal is a number in its shortest decimal form, such as "0.3", "400000" or "1e-11". Signed
// messages carry it instead of a float, and thresholds such as 0.85 * 20 are exact in Rat.
type Decimal string

// NewDecimal returns the shortest decimal form that parses back to value.
func NewDecimal(value float64) Decimal { return Decimal(strconv.FormatFloat(value, 'g', -1, 64)) }

// ToFloat returns the nearest float64, and 0 for the empty Decimal of an omitted parameter.
func (d Decimal) ToFloat() float64 {
	value, _ := strconv.ParseFloat(string(d), 64)
	return value
}

// ToRat returns the exact value, and 0 for the empty Decimal of an omitted parameter.
func (d Decimal) ToRat() *big.Rat {
	if value, ok := new(big.Rat).SetString(string(d)); ok {
		return value
	}
	return new(big.Rat)
}

// checkRange requires the shortest form of a number from low to high, both included.
func (d Decimal) checkRange(key string, low, high float64) *keyError {
	if d == "" {
		return failKey(key, "is missing")
	}
	value := d.ToFloat()
	if isInRange := value >= low && value <= high; !isInRange {
		return failKey(key, "must be a positive number from %g to %g, not %.40q", low, high, d)
	}
	if NewDecimal(value) != d {
		return failKey(key, "%.40q must be encoded as %q", d, NewDecimal(value))
	}
	return nil
}

// checkOptional is checkRange for a parameter that may be omitted, and has no narrower range than any other.
func (d Decimal) checkOptional(key string) *keyError {
	if d == "" {
		return nil
	}
	return d.checkRange(key, minParameter, maxParameter)
}
