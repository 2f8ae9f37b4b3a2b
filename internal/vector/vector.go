//go:build !(mips || mips64 || ppc64 || s390x)

// Package vector defines the array that a relay counts into and that masks, reports and sums share.
//
// A vector is little-endian 64-bit words: the counters, their checksum, the sketch words, and their checksum. The first
// two add modulo 2^64 and the last two by XOR. The overflow words and their checksum follow if there are any, and add
// modulo 2^64 - 1. Each kind of word is in segments: one per measured role, and then the common one.
// A relay's vector omits the segments of the roles that it lacks.
package vector

import (
	"crypto/cipher"
	"crypto/subtle"
	"fmt"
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
func (v Vector) Bytes() []byte { return EncodeWords(v.words) }

// EncodeWords returns the bytes of words, which share their memory.
func EncodeWords(words []uint64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), len(words)*wordSize)
}

// DecodeWords returns a copy of the words that data encodes.
func DecodeWords(data []byte) []uint64 {
	words := make([]uint64, len(data)/wordSize)
	copy(EncodeWords(words), data)
	return words
}

// IsAllocated reports whether v differs from the zero value of Vector.
func (v Vector) IsAllocated() bool { return v.words != nil }

// GetShape returns the shape of v.
func (v Vector) GetShape() Shape { return v.shape }

// GetCounters returns the counters of all segments.
func (v Vector) GetCounters() []uint64 { return v.words[:v.shape.CounterCount:v.shape.CounterCount] }

// GetSketch returns the sketch words of all segments.
func (v Vector) GetSketch() []uint64 {
	return v.words[v.shape.CounterCount+1 : v.shape.getOverflowOffset()-1]
}

func (v Vector) getSketchChecksum() *uint64 { return &v.words[v.shape.getOverflowOffset()-1] }

// getOverflowSection returns the overflow words and their checksum, or no words.
func (v Vector) getOverflowSection() []uint64 { return v.words[v.shape.getOverflowOffset():] }

// getOverflowChecksum returns one word, or none if v has no overflow words.
func (v Vector) getOverflowChecksum() []uint64 {
	section := v.getOverflowSection()
	return section[max(len(section)-1, 0):]
}

// segmentWords holds the words of one segment of a vector.
type segmentWords struct {
	Segment
	counters, sketch, overflowWords []uint64
}

func (v Vector) iterateSegments(yield func(segmentWords) bool) {
	remaining := v.viewAllSegments()
	for _, segment := range v.shape.listSegments() {
		if !yield(remaining.cutSegment(segment)) {
			return
		}
	}
}

func (v Vector) viewAllSegments() segmentWords {
	return segmentWords{counters: v.GetCounters(), sketch: v.GetSketch(), overflowWords: v.getOverflowSection()}
}

// cutSegment removes segment from the start of w, and returns its words.
func (w *segmentWords) cutSegment(segment Segment) segmentWords {
	cutWords := func(words *[]uint64, count int) []uint64 {
		first := (*words)[:count]
		*words = (*words)[count:]
		return first
	}
	return segmentWords{
		Segment:       segment,
		counters:      cutWords(&w.counters, segment.CounterCount),
		sketch:        cutWords(&w.sketch, segment.SketchWordCount),
		overflowWords: cutWords(&w.overflowWords, segment.OverflowRanges.CountRanges()),
	}
}

// GetSegment returns the words of the segment with the given name, which share the memory of v.
func (v Vector) GetSegment(name string) (counters, sketch, overflowWords []uint64, isPresent bool) {
	for segment := range v.iterateSegments {
		if segment.Name == name {
			return segment.counters, segment.sketch, segment.overflowWords, true
		}
	}
	return nil, nil, nil, false
}

// Clear sets every word to zero.
func (v Vector) Clear() { clear(v.words) }

// Add adds other to v. other has the shape of v, or one that Shape.Select derives from it.
func (v Vector) Add(other Vector) { v.combine(other, addWords, addOverflowWords) }

// Subtract is the inverse of Add.
func (v Vector) Subtract(other Vector) { v.combine(other, subtractWords, subtractOverflowWords) }

func (v Vector) combine(other Vector, combineCounters, combineOverflowWords func(target, source []uint64)) {
	segments := other.shape.listSegments()
	remaining := other.viewAllSegments()
	for target := range v.iterateSegments {
		if len(segments) == 0 || segments[0] != target.Segment {
			continue
		}
		source := remaining.cutSegment(segments[0])
		segments = segments[1:]
		combineCounters(target.counters, source.counters)
		combineOverflowWords(target.overflowWords, source.overflowWords)
		sketch := EncodeWords(target.sketch)
		subtle.XORBytes(sketch, sketch, EncodeWords(source.sketch))
	}
	if len(segments) > 0 {
		panic(fmt.Sprintf("vector of shape %+v is no part of the shape %+v", other.shape, v.shape))
	}
	combineCounters(v.words[v.shape.CounterCount:], other.words[other.shape.CounterCount:][:1])
	*v.getSketchChecksum() ^= *other.getSketchChecksum()
	combineOverflowWords(v.getOverflowChecksum(), other.getOverflowChecksum())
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
// words in place. scratch, a vector with at least as many counters, is left with words of the stream.
func (v Vector) AddKeyStream(stream cipher.Stream, scratch Vector) {
	counters := scratch.words[:v.shape.CounterCount+1]
	counterBytes := EncodeWords(counters)
	sketchBytes := EncodeWords(v.words[len(counters):v.shape.getOverflowOffset()])
	clear(counterBytes)
	stream.XORKeyStream(counterBytes, counterBytes)
	stream.XORKeyStream(sketchBytes, sketchBytes)
	addWords(v.words, counters)
	overflowWords := scratch.words[:v.shape.getOverflowSize()]
	clear(overflowWords)
	stream.XORKeyStream(EncodeWords(overflowWords), EncodeWords(overflowWords))
	addOverflowWords(v.getOverflowSection(), overflowWords)
}
