//go:build !(mips || mips64 || ppc64 || s390x)

// Package vector defines the array that a relay counts into and that masks, reports and sums share.
//
// A vector is little-endian 64-bit words: the counters, their checksum, the sketch words, and their checksum. The first
// two add modulo 2^64 and the last two by XOR. The counters, and likewise the sketch words, are in three segments: that
// of the exits, that of the guards and the common one. A relay's vector omits the segments of the roles that it lacks.
package vector

import (
	"crypto/cipher"
	"crypto/subtle"
	"fmt"
	"math/bits"
	"unsafe"
)

// Vector refers to its words like a slice: copies of the value share them.
type Vector struct {
	words []uint64
	shape Shape
}

// New returns a vector of zeros.
func New(shape Shape) Vector { return Vector{make([]uint64, shape.GetByteCount()/wordSize), shape} }

// FromBytes returns a vector that shares its memory with data.
func FromBytes(shape Shape, data []byte) (Vector, error) {
	if len(data) != shape.GetByteCount() {
		return Vector{}, fmt.Errorf("vector has %d bytes, expected %d", len(data), shape.GetByteCount())
	}
	return Vector{unsafe.Slice((*uint64)(unsafe.Pointer(&data[0])), len(data)/wordSize), shape}, nil
}

// Bytes returns the encoding of v, which shares its memory. No copy is made, so that none has to be erased.
func (v Vector) Bytes() []byte { return viewBytes(v.words) }

func viewBytes(words []uint64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), len(words)*wordSize)
}

// IsAllocated reports whether v differs from the zero value of Vector.
func (v Vector) IsAllocated() bool { return v.words != nil }

// GetShape returns the shape of v.
func (v Vector) GetShape() Shape { return v.shape }

// Counters returns the counters of all segments.
func (v Vector) Counters() []uint64 { return v.words[:v.shape.CounterCount:v.shape.CounterCount] }

// Sketch returns the sketch words of all segments.
func (v Vector) Sketch() []uint64 { return v.words[v.shape.CounterCount+1 : len(v.words)-1] }

type segment struct{ counters, sketch []uint64 }

func (v Vector) splitSegments() (segments [segmentCount]segment) {
	counters, sketch := v.Counters(), v.Sketch()
	for index, size := range v.shape.listSegments() {
		segments[index] = segment{counters[:size.CounterCount], sketch[:size.SketchWordCount]}
		counters, sketch = counters[size.CounterCount:], sketch[size.SketchWordCount:]
	}
	return segments
}

// Clear sets every word to zero.
func (v Vector) Clear() { clear(v.words) }

// Add adds other to v. other has the shape of v, or one that Shape.Select derives from it.
func (v Vector) Add(other Vector) { v.combine(other, addWords) }

// Subtract is the inverse of Add.
func (v Vector) Subtract(other Vector) { v.combine(other, subtractWords) }

func (v Vector) combine(other Vector, combineCounters func(target, source []uint64)) {
	if v.shape.Select(other.shape.Exit != Size{}, other.shape.Guard != Size{}) != other.shape {
		panic(fmt.Sprintf("vector of shape %+v is no part of the shape %+v", other.shape, v.shape))
	}
	targets := v.splitSegments()
	for index, source := range other.splitSegments() {
		combineCounters(targets[index].counters, source.counters)
		sketch := viewBytes(targets[index].sketch)
		subtle.XORBytes(sketch, sketch, viewBytes(source.sketch))
	}
	combineCounters(v.words[v.shape.CounterCount:], other.words[other.shape.CounterCount:][:1])
	v.words[len(v.words)-1] ^= other.words[len(other.words)-1]
}

func addWords(target, source []uint64) {
	target = target[:len(source)]
	for index, word := range source {
		target[index] += word
	}
}

func subtractWords(target, source []uint64) {
	target = target[:len(source)]
	for index, word := range source {
		target[index] -= word
	}
}

// AddKeyStream adds the next bytes of stream, read as a vector of the same shape, to v. The cipher combines the sketch
// words in place. scratch, a vector with at least as many counters, is left with the counters of the stream.
func (v Vector) AddKeyStream(stream cipher.Stream, scratch Vector) {
	counters := scratch.words[:v.shape.CounterCount+1]
	counterBytes, sketchBytes := viewBytes(counters), viewBytes(v.words[len(counters):])
	clear(counterBytes)
	stream.XORKeyStream(counterBytes, counterBytes)
	stream.XORKeyStream(sketchBytes, sketchBytes)
	addWords(v.words, counters)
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

// ComputeResidue returns the residue of v. The coefficients start anew in each segment, so that a relay's vector has
// the same residue by itself and within a sum.
//
// The coefficients must never change: a keeper discloses the residue of a mask, and a second linear function
// of the same mask would no longer be hidden by the mask's checksum word.
func (v Vector) ComputeResidue() Residue {
	residue := Residue{Counters: v.words[v.shape.CounterCount], Sketch: v.words[len(v.words)-1]}
	for _, segment := range v.splitSegments() {
		residue.Counters -= computeCounterChecksum(segment.counters)
		if len(segment.sketch) > 0 {
			residue.Sketch ^= computeSketchChecksum(segment.sketch)
		}
	}
	return residue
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
	v.words[v.shape.CounterCount] -= residue.Counters
	v.words[len(v.words)-1] ^= residue.Sketch
}
