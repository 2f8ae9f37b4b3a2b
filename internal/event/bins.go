package event

import (
	"cmp"
	"math"
	"slices"

	"github.com/kalvane/kalcount/internal/measurement"
)

// noCounter is the counter index of an event that a statistic skips.
const noCounter = -1

// binTable maps the value of a group_by field to a counter. Its size follows the number of ranges, not of values.
type binTable struct {
	// segments partition the integers, in ascending order. The first starts at math.MinInt64 / 2.
	segments     []segment
	strings      stringTable
	otherCounter int
	// absentCounter is the counter of an absent value: otherCounter, or noCounter for a histogram.
	absentCounter int
}

// segment covers the integers from low up to the next segment. Integer low+i counts in counter+i*stride.
type segment struct {
	low             int64
	counter, stride int32
}

func newBinTable(statistic *measurement.Statistic, firstCounter int) *binTable {
	table := &binTable{otherCounter: firstCounter + statistic.GetBinCount() - 1}
	// Half of the int64 range, so that the difference in findInteger does not overflow.
	const lowest = math.MinInt64 / 2
	if len(statistic.Edges) > 0 {
		table.absentCounter = noCounter
		table.segments = []segment{{lowest, int32(firstCounter), 0}}
		for index, edge := range statistic.Edges {
			table.segments = append(table.segments, segment{edge, int32(firstCounter + index + 1), 0})
		}
		return table
	}
	table.absentCounter = table.otherCounter

	type span struct {
		segment
		high int64
	}
	spans := make([]span, 0, len(statistic.Values.Ranges))
	counter := firstCounter
	for _, class := range statistic.Classes {
		for _, integers := range class.Members.Ranges {
			spans = append(spans, span{segment{integers.Low, int32(counter), 0}, integers.High})
		}
		for _, text := range class.Members.Strings {
			table.strings.addString(text, counter)
		}
		counter++
	}
	for _, integers := range statistic.Values.Ranges {
		spans = append(spans, span{segment{integers.Low, int32(counter), 1}, integers.High})
		counter += int(integers.High-integers.Low) + 1
	}
	for index, text := range statistic.Values.Strings {
		table.strings.addString(text, counter+index)
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.low, b.low) })

	// Where two spans adjoin, the segment between them is empty, and findInteger passes over it.
	table.segments = append(make([]segment, 0, 2*len(spans)+1), segment{lowest, int32(table.otherCounter), 0})
	for _, span := range spans {
		table.segments = append(table.segments, span.segment, segment{span.high + 1, int32(table.otherCounter), 0})
	}
	return table
}

// findCounter returns the counter for a value that has passed the checks of its field, or noCounter.
func (t *binTable) findCounter(line []byte, value *fieldValue) int {
	switch value.kind {
	case kindInteger, kindFraction:
		return t.findInteger(value.integer)
	case kindAbsent, kindNull:
		return t.absentCounter
	}
	if counter, isListed := t.strings.findCounter(line[value.start:value.end], value.kind); isListed {
		return counter
	}
	return t.otherCounter
}

// findInteger is a binary search for the last segment that starts at or below integer.
func (t *binTable) findInteger(integer int64) int {
	segments, first := t.segments, 0
	for end := len(segments); end-first > 1; {
		if middle := (first + end) >> 1; segments[middle].low <= integer {
			first = middle
		} else {
			end = middle
		}
	}
	found := &segments[first]
	return int(found.counter) + int((integer-found.low)*int64(found.stride))
}
