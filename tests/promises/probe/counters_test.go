package probe

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"math/rand/v2"
	"slices"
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
		"large counts":     {func(index int) int64 { return getCount(index) << 20 }, true},
		"big-endian uptimes and times": {func(index int) int64 {
			return int64(bits.ReverseBytes64([]uint64{3e6, 3e6, 18e11}[index%3] + uint64(1001*index)))
		}, false},
		"zeros": {func(int) int64 { return 0 }, false},
	} {
		content := []byte("header:")
		for index := range 128 {
			content = binary.LittleEndian.AppendUint64(content, uint64(test.computeWord(index)))
		}
		if actual := ContainsUnmaskedCounters(content); actual != test.expected {
			t.Errorf("%s: ContainsUnmaskedCounters returned %t, expected %t", name, actual, test.expected)
		}
		// The checksum of a blank sector depends on the slot's size, and resembles a count for some sizes.
		for slotSize := 4096; slotSize <= 64*4096; slotSize += 4096 {
			if actual := ContainsUnmaskedCounters(encodeSlots(content, slotSize)); actual != test.expected {
				t.Errorf("%s in slots of %d bytes: ContainsUnmaskedCounters returned %t, expected %t", name, slotSize, actual, test.expected)
			}
		}
	}
}

func encodeSlots(data []byte, slotSize int) []byte {
	content := make([]byte, 2*slotSize)
	for sector := range slices.Chunk(content, sectorSize) {
		data = data[copy(sector[crc32.Size:], data):]
		binary.LittleEndian.PutUint32(sector, computeSectorChecksum(sector, slotSize))
	}
	return content
}

func TestContainsUnmaskedCountersInLog(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, test := range map[string]struct {
		computeValue func(index int64) int64
		expected     bool
	}{
		"counts":           {func(index int64) int64 { return index * record.Unit }, true},
		"counts and noise": {func(index int64) int64 { return index*record.Unit + int64(50*random.NormFloat64()) }, true},
		"masked counts":    {func(int64) int64 { return random.Int64() }, false},
		"timestamps":       {func(index int64) int64 { return 1716*record.Unit + index }, false},
	} {
		var content []byte
		for index := range int64(16) {
			content = fmt.Appendf(content, "level=INFO value=%d\n", test.computeValue(index))
		}
		if actual := ContainsUnmaskedCounters(content); actual != test.expected {
			t.Errorf("%s: ContainsUnmaskedCounters returned %t, expected %t", name, actual, test.expected)
		}
	}
}
