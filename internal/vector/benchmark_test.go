package vector_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/vector"
)

func BenchmarkAddWithResidue(b *testing.B) {
	shape := vector.Shape{CounterCount: 2000, SketchWordCount: 8192}
	sum, term := vector.New(shape), vector.New(shape)
	for b.Loop() {
		sum.Add(term)
		term.ComputeResidue()
	}
}
