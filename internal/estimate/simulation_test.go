package estimate_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kalvane/kalcount/internal/estimate"
)

// scenario generates networks and their rounds. The traffic is drawn first and the weights are noisy measurements of
// it, which is the reverse of the estimator's model.
type scenario struct {
	name       string
	relayCount int
	// weightSigma is the standard deviation of the logarithm of a relay's error of weight, and of its operator's.
	weightSigma float64
	// relayDropout and operatorDropout are the probabilities that a relay, and a whole operator, is excluded.
	relayDropout, operatorDropout float64
	// noiseShare is sigma as a share of the network's total.
	noiseShare float64
	// adjust changes a relay after its exclusion is drawn.
	adjust func(relay *simulatedRelay, random *rand.Rand)
	// The limits of the percentage of rounds whose interval contains the true total.
	minPercent, maxPercent float64
}

type simulatedRelay struct {
	traffic, weight float64
	isExcluded      bool
}

// drawRound returns both groups with their traffic. Operators have 1 to 5% of the relays, 2.2 on average in a large
// network, and the busiest tenth of the relays carries half of the traffic.
func (s scenario) drawRound(random *rand.Rand) (groups [2]estimate.Group, traffic [2]float64) {
	for remainingCount := s.relayCount; remainingCount > 0; {
		relayCount := min(int(math.Pow(1-random.Float64(), -1/1.5)), max(s.relayCount/20, 2), remainingCount)
		remainingCount -= relayCount
		operatorLevel, operatorError := 0.7*random.NormFloat64(), s.weightSigma*random.NormFloat64()
		isOperatorExcluded := random.Float64() < s.operatorDropout
		var operatorWeights [2]float64
		for range relayCount {
			level := operatorLevel + 1.1*random.NormFloat64()
			relay := simulatedRelay{math.Exp(level), math.Exp(level + operatorError + s.weightSigma*random.NormFloat64()), isOperatorExcluded || random.Float64() < s.relayDropout}
			if s.adjust != nil {
				s.adjust(&relay, random)
			}
			index := 0
			if relay.isExcluded {
				index = 1
			}
			groups[index].Count++
			groups[index].Weight += relay.weight
			groups[index].RelaySquares += relay.weight * relay.weight
			operatorWeights[index] += relay.weight
			traffic[index] += relay.traffic
		}
		for index, weight := range operatorWeights {
			groups[index].OperatorSquares += weight * weight
		}
	}
	return groups, traffic
}

// measureCoverage returns the percentage of intervals that contain the true total, and their mean relative width. It
// skips rounds in which too few relays report, and those without an excluded relay unless the scenario has no dropouts.
// With isUnlisted, the excluded relays are outside the roster, so that only their total weight is known.
func (s scenario) measureCoverage(t *testing.T, roundCount int, isUnlisted bool) (percent, widthPercent float64) {
	const trueTotal = 1e12
	random := rand.New(rand.NewPCG(1, 2))
	for count := 0; count < roundCount; {
		groups, traffic := s.drawRound(random)
		if groups[0].Count < 0.6*float64(s.relayCount) || groups[1].Count == 0 && s.relayDropout > 0 {
			continue
		}
		count++
		extrapolation, err := estimate.NewExtrapolation(groups[0], groups[1], 0)
		if isUnlisted {
			extrapolation, err = estimate.NewExtrapolation(groups[0], estimate.Group{}, groups[1].Weight)
		}
		if err != nil {
			t.Fatal(err)
		}
		sigma := s.noiseShare * trueTotal
		interval, _ := extrapolation.Apply(int64(trueTotal*traffic[0]/(traffic[0]+traffic[1])+sigma*random.NormFloat64()), sigma)
		if interval.Low <= trueTotal && trueTotal <= interval.High {
			percent += 100 / float64(roundCount)
		}
		widthPercent += 100 * float64(interval.High-interval.Low) / trueTotal / float64(roundCount)
	}
	return percent, widthPercent
}

func scaleExcluded(drawFactor func(*rand.Rand) float64) func(*simulatedRelay, *rand.Rand) {
	return func(relay *simulatedRelay, random *rand.Rand) {
		if relay.isExcluded {
			relay.traffic *= drawFactor(random)
		}
	}
}

func dropSmallRelays(relay *simulatedRelay, random *rand.Rand) {
	relay.isExcluded = relay.isExcluded || relay.traffic < 1 && random.Float64() < 0.1
}

