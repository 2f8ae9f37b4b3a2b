package protocol_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
)

// convertBits returns the set of the seconds whose bit is set.
func convertBits(bits uint32) (set protocol.Ranges) {
	for second := range int64(32) {
		if bits>>second&1 == 0 {
			continue
		}
		if len(set) == 0 || set[len(set)-1].End < second {
			set = append(set, protocol.Range{Start: second})
		}
		set[len(set)-1].End = second + 1
	}
	return set
}

func TestRangesAgreeWithBitSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		x, y, z := random.Uint32()|random.Uint32(), random.Uint32(), random.Uint32()&random.Uint32()
		a, b, c := convertBits(x), convertBits(y), convertBits(z)
		for name, test := range map[string]struct {
			actual   protocol.Ranges
			expected uint32
		}{
			"union":        {a.Union(append(slices.Clone(b), protocol.Range{Start: 9, End: 3})), x | y},
			"difference":   {a.Subtract(b), x &^ y},
			"intersection": {a.Intersect(b), x & y},
			"majority":     {protocol.FindCommonRanges([]protocol.Ranges{a, b, c}, 2), x&y | x&z | y&z},
		} {
			if !slices.Equal(test.actual, convertBits(test.expected)) {
				t.Fatalf("the %s for %x, %x and %x is %v, expected %x", name, x, y, z, test.actual, test.expected)
			}
		}
		if c.Overlaps(4, 8) != (z&0xf0 != 0) || c.Contains(0) != (z&1 != 0) {
			t.Fatalf("Overlaps or Contains is wrong for %x", z)
		}
	}
}
