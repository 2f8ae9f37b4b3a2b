package results

import (
	"fmt"
	"math"

	"github.com/kalvane/kalcount/internal/estimate"
)

const (
	// maxTotalError is the relative margin of a total above which its bins have no shares.
	maxTotalError = 0.1
	// maxNoiseSigmas is the deviation that noise no longer explains. If two totals differ by more, one is false.
	maxNoiseSigmas = 5
)

// ShareBase is the total of which the bins of one statistic are shares. The zero value gives no shares.
type ShareBase struct{ total, sigma float64 }

// FindShareBase returns the most precise total of the events that a statistic divides into bins. The sum of
// 1,000 bins has 32 times the noise of one, so a statistic that adds up the same events in fewer bins is preferred.
func (v *View) FindShareBase(statistic *Statistic) ShareBase {
	own, ok := statistic.computeTotal()
	if !ok || statistic.IsImplausible || statistic.Kind.IsDerived() {
		return ShareBase{}
	}
	best := ShareBase{own.Estimate, own.Sigma}
	for _, other := range v.ListStatistics() {
		sum, ok := other.computeTotal()
		isConsistent := math.Abs(sum.Estimate-own.Estimate) < maxNoiseSigmas*math.Hypot(sum.Sigma, own.Sigma)
		isUsable := ok && other.Kind == KindCounter && !other.HasOverflow
		if isUsable && isConsistent && sum.Sigma < best.sigma && other.defineTotal() == statistic.defineTotal() {
			best = ShareBase{sum.Estimate, sum.Sigma}
		}
	}
	if own.Kind == KindLowerBound || estimate.ConfidenceSigmas*best.sigma > maxTotalError*best.total {
		return ShareBase{}
	}
	// Noise can lift the bins above the total, but their shares must not exceed 100%. A few of 1,000 empty bins exceed
	// NoiseSigmas, and would bias every share if they counted here.
	certainSum := 0.0
	for _, value := range statistic.Values {
		if float64(value) > maxNoiseSigmas*statistic.Sigma {
			certainSum += float64(value)
		}
	}
	return ShareBase{max(best.total, certainSum), best.sigma}
}

// FormatShare returns a bin's share among the included relays, such as "14.6%" or "15% ± 3", or "" if it has none. The
// margin is that of a 95% interval, and is omitted if it is below the last digit.
func (b ShareBase) FormatShare(value Value) string {
	if b.total == 0 || value.IsLost || value.Kind == KindLowerBound {
		return ""
	}
	share := value.Estimate / b.total
	switch margin := 100 * estimate.ConfidenceSigmas * math.Hypot(value.Sigma, share*b.sigma) / b.total; {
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
