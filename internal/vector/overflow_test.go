package vector_test

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/vector"
)

// checkedShape has overflow words for the counters 0 and 1, for 2, and for 4. Its common segment has none.
var checkedShape = func() vector.Shape {
	shape := segmentedShape.OmitOverflowWords()
	shape.Segments[0].OverflowRanges = vector.RangeList("").AppendRange(0, 2)
	shape.Segments[1].OverflowRanges = vector.RangeList("").AppendRange(0, 1).AppendRange(2, 1)
	return shape
}()

func TestFindOverflowsAgreesWithIntegerArithmetic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	values := []int64{0, 0, 0, 1, -1, -1000, 1 << 62, 1<<62 - 1, math.MaxInt64}
	firstCounterByCounter := map[int]int{0: 0, 1: 0, 2: 2, 4: 4}
	for range 2000 {
		sum := vector.New(checkedShape)
		totals := make([]big.Int, checkedShape.CounterCount)
		for range random.IntN(8) {
			hasExit, hasGuard := random.IntN(2) == 0, random.IntN(2) == 0
			shape := selectSegments(checkedShape, hasExit, hasGuard)
			report := vector.New(shape)
			mask := newRandomVector(shape, byte(random.Uint32()))
			widened := vector.New(checkedShape)
			for index := range report.GetCounters() {
				report.GetCounters()[index] = uint64(values[random.IntN(len(values))])
			}
			report.SetChecksums()
			widened.Add(report)
			for index, counter := range widened.GetCounters() {
				totals[index].Add(&totals[index], big.NewInt(int64(counter)))
			}
			report.Add(mask)
			if report.ComputeResidue() != mask.ComputeResidue() {
				t.Fatalf("%+v: the residue of a report is not that of its mask", shape)
			}
			sum.Add(report)
			sum.Subtract(mask)
		}
		var expected []int
		for index := range totals {
			if firstCounter, isChecked := firstCounterByCounter[index]; isChecked && !totals[index].IsInt64() {
				expected = append(expected, firstCounter)
			}
		}
		if actual := sum.FindOverflows(); !slices.Equal(actual, slices.Compact(expected)) || sum.ComputeResidue() != (vector.Residue{}) {
			t.Fatalf("the counters %x have the overflows %v and the residue %x, expected %v and zero", sum.GetCounters(), actual, sum.ComputeResidue(), expected)
		}
	}
}

// A sum that depended on its terms would reveal more than the totals.
func TestSumWithoutOverflowFollowsFromItsCounters(t *testing.T) {
	sum, expected := vector.New(checkedShape), vector.New(checkedShape)
	for _, value := range []int64{math.MaxInt64, 5, -1 << 62, -1 << 62, -4} {
		term := vector.New(checkedShape)
		term.GetCounters()[1], term.GetCounters()[4] = uint64(value), uint64(value/2)
		term.SetChecksums()
		sum.Add(term)
	}
	copy(expected.GetCounters(), sum.GetCounters())
	expected.SetChecksums()
	if !bytes.Equal(sum.Bytes(), expected.Bytes()) {
		t.Errorf("the sum is %x, expected %x", sum.Bytes(), expected.Bytes())
	}
}

func TestResidueAndShapeSurviveEncoding(t *testing.T) {
	for encoded, residue := range map[string]vector.Residue{"\x82\x01\x02": {Counters: 1, Sketch: 2}, "\x83\x01\x02\x03": {Counters: 1, Sketch: 2, Overflow: 3}} {
		decoded := vector.Residue{Overflow: 9}
		if err := codec.DecodeCanonical([]byte(encoded), &decoded); err != nil || decoded != residue {
			t.Errorf("%x decodes to %v (error %v), expected %v", encoded, decoded, err, residue)
		}
	}
	assert.RequireError(t, codec.Decode([]byte("\x81\x01"), new(vector.Residue)), "expected 2 or 3")
	shape := vector.Shape{CounterCount: 1000}
	shape.Segments = append(slices.Clone(shape.Segments), vector.Segment{Name: "bridge", OverflowRanges: vector.RangeList("").AppendRange(200, 255)})
	var decoded vector.Shape
	if err := codec.DecodeCanonical(codec.Encode(shape), &decoded); err != nil || !decoded.Equal(shape) {
		t.Errorf("the shape decodes to %+v (error %v), expected %+v", decoded, err, shape)
	}
}
