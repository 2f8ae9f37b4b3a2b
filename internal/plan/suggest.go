package plan

import (
	"math"
	"slices"
	"strconv"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
)

// minSuggestedShare is the least suggested fraction of the weight. Less would benefit no other statistic.
const minSuggestedShare = 1e-6

// addSuggestions redistributes the weight of the statistics whose smallest useful bin is known, in proportion to
// (user_bound / that bin)^2, which equalizes their relative errors. The other statistics keep their share: a histogram's
// total says nothing about its small bins. Weights that collectors would refuse are not suggested.
func (p *Plan) addSuggestions(m *measurement.Measurement, thresholds []privacy.Threshold, listedCounts privacy.SliceCounts) {
	demands := make([]float64, len(m.Statistics))
	var totalDemand, totalWeight float64
	for index := range m.Statistics {
		statistic := &m.Statistics[index]
		if statistic.SmallestBin != "" || statistic.GetBinCount() == 1 && statistic.ExpectedTotal != "" {
			demands[index] = math.Pow(float64(statistic.UserBound)/chooseBinTotal(statistic), 2)
			totalDemand += demands[index]
			totalWeight += statistic.BudgetWeight.ToFloat()
		}
	}
	suggested := *m
	suggested.Statistics = slices.Clone(m.Statistics)
	for index, demand := range demands {
		if demand > 0 {
			suggested.Statistics[index].BudgetWeight = roundWeight(totalWeight * max(demand/totalDemand, minSuggestedShare))
		}
	}
	parameters, err := privacy.CalibrateThresholds(&suggested, thresholds)
	if err != nil || suggested.Validate() != nil {
		return
	}
	for index, demand := range demands {
		if statistic := &suggested.Statistics[index]; demand > 0 {
			p.Statistics[index].SuggestedWeight = new(statistic.BudgetWeight.ToFloat())
			p.Statistics[index].SuggestedRelativeError = computeRelativeError(parameters.ComputeSigma(index, listedCounts[statistic.Role]), chooseBinTotal(statistic))
		}
	}
}

// roundWeight returns weight with three significant digits.
func roundWeight(weight float64) measurement.Decimal {
	return measurement.NewDecimal(measurement.Decimal(strconv.FormatFloat(weight, 'g', 3, 64)).ToFloat())
}
