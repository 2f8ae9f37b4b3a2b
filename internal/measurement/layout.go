package measurement

import (
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	// AllRoles selects the layout of a sum, which has every segment.
	AllRoles = roster.UniversalSet
	// Absent is the index of a statistic or distinct count whose segment a vector lacks.
	Absent = -1
)

// Layout locates the statistics and distinct counts in a vector. Within a segment they keep the measurement's order.
type Layout struct {
	Shape vector.Shape
	// FirstCounters holds the index of each statistic's first counter, and FirstWords that of each distinct count's
	// first sketch word. Either may be Absent.
	FirstCounters, FirstWords []int
}

// ComputeLayout returns the layout of the vector of a relay with the given roles. Each statistic with Sum has an
// overflow word; any other would need 2^63 events to overflow.
func (m *Measurement) ComputeLayout(roles roster.RoleSet) Layout {
	layout := m.newEmptyLayout()
	for _, role := range append(slices.Sorted(slices.Values(m.CollectNamedRoles().List())), roster.Common) {
		if !roles.Has(role) {
			continue
		}
		segmentStart := layout.Shape.CounterCount
		segment := vector.Segment{Name: string(role), Size: layout.appendEntries(m, func(other roster.Role) bool { return other == role })}
		for index := range m.Statistics {
			if statistic := &m.Statistics[index]; statistic.Role == role && len(statistic.Sum) > 0 {
				segment.OverflowRanges = segment.OverflowRanges.AppendRange(layout.FirstCounters[index]-segmentStart, statistic.GetBinCount())
			}
		}
		layout.Shape.Segments = append(layout.Shape.Segments, segment)
	}
	return layout
}

// ComputeUnsegmentedLayout returns the layout of a result of format 1, in which everything is in the common segment.
func (m *Measurement) ComputeUnsegmentedLayout() Layout {
	layout := m.newEmptyLayout()
	layout.appendEntries(m, func(roster.Role) bool { return true })
	return layout
}

func (m *Measurement) newEmptyLayout() Layout {
	return Layout{FirstCounters: slices.Repeat([]int{Absent}, len(m.Statistics)), FirstWords: slices.Repeat([]int{Absent}, len(m.Distincts))}
}

// appendEntries extends the layout by the statistics and distinct counts whose role is selected, and returns their size.
func (l *Layout) appendEntries(m *Measurement, isSelected func(roster.Role) bool) vector.Size {
	previous := l.Shape
	for index := range m.Statistics {
		if statistic := &m.Statistics[index]; isSelected(statistic.Role) {
			l.FirstCounters[index] = l.Shape.CounterCount
			l.Shape.CounterCount += statistic.GetBinCount()
		}
	}
	for index := range m.Distincts {
		if distinct := &m.Distincts[index]; isSelected(distinct.Role) {
			l.FirstWords[index] = l.Shape.SketchWordCount
			l.Shape.SketchWordCount += distinct.Bits / 64
		}
	}
	return vector.Size{CounterCount: l.Shape.CounterCount - previous.CounterCount, SketchWordCount: l.Shape.SketchWordCount - previous.SketchWordCount}
}

// SelectSegments returns the shape of the vector of a relay with the given roles, given that of the sum.
func SelectSegments(sum vector.Shape, roles roster.RoleSet) vector.Shape {
	return sum.Select(func(name string) bool { return roles.Has(roster.Role(strings.TrimSuffix(name, AuditSegmentSuffix))) })
}

// WithholdSegments removes from sum all information on the segments of roles.
func WithholdSegments(sum vector.Vector, roles roster.RoleSet) {
	for _, role := range roles.List() {
		sum.ClearSegment(string(role))
	}
}

// CollectNamedRoles returns the roles that a statistic or distinct count names. Each has a segment.
func (m *Measurement) CollectNamedRoles() roster.RoleSet {
	var roles []roster.Role
	for index := range m.Statistics {
		roles = append(roles, m.Statistics[index].Role)
	}
	for index := range m.Distincts {
		roles = append(roles, m.Distincts[index].Role)
	}
	return roster.NewRoleSet(roles...)
}

// ListSegmentRoles returns roster.Common and then the named roles.
func (m *Measurement) ListSegmentRoles() []roster.Role {
	return append([]roster.Role{roster.Common}, m.CollectNamedRoles().List()...)
}
