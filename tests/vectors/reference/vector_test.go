package reference

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"
	"slices"
)

// countBins takes a statistic, or one of its subgroupings.
func countBins(statistic any) int {
	count := 1 + len(getField[[]any](statistic, "classes")) + len(getField[[]any](statistic, "edges")) + len(getField[[]any](statistic, "values", "strings"))
	for _, bounds := range getField[[]any](statistic, "values", "ranges") {
		count += int(getField[int64](bounds, 1)-getField[int64](bounds, 0)) + 1
	}
	for _, grouping := range getField[[]any](statistic, "subgroupings") {
		count *= countBins(grouping)
	}
	return count * int(max(getField[int64](statistic, "interval_count"), 1))
}

func readWords(data []byte) (words []uint64) {
	for word := range slices.Chunk(data, 8) {
		words = append(words, binary.LittleEndian.Uint64(word))
	}
	return words
}

// vector holds the words of a vector, and views of them.
type vector struct {
	words []uint64
	// counterCount words precede the counters' checksum, and overflowOffset words the overflow words.
	counterCount, overflowOffset int
	// byName holds the words of each statistic and distinct count. The lists hold those of each segment.
	byName                          map[string][]uint64
	counterSegments, sketchSegments [][]uint64
	// overflowsByName holds the one overflow word of each statistic that has one.
	overflowsByName  map[string][]uint64
	overflowSegments [][]uint64
}

// getSegmentRole returns the role of the segment of a statistic or distinct count.
func (r *round) getSegmentRole(entry any) string {
	if r.version == 1 {
		return ""
	}
	return decodeRoles(entry.(object)["role"])[0]
}

// parseVector reads the vector of a relay with the given roles.
func (r *round) parseVector(data []byte, roles []string) *vector {
	v := &vector{words: readWords(data), byName: map[string][]uint64{}, overflowsByName: map[string][]uint64{}}
	offset := 0
	readSegments := func(key string, byName map[string][]uint64, countWords func(entry any) int) (segments [][]uint64) {
		for _, role := range r.listSegmentRoles() {
			start := offset
			for _, entry := range getField[[]any](r.descriptor, "measurement", key) {
				if r.getSegmentRole(entry) == role && slices.Contains(roles, role) {
					byName[getField[string](entry, "name")] = v.words[offset : offset+countWords(entry)]
					offset += countWords(entry)
				}
			}
			segments = append(segments, v.words[start:offset])
		}
		return segments
	}
	readAuditSegments := func(key, selectionKey string, countWords func(entry any) int) (segments [][]uint64) {
		for _, role := range r.listSegmentRoles() {
			start := offset
			for index, selected := range getField[[]any](r.descriptor, "audit", selectionKey) {
				entry := getField[any](r.descriptor, "measurement", key, index)
				if isAudited := !slices.Contains([]any{int64(0), false}, selected); isAudited && r.getSegmentRole(entry) == role && slices.Contains(roles, role) {
					offset += countWords(entry)
				}
			}
			segments = append(segments, v.words[start:offset])
		}
		return segments
	}
	v.counterSegments = readSegments("statistics", v.byName, countBins)
	v.counterSegments = append(v.counterSegments, readAuditSegments("statistics", "sigmas", func(any) int { return 12 })...)
	v.counterCount, offset = offset, offset+1
	v.sketchSegments = readSegments("distincts", v.byName, func(distinct any) int { return int(getField[int64](distinct, "bits") / 64) })
	v.sketchSegments = append(v.sketchSegments, readAuditSegments("distincts", "distincts", func(any) int { return 32 })...)
	offset++
	v.overflowOffset = offset
	v.overflowSegments = readSegments("statistics", v.overflowsByName, func(statistic any) int {
		if r.version < 3 {
			return 0
		}
		return min(len(getField[[]any](statistic, "sum")), 1)
	})
	v.overflowSegments = append(v.overflowSegments, readAuditSegments("statistics", "sigmas", func(statistic any) int {
		return 6 * min(len(getField[[]any](statistic, "sum")), 1)
	})...)
	if offset > v.overflowOffset {
		offset++
	}
	if offset != len(v.words) {
		panic("the vector's length does not follow from the measurement")
	}
	return v
}

// subtractVector takes the encoding of a vector with the same segments.
func (v *vector) subtractVector(data []byte) {
	for index, word := range readWords(data) {
		switch {
		case index <= v.counterCount:
			v.words[index] -= word
		case index < v.overflowOffset:
			v.words[index] ^= word
		default:
			v.words[index] = reduceInteger(new(big.Int).Sub(newInteger(v.words[index]), newInteger(word)))
		}
	}
}

func newInteger(word uint64) *big.Int { return new(big.Int).SetUint64(word) }

// reduceInteger returns value modulo 2^64 - 1.
func reduceInteger(value *big.Int) uint64 {
	return new(big.Int).Mod(value, newInteger(math.MaxUint64)).Uint64()
}

// hasOverflow takes the name of a statistic of an unmasked sum.
func (v *vector) hasOverflow(name string) bool {
	if len(v.overflowsByName[name]) == 0 {
		return false
	}
	difference := newInteger(v.overflowsByName[name][0])
	for _, counter := range v.byName[name] {
		difference.Sub(difference, big.NewInt(int64(counter)))
	}
	return reduceInteger(difference) != 0
}

func (v *vector) computeResidue() [3]uint64 {
	residue := [3]uint64{v.words[v.counterCount], v.words[v.overflowOffset-1]}
	if v.overflowOffset < len(v.words) {
		difference := newInteger(v.words[len(v.words)-1])
		for _, segment := range v.overflowSegments {
			for j, word := range segment {
				difference.Sub(difference, new(big.Int).Lsh(newInteger(word), uint(j)))
			}
		}
		residue[2] = reduceInteger(difference)
	}
	for _, segment := range v.counterSegments {
		for j, counter := range segment {
			p := uint64(j+1) * 0x9e3779b97f4a7c15
			residue[0] -= ((p ^ (p >> 32)) | 1) * counter
		}
	}
	for _, segment := range v.sketchSegments {
		for j, word := range segment {
			residue[1] ^= bits.RotateLeft64(word, j%64)
		}
	}
	return residue
}
