package projection

import (
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	noiseLabel = "kalcount/v4/audit noise\x00"
	// FlipProbability is that with which a relay inverts each parity.
	FlipProbability = 1.0 / 64
)

// WriteNoise adds a relay's audit noise to output, its slice of the totals' noise, which was drawn from seed.
func WriteNoise(seed [32]byte, targets []Target, output vector.Vector) {
	drawNoise(seed, targets, output, output.SetChecksums, func(generator *noise.Generator, target *Target, words, _ []uint64) {
		if target.IsSketch {
			generator.FlipBits(words, FlipProbability*(1<<64))
		} else {
			generator.AddGaussian(words, noise.Variance{Low: target.Sigma}.Multiply(target.Sigma))
		}
	})
}

// HideNoiseSum makes the words of the audit's noise uniform in output, a collector's top-up that was drawn from seed.
// The groups' sums less the published sum of their noise would otherwise give rows of the total without the top-up.
func HideNoiseSum(seed [32]byte, targets []Target, output vector.Vector) {
	drawNoise(seed, targets, output, output.ClearResidue, func(generator *noise.Generator, _ *Target, words, overflowWords []uint64) {
		generator.FlipBits(words, noise.MaxFlipThreshold)
		generator.FlipBits(overflowWords, noise.MaxFlipThreshold)
	})
}

func drawNoise(seed [32]byte, targets []Target, output vector.Vector, finish func(), draw func(_ *noise.Generator, _ *Target, words, overflowWords []uint64)) {
	if len(targets) == 0 {
		return
	}
	generator := noise.NewGenerator(sha256.Sum256(append([]byte(noiseLabel), seed[:]...)))
	defer generator.Erase()
	for index := range targets {
		if words, isPresent := targets[index].locateWords(output); isPresent {
			draw(generator, &targets[index], words.noise, words.overflowNoise)
		}
	}
	finish()
}

// ComputeRho returns the zCDP cost of one audit of the statistic t, even if all other members of a relay's groups collude.
func (t *Target) ComputeRho(m *measurement.Measurement) float64 {
	ratio := float64(m.Statistics[t.Index].UserBound) / float64(t.Sigma)
	return RowCount * ratio * ratio / 2
}

// ComputeEstimateError returns about the least standard error with which one audit of the statistic t estimates an honest
// relay's total, for an adversary who knows every other relay's total. docs/audit.md derives it.
func (t *Target) ComputeEstimateError(includedCount, colludingCount int) float64 {
	equationCount := PartitionCount*(CountGroups(includedCount)-1) + 1
	return float64(t.Sigma) * math.Sqrt(float64(includedCount-colludingCount)/float64(RowCount*equationCount))
}

// SketchLoss bounds the epsilon of a distinct count in an audited round, for an identifier whose bit is in a parity.
type SketchLoss struct {
	// Epsilon applies if one relay sees the identifier. Each further relay adds EpsilonPerRelay.
	Epsilon         float64 `json:"epsilon"`
	EpsilonPerRelay float64 `json:"epsilon_per_further_relay"`
}

func (l SketchLoss) String() string {
	return fmt.Sprintf("%.2f for up to about %d of expected_total identifiers, plus %.2f for each relay beyond the first that sees one", l.Epsilon, identifiersPerParity*ParityCount, l.EpsilonPerRelay)
}

// ComputeSketchLoss assumes that each group has the average number of honest relays. docs/audit.md derives it.
func (t *Target) ComputeSketchLoss(parameters privacy.Parameters, includedCount, colludingCount int) SketchLoss {
	groupCount := float64(CountGroups(includedCount))
	honestCount := float64(includedCount-colludingCount) / groupCount
	parityBias := math.Pow(1-2*FlipProbability, honestCount)
	sliceBias := 1 - math.Ldexp(float64(parameters.FlipThresholds[t.Index]), -63)
	groupBias := math.Pow(sliceBias, honestCount)
	topUpBias := math.Pow(sliceBias, float64(max(parameters.GetSegment(t.Role).TargetCount-includedCount, 0)))
	totalBias := topUpBias * math.Pow((groupBias+parityBias)/(1+groupBias*parityBias), groupCount)
	perRelay := -math.Log(1 - parityBias)
	return SketchLoss{math.Log(2/(1-totalBias)) + perRelay, perRelay}
}
