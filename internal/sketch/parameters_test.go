package sketch

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func newLevel(bitCount int, sampleRate uint64) Level {
	return Level{Bits: bitCount, SampleRate: sampleRate}
}

func TestValidateRejectsLevelsOutsideTheShape(t *testing.T) {
	const half = FullSampleRate / 2
	valid := []Level{newLevel(60, half-1), newLevel(4, 1)}
	shape := Shape{Bits: 128, GroupCount: 2, HasDisjointHashes: true}
	assert.RequireNoError(t, Parameters{Groups: [][]Level{valid, valid}}.Validate(shape))
	for cause, parameters := range map[string]Parameters{
		"0 groups":                     {SampleRate: 1},
		"1 groups":                     {Groups: [][]Level{valid}},
		"the sample_rate 1":            {SampleRate: 1, Groups: [][]Level{valid, valid}},
		"0 levels":                     {Groups: [][]Level{valid, {}}},
		"9 levels":                     {Groups: [][]Level{valid, slices.Repeat(valid[1:], 9)}},
		"0 bits":                       {Groups: [][]Level{valid, {newLevel(0, 1)}}},
		"65 bits, expected 1 to 64":    {Groups: [][]Level{valid, {newLevel(65, 1)}}},
		"sample_rate is 0":             {Groups: [][]Level{valid, {newLevel(1, 0)}}},
		"sample_rate is 2147483649":    {Groups: [][]Level{valid, {newLevel(1, half+1)}}},
		"sample_rate is 1844674407370": {Groups: [][]Level{valid, {newLevel(1, math.MaxUint64)}}},
	} {
		assert.ExpectError(t, parameters.Validate(shape), cause)
	}
	full := []Level{newLevel(64, FullSampleRate)}
	assert.RequireNoError(t, Parameters{Groups: [][]Level{full, full}}.Validate(Shape{Bits: 128, GroupCount: 2}))
}

// drawValidParameters returns any layout that a relay accepts, as a dishonest tally could choose it.
func drawValidParameters(random *rand.Rand, shape Shape) Parameters {
	for {
		p := Parameters{Salt: [16]byte{byte(random.Uint32())}, Groups: make([][]Level, shape.GroupCount)}
		for index := range p.Groups {
			for range 1 + random.IntN(3) {
				p.Groups[index] = append(p.Groups[index], newLevel(random.IntN(shape.Bits/shape.GroupCount), random.Uint64N(FullSampleRate/uint64(shape.GroupCount))))
			}
		}
		if p.Validate(shape) == nil {
			return p
		}
	}
}

func TestIdentifierInEveryGroupAffectsAtMostOneBit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	shape := Shape{Bits: 1024, GroupCount: 5, HasDisjointHashes: true}
	for range 200 {
		const identifierCount = 2000
		p := drawValidParameters(random, shape)
		hasher := NewHasher(p, shape)
		sampledCount := 0.0
		for identifier := range identifierCount {
			bitCount := 0.0
			for groupIndex := range shape.GroupCount {
				if _, isSampled := hasher.Locate([]byte(strconv.Itoa(identifier)), groupIndex); isSampled {
					bitCount++
				}
			}
			if bitCount > 1 {
				t.Fatalf("identifier %d has %.0f bits with %+v, expected at most 1", identifier, bitCount, p)
			}
			sampledCount += bitCount
		}
		if expected := identifierCount * ComputeSampleFraction(slices.Concat(p.Groups...)); math.Abs(sampledCount-expected) > 3*math.Sqrt(identifierCount) {
			t.Errorf("%.0f identifiers are sampled, expected about %.0f", sampledCount, expected)
		}
	}
}

func TestCountOnesAssignsEachLocatedBitToItsGroup(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	shape := Shape{Bits: 640, GroupCount: 3}
	for range 50 {
		p := drawValidParameters(random, shape)
		hasher := NewHasher(p, shape)
		firstLevel := 0
		for groupIndex, levels := range p.Groups {
			words := make([]uint64, shape.Bits/64)
			located := map[uint32]bool{}
			for identifier := range 500 {
				if bitIndex, isSampled := hasher.Locate([]byte(strconv.Itoa(identifier)), groupIndex); isSampled {
					words[bitIndex/64] |= 1 << (bitIndex % 64)
					located[bitIndex] = true
				}
			}
			var insideCount, outsideCount int
			for index, oneCount := range p.CountOnes(shape, words) {
				if index >= firstLevel && index < firstLevel+len(levels) {
					insideCount += oneCount
				} else {
					outsideCount += oneCount
				}
			}
			if insideCount != len(located) || outsideCount != 0 {
				t.Fatalf("group %d of %+v has %d set bits and the others %d, expected %d and 0", groupIndex, p, insideCount, outsideCount, len(located))
			}
			firstLevel += len(levels)
		}
	}
}

func isWellFormed(e Estimate) bool {
	isFinite := math.Abs(e.Value)+math.Abs(e.Low)+e.StandardError < math.MaxFloat64
	return isFinite && e.StandardError >= 0 && e.Low <= e.Value && e.Value <= e.High
}

// A relay can send any bits, and their estimates decide the next allocation.
func TestAnyBitsGiveWellFormedEstimatesAndAValidAllocation(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 300 {
		shape := Shape{GroupCount: 2 + random.IntN(6), HasDisjointHashes: random.IntN(2) == 0}
		shape.Bits = 64 * shape.GroupCount << random.IntN(15)
		p := drawValidParameters(random, shape)
		for range 10 {
			var oneCounts []int
			for _, level := range slices.Concat(p.Groups...) {
				oneCounts = append(oneCounts, []int{0, level.Bits / 2, level.Bits / 2, level.Bits, random.IntN(level.Bits)}[random.IntN(5)])
			}
			emptySignal := ComputeEmptySignal([]uint64{0, 1, 1 << 55, 1 << 63}[random.IntN(4)], 300)
			var counts, fractions []float64
			for index, estimate := range p.EstimateGroups(shape, oneCounts, emptySignal) {
				if !isWellFormed(estimate) {
					t.Fatalf("group %d of %+v with the set bits %v and the signal %g has the estimate %+v", index, p, oneCounts, emptySignal, estimate)
				}
				counts = append(counts, ForecastCount(p.Groups[index], estimate))
				fractions = append(fractions, ComputeSampleFraction(p.Groups[index]))
			}
			p = Allocate(shape, counts, fractions)
			assert.RequireNoError(t, p.Validate(shape))
		}
	}
}
