package event

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/kalvane/kalcount/internal/addresstable"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/measurement"
)

// noBin is the bin of an event that a statistic skips.
const noBin = -1

// matcher maps the value of a field to a bin, for a statistic's dimension, a filter or a distinct count. Its size follows the
// number of ranges, not of values.
type matcher struct {
	field int
	match measurement.Match
	// segments partition the integers, in ascending order. The first starts at math.MinInt64 / 2.
	segments []segment
	strings  stringTable
	// suffixBins maps each spelling of a listed suffix to its bin.
	suffixBins map[string]int
	addresses  *addresstable.Table
	otherBin   int
	// absentBin is the bin of an absent value: otherBin, or noBin for a histogram.
	absentBin int
}

// segment covers the integers from low up to the next segment. Integer low+i is in bin+i*stride.
type segment struct {
	low         int64
	bin, stride int32
}

func newMatcher(grouping *measurement.Grouping, field int) *matcher {
	otherBin := grouping.GetBinCount() - 1
	m := &matcher{field: field, match: grouping.Match, otherBin: otherBin, absentBin: otherBin}
	// Half of the int64 range, so that the difference in findInteger does not overflow.
	const lowest = math.MinInt64 / 2
	if len(grouping.Edges) > 0 {
		m.absentBin = noBin
		m.segments = []segment{{lowest, 0, 0}}
		for index, edge := range grouping.Edges {
			m.segments = append(m.segments, segment{edge, int32(index + 1), 0})
		}
		return m
	}
	for bin, text := range grouping.ListStrings {
		if m.match == measurement.MatchSuffix {
			m.addSuffix(text, bin)
		} else {
			m.strings.addString(text, bin)
		}
	}

	type span struct {
		segment
		high int64
	}
	spans := make([]span, 0, len(grouping.Values.Ranges))
	for bin, class := range grouping.Classes {
		for _, integers := range class.Members.Ranges {
			spans = append(spans, span{segment{integers.Low, int32(bin), 0}, integers.High})
		}
	}
	var bin int32
	for _, integers := range grouping.Values.Ranges {
		spans = append(spans, span{segment{integers.Low, bin, 1}, integers.High})
		bin += int32(integers.High-integers.Low) + 1
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.low, b.low) })

	// Where two spans adjoin, the segment between them is empty, and findInteger passes over it.
	m.segments = append(make([]segment, 0, 2*len(spans)+1), segment{lowest, int32(otherBin), 0})
	for _, span := range spans {
		m.segments = append(m.segments, span.segment, segment{span.high + 1, int32(otherBin), 0})
	}
	return m
}

// findBin returns the bin of an event whose fields have passed their checks, or noBin.
func (m *matcher) findBin(line []byte, values []fieldValue) int {
	value := &values[m.field]
	switch value.kind {
	case kindInteger, kindFraction:
		return m.findInteger(value.integer)
	case kindAbsent, kindNull:
		return m.absentBin
	}
	return m.findText(line[value.start:value.end], value.kind)
}

func (m *matcher) findInteger(integer int64) int {
	found := m.findSegment(integer)
	return int(found.bin) + int((integer-found.low)*int64(found.stride))
}

// findSegment is a binary search for the last segment that starts at or below integer.
func (m *matcher) findSegment(integer int64) *segment {
	segments := m.segments
	first := 0
	for end := len(segments); end-first > 1; {
		if middle := (first + end) >> 1; segments[middle].low <= integer {
			first = middle
		} else {
			end = middle
		}
	}
	return &segments[first]
}

// findText returns the bin of a boolean, or of a scanned string's contents that spell no integer.
func (m *matcher) findText(text []byte, kind valueKind) int {
	switch m.match {
	case measurement.MatchSuffix:
		return m.findSuffix(text, kind)
	case measurement.MatchCIDR:
		return m.findAddressText(text, kind)
	}
	if bin, isListed := m.strings.findBin(text, kind); isListed {
		return bin
	}
	return m.findRangeText(text, kind)
}

// findRangeText returns the bin of a string such as "18-24", if all of its integers have that bin. A class that lists this text
// holds it as a range.
func (m *matcher) findRangeText(text []byte, kind valueKind) int {
	if kind == kindEscapedString {
		var scratch nameScratch
		text = unescapeText(scratch[:], trimText(text, kind))
		defer confine.Erase(text)
	}
	integers, isRange := measurement.ParseRange(text)
	// unescapeText may have cut a longer text short.
	if !isRange || integers.Low > integers.High || len(text) > measurement.MaxNameBytes {
		return m.otherBin
	}
	if found := m.findSegment(integers.Low); found == m.findSegment(integers.High) && found.stride == 0 {
		return int(found.bin)
	}
	return m.otherBin
}

// findIdentifier returns the bin of unescaped text.
func (m *matcher) findIdentifier(text []byte) int {
	if integer, isInteger := measurement.ParseInteger(bytes.TrimSpace(text)); isInteger {
		return m.findInteger(integer)
	}
	return m.findText(text, kindString)
}

func (m *matcher) findAddressText(text []byte, kind valueKind) int {
	if kind == kindEscapedString {
		var scratch hostScratch
		text = unescapeText(scratch[:], text)
		defer confine.Erase(text)
	}
	var address [16]byte
	defer confine.Erase(address[:])
	if len(text) > maxHostBytes || !parseAddress(text, &address) {
		return m.otherBin
	}
	return m.findAddress(&address)
}

// findAddress returns the bin "other" unless the matcher has an address table.
func (m *matcher) findAddress(address *[16]byte) int {
	if m.match != measurement.MatchCIDR {
		return m.otherBin
	}
	return min(m.addresses.FindBin(address), m.otherBin)
}

// matchesFilters reports whether an event is in the one class of each filter.
func matchesFilters(filters []*matcher, line []byte, values []fieldValue) bool {
	for _, filter := range filters {
		if filter.findBin(line, values) != 0 {
			return false
		}
	}
	return true
}