func usePlaceholders(relay *simulatedRelay, random *rand.Rand) {
	relay.weight = 100 + float64(random.IntN(2))
}

func assignDefaultWeights(relay *simulatedRelay, random *rand.Rand) {
	if random.Float64() < 0.2 {
		relay.weight = 1
	}
}

func concentrateTraffic(relay *simulatedRelay, random *rand.Rand) {
	if random.Float64() >= 0.2 {
		relay.traffic *= 1e-9
	}
}

// Run with -v for the table in journal/network-estimate.md. A rate of 95% has a standard error of 0.5 points.
func TestIntervalContainsTheTrueTotal(t *testing.T) {
	const roundCount, noise = 2000, 1e-5
	for _, s := range []scenario{
		{"6,500 relays", 6500, 0.5, 0.015, 0.015, noise, nil, 93, 98},
		{"1,000 relays", 1000, 0.5, 0.015, 0.015, noise, nil, 93, 98},
		{"100 relays", 100, 0.5, 0.015, 0.015, noise, nil, 93, 98},
		{"10 relays", 10, 0.5, 0.05, 0.05, noise, nil, 93, 98},
		{"operators only", 1000, 0.5, 0, 0.03, noise, nil, 93, 98},
		{"30% of operators", 1000, 0.5, 0, 0.3, noise, nil, 93, 99},
		{"no dropouts", 100, 0.5, 0, 0, noise, nil, 93, 98},
		{"noise as large as dropouts", 1000, 0.5, 0.015, 0.015, 0.01, nil, 93, 99},
		{"empty bin", 1000, 0.5, 0.015, 0.015, 100, nil, 93, 98},
		{"small relays drop out more", 1000, 0.5, 0.015, 0.015, noise, dropSmallRelays, 93, 100},
		{"offline for part of the round", 1000, 0.5, 0.015, 0.015, noise, scaleExcluded((*rand.Rand).Float64), 93, 100},
		{"offline for the whole round", 1000, 0.5, 0.015, 0.015, noise, scaleExcluded(func(*rand.Rand) float64 { return 0 }), 93, 100},
		{"exact weights", 1000, 0, 0.015, 0.015, noise, nil, 99, 100},
		{"nearly equal placeholders", 1000, 0.5, 0.015, 0.015, noise, usePlaceholders, 90, 98},
		{"a fifth has the median weight", 1000, 0.5, 0.015, 0.015, noise, assignDefaultWeights, 90, 98},
		// The interval is too narrow in these. The limits keep docs/results.md true.
		{"weights off twice as far", 1000, 1, 0.015, 0.015, noise, nil, 75, 93},
		{"bin that a fifth of the relays carries", 1000, 0.5, 0.015, 0.015, noise, concentrateTraffic, 75, 93},
		{"excluded relays twice as busy", 1000, 0.5, 0.015, 0.015, noise, scaleExcluded(func(*rand.Rand) float64 { return 2 }), 0, 50},
	} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			percent, widthPercent := s.measureCoverage(t, roundCount, false)
			t.Logf("%s: %.1f%% of intervals contain the total; mean width %.3g%%", s.name, percent, widthPercent)
			if percent < s.minPercent || percent > s.maxPercent+1e-6 {
				t.Errorf("%.1f%% of intervals contain the total, expected %g to %g%%", percent, s.minPercent, s.maxPercent)
			}
		})
	}
}

func TestIntervalContainsTheTrafficOutsideTheRoster(t *testing.T) {
	const roundCount, noise = 1000, 1e-5
	for _, s := range []scenario{
		{"3% of operators", 1000, 0.5, 0, 0.03, noise, nil, 95, 100},
		{"30% of operators", 1000, 0.5, 0, 0.3, noise, nil, 95, 100},
		{"30% of 10 relays", 10, 0.5, 0.15, 0.15, noise, nil, 93, 100},
		{"30% that are twice as busy", 1000, 0.5, 0, 0.3, noise, scaleExcluded(func(*rand.Rand) float64 { return 2 }), 45, 100},
	} {
		listedPercent, listedWidth := s.measureCoverage(t, roundCount, false)
		percent, width := s.measureCoverage(t, roundCount, true)
		t.Logf("%s: %.1f%% contain the total at the width %.3g%%; if listed, %.1f%% at %.3g%%",
			s.name, percent, width, listedPercent, listedWidth)
		if percent < s.minPercent {
			t.Errorf("%s: %.1f%% of intervals contain the total, expected at least %g%%", s.name, percent, s.minPercent)
		}
	}
}
