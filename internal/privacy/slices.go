package privacy

import (
	"strings"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// WriteSlice overwrites output, the vector of a relay with the given roles, with one slice in each of its segments.
// The noise is a function of its arguments, so seed must be secret and used once. p must have passed Validate.
func (p Parameters) WriteSlice(seed [32]byte, m *measurement.Measurement, roles roster.RoleSet, output vector.Vector) {
	sliceCounts := SliceCounts{}
	for _, role := range m.ListSegmentRoles() {
		sliceCounts[role] = 1
	}
	p.writeSlices(seed, m, m.ComputeLayout(roles), sliceCounts, output)
}

// WriteTopUp is WriteSlice for a collector: output has the shape of a sum, and topUp is the result of ComputeTopUp.
func (p Parameters) WriteTopUp(seed [32]byte, m *measurement.Measurement, topUp SliceCounts, output vector.Vector) {
	p.writeSlices(seed, m, m.ComputeLayout(measurement.AllRoles), topUp, output)
}

// writeSlices draws one Gaussian of k times the slice variance for k slices, so its cost does not grow with k. It
// repeats the flips k times, which costs about as much as the bits that they flip.
func (p Parameters) writeSlices(seed [32]byte, m *measurement.Measurement, layout measurement.Layout, sliceCounts SliceCounts, output vector.Vector) {
	isMeasured := func(segment string) bool { return !strings.HasSuffix(segment, measurement.AuditSegmentSuffix) }
	if shape := output.GetShape().Select(isMeasured); !shape.Equal(layout.Shape) && !shape.Equal(layout.Shape.OmitOverflowWords()) {
		panic("the shape of the noise's vector does not follow from the measurement and the roles")
	}
	generator := noise.NewGenerator(seed)
	defer generator.Erase()
	output.Clear()
	for index, firstCounter := range layout.FirstCounters {
		statistic := &m.Statistics[index]
		if sliceCount := sliceCounts[statistic.Role]; firstCounter != measurement.Absent && sliceCount > 0 {
			generator.AddGaussian(output.GetCounters()[firstCounter:][:statistic.GetBinCount()], p.SliceVariances[index].Multiply(uint64(sliceCount)))
		}
	}
	for index, firstWord := range layout.FirstWords {
		if distinct := &m.Distincts[index]; firstWord != measurement.Absent {
			for range sliceCounts[distinct.Role] {
				generator.FlipBits(output.GetSketch()[firstWord:][:distinct.Bits/64], p.FlipThresholds[index])
			}
		}
	}
	output.SetChecksums()
}
