// Package projection defines the linear functions of a vector that an audit opens, and the noise that a relay adds to them.
// They commute with masks: the tally applies them to a report, and each keeper to its masks. See docs/audit.md.
package projection

import (
	"fmt"
	"math"
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	// PartitionCount is the number of ways in which an audit divides a segment's included relays into groups.
	PartitionCount = 8
	// GroupSize is the least size of a group, unless that would leave fewer than minGroupCount.
	GroupSize     = 32
	minGroupCount = 4
	// minIncludedCount gives each of minGroupCount groups 24 relays, and minHonestCount 16 honest ones on average.
	minIncludedCount = 96
	minHonestCount   = 64
	// minListedCount applies to statistics. With fewer than minSketchListedCount, an honest group's parities are almost uniform.
	minListedCount       = 128
	minSketchListedCount = 512
	// maxStatisticCount applies per role, and bounds the growth of a vector.
	maxStatisticCount = 64
	// maxSigma keeps the noise of a group 128 standard deviations from an overflow.
	maxSigma = 1 << 53
	// rowGain is sqrt(9 / 4): a bin is in 9 rows on average, and noise_factor is defined for 4.
	rowGain = 1.5
	// minSigmaRatio is the least sigma / sigma_required. Its square exceeds RowCount, so an audit costs
	// less than the statistic's budget.
	minSigmaRatio = 4
)

// Selection says what a round's audit covers. It is part of the signed descriptor.
type Selection struct {
	// Sigmas holds the standard deviation of each statistic's audit noise, or 0 if it is not audited.
	Sigmas []uint64 `cbor:"sigmas"`
	// Distincts tells for each distinct count whether it is audited.
	Distincts []bool `cbor:"distincts,omitempty"`
}

// CountGroups returns the number of groups in each partition of includedCount relays.
func CountGroups(includedCount int) int { return max(includedCount/GroupSize, minGroupCount) }

// CountRequiredRelays returns the least number of included relays with which the segment of threshold is audited.
func CountRequiredRelays(threshold privacy.Threshold) int {
	return max(minIncludedCount, threshold.MinIncludedCount, 2*threshold.ColludingCount, threshold.ColludingCount+minHonestCount)
}

// Select returns what the audit of m covers, and by name why it omits the rest. The audit of m is enabled. Every
// architecture gives the same result: the only floating-point operations are exactly rounded, and none can be fused.
func Select(m *measurement.Measurement, relays *roster.Roster, noise privacy.Parameters) (_ Selection, omissions map[string]string) {
	selection := Selection{Sigmas: make([]uint64, len(m.Statistics)), Distincts: make([]bool, len(m.Distincts))}
	omissions = map[string]string{}
	// Two roles' partitions of one count would double the equations on the relays that have both.
	rolesByEvent := map[string][]roster.Role{}
	isAccepted := func(name, event string, role roster.Role, omission string) bool {
		if omission == "" && slices.ContainsFunc(rolesByEvent[event], func(other roster.Role) bool { return shareRelay(relays, role, other) }) {
			omission = "its event is audited in another role of the same relays"
		}
		if omission != "" {
			omissions[name] = omission
		} else if !slices.Contains(rolesByEvent[event], role) {
			rolesByEvent[event] = append(rolesByEvent[event], role)
		}
		return omission == ""
	}
	for _, segment := range m.ComputeLayout(measurement.AllRoles).Shape.Segments {
		role := roster.Role(segment.Name)
		listedCount, largestShare := measureRole(relays, role)
		statisticCount := 0
		for index := range m.Statistics {
			statistic := &m.Statistics[index]
			sigma := computeSigma(m, index, largestShare, noise)
			if statistic.Role == role && isAccepted(statistic.Name, statistic.Event, role, checkStatistic(listedCount, statisticCount, sigma)) {
				selection.Sigmas[index] = uint64(sigma)
				statisticCount++
			}
		}
		for index := range m.Distincts {
			if distinct := &m.Distincts[index]; distinct.Role == role {
				selection.Distincts[index] = isAccepted(distinct.Name, distinct.Event, role, checkSketch(listedCount, distinct.Bits))
			}
		}
	}
	return selection, omissions
}

// checkStatistic and checkSketch return the reason for an omission, or "".
func checkStatistic(listedCount, earlierCount int, sigma float64) string {
	switch {
	case listedCount < minListedCount:
		return fmt.Sprintf("fewer than %d relays", minListedCount)
	case earlierCount == maxStatisticCount:
		return fmt.Sprintf("not among the first %d statistics of its role", maxStatisticCount)
	case sigma > maxSigma:
		return "its noise could overflow"
	}
	return ""
}

func checkSketch(listedCount, bitCount int) string {
	switch {
	case listedCount < minSketchListedCount:
		return fmt.Sprintf("fewer than %d relays", minSketchListedCount)
	case bitCount < minBitCount:
		return fmt.Sprintf("fewer than %d bits", minBitCount)
	}
	return ""
}

func shareRelay(relays *roster.Roster, role, other roster.Role) bool {
	return role != other && slices.ContainsFunc(relays.Relays, func(relay roster.Relay) bool { return relay.Roles.Has(role) && relay.Roles.Has(other) })
}

// measureRole assumes a largestShare of 1 / floor(sqrt(listedCount)) if the weights are equal or absent.
func measureRole(relays *roster.Roster, role roster.Role) (listedCount int, largestShare float64) {
	var largestWeight, totalWeight uint64
	for index := range relays.Relays {
		if relay := &relays.Relays[index]; relay.Roles.Has(role) {
			listedCount++
			largestWeight = max(largestWeight, relay.GetWeight(role))
			totalWeight += relay.GetWeight(role)
		}
	}
	if totalWeight/uint64(max(listedCount, 1)) == largestWeight {
		return listedCount, 1 / math.Floor(math.Sqrt(float64(listedCount)))
	}
	return listedCount, float64(largestWeight) / float64(totalWeight)
}

// computeSigma returns maxSigma for a statistic without expected_total, with which only random words are found.
func computeSigma(m *measurement.Measurement, index int, largestShare float64, noise privacy.Parameters) float64 {
	statistic := &m.Statistics[index]
	relaySigma := float64(maxSigma)
	if statistic.ExpectedTotal != "" {
		relaySigma = rowGain * m.Audit.NoiseFactor.ToFloat() * largestShare * statistic.ExpectedTotal.ToFloat()
	}
	requiredSigma := noise.ComputeSigma(index, noise.GetSegment(statistic.Role).HonestCount)
	return math.Ceil(max(relaySigma, minSigmaRatio*requiredSigma))
}

// Validate is the check that needs no roster: s has the layout of m, and WriteNoise accepts its targets.
func (s Selection) Validate(m *measurement.Measurement) error {
	isTooLarge := func(sigma uint64) bool { return sigma > maxSigma }
	hasSameShape := len(s.Sigmas) == len(m.Statistics) && len(s.Distincts) == len(m.Distincts)
	if m.Audit == nil || !hasSameShape || slices.ContainsFunc(s.Sigmas, isTooLarge) {
		return fmt.Errorf("audit with %d sigmas and %d distincts does not match the measurement", len(s.Sigmas), len(s.Distincts))
	}
	for index, isAudited := range s.Distincts {
		if distinct := &m.Distincts[index]; isAudited && distinct.Bits < minBitCount {
			return fmt.Errorf("audited distinct %q has %d bits, expected at least %d", distinct.Name, distinct.Bits, minBitCount)
		}
	}
	return nil
}
