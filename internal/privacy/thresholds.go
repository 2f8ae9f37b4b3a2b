package privacy

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// minHonestPerRole is the least number of included relays of a role beyond those that may collude.
const minHonestPerRole = 3

var (
	// ErrRosterTooSmall reports a roster that cannot publish even if every relay reports.
	ErrRosterTooSmall = errors.New("roster is too small to publish")
	// ErrTooFewIncluded reports an included set whose total must not be released.
	ErrTooFewIncluded = errors.New("too few relays are included")
)

// Threshold is the least number of included relays in one group of the roster.
type Threshold struct {
	// Role selects the group. The zero value selects all relays.
	Role        roster.Role
	ListedCount int
	// ColludingCount is the greater of max_colluding_fraction of the group and its largest operator.
	ColludingCount int
	// FractionCount is min_included_fraction, or for a role min_role_fraction, of the group.
	FractionCount int
	// MinIncludedCount is the greater of FractionCount and, for a role, ColludingCount + 3.
	MinIncludedCount int
}

// ComputeThresholds returns the threshold for all relays, followed by one for each role that a
// statistic or distinct count names. It returns ErrRosterTooSmall if no set can be published.
func ComputeThresholds(m *measurement.Measurement, r *roster.Roster) ([]Threshold, error) {
	operatorIndexes := indexOperators(r)
	all := computeThreshold(r, operatorIndexes, 0, m.Privacy.MinIncludedFraction, m.Privacy.MaxColludingFraction)
	if all.FractionCount <= all.ColludingCount {
		return nil, fmt.Errorf("%w: min_included_fraction %s of %d relays is %d, expected more than the %d that may collude "+
			"(max_colluding_fraction %s or the largest operator)", ErrRosterTooSmall,
			m.Privacy.MinIncludedFraction, all.ListedCount, all.FractionCount, all.ColludingCount, m.Privacy.MaxColludingFraction)
	}
	thresholds := []Threshold{all}
	for remaining := collectNamedRoles(m); remaining != 0; remaining &= remaining - 1 {
		role := remaining & -remaining
		threshold := computeThreshold(r, operatorIndexes, role, m.Privacy.MinRoleFraction, m.Privacy.MaxColludingFraction)
		threshold.MinIncludedCount = max(threshold.FractionCount, threshold.ColludingCount+minHonestPerRole)
		if threshold.ListedCount < threshold.MinIncludedCount {
			return nil, fmt.Errorf("%w: it lists %d %s relays, expected %s",
				ErrRosterTooSmall, threshold.ListedCount, role, threshold.describeMinimum(m))
		}
		thresholds = append(thresholds, threshold)
	}
	return thresholds, nil
}

// CheckIncluded returns an error unless the total over the included relays may be released:
// the set carries the full noise without the colluding relays, and hides each role's relays among
// enough others. included[i] refers to r.Relays[i]. A set that is too small gives ErrTooFewIncluded.
// thresholds is the result of ComputeThresholds(m, r).
func CheckIncluded(m *measurement.Measurement, r *roster.Roster, thresholds []Threshold, included []bool) error {
	if len(included) != len(r.Relays) {
		return fmt.Errorf("included set has %d entries, expected one for each of %d relays", len(included), len(r.Relays))
	}
	for _, threshold := range thresholds {
		includedCount := 0
		for index, isIncluded := range included {
			if isIncluded && r.Relays[index].Roles&threshold.Role == threshold.Role {
				includedCount++
			}
		}
		if includedCount < threshold.MinIncludedCount {
			return fmt.Errorf("%w: %d of %d %s, expected %s", ErrTooFewIncluded,
				includedCount, threshold.ListedCount, threshold.DescribeGroup(), threshold.describeMinimum(m))
		}
	}
	return nil
}

// DescribeGroup returns "relays", "guard relays" or "exit relays".
func (t Threshold) DescribeGroup() string {
	if t.Role == 0 {
		return "relays"
	}
	return t.Role.String() + " relays"
}

// describeMinimum names the rule that determines MinIncludedCount.
func (t Threshold) describeMinimum(m *measurement.Measurement) string {
	switch {
	case t.Role == 0:
		return fmt.Sprintf("at least %d (min_included_fraction %s)", t.MinIncludedCount, m.Privacy.MinIncludedFraction)
	case t.MinIncludedCount == t.FractionCount:
		return fmt.Sprintf("at least %d (min_role_fraction %s)", t.MinIncludedCount, m.Privacy.MinRoleFraction)
	default:
		return fmt.Sprintf("at least %d (%d more than the %d that may collude: max_colluding_fraction %s or the largest operator)",
			t.MinIncludedCount, minHonestPerRole, t.ColludingCount, m.Privacy.MaxColludingFraction)
	}
}

// indexOperators returns, for each relay, the index of the first relay with the same operator.
func indexOperators(r *roster.Roster) []int {
	operatorIndexes := make([]int, len(r.Relays))
	indexByOperator := make(map[string]int, len(r.Relays))
	for index := range r.Relays {
		firstIndex, isKnown := indexByOperator[r.Relays[index].Operator]
		if !isKnown {
			firstIndex = index
			indexByOperator[r.Relays[index].Operator] = index
		}
		operatorIndexes[index] = firstIndex
	}
	return operatorIndexes
}

func computeThreshold(r *roster.Roster, operatorIndexes []int, role roster.Role, includedFraction, colludingFraction measurement.Decimal) Threshold {
	listedCount, largestOperatorCount := 0, 0
	countByOperator := make([]int, len(r.Relays))
	for index, operatorIndex := range operatorIndexes {
		if r.Relays[index].Roles&role == role {
			listedCount++
			countByOperator[operatorIndex]++
			largestOperatorCount = max(largestOperatorCount, countByOperator[operatorIndex])
		}
	}
	fractionCount := multiplyRoundingUp(includedFraction, listedCount)
	return Threshold{
		Role:             role,
		ListedCount:      listedCount,
		ColludingCount:   max(multiplyRoundingUp(colludingFraction, listedCount), largestOperatorCount),
		FractionCount:    fractionCount,
		MinIncludedCount: fractionCount,
	}
}

// multiplyRoundingUp returns ceil(fraction * count) exactly. In floating point, 0.55 * 100 exceeds 55.
func multiplyRoundingUp(fraction measurement.Decimal, count int) int {
	exact := fraction.Rat()
	negatedProduct := new(big.Int).Mul(exact.Num(), big.NewInt(-int64(count)))
	return -int(negatedProduct.Div(negatedProduct, exact.Denom()).Int64())
}

func collectNamedRoles(m *measurement.Measurement) (roles roster.Role) {
	for index := range m.Statistics {
		roles |= m.Statistics[index].Role
	}
	for index := range m.Distincts {
		roles |= m.Distincts[index].Role
	}
	return roles
}
