package protocol

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// Totals holds the unmasked values of a round.
type Totals struct {
	// Counters has one noisy total per bin, statistic after statistic.
	Counters []int64 `cbor:"counters"`
	// Overflows has the ascending indexes of the statistics with a total outside the range of int64. Their counters are
	// only congruent to their totals modulo 2^64.
	Overflows []int `cbor:"overflows,omitempty"`
	// SketchOneCounts has the number of set bits of each level of the descriptor's sketches, in their order.
	SketchOneCounts []int    `cbor:"sketch_one_counts"`
	RelayCount      int      `cbor:"relay_count"`
	IncludedCount   int      `cbor:"included_count"`
	All             Coverage `cbor:"all"`
	Guard           Coverage `cbor:"guard"`
	Exit            Coverage `cbor:"exit"`
	// Others holds the coverage of each further role that the measurement names.
	Others map[roster.Role]*Coverage `cbor:"roles,omitempty"`
	// Withheld holds the roles with too few included relays. Their elements of Counters and SketchOneCounts are 0.
	Withheld roster.RoleSet `cbor:"withheld,omitzero"`
	// DisputedCount is the length of Proposal.Disputed.
	DisputedCount int `cbor:"disputed_count,omitempty"`
	// IsNetworkKnown is set if the roster records the weight outside it.
	IsNetworkKnown bool `cbor:"network_known,omitempty"`
}

// Coverage compares the included relays of a role with all listed relays of the role. Format 1 has only the weights.
type Coverage struct {
	IncludedWeight uint64 `cbor:"included_weight"`
	ListedWeight   uint64 `cbor:"listed_weight"`
	IncludedCount  int    `cbor:"included_count,omitempty"`
	ListedCount    int    `cbor:"listed_count,omitempty"`
	// UnlistedWeight is the weight of the role outside the roster. It is 0 without Totals.IsNetworkKnown.
	UnlistedWeight uint64 `cbor:"unlisted_weight,omitempty"`
	// The squares tell how concentrated the weight is, and so how far an extrapolation to the excluded relays can be off.
	// An operator's included weight is that of its included relays of the role, and likewise its excluded weight.
	IncludedRelaySquares    SquareSum `cbor:"included_relay_squares,omitzero"`
	ExcludedRelaySquares    SquareSum `cbor:"excluded_relay_squares,omitzero"`
	IncludedOperatorSquares SquareSum `cbor:"included_operator_squares,omitzero"`
	ExcludedOperatorSquares SquareSum `cbor:"excluded_operator_squares,omitzero"`
}

// SquareSum is a sum of squared weights, as the integer High * 2^64 + Low. roster.MaxTotalWeight keeps it below 2^100.
type SquareSum struct {
	High uint64 `cbor:"high"`
	Low  uint64 `cbor:"low"`
}

// ToFloat returns the sum with a relative error of at most 2^-52.
func (s SquareSum) ToFloat() float64 { return math.Ldexp(float64(s.High), 64) + float64(s.Low) }

func (s *SquareSum) addSquare(weight uint64) {
	high, low := bits.Mul64(weight, weight)
	low, carry := bits.Add64(s.Low, low, 0)
	*s = SquareSum{s.High + high + carry, low}
}

// GetCoverage returns the coverage of a role. It is zero for one that is not in ListCoveredRoles.
func (t *Totals) GetCoverage(role roster.Role) *Coverage {
	switch role {
	case roster.Common:
		return &t.All
	case roster.Guard:
		return &t.Guard
	case roster.Exit:
		return &t.Exit
	}
	return cmp.Or(t.Others[role], &Coverage{})
}

// ListCoveredRoles returns guard, exit, and each further role that the measurement names.
func (t *Totals) ListCoveredRoles() []roster.Role {
	return append(roster.GuardAndExit.List(), slices.Sorted(maps.Keys(t.Others))...)
}

// GetAttendance is a privacy.Attendance.
func (t *Totals) GetAttendance(role roster.Role) (includedCount, listedCount int) {
	if t.IsWithheld(role) {
		return 0, 0
	}
	return t.GetCoverage(role).IncludedCount, t.GetCoverage(role).ListedCount
}

// IsWithheld reports whether the statistics and distinct counts of role have no value.
func (t *Totals) IsWithheld(role roster.Role) bool {
	return role != roster.Common && t.Withheld.Has(role)
}

// computeTotals reads the totals from the unmasked sum.
func (r *Round) computeTotals(relays *roster.Roster, inclusions []Inclusion, sum vector.Vector) Totals {
	totals := Totals{Counters: make([]int64, 0, r.Shape.CounterCount), SketchOneCounts: []int{}}
	layout := r.ComputeSumLayout()
	overflows := sum.FindOverflows()
	for index, firstCounter := range layout.FirstCounters {
		if slices.Contains(overflows, firstCounter) {
			totals.Overflows = append(totals.Overflows, index)
		}
		for _, word := range sum.GetCounters()[firstCounter:][:r.Measurement.Statistics[index].GetBinCount()] {
			totals.Counters = append(totals.Counters, int64(word))
		}
	}
	for index, firstWord := range layout.FirstWords {
		totals.SketchOneCounts = append(totals.SketchOneCounts, r.Sketches[index].CountOnes(r.Measurement.Distincts[index].GetSketchShape(), sum.GetSketch()[firstWord:])...)
	}
	totals.IsNetworkKnown = relays.UnlistedWeights != nil
	operatorIndexes := relays.IndexOperators()
	for _, role := range r.Measurement.ListSegmentRoles() {
		if !roster.GuardAndExit.Has(role) {
			if totals.Others == nil {
				totals.Others = map[roster.Role]*Coverage{}
			}
			totals.Others[role] = &Coverage{}
		}
	}
	for _, role := range append(totals.ListCoveredRoles(), roster.Common) {
		coverage := ComputeCoverage(relays, operatorIndexes, inclusions, role)
		if role == roster.Common {
			totals.RelayCount, totals.IncludedCount = coverage.ListedCount, coverage.IncludedCount
		}
		if !r.IsCurrentVersion() {
			coverage = Coverage{IncludedWeight: coverage.IncludedWeight, ListedWeight: coverage.ListedWeight}
		}
		*totals.GetCoverage(role) = coverage
	}
	return totals
}

// ComputeCoverage returns the coverage of role under inclusions. operatorIndexes is relays.IndexOperators().
func ComputeCoverage(relays *roster.Roster, operatorIndexes []int, inclusions []Inclusion, role roster.Role) (c Coverage) {
	operatorWeights := make([]struct{ included, excluded uint64 }, len(relays.Relays))
	for index := range relays.Relays {
		relay := &relays.Relays[index]
		operator := &operatorWeights[operatorIndexes[index]]
		if !relay.HasRole(role) {
			continue
		}
		weight := relay.GetWeight(role)
		c.ListedCount++
		c.ListedWeight += weight
		if inclusions[index] == Included {
			c.IncludedCount++
			c.IncludedWeight += weight
			c.IncludedRelaySquares.addSquare(weight)
			operator.included += weight
		} else {
			c.ExcludedRelaySquares.addSquare(weight)
			operator.excluded += weight
		}
	}
	for _, operator := range operatorWeights {
		c.IncludedOperatorSquares.addSquare(operator.included)
		c.ExcludedOperatorSquares.addSquare(operator.excluded)
	}
	c.UnlistedWeight, _ = relays.UnlistedWeights.FindWeight(role)
	return c
}
