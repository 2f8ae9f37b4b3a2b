package vector

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/bits"
)

// An overflow word holds the sum of a range of counters, as signed integers, modulo 2^64 - 1. Because 2^64 is 1 in that
// ring, the word of a sum of vectors exceeds the sum of the range's wrapped counters by the number of their overflows.
// True counts are not negative, so overflows cannot cancel. Without one the word follows from the counters, and reveals nothing.

const encodedRangeSize = 8

// RangeList lists the ranges of a segment's counters that have an overflow word: for each, its offset in the segment and
// its length, as little-endian 32-bit integers. It is a string so that a Segment is comparable. Ranges do not overlap.
type RangeList string

// AppendRange returns the list with one more range.
func (l RangeList) AppendRange(offset, counterCount int) RangeList {
	return RangeList(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32([]byte(l), uint32(offset)), uint32(counterCount)))
}

// MarshalBinary makes the list a byte string in CBOR.
func (l RangeList) MarshalBinary() ([]byte, error) { return []byte(l), nil }

// UnmarshalBinary is the inverse of MarshalBinary.
func (l *RangeList) UnmarshalBinary(data []byte) error {
	if len(data)%encodedRangeSize != 0 {
		return fmt.Errorf("range list has %d bytes, expected a multiple of %d", len(data), encodedRangeSize)
	}
	*l = RangeList(data)
	return nil
}

// CountRanges returns the length of the list.
func (l RangeList) CountRanges() int { return len(l) / encodedRangeSize }

func (l RangeList) getRange(index int) (offset, counterCount int) {
	encoded := []byte(l[index*encodedRangeSize:][:encodedRangeSize])
	return int(binary.LittleEndian.Uint32(encoded)), int(binary.LittleEndian.Uint32(encoded[4:]))
}

// counterRange is a range of a vector's counters with its overflow word.
type counterRange struct {
	counters     []uint64
	overflowWord *uint64
}

// iterateRanges yields each range with the index of its first counter in Counters.
func (v Vector) iterateRanges() iter.Seq2[int, counterRange] {
	return func(yield func(int, counterRange) bool) {
		segmentStart := 0
		for segment := range v.iterateSegments {
			for index := range segment.overflowWords {
				offset, counterCount := segment.OverflowRanges.getRange(index)
				if !yield(segmentStart+offset, counterRange{segment.counters[offset:][:counterCount], &segment.overflowWords[index]}) {
					return
				}
			}
			segmentStart += len(segment.counters)
		}
	}
}

// FindOverflows returns the index of the first counter of each range in which a counter differs from the integer sum of
// its terms. v is an unmasked sum of vectors on which SetChecksums was called.
func (v Vector) FindOverflows() (firstCounters []int) {
	for firstCounter, checked := range v.iterateRanges() {
		if subtractOnesComplement(*checked.overflowWord, SumSignedCounters(checked.counters)) != 0 {
			firstCounters = append(firstCounters, firstCounter)
		}
	}
	return firstCounters
}

// SumSignedCounters returns the sum modulo 2^64 - 1 of counters in two's complement.
func SumSignedCounters(counters []uint64) (sum uint64) {
	for _, counter := range counters {
		sum = AddOnesComplement(sum, counter-counter>>63)
	}
	return sum
}

// AddOnesComplement returns a + b modulo 2^64 - 1. The result is below the modulus; an argument may equal it.
func AddOnesComplement(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	sum += carry
	if sum == math.MaxUint64 {
		return 0
	}
	return sum
}

func subtractOnesComplement(a, b uint64) uint64 { return AddOnesComplement(a, ^b) }

func addOverflowWords(target, source []uint64) {
	for index, word := range source {
		target[index] = AddOnesComplement(target[index], word)
	}
}

func subtractOverflowWords(target, source []uint64) {
	for index, word := range source {
		target[index] = subtractOnesComplement(target[index], word)
	}
}

// computeOverflowChecksum multiplies word j by 2^j, which is a rotation and invertible modulo 2^64 - 1.
func computeOverflowChecksum(words []uint64) (checksum uint64) {
	for index, word := range words {
		checksum = AddOnesComplement(checksum, bits.RotateLeft64(word, index))
	}
	return checksum
}
