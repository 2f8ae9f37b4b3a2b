package reference

import (
	"cmp"
	"iter"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// This file follows docs/privacy.md. The role "" stands for all relays.

const includedState = 3

// decodeRoles returns the names in an encoded set of roles, which may be absent, followed by "".
func decodeRoles(encoded any) []string {
	text, isText := encoded.(string)
	if number, _ := encoded.(int64); !isText {
		text = []string{"", "guard", "exit", "guard exit"}[number]
	}
	return append(strings.Fields(text), "")
}

// encodeRoles takes names in ascending order.
func encodeRoles(roles []string) any {
	number := 0
	var first, others []string
	for bitIndex, role := range []string{"guard", "exit"} {
		if slices.Contains(roles, role) {
			number += 1 << bitIndex
			first = append(first, role)
		}
	}
	for _, role := range roles {
		if !slices.Contains(first, role) {
			others = append(others, role)
		}
	}
	if len(others) == 0 {
		return number
	}
	return strings.Join(append(first, others...), " ")
}

// listRelays yields the relays of a role, and whether each is included.
func listRelays(result object, role string) iter.Seq2[any, bool] {
	return func(yield func(any, bool) bool) {
		for index, relay := range getField[[]any](result, "roster", "relays") {
			if slices.Contains(decodeRoles(getField[any](relay, 3)), role) && !yield(relay, getField[[]byte](result, "proposal", "inclusions")[index] == includedState) {
				return
			}
		}
	}
}

// listEntries returns the statistics and distinct counts.
func (r *round) listEntries() []any {
	m := getField[object](r.descriptor, "measurement")
	return slices.Concat(getField[[]any](m, "statistics"), getField[[]any](m, "distincts"))
}

// listSegmentRoles returns the named roles in ascending order, and then "".
func (r *round) listSegmentRoles() (roles []string) {
	for _, entry := range r.listEntries() {
		roles = append(roles, decodeRoles(entry.(object)["role"])...)
	}
	slices.Sort(roles)
	return append(slices.Compact(roles)[1:], "")
}

// listWithheldRoles returns the roles that are below their thresholds or overlap, and whether there is a result nevertheless.
func (r *round) listWithheldRoles(result object) (roles []string, hasResult bool) {
	for _, role := range r.listSegmentRoles() {
		if g := r.buildGroup(result, role); g.includedCount < g.minIncludedCount {
			roles = append(roles, role)
		}
	}
	published := []string{""}
	for _, role := range slices.Concat([]string{"guard", "exit"}, r.listSegmentRoles()) {
		if r.version < 4 || !slices.Contains(r.listSegmentRoles(), role) || slices.Contains(slices.Concat(published, roles), role) {
			continue
		}
		if r.areSeparable(result, append(published, role)) {
			published = append(published, role)
		} else {
			roles = append(roles, role)
		}
	}
	hasValue := slices.ContainsFunc(r.listEntries(), func(entry any) bool {
		return getField[string](entry, "name") != "rejected_events" && !slices.Contains(roles, r.getSegmentRole(entry))
	})
	return roles, len(roles) == 0 || r.version >= 4 && hasValue && !slices.Contains(roles, "")
}

// areSeparable reports whether, for each type of event, all but one of the roles that count it can be removed in turn.
func (r *round) areSeparable(result object, roles []string) bool {
	relaysByEvent := map[string]map[string][]string{}
	for _, entry := range r.listEntries() {
		if event, role := getField[string](entry, "event"), r.getSegmentRole(entry); slices.Contains(roles, role) {
			var names []string
			for relay, isIncluded := range listRelays(result, role) {
				if isIncluded {
					names = append(names, getField[string](relay, 0))
				}
			}
			if relaysByEvent[event] == nil {
				relaysByEvent[event] = map[string][]string{}
			}
			relaysByEvent[event][role] = names
		}
	}
	for _, remaining := range relaysByEvent {
		for range roles {
			for role, names := range remaining {
				exclusive := slices.Clone(names)
				hasEqual := false
				for otherRole, otherNames := range remaining {
					if otherRole != role {
						exclusive = slices.DeleteFunc(exclusive, func(name string) bool { return slices.Contains(otherNames, name) })
						hasEqual = hasEqual || slices.Equal(names, otherNames)
					}
				}
				if hasEqual || int64(len(exclusive)) >= r.buildGroup(result, role).colludingCount+3 {
					delete(remaining, role)
				}
			}
		}
		if len(remaining) > 1 {
			return false
		}
	}
	return true
}

// group holds n, m, c and the threshold of the relays of one role.
type group struct {
	listedCount, includedCount, colludingCount, minIncludedCount int64
}

func (r *round) buildGroup(result object, role string) (g group) {
	countByOperator := map[string]int64{}
	for relay, isIncluded := range listRelays(result, role) {
		g.listedCount++
		countByOperator[getField[string](relay, 2)]++
		g.colludingCount = max(g.colludingCount, countByOperator[getField[string](relay, 2)])
		if isIncluded {
			g.includedCount++
		}
	}
	computeShare := func(key string) int64 { return r.computeShare(key, g.listedCount) }
	g.colludingCount = max(g.colludingCount, computeShare("max_colluding_fraction"))
	switch {
	case role != "":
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

// computeShare rounds up. Only noise_fraction can be absent.
func (r *round) computeShare(key string, listedCount int64) int64 {
	fraction, _ := new(big.Rat).SetString(cmp.Or(getField[string](r.descriptor, "measurement", "privacy", key), "0.93"))
	return (fraction.Num().Int64()*listedCount + fraction.Denom().Int64() - 1) / fraction.Denom().Int64()
}

func (r *round) getNoiseSegment(role string) object {
	switch role {
	case "":
		return getField[object](r.descriptor, "noise")
	case "guard", "exit":
		return getField[object](r.descriptor, "noise", role)
	}
	return getField[object](r.descriptor, "noise", "roles", role)
}

func (r *round) hasSegmentsOfRoster(result object) bool {
	return !slices.ContainsFunc(r.listSegmentRoles(), func(role string) bool {
		g := r.buildGroup(result, role)
		targetCount := getField[int64](r.getNoiseSegment(role), "target_count")
		isAllowed := targetCount >= g.minIncludedCount && targetCount <= g.listedCount
		if getField[string](r.descriptor, "measurement", "privacy", "noise_fraction") != "auto" {
			isAllowed = targetCount == max(r.computeShare("noise_fraction", g.listedCount), g.colludingCount+3)
		}
		return !isAllowed || getField[int64](r.getNoiseSegment(role), "honest_count") != targetCount-g.colludingCount
	})
}

// countSlices returns M.
func (r *round) countSlices(result object, role string) int64 {
	g := r.buildGroup(result, role)
	if r.version == 1 {
		return g.includedCount
	}
	return g.includedCount + int64(len(r.listCollectors()))*max(getField[int64](r.getNoiseSegment(role), "target_count")-g.includedCount, 0)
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
