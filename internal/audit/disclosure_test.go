package audit

import (
	"math"
	"testing"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/vector"
)

// The adversary has all exports and the rows' signs, and averages the total rows of the groups of the only busy relay.
func TestAllExportsEstimateADominantCountWithAtLeastTheDeclaredError(t *testing.T) {
	const auditCount, share = 200, 2
	n := newSimulatedNetwork(t, newScenario(byteStatistic, 400, 0, nil))
	target := &n.AuditTargets[0]
	report := vector.New(n.Shape)
	var squareSum, declaredError float64
	for range auditCount {
		p := n.drawRound(t)
		rows := projection.New(projection.Specification{Key: n.drawSeed(), Targets: n.AuditTargets[:1]})
		shares := make([][]uint64, n.relayCount)
		for _, index := range p.members[1:] {
			n.drawReport(0, report)
			shares[index] = rows.ComputeShare(report)
		}
		n.drawReport(share, report)
		shares[p.members[0]] = rows.ComputeShare(report)
		unit := vector.New(n.Shape)
		unit.GetCounters()[0] = 1
		sums := p.sumGroups(target, shares)
		estimate := 0.0
		for _, group := range p.groups[0] {
			for row, sign := range rows.ComputeShare(unit)[:projection.TotalRowCount] {
				estimate += float64(int64(sign*sums[group][row])) / (projection.PartitionCount * projection.TotalRowCount)
			}
		}
		squareSum += (estimate - share*2e14) * (estimate - share*2e14)
		declaredError = target.ComputeEstimateError(len(p.members), 0)
	}
	if ratio := math.Sqrt(squareSum/auditCount) / declaredError; ratio < 1 || ratio > 2.5 {
		t.Errorf("the estimate's error is %.2f times the declared %.2g, expected 1 to 2.5", ratio, declaredError)
	}
}

// sketchModel describes one bit that is alone in its parity. The adversary sees each group's parity, and the total's bit.
type sketchModel struct {
	groupCount int
	// Each bias is 1 - 2 * the probability of an odd number of flips.
	parityBias, groupSliceBias, topUpBias float64
}

// computeLikelihood returns the probability of an outcome, times 2^(groupCount + 1). The first seenCount groups have the
// slice bias seenBias and seenOddCount odd parities, the rest have otherOddCount, and totalSign is (-1)^bit.
func (m sketchModel) computeLikelihood(seenBias float64, seenCount, seenOddCount, otherOddCount int, totalSign float64) float64 {
	marginal, correlation := 1.0, totalSign*m.topUpBias
	for group := range m.groupCount {
		sliceBias := m.groupSliceBias
		isOdd := group-seenCount < otherOddCount
		if group < seenCount {
			sliceBias = seenBias
			isOdd = group < seenOddCount
		}
		parityBias := m.parityBias
		if isOdd {
			parityBias = -parityBias
		}
		marginal *= 1 + sliceBias*parityBias
		correlation *= sliceBias + parityBias
	}
	return marginal + correlation
}

// computeEpsilon enumerates the outcomes, for an identifier that makes the bit uniform in seenCount groups.
func (m sketchModel) computeEpsilon(seenCount int) (epsilon float64) {
	for seenOddCount := range seenCount + 1 {
		for otherOddCount := range m.groupCount - seenCount + 1 {
			for _, sign := range []float64{1, -1} {
				with := m.computeLikelihood(0, seenCount, seenOddCount, otherOddCount, sign)
				without := m.computeLikelihood(m.groupSliceBias, seenCount, seenOddCount, otherOddCount, sign)
				epsilon = max(epsilon, math.Abs(math.Log(with/without)))
			}
		}
	}
	return epsilon
}

func TestSketchLossBoundsTheExactLikelihoodRatio(t *testing.T) {
	n := newSimulatedNetwork(t, newScenario(clientSketch, guardCount, 0, nil))
	const colludingCount = guardCount / 4
	targetCount := n.Noise.GetSegment(n.AuditTargets[0].Role).TargetCount
	sliceBias := 1 - 2*math.Ldexp(float64(n.Noise.FlipThresholds[0]), -64)
	for _, includedCount := range []int{guardCount, targetCount, guardCount * 85 / 100, guardCount * 63 / 100} {
		groupCount := projection.CountGroups(includedCount)
		honestCount := float64(includedCount-colludingCount) / float64(groupCount)
		model := sketchModel{
			groupCount: groupCount, parityBias: math.Pow(31.0/32, honestCount), groupSliceBias: math.Pow(sliceBias, honestCount),
			topUpBias: math.Pow(sliceBias, float64(max(targetCount-includedCount, 0))),
		}
		loss := n.AuditTargets[0].ComputeSketchLoss(n.Noise, includedCount, colludingCount)
		for _, seenCount := range []int{1, 2, 3, 10} {
			exact := model.computeEpsilon(seenCount)
			bound := loss.Epsilon + float64(seenCount-1)*loss.EpsilonPerRelay
			t.Logf("%d included, seen at %d: epsilon %.2f, bound %.2f", includedCount, seenCount, exact, bound)
			if exact > bound || exact < bound/2 {
				t.Errorf("epsilon is %.2f, expected between half of the bound %.2f and all of it", exact, bound)
			}
		}
	}
}
