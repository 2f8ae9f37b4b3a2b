//go:build !(mips || mips64 || ppc64 || s390x)

// Package vector defines the array that a relay counts into and that masks, reports and sums share.
//
// A vector has two segments of little-endian 64-bit words. The counter segment is added modulo 2^64 and the
// sketch segment by XOR. The last word of each segment is a checksum that is linear in the other words.
package vector

import (
	"crypto/cipher"
	"crypto/subtle"
	"fmt"
	"math/bits"
	"unsafe"
)

const wordSize = 8

// Shape gives the lengths of a vector's segments, without their checksum words.
type Shape struct {
	CounterCount    int `cbor:"counter_count"`
	SketchWordCount int `cbor:"sketch_word_count"`
}

// ByteCount returns the length of the encoding of a vector of this shape.
func (s Shape) ByteCount() int { return (s.CounterCount + s.SketchWordCount + 2) * wordSize }

// Vector refers to its words like a slice: copies of the value share them.
type Vector struct {
	words        []uint64
	counterCount int
}

// New returns a vector of zeros.
func New(shape Shape) Vector {
	return Vector{make([]uint64, shape.ByteCount()/wordSize), shape.CounterCount}
}

// FromBytes returns a vector that shares its memory with data.
func FromBytes(shape Shape, data []byte) (Vector, error) {
	if len(data) != shape.ByteCount() {
		return Vector{}, fmt.Errorf("vector has %d bytes, expected %d", len(data), shape.ByteCount())
	}
	return Vector{unsafe.Slice((*uint64)(unsafe.Pointer(&data[0])), len(data)/wordSize), shape.CounterCount}, nil
}

// Bytes returns the encoding of v, which shares its memory. No copy is made, so that none has to be erased.
func (v Vector) Bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&v.words[0])), len(v.words)*wordSize)
}

// IsAllocated reports whether v differs from the zero value of Vector.
func (v Vector) IsAllocated() bool { return v.words != nil }

// GetShape returns the lengths of the segments of v.
func (v Vector) GetShape() Shape { return Shape{v.counterCount, len(v.Sketch())} }

// Counters returns the counter words.
func (v Vector) Counters() []uint64 { return v.words[:v.counterCount:v.counterCount] }

// Sketch returns the sketch words.
func (v Vector) Sketch() []uint64 { return v.words[v.counterCount+1 : len(v.words)-1] }

// Clear sets every word to zero.
func (v Vector) Clear() { clear(v.words) }

// Add adds other, which must have the same shape, to v.
func (v Vector) Add(other Vector) {
	v.addCounters(other)
	v.xorSketch(other)
}

func (v Vector) addCounters(other Vector) {
	source := other.words[:v.counterCount+1]
	target := v.words[:len(source)]
	for index, word := range source {
		target[index] += word
	}
}

// AddKeyStream adds the next bytes of stream, read as a vector of the same shape, to v. The cipher combines the sketch
// segment in place. scratch, a vector with as many counters, is left with the counter segment of the stream.
func (v Vector) AddKeyStream(stream cipher.Stream, scratch Vector) {
	offset := (v.counterCount + 1) * wordSize
	counterBytes, sketchBytes := scratch.Bytes()[:offset], v.Bytes()[offset:]
	clear(counterBytes)
	stream.XORKeyStream(counterBytes, counterBytes)
	stream.XORKeyStream(sketchBytes, sketchBytes)
	v.addCounters(scratch)
}

// Subtract subtracts other, which must have the same shape, from v.
func (v Vector) Subtract(other Vector) {
	for index, word := range other.words[:v.counterCount+1] {
		v.words[index] -= word
	}
	v.xorSketch(other)
}

func (v Vector) xorSketch(other Vector) {
	offset := (v.counterCount + 1) * wordSize
	subtle.XORBytes(v.Bytes()[offset:], v.Bytes()[offset:], other.Bytes()[offset:])
}

// Residue is the difference between a vector's checksum words and the checksums of its contents. It is linear
// in the vector and zero for an unmasked one, so the residue of a report is the sum of its masks' residues.
type Residue struct {
	_        struct{} `cbor:",toarray"`
	Counters uint64
	Sketch   uint64
}

// Add returns the residue of the sum of two vectors with residues r and other.
func (r Residue) Add(other Residue) Residue {
	return Residue{Counters: r.Counters + other.Counters, Sketch: r.Sketch ^ other.Sketch}
}

// Subtract returns the residue of the difference of two vectors with residues r and other.
func (r Residue) Subtract(other Residue) Residue {
	return Residue{Counters: r.Counters - other.Counters, Sketch: r.Sketch ^ other.Sketch}
}

// ComputeResidue returns the residue of v.
//
// The coefficients must never change: a keeper discloses the residue of a mask, and a second linear function
// of the same mask would no longer be hidden by the mask's checksum word.
func (v Vector) ComputeResidue() Residue {
	return Residue{
		Counters: v.words[v.counterCount] - computeCounterChecksum(v.Counters()),
		Sketch:   v.words[len(v.words)-1] ^ computeSketchChecksum(v.Sketch()),
	}
}

// computeCounterChecksum multiplies each counter by an odd, hence invertible, coefficient: a change of one counter
// always changes the checksum.
func computeCounterChecksum(counters []uint64) (checksum uint64) {
	var product uint64
	for _, word := range counters {
		product += 0x9e3779b97f4a7c15
		checksum += word * (product ^ product>>32 | 1)
	}
	return checksum
}

// computeSketchChecksum returns the XOR of the words, each rotated left by its index. Words whose indexes are equal
// modulo 64 have the same rotation, so they are combined first, eight rows at a time.
func computeSketchChecksum(words []uint64) (checksum uint64) {
	var columns [64]uint64
	for ; len(words) >= 8*64; words = words[8*64:] {
		rows := (*[8 * 64]uint64)(words)
		for column := range columns {
			columns[column] ^= rows[column] ^ rows[64+column] ^ rows[2*64+column] ^ rows[3*64+column] ^
				rows[4*64+column] ^ rows[5*64+column] ^ rows[6*64+column] ^ rows[7*64+column]
		}
	}
	for index, word := range words {
		columns[index%64] ^= word
	}
	for index, word := range &columns {
		checksum ^= bits.RotateLeft64(word, index)
	}
	return checksum
}

// SetChecksums sets the checksum words so that the residue of v is zero.
func (v Vector) SetChecksums() {
	residue := v.ComputeResidue()
	v.words[v.counterCount] -= residue.Counters
	v.words[len(v.words)-1] ^= residue.Sketch
}
