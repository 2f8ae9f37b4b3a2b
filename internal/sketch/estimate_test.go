package sketch

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/kalvane/kalcount/internal/noise"
)

// The target network: 6,500 relays, default thresholds and 3% dropouts.
const (
	targetBits    = 1 << 19
	honestCount   = 3900
	includedCount = 6305
)

var targetFlipThreshold = convertToThreshold(noise.ComputeFlipProbability(0.5, honestCount))

func convertToThreshold(probability float64) uint64 { return uint64(math.Ldexp(probability, 64)) }

func estimateUngrouped(oneCount, bitCount int, rate, flipThreshold uint64, sliceCount int) Estimate {
	return Parameters{SampleRate: rate}.EstimateGroups(newUngroupedShape(bitCount), []int{oneCount}, ComputeEmptySignal(flipThreshold, sliceCount))[0]
}

func predictUngrouped(count float64, bitCount int, rate, flipThreshold uint64, sliceCount int) Estimate {
	groups, _ := Parameters{SampleRate: rate}.PredictGroups(newUngroupedShape(bitCount), []float64{count}, ComputeEmptySignal(flipThreshold, sliceCount))
	return groups[0]
}

func chooseSampleRate(bitCount int, count float64) uint64 {
	return Allocate(newUngroupedShape(bitCount), []float64{count}, nil).SampleRate
}

func computeNextSampleRate(bitCount int, rate uint64, estimate Estimate) uint64 {
	levels := []Level{{Bits: bitCount, SampleRate: rate}}
	return Allocate(newUngroupedShape(bitCount), []float64{ForecastCount(levels, estimate)}, []float64{ComputeSampleFraction(levels)}).SampleRate
}

// simulation is one round's unmasked sketch. Its randomness is seeded.
type simulation struct {
	seed   byte
	rate   uint64
	hasher Hasher
	words  []uint64
}

func newSimulation(seed, bitCount int, rate uint64) *simulation {
	parameters := Parameters{Salt: [16]byte{byte(seed), byte(seed >> 8)}, SampleRate: rate}
	return &simulation{byte(seed), rate, NewHasher(parameters, newUngroupedShape(bitCount)), make([]uint64, bitCount/64)}
}

// observeClients is one tick of one guard, which sees every client below clientCount.
func (s *simulation) observeClients(clientCount int, randomize func([]uint64)) {
	touched := make([]uint64, len(s.words))
	var identifier [8]byte
	for client := range uint64(clientCount) {
		binary.BigEndian.PutUint64(identifier[:], client)
		if bitIndex, sampled := s.hasher.Locate(identifier[:], 0); sampled {
			touched[bitIndex/64] |= 1 << (bitIndex % 64)
		}
	}
	randomize(touched)
	for index, word := range touched {
		s.words[index] ^= word
	}
}

// estimateWithNoise applies relayCount slices of flips, which together equal includedCount slices.
func (s *simulation) estimateWithNoise(relayCount int) Estimate {
	signal := math.Pow(1-math.Ldexp(float64(targetFlipThreshold), -63), includedCount/float64(relayCount))
	generator := noise.NewGenerator([32]byte{s.seed})
	for range relayCount {
		generator.FlipBits(s.words, convertToThreshold((1-signal)/2))
	}
	oneCount := 0
	for _, word := range s.words {
		oneCount += bits.OnesCount64(word)
	}
	return estimateUngrouped(oneCount, 64*len(s.words), s.rate, targetFlipThreshold, includedCount)
}

func simulateRound(seed, clientCount, bitCount int, rate uint64, relayCount int) Estimate {
	s := newSimulation(seed, bitCount, rate)
	source := rand.NewPCG(uint64(seed), 0)
	s.observeClients(clientCount, func(touched []uint64) {
		for index := range touched {
			touched[index] &= source.Uint64()
		}
	})
	return s.estimateWithNoise(relayCount)
}

func TestRelativeErrorAtTargetScale(t *testing.T) {
	if testing.Short() {
		t.Skip("hashes 600 million identifiers")
	}
	for _, clientCount := range []int{2_000_000, 8_000_000} {
		t.Run(fmt.Sprint(clientCount), func(t *testing.T) {
			t.Parallel()
			const roundCount = 60
			total, squareSum := float64(clientCount), 0.0
			rate := chooseSampleRate(targetBits, total)
			for seed := range roundCount {
				relayCount := 1
				if seed < 4 {
					relayCount = includedCount // each relay's own flips
				}
				squareSum += math.Pow(simulateRound(seed, clientCount, targetBits, rate, relayCount).Value/total-1, 2)
			}
			observed := math.Sqrt(squareSum / roundCount)
			declared := predictUngrouped(total, targetBits, rate, targetFlipThreshold, includedCount).StandardError / total
			t.Logf("relative error: observed %.4f, declared %.4f", observed, declared)
			if observed > 0.02 || declared > 0.02 {
				t.Errorf("relative error is %.4f observed and %.4f declared, expected at most 0.02", observed, declared)
			}
		})
	}
}

