package projection

import (
	"math"
	"math/rand/v2"
	"sort"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/sketch"
)

const (
	// widthUnit is the ParityLayout.ExtraWidth of one bit. Every collector must draw the same bits, so the layout has only integers.
	widthUnit = 256
	// identifiersPerParity is the most sampled identifiers that expected_total puts in a parity, on average. A relay that adds as
	// many makes the parity almost uniform. More would find smaller lies, and cost more identifiers their privacy.
	identifiersPerParity = 2
	// maxWidth bounds the mean number of bits in a parity, less one half.
	maxWidth = 8
	// honestCountPerWidth keeps the slices' flips in a wide parity as rare as in a narrow one of minSketchListedCount relays.
	honestCountPerWidth = 320
)

// ParityLayout says how the parities of a sketch are drawn. Every identifier of a main level has the same probability
// of being in one. The zero value gives each parity one or two of all bits.
// journal/group-audit.md compares other layouts.
type ParityLayout struct {
	// MainLevels has the first level of each group. A lie can only raise a count by much if it saturates that level.
	MainLevels []MainLevel
	// Capacity is at least the last CapacityEnd.
	Capacity uint64
	// ExtraWidth is the mean number of a parity's bits beyond 1.5, in widthUnit.
	ExtraWidth uint64
}

// MainLevel is a range of bits. Its capacity is the number of its group's identifiers that give one sampled identifier per bit.
type MainLevel struct {
	_                  struct{} `cbor:",toarray"`
	FirstBit, BitCount uint32
	// CapacityEnd is the sum of the capacities of this and the earlier levels.
	CapacityEnd uint64
}

// NewParityLayout takes the round's validated parameters of distinct, and the HonestCount of its segment.
func NewParityLayout(distinct *measurement.Distinct, parameters sketch.Parameters, honestCount int) (layout ParityLayout) {
	firstBit := 0
	for _, levels := range parameters.ListGroups(distinct.GetSketchShape()) {
		layout.Capacity += uint64(levels[0].Bits) * sketch.FullSampleRate / levels[0].SampleRate
		layout.MainLevels = append(layout.MainLevels, MainLevel{FirstBit: uint32(firstBit), BitCount: uint32(levels[0].Bits), CapacityEnd: layout.Capacity})
		for _, level := range levels {
			firstBit += level.Bits
		}
	}
	// The tally chooses the levels. Bounds from the approved measurement limit the share of identifiers that it can put in parities.
	bitCount := uint64(distinct.Bits)
	expectedCount := uint64(min(distinct.ExpectedTotal.ToFloat(), float64(bitCount)))
	layout.Capacity = max(layout.Capacity, expectedCount)
	widthLimit := uint64(max(min(maxWidth, honestCount/honestCountPerWidth, distinct.Bits/minBitCount), 1))
	meanWidth := identifiersPerParity * widthUnit * min(layout.Capacity, bitCount) / expectedCount
	layout.ExtraWidth = min(meanWidth-3*widthUnit/2, widthUnit*(widthLimit-1))
	return layout
}

// DrawParities returns the bits of each parity, among bitCount. No bit is in two. Half of the parities have an odd number:
// with equally many in all, a relay could invert every bit and correct the parities in its noise.
func (l ParityLayout) DrawParities(random *rand.Rand, bitCount uint32) (parities [][]uint32) {
	isUsed := make(map[uint32]bool, minBitCount)
	drawBit := func() uint32 {
		bit := random.Uint32N(bitCount)
		position := random.Uint64N(max(l.Capacity, 1))
		if index := sort.Search(len(l.MainLevels), func(index int) bool { return l.MainLevels[index].CapacityEnd > position }); index < len(l.MainLevels) {
			bit = l.MainLevels[index].FirstBit + random.Uint32N(l.MainLevels[index].BitCount)
		}
		for isUsed[bit] {
			bit = random.Uint32N(bitCount)
		}
		isUsed[bit] = true
		return bit
	}
	for range ParityCount {
		bits := make([]uint32, 1+(l.ExtraWidth+random.Uint64N(widthUnit))/widthUnit+random.Uint64N(2))
		for index := range bits {
			bits[index] = drawBit()
		}
		parities = append(parities, bits)
	}
	return parities
}

// ComputeBias returns a lower bound on the mean of (-1)^parity without its flips, if that of each bit is bitBias.
func (l ParityLayout) ComputeBias(bitBias float64) float64 {
	return math.Pow(bitBias, 1+float64(l.ExtraWidth)/widthUnit) * (1 + bitBias) / 2
}
