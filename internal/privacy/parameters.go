// Package privacy turns a measurement's privacy budget into each relay's slice of the noise, and
// decides which sets of relays carry enough of it to be published.
package privacy

import (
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

// maxHonestCount exceeds the size of every roster.
const maxHonestCount = 1 << 20

// Parameters are the noise that each relay adds in a round. They are part of the signed descriptor.
type Parameters struct {
	// HonestCount is the number of slices that add up to the required noise.
	HonestCount int `cbor:"honest_count"`
	// SliceVariances holds, for each statistic, the variance that one relay adds to each counter.
	SliceVariances []noise.Variance `cbor:"slice_variances"`
	// FlipThresholds holds, for each distinct count, one relay's flip probability times 2^64.
	FlipThresholds []uint64 `cbor:"flip_thresholds"`
}

// Calibrate returns the least slices with which every set that CheckIncluded accepts meets the
// measurement's budget. It returns ErrRosterTooSmall if there is no such set.
func Calibrate(m *measurement.Measurement, r *roster.Roster) (Parameters, error) {
	return calibrateWithMargin(m, r, calibrationMargin)
}

func calibrateWithMargin(m *measurement.Measurement, r *roster.Roster, margin float64) (Parameters, error) {
	thresholds, err := ComputeThresholds(m, r)
	if err != nil {
		return Parameters{}, err
	}
	all := thresholds[0]
	return computeSlices(m, all.MinIncludedCount-all.ColludingCount, all.ListedCount, margin)
}

// computeSlices returns the slices of which honestCount add up to margin times the required noise.
// The standard deviation of relayCount slices must not exceed 2^56, which leaves a signed 64-bit
// counter 128 standard deviations of range.
func computeSlices(m *measurement.Measurement, honestCount, relayCount int, margin float64) (Parameters, error) {
	requiredVariances, err := ComputeRequiredVariances(m, honestCount)
	if err != nil {
		return Parameters{}, err
	}
	p := Parameters{
		HonestCount:    honestCount,
		SliceVariances: make([]noise.Variance, len(m.Statistics)),
		FlipThresholds: make([]uint64, len(m.Distincts)),
	}
	for index, required := range requiredVariances {
		variance := max(required*margin/float64(honestCount), noise.MinSliceVariance)
		if total := variance * float64(relayCount); total > noise.MaxVariance {
			statistic := &m.Statistics[index]
			return Parameters{}, fmt.Errorf("statistic %q: noise of standard deviation %.3g could overflow a 64-bit counter, expected at most %.3g; "+
				"lower user_bound (%d) or raise budget_weight (%s) or epsilon (%s)", statistic.Name,
				math.Sqrt(total), math.Sqrt(noise.MaxVariance), statistic.UserBound, statistic.BudgetWeight, m.Privacy.Epsilon)
		}
		p.SliceVariances[index] = noise.CeilVariance(variance)
	}
	for index := range m.Distincts {
		distinct := &m.Distincts[index]
		if !isPositiveFinite(distinct.Epsilon.Float()) {
			return Parameters{}, fmt.Errorf("distinct %q: epsilon is %q, expected a positive number", distinct.Name, distinct.Epsilon)
		}
		probability := noise.ComputeFlipProbability(distinct.Epsilon.Float(), honestCount) * margin
		p.FlipThresholds[index] = uint64(min(max(math.Ceil(math.Ldexp(probability, 64)), 1), noise.MaxFlipThreshold))
	}
	return p, nil
}

// Validate is the check that needs no roster: p has the layout of m, AddSlice accepts it, and
// HonestCount slices meet the budget.
func (p Parameters) Validate(m *measurement.Measurement) error {
	if p.HonestCount < 1 || p.HonestCount > maxHonestCount {
		return fmt.Errorf("honest_count is %d, expected 1 to %d", p.HonestCount, maxHonestCount)
	}
	if len(p.SliceVariances) != len(m.Statistics) || len(p.FlipThresholds) != len(m.Distincts) {
		return fmt.Errorf("noise has %d slice_variances and %d flip_thresholds, expected %d and %d",
			len(p.SliceVariances), len(p.FlipThresholds), len(m.Statistics), len(m.Distincts))
	}
	lower, err := computeSlices(m, p.HonestCount, p.HonestCount, minMargin)
	if err != nil {
		return err
	}
	for index, variance := range p.SliceVariances {
		if value, minimum := variance.Float(), lower.SliceVariances[index].Float(); value < minimum || value > noise.MaxVariance {
			return fmt.Errorf("statistic %q: slice variance is %g, expected %g to %g", m.Statistics[index].Name, value, minimum, noise.MaxVariance)
		}
	}
	for index, threshold := range p.FlipThresholds {
		if minimum := lower.FlipThresholds[index]; threshold < minimum || threshold > noise.MaxFlipThreshold {
			return fmt.Errorf("distinct %q: flip threshold is %d, expected %d to %d",
				m.Distincts[index].Name, threshold, minimum, uint64(noise.MaxFlipThreshold))
		}
	}
	return nil
}

// Check is a collector's check of parameters that another node calibrated. In addition to
// Validate, HonestCount must follow from r, and no slice may be needlessly large.
func (p Parameters) Check(m *measurement.Measurement, r *roster.Roster) error {
	upper, err := calibrateWithMargin(m, r, maxMargin)
	if err != nil {
		return err
	}
	if p.HonestCount != upper.HonestCount {
		return fmt.Errorf("honest_count is %d, expected %d for this roster", p.HonestCount, upper.HonestCount)
	}
	if err := p.Validate(m); err != nil {
		return err
	}
	for index, variance := range p.SliceVariances {
		if value, maximum := variance.Float(), upper.SliceVariances[index].Float(); value > maximum {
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

// AddSlice adds one relay's noise to counters, modulo 2^64, and XORs its flips into sketchWords.
// The noise is a function of seed, p and the layout of m, so seed must be secret and used once.
//
// p must have passed Validate. counters and sketchWords must hold at least m.CounterCount() and
// m.SketchWordCount() elements, and any further elements are unchanged.
func (p Parameters) AddSlice(seed [32]byte, m *measurement.Measurement, counters, sketchWords []uint64) {
	generator := noise.NewGenerator(seed)
	defer generator.Erase()
	for index := range m.Statistics {
		binCount := m.Statistics[index].BinCount()
		generator.AddGaussian(counters[:binCount], p.SliceVariances[index])
		counters = counters[binCount:]
	}
	for index := range m.Distincts {
		wordCount := m.Distincts[index].Bits / 64
		generator.FlipBits(sketchWords[:wordCount], p.FlipThresholds[index])
		sketchWords = sketchWords[wordCount:]
	}
}

// Sigma returns the standard deviation of the noise in each counter of a statistic, in a total
// over includedCount relays.
func (p Parameters) Sigma(statisticIndex, includedCount int) float64 {
	return math.Sqrt(p.SliceVariances[statisticIndex].Float() * float64(includedCount))
}
