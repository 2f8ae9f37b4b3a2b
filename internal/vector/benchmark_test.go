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

func BenchmarkAddMask(b *testing.B) {
	shape := vector.Shape{CounterCount: 2000, SketchWordCount: 8192}
	sum := vector.New(shape)
	term := vector.New(shape)
	stream := newKeyStream(b)
	b.Run("expand_then_add", func(b *testing.B) {
		for b.Loop() {
			term.Clear()
			stream.XORKeyStream(term.Bytes(), term.Bytes())
			term.ComputeResidue()
			sum.Add(term)
		}
	})
	b.Run("add_key_stream", func(b *testing.B) {
		for b.Loop() {
			sum.AddKeyStream(stream, term)
			sum.ComputeResidue()
		}
	})
}
