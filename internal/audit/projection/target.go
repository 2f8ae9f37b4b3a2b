package projection

import (
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	// RowCount is the number of a statistic's rows.
	RowCount = 12
	// TotalRowCount is the number of the first rows, which have all bins.
	TotalRowCount = 6
	// ParityCount is the number of a sketch's parities, of which no two share a bit.
	ParityCount = 2048
	minBitCount = 2 * ParityCount
)

// Target is an audited statistic or distinct count.
type Target struct {
	Name     string
	Role     roster.Role
	IsSketch bool
	// Index is that in the measurement's Statistics or, for a sketch, in its Distincts.
	Index int
	// Sigma is 0 for a sketch.
	Sigma uint64
	// Offset and Length count the counters, or a sketch's words, in the segment of Role. OverflowOffset is the index of the
	// overflow word, or measurement.Absent.
	Offset, Length, OverflowOffset int
	// The noise has one counter per row or one bit per parity, and with an overflow word one per total row.
	NoiseSegment                     string
	NoiseOffset, NoiseOverflowOffset int
}

// ListTargets returns the targets, ordered by role, and the shape of a sum, in which the segments of their noise follow
// those of m. s has passed Validate.
func (s Selection) ListTargets(m *measurement.Measurement) (targets []Target, shape vector.Shape) {
	segments := slices.Clip(m.ComputeLayout(measurement.AllRoles).Shape.Segments)
	for _, segment := range segments {
		noise := vector.Segment{Name: segment.Name + measurement.AuditSegmentSuffix}
		for _, target := range s.locateValues(m, roster.Role(segment.Name)) {
			target.appendNoise(&noise)
			targets = append(targets, target)
		}
		if noise.Size != (vector.Size{}) {
			segments = append(segments, noise)
		}
	}
	return targets, vector.NewShape(segments...)
}

func (s Selection) locateValues(m *measurement.Measurement, role roster.Role) (targets []Target) {
	counterCount, overflowWordCount, sketchWordCount := 0, 0, 0
	for index := range m.Statistics {
		statistic := &m.Statistics[index]
		if statistic.Role != role {
			continue
		}
		target := Target{
			Name: statistic.Name, Role: role, Index: index, Sigma: s.Sigmas[index],
			Offset: counterCount, Length: statistic.GetBinCount(), OverflowOffset: measurement.Absent,
		}
		counterCount += target.Length
		if len(statistic.Sum) > 0 {
			target.OverflowOffset = overflowWordCount
			overflowWordCount++
		}
		if target.Sigma > 0 {
			targets = append(targets, target)
		}
	}
	for index := range m.Distincts {
		distinct := &m.Distincts[index]
		if distinct.Role != role {
			continue
		}
		if s.Distincts[index] {
			targets = append(targets, Target{
				Name: distinct.Name, Role: role, IsSketch: true, Index: index,
				Offset: sketchWordCount, Length: distinct.Bits / 64, OverflowOffset: measurement.Absent,
			})
		}
		sketchWordCount += distinct.Bits / 64
	}
	return targets
}

func (t *Target) appendNoise(noise *vector.Segment) {
	t.NoiseSegment = noise.Name
	if t.IsSketch {
		t.NoiseOffset = noise.SketchWordCount
		noise.SketchWordCount += parityWordCount
		return
	}
	t.NoiseOffset = noise.CounterCount
	t.NoiseOverflowOffset = noise.OverflowRanges.CountRanges()
	noise.CounterCount += RowCount
	for row := range t.CountWords() - RowCount {
		noise.OverflowRanges = noise.OverflowRanges.AppendRange(t.NoiseOffset+row, 1)
	}
}
