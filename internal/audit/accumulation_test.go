package audit

import (
	"math"
	"testing"

	"github.com/kalvane/kalcount/internal/audit/projection"
)

func computeDotProduct(a, b []float64) (product float64) {
	for index := range a {
		product += a[index] * b[index]
	}
	return product
}

func addMultiple(target []float64, factor float64, source []float64) {
	for index := range target {
		target[index] += factor * source[index]
	}
}

// orthonormalize returns a basis of the span of equations, which it overwrites.
func orthonormalize(equations [][]float64) (basis [][]float64) {
	for _, equation := range equations {
		for _, other := range basis {
			addMultiple(equation, -computeDotProduct(equation, other), other)
		}
		if length := math.Sqrt(computeDotProduct(equation, equation)); length > 1e-6 {
			addMultiple(equation, 1/length-1, equation)
			basis = append(basis, equation)
		}
	}
	return basis
}

// The relays' counts are the same in every round, and the adversary updates its Gaussian prior with each audit.
func TestRepeatedAuditsLeaveTheMedianRelaysCountUnknown(t *testing.T) {
	// Four shipped statistics total the exits' streams.
	for name, statisticCount := range map[string]float64{"one statistic": 1, "four statistics": 4} {
		t.Run(name, func(t *testing.T) {
			accumulateAudits(t, statisticCount*(projection.RowCount+projection.TotalRowCount)/2)
		})
	}
}

func accumulateAudits(t *testing.T, rowsPerBin float64) {
	s := newScenario(byteStatistic, 400, 0, nil)
	auditCount := 12
	s.missingFraction = 0
	if *printsFigures {
		s.relayCount = exitCount
		auditCount = 56
	}
	n := newSimulatedNetwork(t, s)
	totalWeight := 0.0
	for _, relay := range n.Relays.Relays {
		totalWeight += float64(relay.Weight)
	}
	getExpectedCount := func(index int) float64 { return 2e14 * float64(n.Relays.Relays[index].Weight) / totalWeight }
	covariance := make([][]float64, s.relayCount)
	for index := range covariance {
		covariance[index] = make([]float64, s.relayCount)
		covariance[index][index] = math.Expm1(loadSigma*loadSigma) * getExpectedCount(index) * getExpectedCount(index)
	}
	getError := func(index int) float64 { return math.Sqrt(covariance[index][index]) / getExpectedCount(index) }
	priorError, sigma := getError(0), float64(n.AuditTargets[0].Sigma)
	for number := 1; number <= auditCount; number++ {
		for _, equation := range orthonormalize(n.drawRound(t).listEquations(s.relayCount)) {
			gain := make([]float64, s.relayCount)
			for index, row := range covariance {
				gain[index] = computeDotProduct(row, equation)
			}
			variance := computeDotProduct(gain, equation) + sigma*sigma/rowsPerBin
			for index, row := range covariance {
				addMultiple(row, -gain[index]/variance, gain)
			}
		}
		if number == 1 || number == 12 || number == auditCount {
			t.Logf("standard error after %d audits: median relay %.0f%%, largest %.0f%%", number, 100*getError(s.relayCount/2), 100*getError(0))
		}
	}
	if getError(s.relayCount/2) < 0.98*priorError {
		t.Errorf("the median relay's standard error falls from %.3f to %.3f, expected by under 2%%", priorError, getError(s.relayCount/2))
	}
}
