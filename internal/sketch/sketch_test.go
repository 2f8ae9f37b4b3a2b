package sketch

import (
	"math"
	"math/bits"
	"slices"
	"strconv"
	"testing"
)

func newUngroupedShape(bitCount int) Shape { return Shape{Bits: bitCount, GroupCount: 1} }

func TestValidateBoundsSampleRate(t *testing.T) {
	for rate, isValid := range map[uint64]bool{0: false, 1: true, FullSampleRate: true, FullSampleRate + 1: false} {
		if err := (Parameters{SampleRate: rate}).Validate(newUngroupedShape(64)); (err == nil) != isValid {
			t.Errorf("sample rate %d: error is %v, expected valid = %t", rate, err, isValid)
		}
	}
}

// The SipHash-2-4 paper hashes bytes 0 to 14 under the key 0 to 15 to 0xa129ca6149be45e5.
func TestLocateMatchesSipHashVector(t *testing.T) {
	salt := [16]byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	for rate, expectedSampled := range map[uint64]bool{0xa129ca61: false, 0xa129ca62: true, FullSampleRate: true} {
		hasher := NewHasher(Parameters{Salt: salt, SampleRate: rate}, newUngroupedShape(1<<16))
		if bitIndex, sampled := hasher.Locate(salt[:15], 0); sampled && bitIndex != 0x49be || sampled != expectedSampled {
			t.Errorf("rate %#x: bit %#x, sampled %t, expected 0x49be and %t", rate, bitIndex, sampled, expectedSampled)
		}
	}
}

func TestLocateIsUniformOverSampledIdentifiers(t *testing.T) {
	const bitCount, identifierCount = 192, 768_000
	hasher := NewHasher(Parameters{SampleRate: FullSampleRate / 4}, newUngroupedShape(bitCount))
	var counts [bitCount]float64
	for identifier := range identifierCount {
		if bitIndex, sampled := hasher.Locate([]byte(strconv.Itoa(identifier)), 0); sampled {
			counts[bitIndex]++
		}
	}
	for bitIndex, count := range counts {
		if math.Abs(count-1000) > 5*math.Sqrt(1000) {
			t.Errorf("bit %d has %.0f identifiers, expected about 1000", bitIndex, count)
		}
	}
}

func TestLocateKeepsIdentifierOffTheHeap(t *testing.T) {
	hasher := NewHasher(Parameters{SampleRate: 1}, newUngroupedShape(64))
	allocationCount := testing.AllocsPerRun(100, func() {
		identifier := [16]byte{192, 0, 2, 7}
		hasher.Locate(identifier[:], 0)
	})
	if allocationCount != 0 {
		t.Errorf("Locate makes %.0f allocations, expected 0", allocationCount)
	}
}

func TestRandomizeDrawsFreshFairBitsWhereTouched(t *testing.T) {
	const pattern, wordCount = 0x8000_0000_ffff_0001, 4096
	first := slices.Repeat([]uint64{pattern, 0}, wordCount)
	second := slices.Clone(first)
	Randomize(first)
	Randomize(second)
	oneCount, differenceCount := 0, 0
	for index, word := range first {
		if word&^pattern != 0 || (index%2 == 1 && word != 0) {
			t.Fatalf("word %d is %#x, which sets an untouched bit", index, word)
		}
		oneCount += bits.OnesCount64(word)
		differenceCount += bits.OnesCount64(word ^ second[index])
	}
	touchedCount := float64(wordCount * bits.OnesCount64(pattern))
	for name, count := range map[string]int{"set": oneCount, "different in a second call": differenceCount} {
		if math.Abs(2*float64(count)-touchedCount) > 7*math.Sqrt(touchedCount) {
			t.Errorf("%d of %.0f touched bits are %s, expected half", count, touchedCount, name)
		}
	}
}

func BenchmarkLocate(b *testing.B) {
	hasher := NewHasher(Parameters{SampleRate: FullSampleRate}, newUngroupedShape(1<<19))
	identifier := make([]byte, 16)
	for b.Loop() {
		hasher.Locate(identifier, 0)
	}
}

func BenchmarkRandomize(b *testing.B) {
	for _, touchedWordCount := range []int{8, 8192} {
		b.Run(strconv.Itoa(touchedWordCount), func(b *testing.B) {
			touched := make([]uint64, 8192)
			for b.Loop() {
				for index := range touchedWordCount {
					touched[index] = 1
				}
				Randomize(touched)
			}
		})
	}
}
