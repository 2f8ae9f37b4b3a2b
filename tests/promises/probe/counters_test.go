package probe

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/kalvane/kalcount/tests/promises/record"
)

func TestContainsUnmaskedCounters(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	getCount := func(index int) int64 { return int64(max(0, index%8-6) * index * record.Unit) }
	drawNoise := func(int) int64 { return int64(50 * random.NormFloat64()) }
	for name, test := range map[string]struct {
		computeWord func(index int) int64
		expected    bool
	}{
		"counts":           {getCount, true},
		"noise":            {drawNoise, true},
		"counts and noise": {func(index int) int64 { return getCount(index) + drawNoise(index) }, true},
		"masked counts":    {func(index int) int64 { return getCount(index) + int64(random.Uint64()) }, false},
		"zeros":            {func(int) int64 { return 0 }, false},
	} {
		content := []byte("header:")
		for index := range 128 {
			content = binary.LittleEndian.AppendUint64(content, uint64(test.computeWord(index)))
		}
		if actual := ContainsUnmaskedCounters(content); actual != test.expected {
			t.Errorf("%s: ContainsUnmaskedCounters returned %t, expected %t", name, actual, test.expected)
		}
	}
}