func TestDeclaredStandardErrorMatchesObserved(t *testing.T) {
	const bitCount, roundCount = 1 << 16, 250
	for _, test := range []struct {
		clientCount int
		rate        uint64
	}{{0, FullSampleRate}, {500, FullSampleRate}, {60_000, FullSampleRate}, {100_000, FullSampleRate / 2}, {100_000, FullSampleRate / 50}} {
		var sum, squareSum float64
		for seed := range roundCount {
			estimate := simulateRound(seed, test.clientCount, bitCount, test.rate, 1)
			score := (estimate.Value - float64(test.clientCount)) / estimate.StandardError
			sum, squareSum = sum+score, squareSum+score*score
		}
		if mean, deviation := sum/roundCount, math.Sqrt(squareSum/roundCount); !(math.Abs(mean) < 0.25 && math.Abs(deviation-1) < 0.18) {
			t.Errorf("%+v: scores have mean %.2f and deviation %.2f, expected 0 and 1", test, mean, deviation)
		}
	}
}

// Without flips, n identifiers sampled at rate r set Binomial(n, r/2) bits of a large sketch.
func TestStandardErrorIncludesSampling(t *testing.T) {
	const total, sampleFraction = 100_000, 1.0 / 64
	estimate := predictUngrouped(total, 1<<24, sampleFraction*FullSampleRate, 0, 1)
	if expected := math.Sqrt(total * (2/sampleFraction - 1)); math.Abs(estimate.StandardError/expected-1) > 1e-3 {
		t.Errorf("standard error is %.1f, expected %.1f", estimate.StandardError, expected)
	}
}

func TestRepeatsAndSeveralGuardsCountOnce(t *testing.T) {
	const clientCount = 400_000
	for _, observationCount := range []int{1, 2, 3, 12} {
		s := newSimulation(observationCount, targetBits, FullSampleRate)
		for range observationCount {
			s.observeClients(clientCount, Randomize)
		}
		if estimate := s.estimateWithNoise(1); !(math.Abs(estimate.Value-clientCount) < 7*estimate.StandardError) {
			t.Errorf("%d observations per client: estimate is %+v, expected %d", observationCount, estimate, clientCount)
		}
	}
}

func TestSaturationGivesLowerBoundAndRateRecovers(t *testing.T) {
	const bitCount, clientCount = 1 << 16, 2_000_000
	rate := chooseSampleRate(bitCount, 20_000)
	var estimate Estimate
	for round, expectedSaturated := range []bool{true, true, false, false} {
		estimate = simulateRound(round, clientCount, bitCount, rate, 1)
		if estimate.Saturated != expectedSaturated || (estimate.Saturated && !(estimate.Value > bitCount && estimate.Value < clientCount)) {
			t.Fatalf("round %d at rate %d: estimate is %+v, expected saturated = %t", round, rate, estimate, expectedSaturated)
		}
		rate = computeNextSampleRate(bitCount, rate, estimate)
	}
	if math.Abs(estimate.Value-clientCount) > 4*estimate.StandardError || estimate.StandardError > 0.06*clientCount {
		t.Errorf("last estimate is %+v, expected %d with a standard error under 6%%", estimate, clientCount)
	}
}

func TestEstimateIsAlwaysFinite(t *testing.T) {
	for _, oneCount := range []int{0, 1, 2000, 2048, 4096} {
		for _, rate := range []uint64{1, FullSampleRate} {
			for _, threshold := range []uint64{0, 1, 1 << 62, 1 << 63, math.MaxUint64} {
				for _, relayCount := range []int{0, 1, 1000, 200_000} {
					e := estimateUngrouped(oneCount, 4096, rate, threshold, relayCount)
					if !isWellFormed(e) {
						t.Errorf("estimateUngrouped(%d, 4096, %d, %d, %d) is %+v", oneCount, rate, threshold, relayCount, e)
					}
				}
			}
		}
	}
}

func TestNextSampleRate(t *testing.T) {
	const quarter = FullSampleRate / 4
	for name, test := range map[string]struct {
		previousRate uint64
		previous     Estimate
		expected     uint64
	}{
		"steady":             {quarter, Estimate{Value: 4096, StandardError: 96}, quarter},
		"growth":             {quarter, Estimate{Value: 8192}, quarter / 2},
		"near zero":          {quarter, Estimate{Value: 1e-9, StandardError: 50}, 2 * quarter},
		"negative":           {quarter, Estimate{Value: -4000, StandardError: 4096}, quarter},
		"upper limit":        {3 * quarter, Estimate{}, FullSampleRate},
		"saturated":          {quarter, Estimate{Value: 1e4, Saturated: true}, quarter / 4},
		"lower limit":        {1, Estimate{Value: 1e13, Saturated: true}, 1},
		"saturated by noise": {quarter, Estimate{Saturated: true}, quarter},
	} {
		if rate := computeNextSampleRate(1024, test.previousRate, test.previous); rate != test.expected {
			t.Errorf("%s: next rate is %d, expected %d", name, rate, test.expected)
		}
	}
}
