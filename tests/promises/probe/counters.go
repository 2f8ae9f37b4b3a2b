package probe

import (
	"encoding/binary"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	wordSize, sectorSize = 8, 512
	// maxNoise is about 20 sigma. A masked word is that close to a multiple of record.Unit with probability 2^-9.
	maxNoise = 1 << 10
	// maxCount is 4,096 of the largest events, and a bin gets fewer than 100 in a round. It rejects big-endian integers.
	maxCount = 1 << 52
	// minWordCount and minNonzeroCount reject padding, and accept one relay's counts among the other relays' empty bins.
	minWordCount, minNonzeroCount = 64, 8
)

// decimalNumber matches numbers from record.Unit on.
var decimalNumber = regexp.MustCompile(`\b\d{7,19}\b`)

// ContainsUnmaskedCounters reports whether content has counts of the record's measurement, with or
// without noise, as a vector or as decimal numbers.
func ContainsUnmaskedCounters(content []byte) bool {
	content = removeSectorChecksums(content)
	return containsCounterWords(content) || containsDecimalCounters(content)
}

// removeSectorChecksums returns the data of a file of two slots, and any other file unchanged. Each sector of such a file begins with
// a CRC-32C of its rest, seeded with the slot's size. The checksums would split a vector, and can resemble counts among the padding.
func removeSectorChecksums(content []byte) (data []byte) {
	hasChecksums := false
	for sector := range slices.Chunk(content, sectorSize) {
		if len(sector) < sectorSize {
			return content
		}
		data = append(data, sector[crc32.Size:]...)
		// A fault may have corrupted some sectors.
		hasChecksums = hasChecksums || binary.LittleEndian.Uint32(sector) == computeSectorChecksum(sector, len(content)/2)
	}
	if !hasChecksums {
		return content
	}
	return data
}

func computeSectorChecksum(sector []byte, slotSize int) uint32 {
	return crc32.Update(uint32(slotSize), crc32.MakeTable(crc32.Castagnoli), sector[crc32.Size:])
}

func isNearUnitMultiple(value uint64) bool { return (value+maxNoise)%record.Unit <= 2*maxNoise }

// containsDecimalCounters counts distinct multiples of record.Unit, because successive timestamps can all be near one.
func containsDecimalCounters(content []byte) bool {
	multiples := map[uint64]bool{}
	for _, digits := range decimalNumber.FindAll(content, -1) {
		if value, err := strconv.ParseUint(string(digits), 10, 64); err == nil && isNearUnitMultiple(value) {
			multiples[(value+maxNoise)/record.Unit] = true
		}
	}
	return len(multiples) >= minNonzeroCount
}

// containsCounterWords searches for a run of little-endian words at any alignment.
func containsCounterWords(content []byte) bool {
	for alignment := range wordSize {
		wordCount, nonzeroCount := 0, 0
		for offset := alignment; offset+wordSize <= len(content); offset += wordSize {
			word := binary.LittleEndian.Uint64(content[offset:])
			if !isNearUnitMultiple(word) || word+maxNoise > maxCount {
				wordCount, nonzeroCount = 0, 0
				continue
			}
			wordCount++
			if word != 0 {
				nonzeroCount++
			}
			if wordCount >= minWordCount && nonzeroCount >= minNonzeroCount {
				return true
			}
		}
	}
	return false
}
