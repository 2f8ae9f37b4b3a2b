package results

import (
	"fmt"
	"math"
	"slices"

	"github.com/kalvane/kalcount/internal/estimate"
	"github.com/kalvane/kalcount/internal/measurement"
)

const (
	// maxTotalError is the relative margin of a total above which its bins have no shares.
	maxTotalError = 0.1
	// maxNoiseSigmas is the deviation that noise no longer explains. If two totals differ by more, one is false.
	maxNoiseSigmas = 5
)

// ShareBase is the total of which the bins of one statistic are shares. The zero value gives no shares.
type ShareBase struct {
	total, sigma float64
	statistic    *Statistic
}

// FindShareBase returns the most precise total of the events that a counter statistic divides into bins. The sum of
// 1,000 bins has 32 times the noise of one, so a statistic that adds up the same events in fewer bins is preferred.
func (v *View) FindShareBase(statistic *Statistic) ShareBase {
	own := sumBins(statistic)
	best := own
	for _, other := range v.Statistics {
		if other.Counter == nil || other.HasOverflow || !hasSameTotal(other.Counter, statistic.Counter) {
			continue
		}
		if sum := sumBins(&other); sum.sigma < best.sigma && math.Abs(sum.total-own.total) < maxNoiseSigmas*math.Hypot(sum.sigma, own.sigma) {
			best.total, best.sigma = sum.total, sum.sigma
		}
	}
	if statistic.IsImplausible || estimate.ConfidenceSigmas*best.sigma > maxTotalError*best.total {
		return ShareBase{}
	}
	// Noise can lift the bins above the total, but their shares must not exceed 100%. A few of 1,000 empty bins exceed
	// NoiseSigmas, and would bias every share if they counted here.
	best.total = max(best.total, sumValues(statistic.Values, func(value int64) bool { return float64(value) > maxNoiseSigmas*statistic.Sigma }))
	return best
}

// hasSameTotal reports whether the bins of two statistics add up the same values. Edges omit the events without their field.
func hasSameTotal(a, b *measurement.Statistic) bool {
	omitsSameEvents := len(a.Edges)+len(b.Edges) == 0 || len(a.Edges) > 0 && len(b.Edges) > 0 && a.GroupBy == b.GroupBy
	return omitsSameEvents && a.Event == b.Event && a.Role == b.Role && slices.Equal(a.Sum, b.Sum)
}

func sumBins(statistic *Statistic) ShareBase {
	return ShareBase{sumValues(statistic.Values, func(int64) bool { return true }), statistic.Sigma * math.Sqrt(float64(len(statistic.Values))), statistic}
}

func sumValues(values []int64, isSelected func(int64) bool) (sum float64) {
	for _, value := range values {
		if isSelected(value) {
			sum += float64(value)
		}
	}
	return sum
}

// FormatShare returns a bin's share among the included relays, such as "14.6%" or "15% ± 3", or "" if it has none. The
// margin is that of a 95% interval, and is omitted if it is below the last digit.
func (b ShareBase) FormatShare(value int64) string {
	if b.statistic == nil || b.statistic.IsLostInNoise(value) {
		return ""
	}
	share := float64(value) / b.total
	switch margin := 100 * estimate.ConfidenceSigmas * math.Hypot(b.statistic.Sigma, share*b.sigma) / b.total; {
	case margin < 0.05 && share < 0.0005:
		return "< 0.1%"
	case margin < 0.05:
		return FormatPercent(share)
	case margin < 2:
		return fmt.Sprintf("%s ± %.1f", FormatPercent(share), math.Ceil(10*margin)/10)
	default:
		return fmt.Sprintf("%.0f%% ± %.0f", 100*share, math.Ceil(margin))
	}
}
