package privacy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// Segment holds the numbers of slices for the statistics and distinct counts of one role, or for those without one.
type Segment struct {
	// HonestCount is the number of slices that add up to the required noise: TargetCount less the relays that may collude.
	HonestCount int `cbor:"honest_count"`
	// TargetCount is the number of slices to which each collector tops up those of the included relays.
	TargetCount int `cbor:"target_count,omitempty"`
}

// Segments holds the common segment, and that of each role that the measurement names. In a result of format 1 only
// the common HonestCount is set: every relay added a slice to everything, and no collector did.
type Segments struct {
	Segment
	Guard Segment `cbor:"guard,omitzero"`
	Exit  Segment `cbor:"exit,omitzero"`
	// Others holds the segments of all further roles.
	Others map[roster.Role]Segment `cbor:"roles,omitempty"`
}

// SliceCounts holds a number of slices or relays for each segment's role.
type SliceCounts map[roster.Role]int

func (t Threshold) newSegment(targetCount int) Segment {
	return Segment{HonestCount: targetCount - t.ColludingCount, TargetCount: targetCount}
}

func newSegments(thresholds []Threshold, history []Attendance) Segments {
	byRole := map[roster.Role]Segment{}
	for _, threshold := range thresholds {
		byRole[threshold.Role] = threshold.newSegment(threshold.chooseTargetCount(history))
	}
	segments := Segments{Segment: byRole[roster.Common], Guard: byRole[roster.Guard], Exit: byRole[roster.Exit]}
	if maps.DeleteFunc(byRole, func(role roster.Role, _ Segment) bool { return roster.GuardAndExit.Has(role) }); len(byRole) > 0 {
		segments.Others = byRole
	}
	return segments
}

// IsSegmented reports whether s has the form of format 2.
func (s Segments) IsSegmented() bool { return s.TargetCount != 0 }

// GetSegment returns the segment of the statistics and distinct counts with the given role.
func (s Segments) GetSegment(role roster.Role) Segment {
	switch {
	case role == roster.Common || !s.IsSegmented():
		return s.Segment
	case role == roster.Guard:
		return s.Guard
	case role == roster.Exit:
		return s.Exit
	}
	return s.Others[role]
}

// iterateSegments yields every field and element of s with its role, in a fixed order.
func (s Segments) iterateSegments(yield func(roster.Role, Segment) bool) {
	continues := yield(roster.Common, s.Segment) && yield(roster.Guard, s.Guard) && yield(roster.Exit, s.Exit)
	for _, role := range slices.Sorted(maps.Keys(s.Others)) {
		continues = continues && yield(role, s.Others[role])
	}
}

// ComputeTopUp returns the slices that every collector adds, given the number of included relays of each segment.
// Each adds the whole shortfall, because only one of them may be honest. A segment without a shortfall has no element.
func (s Segments) ComputeTopUp(includedCounts SliceCounts) SliceCounts {
	topUp := SliceCounts{}
	for role, segment := range s.iterateSegments {
		if shortfall := segment.TargetCount - includedCounts[role]; shortfall > 0 {
			topUp[role] = shortfall
		}
	}
	return topUp
}

// CountSlices returns the slices of each segment in a total: the included relays' and those of all collectors' top-ups.
func (s Segments) CountSlices(includedCounts SliceCounts, collectorCount int) SliceCounts {
	sliceCounts := SliceCounts{}
	maps.Copy(sliceCounts, includedCounts)
	for role, topUpCount := range s.ComputeTopUp(includedCounts) {
		sliceCounts[role] += collectorCount * topUpCount
	}
	return sliceCounts
}

func (s Segments) validateCounts(m *measurement.Measurement) error {
	roles := []roster.Role{roster.Common}
	if s.IsSegmented() {
		roles = m.ListSegmentRoles()
	}
	for role, segment := range s.iterateSegments {
		_, isOther := s.Others[role]
		isMisplaced := isOther && roster.GuardAndExit.Has(role)
		if isPresent := isOther || (segment != Segment{}); isMisplaced || isPresent && !slices.Contains(roles, role) {
			return fmt.Errorf("noise has a segment for %s, expected none", FormatGroup(role))
		}
	}
	for _, role := range roles {
		segment := s.GetSegment(role)
		limit := maxSliceCount
		if s.IsSegmented() {
			limit = min(limit, segment.TargetCount)
		}
		if segment.HonestCount < 1 || segment.HonestCount > limit || segment.TargetCount > maxSliceCount {
			return fmt.Errorf("%s: honest_count is %d and target_count is %d, expected 1 <= honest_count <= target_count <= %d",
				FormatGroup(role), segment.HonestCount, segment.TargetCount, maxSliceCount)
		}
	}
	return nil
}

// CheckCounts returns an error unless each target of s is in the range of its threshold, and the honest count follows from it.
// That suffices for privacy. thresholds is the result of ComputeThresholds.
func (s Segments) CheckCounts(thresholds []Threshold) error {
	return s.requireTargets(thresholds, func(t Threshold) int { return t.clampTargetCount(s.GetSegment(t.Role).TargetCount) })
}

// CheckTargets returns an error unless s is what Calibrate derives from history.
func (s Segments) CheckTargets(thresholds []Threshold, history []Attendance) error {
	return s.requireTargets(thresholds, func(t Threshold) int { return t.chooseTargetCount(history) })
}

func (s Segments) requireTargets(thresholds []Threshold, getTargetCount func(Threshold) int) error {
	for _, threshold := range thresholds {
		if actual, expected := s.GetSegment(threshold.Role), threshold.newSegment(getTargetCount(threshold)); actual != expected {
			return fmt.Errorf("%s: honest_count is %d and target_count is %d, expected %d and %d for this roster",
				threshold.FormatGroup(), actual.HonestCount, actual.TargetCount, expected.HonestCount, expected.TargetCount)
		}
	}
	return nil
}
