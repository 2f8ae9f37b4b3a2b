package roster

import (
	"hash/maphash"
	"math/bits"
)

// indexEqualKeys returns, for each index below count, the least index that has an equal key. Its table has 8 bytes per slot, and
// so takes a fraction of a map's cache misses. See journal/roster-speed.md.
func indexEqualKeys[Key comparable](count int, getKey func(index int) Key) (firstIndexes []int) {
	seed := maphash.MakeSeed()
	hashes := make([]uint64, count)
	for index := range hashes {
		hashes[index] = maphash.Comparable(seed, getKey(index))
	}
	// A slot is zero, or has an index plus one in the bits of mask, and a hash in the others. Over half of them stay empty.
	slots := make([]uint64, 2<<bits.Len(uint(count)))
	mask := uint64(len(slots) - 1)
	getIndex := func(position uint64) int { return int(slots[position]&mask) - 1 }
	firstIndexes = make([]int, count)
	for index, hash := range hashes {
		position := hash & mask
		for slots[position] != 0 && (slots[position]^hash > mask || getKey(getIndex(position)) != getKey(index)) {
			position = (position + 1) & mask
		}
		if slots[position] == 0 {
			slots[position] = hash&^mask | uint64(index+1)
		}
		firstIndexes[index] = getIndex(position)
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
