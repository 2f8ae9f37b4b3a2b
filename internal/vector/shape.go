package vector

import "slices"

const wordSize = 8

// Size gives the lengths of one segment.
type Size struct {
	CounterCount    int `cbor:"counter_count"`
	SketchWordCount int `cbor:"sketch_word_count"`
}

// Segment describes the words of one role.
type Segment struct {
	// Name is that of the role, and empty for the common segment.
	Name string `cbor:"name"`
	Size
	// OverflowRanges is empty in formats 1 and 2.
	OverflowRanges RangeList `cbor:"overflow_ranges"`
}

// Shape gives the lengths of a vector, without its checksum words.
type Shape struct {
	// CounterCount and SketchWordCount cover all segments.
	CounterCount    int `cbor:"counter_count"`
	SketchWordCount int `cbor:"sketch_word_count"`
	// Segments is immutable, and in the order of the words. If it is empty, all words are in the common segment.
	Segments []Segment `cbor:"segments"`
}

// NewShape returns the shape with the given segments, whose names differ.
func NewShape(segments ...Segment) Shape {
	shape := Shape{Segments: segments}
	for _, segment := range segments {
		shape.CounterCount += segment.CounterCount
		shape.SketchWordCount += segment.SketchWordCount
	}
	return shape
}

// Equal reports whether s and other have the same segments.
func (s Shape) Equal(other Shape) bool { return slices.Equal(s.listSegments(), other.listSegments()) }

// GetByteCount returns the length of the encoding of a vector of this shape.
func (s Shape) GetByteCount() int { return (s.getOverflowOffset() + s.getOverflowSize()) * wordSize }

// getOverflowOffset returns the index of the word after the checksum of the sketch.
func (s Shape) getOverflowOffset() int { return s.CounterCount + s.SketchWordCount + 2 }

// getOverflowSize returns the number of overflow words with their checksum, which is absent if they are.
func (s Shape) getOverflowSize() (wordCount int) {
	for index := range s.Segments {
		wordCount += s.Segments[index].OverflowRanges.CountRanges()
	}
	return wordCount + min(wordCount, 1)
}

// OmitOverflowWords returns the shape that format 2 has instead of s.
func (s Shape) OmitOverflowWords() Shape {
	s.Segments = slices.Clone(s.Segments)
	for index := range s.Segments {
		s.Segments[index].OverflowRanges = ""
	}
	return s
}

// Select returns the shape of a vector with the segments of s whose names are selected.
func (s Shape) Select(isSelected func(name string) bool) Shape {
	return NewShape(slices.DeleteFunc(slices.Clone(s.listSegments()), func(segment Segment) bool { return !isSelected(segment.Name) })...)
}

func (s Shape) listSegments() []Segment {
	if len(s.Segments) == 0 {
		return []Segment{{Size: Size{s.CounterCount, s.SketchWordCount}}}
	}
	return s.Segments
}
