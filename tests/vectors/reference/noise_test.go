package reference

import (
	"cmp"
	"iter"
	"math"
	"math/big"
	"slices"
	"strconv"
)

// This file follows docs/privacy.md. The role 0 stands for all relays.

const includedState = 3

// listRelays yields the relays of a role, and whether each is included.
func listRelays(result object, role int64) iter.Seq2[any, bool] {
	return func(yield func(any, bool) bool) {
		for index, relay := range getField[[]any](result, "roster", "relays") {
			if getField[int64](relay, 3)&role == role && !yield(relay, getField[[]byte](result, "proposal", "inclusions")[index] == includedState) {
				return
			}
		}
	}
}

func (r *round) listSegmentRoles() []int64 {
	m, roles := getField[object](r.descriptor, "measurement"), []int64{0}
	for _, entry := range slices.Concat(getField[[]any](m, "statistics"), getField[[]any](m, "distincts")) {
		roles = append(roles, getField[int64](entry, "role"))
	}
	return roles
}

// group holds n, m, c, t and the threshold of the relays of one role.
type group struct {
	listedCount, includedCount, colludingCount, targetCount, minIncludedCount int64
}

func (r *round) describeGroup(result object, role int64) (g group) {
	countByOperator := map[string]int64{}
	for relay, isIncluded := range listRelays(result, role) {
		g.listedCount++
		countByOperator[getField[string](relay, 2)]++
		g.colludingCount = max(g.colludingCount, countByOperator[getField[string](relay, 2)])
		if isIncluded {
			g.includedCount++
		}
	}
	// Only noise_fraction can be absent.
	computeShare := func(key string) int64 {
		fraction, _ := new(big.Rat).SetString(cmp.Or(getField[string](r.descriptor, "measurement", "privacy", key), "0.93"))
		return (fraction.Num().Int64()*g.listedCount + fraction.Denom().Int64() - 1) / fraction.Denom().Int64()
	}
	g.colludingCount = max(g.colludingCount, computeShare("max_colluding_fraction"))
	g.targetCount = max(computeShare("noise_fraction"), g.colludingCount+3)
	switch {
	case role != 0:
		g.minIncludedCount = max(computeShare("min_role_fraction"), g.colludingCount+3)
	case r.version == 1:
		g.minIncludedCount = computeShare("min_included_fraction")
	case r.version >= 4:
		g.minIncludedCount = max(computeShare("min_included_fraction"), g.colludingCount+3, (g.listedCount+g.colludingCount)/2+1)
	default:
		g.minIncludedCount = max(computeShare("min_included_fraction"), g.colludingCount+3)
	}
	return g
}

func (r *round) hasSegmentsOfRoster(result object) bool {
	noise := getField[object](r.descriptor, "noise")
	segments := []any{noise, noise["guard"], noise["exit"]}
	return !slices.ContainsFunc(r.listSegmentRoles(), func(role int64) bool {
		g := r.describeGroup(result, role)
		return getField[int64](segments[role], "target_count") != g.targetCount || getField[int64](segments[role], "honest_count") != g.targetCount-g.colludingCount
	})
}

// countSlices returns M.
func (r *round) countSlices(result object, role int64) int64 {
	g := r.describeGroup(result, role)
	if r.version == 1 {
		return g.includedCount
	}
	return g.includedCount + int64(len(r.listCollectors()))*max(g.targetCount-g.includedCount, 0)
}

func (r *round) visitStatistics(result object, visit func(statistic any, values []float64, sigma float64)) {
	counters := getField[[]any](result, "totals", "counters")
	for index, statistic := range getField[[]any](r.descriptor, "measurement", "statistics") {
		variance := getField[object](r.descriptor, "noise", "slice_variances", index)
		sliceVariance := float64(getField[int64](variance, "high"))*0x1p64 + float64(getField[int64](variance, "low"))
		var values []float64
		for _, counter := range counters[:countBins(statistic)] {
			values = append(values, float64(counter.(int64)))
		}
		counters = counters[len(values):]
		visit(statistic, values, math.Sqrt(sliceVariance*float64(r.countSlices(result, r.getSegmentRole(statistic)))))
	}
}

func (r *round) hasDeficit(result object) (hasDeficit bool) {
	r.visitStatistics(result, func(_ any, values []float64, sigma float64) {
		hasDeficit = hasDeficit || slices.Min(values) < -12*sigma
	})
	return hasDeficit
}

func (r *round) listOverflows(result object) (names []string) {
	for _, index := range getField[[]any](result, "totals", "overflows") {
		names = append(names, getField[string](r.descriptor, "measurement", "statistics", int(index.(int64)), "name"))
	}
	return names
}

func (r *round) listImplausible(result object) (names []string) {
	overflows := r.listOverflows(result)
	r.visitStatistics(result, func(statistic any, values []float64, sigma float64) {
		excess := 0.0
		for _, value := range values {
			excess += max(value-12*sigma, 0)
		}
		expectedTotal, err := strconv.ParseFloat(getField[string](statistic, "expected_total"), 64)
		if slices.Contains(overflows, getField[string](statistic, "name")) || slices.Min(values) < -12*sigma || err == nil && excess > 100*expectedTotal {
			names = append(names, getField[string](statistic, "name"))
		}
	})
	return names
}
