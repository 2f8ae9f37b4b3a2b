package node

import (
	"errors"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// Masker creates a relay's mask layers without exposing seeds or noise to the relay's process.
type Masker interface {
	// CreateLayer is mask.CreateLayer with a fresh noise seed. It leaves no copy of output behind.
	CreateLayer(request *mask.LayerRequest, output vector.Vector) (encapsulations []byte, err error)
}

// ErrRoundKeyLost reports a round key that is missing, erased or corrupt.
var ErrRoundKeyLost = errors.New("round key is lost")

// RoundKeyInfo is the public part of a round key.
type RoundKeyInfo struct {
	Times     protocol.Times
	PublicKey []byte
}

// RoundKeys holds a keeper's round keys without exposing them, or any seed, to the keeper's process.
// It is safe for concurrent use. An error other than ErrRoundKeyLost is transient.
type RoundKeys interface {
	// List returns the keys on disk, ordered by round. It erases those that are corrupt.
	List() ([]RoundKeyInfo, error)
	// Create durably stores a fresh key. No key with these times exists.
	Create(times protocol.Times) (RoundKeyInfo, error)
	// Erase durably removes a key and everything derived from it, from disk and memory. A missing key is no error.
	Erase(times protocol.Times) error
	// Add is mask.Accumulator.Add. The accumulator is volatile: it may be empty again at any later call.
	Add(times protocol.Times, scope mask.Scope, parts []mask.Part) ([]mask.Tag, error)
	// Sum is mask.Accumulator.Sum.
	Sum(times protocol.Times, scope mask.Scope, enrollments []codec.Digest, topUp *mask.TopUp) (mask.Sum, error)
	// PrepareSum is mask.Accumulator.PrepareSum.
	PrepareSum(times protocol.Times, scope mask.Scope, enrollments []codec.Digest) error
}
