// Package sketch is a parity sketch that counts distinct identifiers across relays.
//
// A public salt maps an identifier to one bit or to "not sampled". Each observation XORs a fresh
// random bit into that bit. In the XOR of all relays' sketches a bit is therefore uniform if any
// relay observed one of its identifiers, however often, and 0 otherwise.
//
// Each group of identifiers has its own ranges of the bits, its levels. An ungrouped count has one group with one level.
// docs/privacy.md has the formulas and the proof of privacy.
package sketch

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"

	"github.com/dchest/siphash"
)

// Hasher maps identifiers to bits with SipHash-2-4. It is immutable and safe for concurrent use.
type Hasher struct {
	key0, key1 uint64
	groups     [][]hashInterval
}

// hashInterval is a level with its position. It takes the identifiers whose hash has an upper half in [start, start+length).
type hashInterval struct {
	start, length, firstBit, bitCount uint64
}

// NewHasher returns the hasher for p, which has passed Validate with shape. The hash intervals of a group are consecutive, and
// with shape.HasDisjointHashes so are those of all groups: no value of p makes them overlap.
func NewHasher(p Parameters, shape Shape) Hasher {
	h := Hasher{key0: binary.LittleEndian.Uint64(p.Salt[:8]), key1: binary.LittleEndian.Uint64(p.Salt[8:])}
	var start, firstBit uint64
	for _, levels := range p.ListGroups(shape) {
		if !shape.HasDisjointHashes {
			start = 0
		}
		var intervals []hashInterval
		for _, level := range levels {
			intervals = append(intervals, hashInterval{start, level.SampleRate, firstBit, uint64(level.Bits)})
			start += level.SampleRate
			firstBit += uint64(level.Bits)
		}
		h.groups = append(h.groups, intervals)
	}
	return h
}

// Locate returns the bit of identifier in a group, which is bit bitIndex%64 of word bitIndex/64, and whether
// the identifier is sampled. It neither allocates nor retains identifier.
func (h *Hasher) Locate(identifier []byte, groupIndex int) (bitIndex uint32, sampled bool) {
	hash := siphash.Hash(h.key0, h.key1, identifier)
	for _, interval := range h.groups[groupIndex] {
		if hash>>32-interval.start < interval.length {
			return uint32(interval.firstBit + uint64(uint32(hash))*interval.bitCount>>32), true
		}
	}
	return 0, false
}

// Randomize replaces each set bit of touched by a fresh random bit.
//
// The position of a generator in its stream would count events. The operating system's generator
// therefore advances by one seed per call, whatever touched holds, and the generator that expands
// the seed is erased before the call returns.
func Randomize(touched []uint64) {
	var state randomState
	defer state.erase()
	cryptorand.Read(state.seed[:]) // terminates the process instead of returning an error
	state.generator.Seed(state.seed)
	for index, word := range touched {
		if word != 0 {
			touched[index] = word & state.generator.Uint64()
		}
	}
}

type randomState struct {
	seed      [32]byte
	generator rand.ChaCha8
}

// erase is not inlined, so that the compiler cannot remove its stores as dead.
//
//go:noinline
func (s *randomState) erase() { *s = randomState{} }
