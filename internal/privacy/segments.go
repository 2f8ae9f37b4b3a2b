package privacy

import (
	"fmt"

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
}

// SliceCounts holds a number of slices for each segment. Its index is the segment's role, and 0 for the common one.
type SliceCounts [roster.Exit + 1]int

func newSegments(thresholds []Threshold) Segments {
	var byRole [len(SliceCounts{})]Segment
	for _, threshold := range thresholds {
		byRole[threshold.Role] = Segment{HonestCount: threshold.TargetCount - threshold.ColludingCount, TargetCount: threshold.TargetCount}
	}
	return Segments{byRole[0], byRole[roster.Guard], byRole[roster.Exit]}
}

// IsSegmented reports whether s has the form of format 2.
func (s Segments) IsSegmented() bool { return s.TargetCount != 0 }

// GetSegment returns the segment of the statistics and distinct counts with the given role.
func (s Segments) GetSegment(role roster.Role) Segment {
	if !s.IsSegmented() {
		return s.Segment
	}
	return s.listByRole()[role]
}

func (s Segments) listByRole() [len(SliceCounts{})]Segment {
	return [...]Segment{0: s.Segment, roster.Guard: s.Guard, roster.Exit: s.Exit}
}

// ComputeTopUp returns the slices that every collector adds, given the number of included relays of each segment.
// Each adds the whole shortfall, because only one of them may be honest.
func (s Segments) ComputeTopUp(includedCounts SliceCounts) (topUp SliceCounts) {
	for role, segment := range s.listByRole() {
		topUp[role] = max(segment.TargetCount-includedCounts[role], 0)
	}
	return topUp
}

// CountSlices returns the slices of each segment in a total: the included relays' and those of all collectors' top-ups.
func (s Segments) CountSlices(includedCounts SliceCounts, collectorCount int) (sliceCounts SliceCounts) {
	for role, topUpCount := range s.ComputeTopUp(includedCounts) {
		sliceCounts[role] = includedCounts[role] + collectorCount*topUpCount
	}
	return sliceCounts
}

func (s Segments) validateCounts(m *measurement.Measurement) error {
	namedRoles := m.CollectNamedRoles()
	for index, segment := range s.listByRole() {
		role, limit := roster.Role(index), maxSliceCount
		if s.IsSegmented() {
			limit = min(limit, segment.TargetCount)
		}
		switch isExpected := role == 0 || s.IsSegmented() && namedRoles&role != 0; {
		case !isExpected && segment != Segment{}:
			return fmt.Errorf("noise has a segment for %s, expected none", DescribeGroup(role))
		case isExpected && (segment.HonestCount < 1 || segment.HonestCount > limit || segment.TargetCount > maxSliceCount):
			return fmt.Errorf("%s: honest_count is %d and target_count is %d, expected 1 <= honest_count <= target_count <= %d",
				DescribeGroup(role), segment.HonestCount, segment.TargetCount, maxSliceCount)
		}
	}
	return nil
}

// CheckCounts returns an error unless s follows from thresholds, which are the result of ComputeThresholds.
func (s Segments) CheckCounts(thresholds []Threshold) error {
	return s.requireEqual(newSegments(thresholds))
}

func (s Segments) requireEqual(other Segments) error {
	for role, expected := range other.listByRole() {
		if actual := s.listByRole()[role]; actual != expected {
			return fmt.Errorf("%s: honest_count is %d and target_count is %d, expected %d and %d for this roster",
				DescribeGroup(roster.Role(role)), actual.HonestCount, actual.TargetCount, expected.HonestCount, expected.TargetCount)
		}
	}
	return nil
}
