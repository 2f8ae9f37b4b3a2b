// Package privacy turns a measurement's privacy budget into each relay's slice of the noise and each collector's
// top-up, and decides which sets of relays may be published. docs/privacy.md proves that the noise suffices.
package privacy

import (
	"cmp"
	"fmt"
	"math"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/roster"
)

// Floating-point results differ between architectures by about 1e-15. These factors multiply the
// computed requirement, and are far enough apart that every node accepts every other's calibration.
const (
	minMargin         = 1 + 1e-9
	calibrationMargin = 1 + 2e-9
	maxMargin         = 1 + 1e-6
)

// maxSliceCount exceeds the size of every roster.
const maxSliceCount = 1 << 20

// Parameters are the noise of a round. They are part of the signed descriptor.
type Parameters struct {
	Segments
	// SliceVariances holds, for each statistic, the variance that one slice adds to each counter.
	SliceVariances []noise.Variance `cbor:"slice_variances"`
	// FlipThresholds holds, for each distinct count, one slice's flip probability times 2^64.
	FlipThresholds []uint64 `cbor:"flip_thresholds"`
}

// Calibrate returns the least slices with which every set that CheckIncluded accepts meets the measurement's budget,
// given one honest collector's top-up. It returns ErrRosterTooSmall if there is no such set.
// history holds the recent results that noise_fraction = "auto" follows.
func Calibrate(m *measurement.Measurement, r *roster.Roster, history ...Attendance) (Parameters, error) {
	thresholds, err := ComputeThresholds(m, r)
	if err != nil {
		return Parameters{}, err
	}
	return CalibrateThresholds(m, thresholds, history...)
}

// CalibrateThresholds is Calibrate for the result of ComputeThresholds.
func CalibrateThresholds(m *measurement.Measurement, thresholds []Threshold, history ...Attendance) (Parameters, error) {
	return calibrateSegments(m, thresholds, newSegments(thresholds, history), calibrationMargin)
}

func calibrateSegments(m *measurement.Measurement, thresholds []Threshold, segments Segments, margin float64) (Parameters, error) {
	p, err := computeSlices(m, segments, margin)
	if err != nil {
		return Parameters{}, err
	}
	listedCounts := SliceCounts{}
	for _, threshold := range thresholds {
		listedCounts[threshold.Role] = threshold.ListedCount
	}
	return p, p.checkOverflow(m, listedCounts)
}

// computeSlices returns the slices of which each segment's HonestCount add up to margin times the required noise.
func computeSlices(m *measurement.Measurement, segments Segments, margin float64) (Parameters, error) {
	requiredVariances, err := ComputeRequiredVariances(m, segments)
	if err != nil {
		return Parameters{}, err
	}
	p := Parameters{segments, make([]noise.Variance, len(m.Statistics)), make([]uint64, len(m.Distincts))}
	for index, required := range requiredVariances {
		honestCount := segments.GetSegment(m.Statistics[index].Role).HonestCount
		// The upper limit is that of CeilVariance. Validate and checkOverflow refuse a variance that reaches it.
		p.SliceVariances[index] = noise.CeilVariance(min(max(required*margin/float64(honestCount), noise.MinSliceVariance), 0x1p127))
	}
	for index := range m.Distincts {
		distinct := &m.Distincts[index]
		if !isPositiveFinite(distinct.Epsilon.ToFloat()) {
			return Parameters{}, fmt.Errorf("distinct %q: epsilon is %q, expected a positive number", distinct.Name, distinct.Epsilon)
		}
		probability := noise.ComputeFlipProbability(distinct.Epsilon.ToFloat(), segments.GetSegment(distinct.Role).HonestCount) * margin
		p.FlipThresholds[index] = uint64(min(max(math.Ceil(math.Ldexp(probability, 64)), 1), noise.MaxFlipThreshold))
	}
	return p, nil
}

