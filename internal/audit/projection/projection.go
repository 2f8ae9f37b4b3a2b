package projection

import (
	"crypto/sha256"
	"math/rand/v2"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	subsetRowCount  = RowCount - TotalRowCount
	subsetPatterns  = 1 << subsetRowCount
	parityWordCount = ParityCount / 64
)

// Specification determines a Projection. No relay may learn Key before it reports.
type Specification struct {
	Key     codec.Digest
	Targets []Target
	// Layouts holds that of each sketch, by name.
	Layouts map[string]ParityLayout
}

// Projection maps a vector to its share: the words of each target that the vector has, in the order of the targets. All
// relays have the same projection, because rows that differ by relay could be solved for each relay's count.
type Projection struct {
	Specification
	coefficients []coefficients
}

type coefficients struct {
	// Bit i of signs negates row i. Bit i of memberships[j] puts bin j in the i-th row after the total rows.
	signs       uint64
	memberships []uint8
	// parityTerms holds the terms of the 64 parities of each word, without the branches that their widths would cost.
	parityTerms [parityWordCount][]parityTerm
}

// parityTerm is one bit of the sketch, and the position of its parity in a word.
type parityTerm struct{ bit, position uint32 }

// targetWords shares the memory of a vector.
type targetWords struct {
	values, noise, overflowNoise []uint64
	overflow                     uint64
}

func (t *Target) locateWords(v vector.Vector) (words targetWords, isPresent bool) {
	counters, sketch, overflowWords, isPresent := v.GetSegment(string(t.Role))
	if !isPresent {
		return targetWords{}, false
	}
	counterNoise, sketchNoise, overflowNoise, _ := v.GetSegment(t.NoiseSegment)
	if t.IsSketch {
		return targetWords{values: sketch[t.Offset:][:t.Length], noise: sketchNoise[t.NoiseOffset:][:parityWordCount]}, true
	}
	words = targetWords{values: counters[t.Offset:][:t.Length], noise: counterNoise[t.NoiseOffset:][:RowCount]}
	if t.OverflowOffset != measurement.Absent {
		words.overflow = overflowWords[t.OverflowOffset]
		words.overflowNoise = overflowNoise[t.NoiseOverflowOffset:][:TotalRowCount]
	}
	return words, true
}

// CountWords returns the length of t in a share. A statistic with an overflow word repeats its total rows modulo 2^64 - 1.
func (t *Target) CountWords() int {
	switch {
	case t.IsSketch:
		return parityWordCount
	case t.OverflowOffset == measurement.Absent:
		return RowCount
	}
	return RowCount + TotalRowCount
}

// AddWords adds the words of t in a share to sum, each in its own arithmetic, or subtracts them if isNegated is set.
func (t *Target) AddWords(sum, words []uint64, isNegated bool) {
	for index, word := range words {
		switch {
		case t.IsSketch:
			sum[index] ^= word
		case index < RowCount:
			sum[index] = addCounter(sum[index], word, isNegated)
		default:
			sum[index] = addOverflowWord(sum[index], word, isNegated)
		}
	}
}

func addCounter(sum, word uint64, isNegated bool) uint64 {
	if isNegated {
		return sum - word
	}
	return sum + word
}

func addOverflowWord(sum, word uint64, isNegated bool) uint64 {
	if isNegated {
		word = ^word
	}
	return vector.AddOnesComplement(sum, word)
}

// NewRandom returns the generator that key gives for one purpose and name.
func NewRandom(key codec.Digest, purpose, name string) *rand.Rand {
	return rand.New(rand.NewChaCha8(codec.HashValue([]any{"kalcount/v4/audit " + purpose, key, name})))
}

// New expands a specification.
func New(specification Specification) *Projection {
	p := &Projection{Specification: specification}
	for _, target := range specification.Targets {
		random := NewRandom(specification.Key, "projection", target.Name)
		drawn := coefficients{signs: random.Uint64()}
		if target.IsSketch {
			for index, bits := range specification.Layouts[target.Name].DrawParities(random, uint32(64*target.Length)) {
				for _, bit := range bits {
					drawn.parityTerms[index/64] = append(drawn.parityTerms[index/64], parityTerm{bit, uint32(index % 64)})
				}
			}
		} else {
			for range target.Length {
				drawn.memberships = append(drawn.memberships, uint8(random.UintN(subsetPatterns)))
			}
		}
		p.coefficients = append(p.coefficients, drawn)
	}
	return p
}

// ComputeShare returns the share of a report, or of a sum of masks.
func (p *Projection) ComputeShare(v vector.Vector) []uint64 {
	located := make([]targetWords, len(p.Targets))
	wordCount := 0
	for index := range p.Targets {
		located[index], _ = p.Targets[index].locateWords(v)
		wordCount += len(located[index].noise) + len(located[index].overflowNoise)
	}
	share := make([]uint64, 0, wordCount)
	for index, words := range located {
		start := len(share)
		share = append(append(share, words.noise...), words.overflowNoise...)
		switch {
		case words.noise == nil:
		case p.Targets[index].IsSketch:
			p.coefficients[index].addParities(share[start:], words.values)
		default:
			p.coefficients[index].addRows(share[start:], words)
		}
	}
	return share
}

func (c *coefficients) addParities(output, sketch []uint64) {
	for index := range output {
		var word uint64
		for _, term := range c.parityTerms[index] {
			word ^= sketch[term.bit/64] >> (term.bit % 64) & 1 << (term.position % 64)
		}
		output[index] ^= word
	}
}

// addRows first sums the bins that are in the same rows, so that each bin costs one addition.
func (c *coefficients) addRows(output []uint64, words targetWords) {
	var sums [subsetPatterns]uint64
	for index, membership := range c.memberships[:len(words.values)] {
		sums[membership%subsetPatterns] += words.values[index]
	}
	isNegated := func(row int) bool { return c.signs>>row&1 == 1 }
	// The upper half of sums has the last remaining row. Folding it into the lower half removes that row from the patterns.
	for row, half := RowCount-1, subsetPatterns/2; half > 0; row, half = row-1, half/2 {
		var rowSum uint64
		for pattern, sum := range sums[half : 2*half] {
			rowSum += sum
			sums[pattern] += sum
		}
		output[row] = addCounter(output[row], rowSum, isNegated(row))
	}
	for row := range TotalRowCount {
		output[row] = addCounter(output[row], sums[0], isNegated(row))
	}
	overflowRows := output[RowCount:]
	for row := range overflowRows {
		overflowRows[row] = addOverflowWord(overflowRows[row], words.overflow, isNegated(row))
	}
}

// SubtractShare subtracts other from share. Both belong to vectors with the given roles, and other may be empty.
func (p *Projection) SubtractShare(roles roster.RoleSet, share, other []uint64) {
	for index := range p.Targets {
		if target := &p.Targets[index]; len(other) > 0 && roles.Has(target.Role) {
			target.AddWords(share, other[:target.CountWords()], true)
			share = share[target.CountWords():]
			other = other[target.CountWords():]
		}
	}
}

// ApplyPad encrypts a keeper's share of an enrollment with padKey, or decrypts it. It leaves copies of the key only
// on the stack, which confine.Run erases.
func ApplyPad(padKey []byte, enrollment codec.Digest, share []uint64) {
	var input [2 * sha256.Size]byte
	copy(input[copy(input[:], enrollment[:]):], padKey)
	var stream rand.ChaCha8
	defer stream.Seed([32]byte{}) // The stream is on the heap.
	stream.Seed(sha256.Sum256(input[:]))
	for index := range share {
		share[index] ^= stream.Uint64()
	}
}
