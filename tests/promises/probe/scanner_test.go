package probe

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/tests/promises/record"
)

func TestListPooledMultiplesFindsEachEncodingWithNoise(t *testing.T) {
	const multiple = 7_654_321
	for _, noise := range []int64{-maxNoise, 0, maxNoise} {
		value := uint64(multiple*record.PooledUnit + noise)
		for _, content := range [][]byte{
			fmt.Appendf(nil, "count=%d\n", value), fmt.Appendf(nil, "count %g\n", float64(value)),
			binary.LittleEndian.AppendUint64([]byte{1, 2, 3}, value), binary.BigEndian.AppendUint64([]byte{1}, value),
		} {
			if multiples := listPooledMultiples(content); !slices.Contains(multiples, multiple) {
				t.Errorf("%q has the multiples %v, expected %d", content, multiples, multiple)
			}
		}
	}
}