// checkOverflow requires that the standard deviation of sliceCounts slices is at most 2^56. With one slice per listed
// relay that leaves a signed 64-bit counter 128 standard deviations of range, and 22 after the top-ups of 33 collectors.
func (p Parameters) checkOverflow(m *measurement.Measurement, sliceCounts SliceCounts) error {
	for index := range m.Statistics {
		statistic := &m.Statistics[index]
		if sigma, limit := p.ComputeSigma(index, sliceCounts[statistic.Role]), math.Sqrt(noise.MaxVariance); sigma > limit {
			return fmt.Errorf("statistic %q: noise of standard deviation %.3g could overflow a 64-bit counter, expected at most %.3g; "+
				"lower user_bound (%d) or raise budget_weight (%s) or epsilon (%s)",
				statistic.Name, sigma, limit, statistic.UserBound, statistic.BudgetWeight, m.Privacy.Epsilon)
		}
	}
	return nil
}

// Validate is the check that needs no roster: p has the layout of m, WriteSlice and WriteTopUp accept it, and each
// segment's HonestCount slices meet the budget.
func (p Parameters) Validate(m *measurement.Measurement) error {
	if err := p.validateCounts(m); err != nil {
		return err
	}
	if len(p.SliceVariances) != len(m.Statistics) || len(p.FlipThresholds) != len(m.Distincts) {
		return fmt.Errorf("noise has %d slice_variances and %d flip_thresholds, expected %d and %d",
			len(p.SliceVariances), len(p.FlipThresholds), len(m.Statistics), len(m.Distincts))
	}
	lower, err := computeSlices(m, p.Segments, minMargin)
	if err != nil {
		return err
	}
	for index, variance := range p.SliceVariances {
		if value, minimum := variance.ToFloat(), lower.SliceVariances[index].ToFloat(); value < minimum || value > noise.MaxVariance {
			return fmt.Errorf("statistic %q: slice variance is %g, expected %g to %g", m.Statistics[index].Name, value, minimum, noise.MaxVariance)
		}
	}
	for index, threshold := range p.FlipThresholds {
		if minimum := lower.FlipThresholds[index]; threshold < minimum || threshold > noise.MaxFlipThreshold {
			return fmt.Errorf("distinct %q: flip threshold is %d, expected %d to %d",
				m.Distincts[index].Name, threshold, minimum, uint64(noise.MaxFlipThreshold))
		}
	}
	return p.checkOverflow(m, p.ComputeTopUp(SliceCounts{}))
}

// Check is a collector's check of parameters that another node calibrated. In addition to
// Validate, the segments must be safe for r, and no slice may be needlessly large.
func (p Parameters) Check(m *measurement.Measurement, r *roster.Roster) error {
	thresholds, err := ComputeThresholds(m, r)
	if err != nil {
		return err
	}
	if err := cmp.Or(p.CheckCounts(thresholds), p.Validate(m)); err != nil {
		return err
	}
	upper, err := calibrateSegments(m, thresholds, p.Segments, maxMargin)
	if err != nil {
		return err
	}
	for index, variance := range p.SliceVariances {
		if value, maximum := variance.ToFloat(), upper.SliceVariances[index].ToFloat(); value > maximum {
			return fmt.Errorf("statistic %q: slice variance is %g, expected at most %g", m.Statistics[index].Name, value, maximum)
		}
	}
	for index, threshold := range p.FlipThresholds {
		if maximum := upper.FlipThresholds[index]; threshold > maximum {
			return fmt.Errorf("distinct %q: flip threshold is %d, expected at most %d", m.Distincts[index].Name, threshold, maximum)
		}
	}
	return nil
}

// ComputeSigma returns the standard deviation of sliceCount slices in each counter of a statistic. See CountSlices.
func (p Parameters) ComputeSigma(statisticIndex, sliceCount int) float64 {
	return math.Sqrt(p.SliceVariances[statisticIndex].ToFloat() * float64(sliceCount))
}
