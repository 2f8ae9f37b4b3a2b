// Package sketch is a parity sketch that counts distinct identifiers across relays.
//
// A public salt maps an identifier to one bit or to "not sampled". Each observation XORs a fresh
// random bit into that bit. In the XOR of all relays' sketches a bit is therefore uniform if any
// relay observed one of its identifiers, however often, and 0 otherwise.
package sketch

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/dchest/siphash"
)

// FullSampleRate is the sample rate that keeps every identifier.
const FullSampleRate = 1 << 32

// Parameters are the public per-round inputs of one sketch. They have no effect on privacy.
type Parameters struct {
	Salt [16]byte `cbor:"salt"`
	// SampleRate is the probability that an identifier is sampled, in units of 2^-32.
	SampleRate uint64 `cbor:"sample_rate"`
}

// Validate returns an error unless SampleRate is between 1 and FullSampleRate.
func (p Parameters) Validate() error {
	if p.SampleRate < 1 || p.SampleRate > FullSampleRate {
		return fmt.Errorf("sample_rate is %d, expected 1 to %d", p.SampleRate, uint64(FullSampleRate))
	}
	return nil
}

// Hasher maps identifiers to bits with SipHash-2-4. It is immutable and safe for concurrent use.
type Hasher struct {
	key0, key1 uint64
	sampleRate uint64
	bitCount   uint64
}

// NewHasher returns the hasher for a sketch of the given number of bits, from 1 to 2^32.
func NewHasher(p Parameters, bits int) Hasher {
	return Hasher{
		key0:       binary.LittleEndian.Uint64(p.Salt[:8]),
		key1:       binary.LittleEndian.Uint64(p.Salt[8:]),
		sampleRate: p.SampleRate,
		bitCount:   uint64(bits),
	}
}

// Locate returns the bit of identifier, which is bit bitIndex%64 of word bitIndex/64, and whether
// the identifier is sampled. It neither allocates nor retains identifier.
func (h *Hasher) Locate(identifier []byte) (bitIndex uint32, sampled bool) {
	hash := siphash.Hash(h.key0, h.key1, identifier)
	return uint32(uint64(uint32(hash)) * h.bitCount >> 32), hash>>32 < h.sampleRate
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
