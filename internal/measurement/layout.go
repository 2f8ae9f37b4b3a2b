package measurement

import (
	"slices"

	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	// AllRoles selects the layout of a sum, which has every segment.
	AllRoles = roster.Guard | roster.Exit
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
func (m *Measurement) ComputeLayout(roles roster.Role) Layout {
	layout := m.newEmptyLayout()
	appendSegment := func(segment roster.Role) vector.Size {
		return layout.appendEntries(m, func(role roster.Role) bool { return role == segment && roles&role == role })
	}
	exit := appendSegment(roster.Exit)
	guard := appendSegment(roster.Guard)
	layout.Shape = vector.NewShape(exit, guard, appendSegment(0))
	for segmentIndex, segment := range []roster.Role{roster.Exit, roster.Guard, 0} {
		ranges, offset := &layout.Shape.OverflowRanges[segmentIndex], 0
		for index := range m.Statistics {
			if statistic := &m.Statistics[index]; statistic.Role == segment && layout.FirstCounters[index] != Absent {
				if len(statistic.Sum) > 0 {
					*ranges = ranges.AppendRange(offset, statistic.GetBinCount())
				}
				offset += statistic.GetBinCount()
			}
		}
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
func SelectSegments(sum vector.Shape, roles roster.Role) vector.Shape {
	return sum.Select(roles&roster.Exit != 0, roles&roster.Guard != 0)
}

// CollectNamedRoles returns the roles that a statistic or distinct count names. Each has a segment.
func (m *Measurement) CollectNamedRoles() (roles roster.Role) {
	for index := range m.Statistics {
		roles |= m.Statistics[index].Role
	}
	for index := range m.Distincts {
		roles |= m.Distincts[index].Role
	}
	return roles
}
