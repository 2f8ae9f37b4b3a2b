package protocol

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// Range is the Unix seconds from Start up to, but without, End.
type Range struct {
	_          struct{} `cbor:",toarray"`
	Start, End int64
}

// Ranges is an immutable set of seconds. Its elements ascend, are not empty, and do not touch.
type Ranges []Range

// EndOfTime is the End of a range without an upper bound.
const EndOfTime = math.MaxInt64

// NewRange returns the set of the seconds from start up to end.
func NewRange(start, end int64) Ranges {
	if start >= end {
		return nil
	}
	return Ranges{{Start: start, End: end}}
}

// Union returns the seconds that are in s or in others, which may have any order, overlap, or be empty.
func (s Ranges) Union(others []Range) Ranges {
	all := slices.Concat(s, others)
	slices.SortFunc(all, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	union := all[:0]
	for _, next := range all {
		if last := len(union) - 1; last >= 0 && next.Start <= union[last].End {
			union[last].End = max(union[last].End, next.End)
		} else if next.Start < next.End {
			union = append(union, next)
		}
	}
	return union
}

// Subtract returns the seconds of s that other lacks.
func (s Ranges) Subtract(other Ranges) (rest Ranges) {
	for _, kept := range s {
		for _, removed := range other[other.findFirstAfter(kept.Start):] {
			if removed.Start >= kept.End {
				break
			}
			rest = append(rest, NewRange(kept.Start, removed.Start)...)
			kept.Start = removed.End
		}
		rest = append(rest, NewRange(kept.Start, kept.End)...)
	}
	return rest
}

// Intersect returns the seconds that are in both sets.
func (s Ranges) Intersect(other Ranges) Ranges { return s.Subtract(s.Subtract(other)) }

// Overlaps reports whether s has a second from start up to end.
func (s Ranges) Overlaps(start, end int64) bool {
	index := s.findFirstAfter(start)
	return start < end && index < len(s) && s[index].Start < end
}

// Contains reports whether s has the given second.
func (s Ranges) Contains(second int64) bool { return s.Overlaps(second, second+1) }

// findFirstAfter returns the index of the first element that ends after second.
func (s Ranges) findFirstAfter(second int64) int {
	return sort.Search(len(s), func(index int) bool { return s[index].End > second })
}

// FindCommonRanges returns the seconds that at least minCount of sets have. minCount is positive.
func FindCommonRanges(sets []Ranges, minCount int) Ranges {
	// common[index] has the seconds that are in more than index of the sets so far.
	common := make([]Ranges, minCount)
	for _, set := range sets {
		for index := minCount - 1; index > 0; index-- {
			common[index] = common[index].Union(common[index-1].Intersect(set))
		}
		common[0] = common[0].Union(set)
	}
	return common[minCount-1]
}

// History says for which periods a node of a collector has fetched the rounds.
type History struct {
	// Complete has the periods of which the node has every round.
	Complete Ranges `cbor:"complete,omitempty"`
	// Searched has the periods of which the node has every round that any collector still had. It includes Complete.
	Searched Ranges `cbor:"searched,omitempty"`
	// CreatedAt is the Unix time since which the state directory has been in use, or 0 until a time is confirmed.
	CreatedAt int64 `cbor:"created_at,omitempty"`
	// StartedAt is the Unix time since which the node has been running, or 0 until a time is confirmed.
	StartedAt int64 `cbor:"started_at,omitempty"`
}
