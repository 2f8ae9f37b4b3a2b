package privacy

import (
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// minHonestRelayCount is the least number of included relays of a segment beyond those that may collude.
const minHonestRelayCount = 3

// firstQuorumFormat is the first format of results that must include Threshold.QuorumCount relays.
const firstQuorumFormat = 4

var (
	// ErrRosterTooSmall reports a roster that cannot publish even if every relay reports.
	ErrRosterTooSmall = errors.New("roster is too small to publish")
	// ErrTooFewIncluded reports an included set whose total must not be released.
	ErrTooFewIncluded = errors.New("too few relays are included")
)

// Threshold holds the numbers of relays of one segment.
type Threshold struct {
	// Role selects the segment's relays. The zero value selects all.
	Role        roster.Role
	ListedCount int
	// ColludingCount is the greater of max_colluding_fraction of the listed relays and their largest operator.
	ColludingCount int
	// FractionCount is min_included_fraction, or for a role min_role_fraction, of the listed relays.
	FractionCount int
	// QuorumCount is the least size at which any two sets share a relay that does not collude. It is 0 for a role.
	QuorumCount int
	// MinIncludedCount is the greatest of FractionCount, QuorumCount and ColludingCount + 3.
	MinIncludedCount int
	// TargetCount is the greater of noise_fraction of the listed relays and ColludingCount + 3. With fewer included
	// relays, the collectors add noise.
	TargetCount int
	// MinTargetCount and MaxTargetCount bound a descriptor's target. They equal TargetCount unless noise_fraction is "auto".
	MinTargetCount, MaxTargetCount int
}

// ComputeThresholds returns the threshold for all relays, followed by one for each role that a
// statistic or distinct count names. It returns ErrRosterTooSmall if no set can be published.
func ComputeThresholds(m *measurement.Measurement, r *roster.Roster) ([]Threshold, error) {
	return ComputeThresholdsOfFormat(firstQuorumFormat, m, r)
}

// ComputeThresholdsOfFormat is ComputeThresholds for a result of any format version.
func ComputeThresholdsOfFormat(version int, m *measurement.Measurement, r *roster.Roster) ([]Threshold, error) {
	operatorIndexes := r.IndexOperators()
	minHonestCountOfAll := minHonestRelayCount
	if version == 1 {
		minHonestCountOfAll = 1
	}
	all := computeThreshold(m, r, operatorIndexes, roster.Common, m.Privacy.MinIncludedFraction, minHonestCountOfAll)
	if version >= firstQuorumFormat {
		all.QuorumCount = (all.ListedCount+all.ColludingCount)/2 + 1
		all.MinIncludedCount = max(all.MinIncludedCount, all.QuorumCount)
	}
	thresholds := []Threshold{all}
	for _, role := range m.CollectNamedRoles().List() {
		thresholds = append(thresholds, computeThreshold(m, r, operatorIndexes, role, m.Privacy.MinRoleFraction, minHonestRelayCount))
	}
	for index := range thresholds {
		threshold := &thresholds[index]
		threshold.setTargetRange(m)
		if threshold.ListedCount < threshold.MinIncludedCount {
			return nil, fmt.Errorf("%w: it lists %d %s, expected %s",
				ErrRosterTooSmall, threshold.ListedCount, threshold.FormatGroup(), threshold.formatMinimum(m))
		}
	}
	return thresholds, nil
}

func (t *Threshold) setTargetRange(m *measurement.Measurement) {
	if !m.Privacy.IsNoiseAdaptive() {
		t.MinTargetCount = t.TargetCount
		t.MaxTargetCount = t.TargetCount
		return
	}
	// No total has fewer relays, so a lower target would only enlarge the slices.
	t.MinTargetCount = t.MinIncludedCount
	t.MaxTargetCount = t.ListedCount
	t.TargetCount = max(t.TargetCount, t.MinTargetCount)
}

// CheckIncluded returns an error unless the total over the included relays may be released, because each segment
// has enough of them. included[i] refers to r.Relays[i]. A set that is too small gives ErrTooFewIncluded.
// thresholds is the result of ComputeThresholds(m, r).
func CheckIncluded(m *measurement.Measurement, r *roster.Roster, thresholds []Threshold, included []bool) error {
	if len(included) != len(r.Relays) {
		return fmt.Errorf("included set has %d entries, expected one for each of %d relays", len(included), len(r.Relays))
	}
	includedCounts := CountIncluded(r, func(relayIndex int) bool { return included[relayIndex] })
	for _, threshold := range thresholds {
		if includedCount := includedCounts[threshold.Role]; includedCount < threshold.MinIncludedCount {
			return fmt.Errorf("%w: %d of %d %s, expected %s", ErrTooFewIncluded,
				includedCount, threshold.ListedCount, threshold.FormatGroup(), threshold.formatMinimum(m))
		}
	}
	return nil
}

// CountIncluded returns the number of included relays of each role.
func CountIncluded(r *roster.Roster, isIncluded func(relayIndex int) bool) SliceCounts {
	return CountRoleSets(r, isIncluded).CountByRole()
}

// SelectWithheldRoles returns the roles that are below their thresholds, and those whose totals would combine with other
// roles' totals of one event to that of too few relays. There is no result, and no role is withheld, if the common segment
// is below its threshold, or only rejected_events would remain. includedCounts is included.CountByRole(), except in a prediction.
func SelectWithheldRoles(m *measurement.Measurement, thresholds []Threshold, includedCounts SliceCounts, included RoleSetCounts) (withheld roster.RoleSet, hasResult bool) {
	var roles []roster.Role
	var satisfied []Threshold
	for _, threshold := range thresholds {
		if includedCounts[threshold.Role] < threshold.MinIncludedCount {
			roles = append(roles, threshold.Role)
		} else {
			satisfied = append(satisfied, threshold)
		}
	}
	roles = append(roles, selectOverlappingRoles(m, satisfied, included)...)
	hasStatistic := slices.ContainsFunc(m.Statistics, func(s measurement.Statistic) bool {
		return s.Name != measurement.RejectedEventsName && !slices.Contains(roles, s.Role)
	})
	hasDistinct := slices.ContainsFunc(m.Distincts, func(d measurement.Distinct) bool { return !slices.Contains(roles, d.Role) })
	if slices.Contains(roles, roster.Common) || !hasStatistic && !hasDistinct {
		return "", false
	}
	return roster.NewRoleSet(roles...), true
}

// FormatGroup names the relays of t.
func (t Threshold) FormatGroup() string { return FormatGroup(t.Role) }

// FormatGroup returns "relays", "guard relays" or "exit relays".
func FormatGroup(role roster.Role) string {
	if role == roster.Common {
		return "relays"
	}
	return role.String() + " relays"
}

// formatMinimum names the rule that determines MinIncludedCount.
func (t Threshold) formatMinimum(m *measurement.Measurement) string {
	switch {
	case t.QuorumCount > max(t.FractionCount, t.ColludingCount+minHonestRelayCount):
		return fmt.Sprintf("at least %d (more than half of the listed relays plus the %d that may collude)", t.QuorumCount, t.ColludingCount)
	case t.MinIncludedCount > t.FractionCount:
		return fmt.Sprintf("at least %d (%d more than the %d that may collude: max_colluding_fraction %s or the largest operator)",
			t.MinIncludedCount, t.MinIncludedCount-t.ColludingCount, t.ColludingCount, m.Privacy.MaxColludingFraction)
	case t.Role == roster.Common:
		return fmt.Sprintf("at least %d (min_included_fraction %s)", t.MinIncludedCount, m.Privacy.MinIncludedFraction)
	default:
		return fmt.Sprintf("at least %d (min_role_fraction %s)", t.MinIncludedCount, m.Privacy.MinRoleFraction)
	}
}

func computeThreshold(m *measurement.Measurement, r *roster.Roster, operatorIndexes []int, role roster.Role, includedFraction measurement.Decimal, minHonestCount int) Threshold {
	t := Threshold{Role: role}
	largestOperatorCount := 0
	countByOperator := make([]int, len(r.Relays))
	for index, operatorIndex := range operatorIndexes {
		if r.Relays[index].HasRole(role) {
			t.ListedCount++
			countByOperator[operatorIndex]++
			largestOperatorCount = max(largestOperatorCount, countByOperator[operatorIndex])
		}
	}
	t.ColludingCount = max(multiplyRoundingUp(m.Privacy.MaxColludingFraction, t.ListedCount), largestOperatorCount)
	t.FractionCount = multiplyRoundingUp(includedFraction, t.ListedCount)
	t.MinIncludedCount = max(t.FractionCount, t.ColludingCount+minHonestCount)
	t.TargetCount = max(multiplyRoundingUp(m.Privacy.GetNoiseFraction(), t.ListedCount), t.ColludingCount+minHonestCount)
	return t
}

// multiplyRoundingUp returns ceil(fraction * count) exactly. In floating point, 0.55 * 100 exceeds 55.
func multiplyRoundingUp(fraction measurement.Decimal, count int) int {
	exact := fraction.ToRat()
	negatedProduct := new(big.Int).Mul(exact.Num(), big.NewInt(-int64(count)))
	return -int(negatedProduct.Div(negatedProduct, exact.Denom()).Int64())
}
