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
func (s Shape) GetByteCount() int { return (s.CounterCount + s.SketchWordCount + 2) * wordSize }

// Select returns the shape of a vector with the common segment of s and the chosen others.
func (s Shape) Select(hasExit, hasGuard bool) Shape {
	exit, guard := s.Exit, s.Guard
	if !hasExit {
		exit = Size{}
	}
	if !hasGuard {
		guard = Size{}
	}
	return NewShape(exit, guard, s.getCommonSegment())
}

func (s Shape) getCommonSegment() Size {
	return Size{s.CounterCount - s.Exit.CounterCount - s.Guard.CounterCount, s.SketchWordCount - s.Exit.SketchWordCount - s.Guard.SketchWordCount}
}

func (s Shape) listSegments() [segmentCount]Size {
	return [...]Size{s.Exit, s.Guard, s.getCommonSegment()}
}
