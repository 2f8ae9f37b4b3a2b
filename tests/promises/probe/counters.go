package probe

import (
	"encoding/binary"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	wordSize = 8
	// maxNoise is about 20 sigma. A masked word is that close to a multiple of record.Unit with probability 2^-9.
	maxNoise = 1 << 10
	// minWordCount and minNonzeroCount reject padding, and accept one relay's counts among the other relays' empty bins.
	minWordCount, minNonzeroCount = 64, 8
)

// ContainsUnmaskedCounters reports whether content has, at any alignment, a run of little-endian words
// that are counts of the record's measurement, with or without noise.
func ContainsUnmaskedCounters(content []byte) bool {
	for alignment := range wordSize {
		wordCount, nonzeroCount := 0, 0
		for offset := alignment; offset+wordSize <= len(content); offset += wordSize {
			word := binary.LittleEndian.Uint64(content[offset:])
			if (word+maxNoise)%record.Unit > 2*maxNoise {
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
