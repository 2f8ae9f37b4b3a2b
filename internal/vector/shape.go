package vector

const (
	wordSize     = 8
	segmentCount = 3
)

// Size gives the lengths of one segment.
type Size struct {
	CounterCount    int `cbor:"counter_count"`
	SketchWordCount int `cbor:"sketch_word_count"`
}

// Shape gives the lengths of a vector, without its checksum words.
type Shape struct {
	// CounterCount and SketchWordCount cover all segments.
	CounterCount    int `cbor:"counter_count"`
	SketchWordCount int `cbor:"sketch_word_count"`
	// Exit and Guard are the first two segments. The remainder is the common segment.
	Exit  Size `cbor:"exit"`
	Guard Size `cbor:"guard"`
	// OverflowRanges holds the ranges of the exit, the guard and the common segment. Formats 1 and 2 have none.
	OverflowRanges [segmentCount]RangeList `cbor:"overflow_ranges"`
}

// NewShape returns the shape with the given segments.
func NewShape(exit, guard, common Size) Shape {
	return Shape{
		CounterCount:    exit.CounterCount + guard.CounterCount + common.CounterCount,
		SketchWordCount: exit.SketchWordCount + guard.SketchWordCount + common.SketchWordCount,
		Exit:            exit,
		Guard:           guard,
	}
}

// GetByteCount returns the length of the encoding of a vector of this shape.
func (s Shape) GetByteCount() int { return (s.getOverflowOffset() + s.getOverflowSize()) * wordSize }

// getOverflowOffset returns the index of the word after the checksum of the sketch.
func (s Shape) getOverflowOffset() int { return s.CounterCount + s.SketchWordCount + 2 }

// getOverflowSize returns the number of overflow words with their checksum, which is absent if they are.
func (s Shape) getOverflowSize() (wordCount int) {
	for _, ranges := range s.OverflowRanges {
		wordCount += ranges.countRanges()
	}
	return wordCount + min(wordCount, 1)
}

// OmitOverflowWords returns the shape that format 2 has instead of s.
func (s Shape) OmitOverflowWords() Shape {
	clear(s.OverflowRanges[:])
	return s
}

// Select returns the shape of a vector with the common segment of s and the chosen others.
func (s Shape) Select(hasExit, hasGuard bool) Shape {
	exit, guard, ranges := s.Exit, s.Guard, s.OverflowRanges
	if !hasExit {
		exit, ranges[0] = Size{}, ""
	}
	if !hasGuard {
		guard, ranges[1] = Size{}, ""
	}
	selected := NewShape(exit, guard, s.getCommonSegment())
	selected.OverflowRanges = ranges
	return selected
}

func (s Shape) getCommonSegment() Size {
	return Size{s.CounterCount - s.Exit.CounterCount - s.Guard.CounterCount, s.SketchWordCount - s.Exit.SketchWordCount - s.Guard.SketchWordCount}
}

func (s Shape) listSegments() [segmentCount]Size {
	return [...]Size{s.Exit, s.Guard, s.getCommonSegment()}
}
