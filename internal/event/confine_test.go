package event

import "testing"

// BenchmarkRunConfined measures the cost that each read of the event socket adds. tests/erasure tests the effect.
func BenchmarkRunConfined(b *testing.B) {
	for b.Loop() {
		RunConfined(func() {})
	}
}
