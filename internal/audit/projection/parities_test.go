package projection

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/sketch"
)

// The tally chooses the levels. Whatever they are, no bit is in two parities, and no group's identifiers are favored.
func TestLevelsCannotPutMoreIdentifiersInParities(t *testing.T) {
	const bitCount, expectedTotal = 1 << 20, 200_000
	m := parseMeasurement(t, fmt.Sprintf(`distinct = [{name = "d", event = "e", field = "f", epsilon = 1, expected_total = %d, bits = %d, group_by = "f", values = [1]}]`,
		expectedTotal, bitCount))
	distinct := &m.Distincts[0]
	newLevel := func(bitCount int, sampleRate uint64) sketch.Level {
		return sketch.Level{Bits: bitCount, SampleRate: sampleRate}
	}
	for name, groups := range map[string][][]sketch.Level{
		"allocated":        sketch.Allocate(distinct.GetSketchShape(), []float64{190_000, 10_000}, nil).Groups,
		"few bits":         {{newLevel(3000, sketch.FullSampleRate)}, {newLevel(3000, sketch.FullSampleRate)}},
		"all bits":         {{newLevel(bitCount-5000, sketch.FullSampleRate)}, {newLevel(5000, sketch.FullSampleRate)}},
		"one sampled":      {{newLevel(50_000, sketch.FullSampleRate/100)}, {newLevel(500_000, sketch.FullSampleRate)}},
		"huge capacity":    {{newLevel(1, 1), newLevel(100_000, sketch.FullSampleRate-1)}, {newLevel(100_000, sketch.FullSampleRate)}},
		"exhausted levels": {{newLevel(64, sketch.FullSampleRate/2000)}, {newLevel(100_000, sketch.FullSampleRate)}},
	} {
		t.Run(name, func(t *testing.T) {
			parameters := sketch.Parameters{Groups: groups}
			assert.RequireNoError(t, parameters.Validate(distinct.GetSketchShape()))
			bits := slices.Concat(NewParityLayout(distinct, parameters, 10_000).DrawParities(rand.New(rand.NewPCG(1, 2)), bitCount)...)
			if slices.Sort(bits); len(slices.Compact(slices.Clone(bits))) != len(bits) {
				t.Fatal("a bit is in two parities")
			}
			firstBit := 0
			for groupIndex, levels := range groups {
				probability := 0.0
				for _, level := range levels {
					start, _ := slices.BinarySearch(bits, uint32(firstBit))
					firstBit += level.Bits
					end, _ := slices.BinarySearch(bits, uint32(firstBit))
					probability += float64(end-start) * level.GetDensity()
				}
				if limit := 2.0 * identifiersPerParity * ParityCount / expectedTotal; probability > limit {
					t.Errorf("an identifier of group %d is in a parity with probability %.4f, expected at most %.4f", groupIndex, probability, limit)
				}
			}
		})
	}
}
