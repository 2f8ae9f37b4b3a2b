package roster

import (
	"hash/maphash"
	"math/bits"
	"slices"
)

// indexEqualKeys returns, for each index below count, the least index that has an equal key. It sorts the keys' hashes, which
// takes a fraction of a map's cache misses. See journal/roster-speed.md.
func indexEqualKeys[Key comparable](count int, getKey func(index int) Key) (firstIndexes []int) {
	indexMask := uint64(1)<<bits.Len(uint(count)) - 1
	seed := maphash.MakeSeed()
	// Each entry has an index in its lower bits, and a hash in the others.
	entries := make([]uint64, count)
	for index := range entries {
		entries[index] = maphash.Comparable(seed, getKey(index))&^indexMask | uint64(index)
	}
	slices.Sort(entries)
	firstIndexes = make([]int, count)
	runStart := 0
	for position, entry := range entries {
		if entry^entries[runStart] > indexMask {
			runStart = position
		}
		index := int(entry & indexMask)
		firstIndexes[index] = index
		for _, earlier := range entries[runStart:position] {
			if earlierIndex := int(earlier & indexMask); firstIndexes[earlierIndex] == earlierIndex && getKey(earlierIndex) == getKey(index) {
				firstIndexes[index] = earlierIndex
				break
			}
		}
	}
	return firstIndexes
}

// IndexOperators returns, for each relay, the index of the first relay with the same operator.
func (r *Roster) IndexOperators() []int {
	return indexEqualKeys(len(r.Relays), func(index int) string { return r.Relays[index].Operator })
}

// indexSpellings returns, for each of count operators, the index of the first that differs at most by letter case or spaces.
func indexSpellings(count int, getOperator func(index int) string) []int {
	firstIndexes := indexEqualKeys(count, getOperator)
	var indexes []int
	var folded []string
	for index, firstIndex := range firstIndexes {
		if index == firstIndex {
			indexes = append(indexes, index)
			folded = append(folded, foldOperator(getOperator(index)))
		}
	}
	for position, firstPosition := range indexEqualKeys(len(folded), func(position int) string { return folded[position] }) {
		firstIndexes[indexes[position]] = indexes[firstPosition]
	}
	for index, firstIndex := range firstIndexes {
		firstIndexes[index] = firstIndexes[firstIndex]
	}
	return firstIndexes
}
