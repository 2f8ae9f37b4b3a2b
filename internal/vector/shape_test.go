package vector_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/vector"
)

var segmentedShape = vector.NewShape(
	vector.Segment{Name: "exit", Size: vector.Size{CounterCount: 2, SketchWordCount: 1}},
	vector.Segment{Name: "guard", Size: vector.Size{CounterCount: 3, SketchWordCount: 70}},
	vector.Segment{Size: vector.Size{CounterCount: 1, SketchWordCount: 2}})

func selectSegments(shape vector.Shape, hasExit, hasGuard bool) vector.Shape {
	return shape.Select(func(name string) bool { return map[string]bool{"": true, "exit": hasExit, "guard": hasGuard}[name] })
}

func TestSumTakesEverySelectionOfSegments(t *testing.T) {
	for _, test := range []struct {
		hasExit, hasGuard bool
		// The sum holds the relay's counters at counterIndexes, and its first sketch word at firstWord.
		counterIndexes []int
		firstWord      int
	}{{false, false, []int{5}, 71}, {true, false, []int{0, 1, 5}, 0}, {false, true, []int{2, 3, 4, 5}, 1}, {true, true, []int{0, 1, 2, 3, 4, 5}, 0}} {
		report := newRandomVector(selectSegments(segmentedShape, test.hasExit, test.hasGuard), 1)
		sum := vector.New(segmentedShape)
		sum.Add(report)
		expected := make([]uint64, segmentedShape.CounterCount)
		for index, counterIndex := range test.counterIndexes {
			expected[counterIndex] = report.GetCounters()[index]
		}
		if !slices.Equal(sum.GetCounters(), expected) || sum.GetSketch()[test.firstWord] != report.GetSketch()[0] || sum.GetSketch()[72] != report.GetSketch()[len(report.GetSketch())-1] {
			t.Errorf("%+v: the sum has the report's words at other indexes", test)
		}
		if sum.ComputeResidue() != report.ComputeResidue() {
			t.Errorf("%+v: the residue of the report changes within the sum", test)
		}
		sum.Subtract(report)
		if !bytes.Equal(sum.Bytes(), vector.New(segmentedShape).Bytes()) {
			t.Errorf("%+v: Subtract does not invert Add", test)
		}
	}
}

func TestAddPanicsOnAnUnrelatedShape(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("Add accepted a vector whose exit segment the sum lacks")
		}
	}()
	vector.New(selectSegments(segmentedShape, false, true)).Add(vector.New(segmentedShape))
}

func TestClearedSegmentLeavesNoTrace(t *testing.T) {
	for _, name := range []string{"exit", "guard"} {
		first, second := newRandomVector(checkedShape, 1), newRandomVector(checkedShape, 1)
		counts := newRandomVector(checkedShape.Select(func(other string) bool { return other == name }), 2)
		counts.SetChecksums()
		second.Add(counts)
		residue := first.ComputeResidue()
		commonCounter := first.GetCounters()[5]
		first.ClearSegment(name)
		second.ClearSegment(name)
		if !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("a sum without the segment %s still depends on its counts", name)
		}
		if first.ComputeResidue() != residue || first.GetCounters()[5] != commonCounter {
			t.Errorf("clearing the segment %s has changed the residue or another segment", name)
		}
	}
}
