package privacy

import (
	"fmt"
	"math"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/noise"
)

// ComputeTotalEpsilon returns the epsilon of one round: that of the counters plus that of each sketch.
// The decimals are added exactly, so 0.1 and 0.2 give 0.3.
func ComputeTotalEpsilon(m *measurement.Measurement) float64 {
	sum := m.Privacy.Epsilon.ToRat()
	for index := range m.Distincts {
		sum.Add(sum, m.Distincts[index].Epsilon.ToRat())
	}
	total, _ := sum.Float64()
	return total
}

// CountRounds returns the number of rounds that cover dayCount days.
func CountRounds(m *measurement.Measurement, dayCount int) int {
	period := time.Duration(dayCount) * 24 * time.Hour
	return int((period-1)/m.Schedule.RoundDuration + 1)
}

// ComposeEpsilon returns the epsilon, at the measurement's delta, of roundCount rounds for a user
// who is active up to the bounds in all of them.
func ComposeEpsilon(m *measurement.Measurement, roundCount int) float64 {
	delta, rounds := m.Privacy.Delta.ToFloat(), float64(roundCount)
	counterRho := noise.ComputeRho(m.Privacy.Epsilon.ToFloat(), delta)
	var sketchEpsilon, sketchRho float64
	for index := range m.Distincts {
		epsilon := m.Distincts[index].Epsilon.ToFloat()
		sketchEpsilon += epsilon
		sketchRho += noise.ComputeSketchRho(epsilon)
	}
	// Both bounds hold. Adding the sketches' epsilons is the tighter one over few rounds.
	return min(noise.ComputeEpsilon(rounds*counterRho, delta)+rounds*sketchEpsilon,
		noise.ComputeEpsilon(rounds*(counterRho+sketchRho), delta))
}

// ComputeBudgetShares returns each statistic's fraction of the counters' rho.
func ComputeBudgetShares(m *measurement.Measurement) []float64 {
	shares := make([]float64, len(m.Statistics))
	totalWeight := 0.0
	for index := range shares {
		shares[index] = m.Statistics[index].BudgetWeight.ToFloat()
		totalWeight += shares[index]
	}
	for index := range shares {
		shares[index] /= totalWeight
	}
	return shares
}

// ComputeRequiredVariances returns, for each statistic, the least variance that the honest slices of its segment
// must add together to each of its counters.
func ComputeRequiredVariances(m *measurement.Measurement, segments Segments) ([]float64, error) {
	epsilon, delta := m.Privacy.Epsilon.ToFloat(), m.Privacy.Delta.ToFloat()
	if !isPositiveFinite(epsilon) || !isPositiveFinite(delta) || delta >= 1 {
		return nil, fmt.Errorf("epsilon is %q and delta is %q, expected epsilon > 0 and 0 < delta < 1", m.Privacy.Epsilon, m.Privacy.Delta)
	}
	rho := noise.ComputeRho(epsilon, delta)
	variances := make([]float64, len(m.Statistics))
	for index, share := range ComputeBudgetShares(m) {
		statistic := &m.Statistics[index]
		penalty := noise.ComputeSumPenalty(segments.GetSegment(statistic.Role).HonestCount)
		// A user changes at most one counter per unit of user_bound.
		userBound := float64(statistic.UserBound)
		availableRho := rho*share - penalty*min(userBound, float64(statistic.GetBinCount()))
		variances[index] = userBound * userBound / (2 * availableRho)
		if !isPositiveFinite(variances[index]) {
			return nil, fmt.Errorf("statistic %q: no noise can be calibrated for user_bound %d and budget_weight %q at epsilon %s; each must be larger",
				statistic.Name, statistic.UserBound, statistic.BudgetWeight, m.Privacy.Epsilon)
		}
	}
	return variances, nil
}

func isPositiveFinite(value float64) bool { return value > 0 && value <= math.MaxFloat64 }
