// Package mask creates mask layers for a relay and recomputes their sums for a keeper.
//
// Its functions leave seeds, key schedules and masks on the Go heap and stack, and do not erase them. The daemons
// therefore handle real masks only through package worker.
package mask

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/kem/xwing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	// PublicKeySize is the length of the public half of a round key (ML-KEM-768 and X25519).
	PublicKeySize = 1216
	// EncapsulationSize is the length of one keeper's part of a layer: the HPKE encapsulated key, followed by
	// the authentication tag of an empty message, which confirms that both sides derived the same key.
	EncapsulationSize = encapsulatedKeySize + 16

	encapsulatedKeySize = 1120
	infoLabel           = "kalcount/v2/layer\x00"
	topUpLabel          = "kalcount/v2/top-up\x00"
	auditPadLabel       = "kalcount/v4/audit pad\x00"
	exporterContext     = "mask seed"
)

// Seed expands to one keeper's share of one layer's mask.
type Seed [32]byte

// Context binds a layer to its position. A layer that is copied to another round or relay, or repeated in one
// enrollment, fails key confirmation; otherwise it would multiply the copied relay's weight in the total.
type Context struct {
	Descriptor codec.Digest
	Relay      identity.PublicKey
	// Roles selects the segments that the layer masks. A keeper uses the roster's, so a relay that the tally has told
	// other roles is not included with too few slices.
	Roles roster.RoleSet
	// Preceding is the digest of the relay's earlier layers on the same vector.
	Preceding codec.Digest
}

func (c Context) encodeInfo(keeperIndex int) []byte {
	info := slices.Concat([]byte(infoLabel), c.Descriptor[:], c.Relay[:], c.Roles.AppendCBOR(nil), c.Preceding[:])
	return binary.BigEndian.AppendUint16(info, uint16(keeperIndex))
}

// RoundKey is a keeper's private key for one round.
type RoundKey struct {
	key    *xwing.PrivateKey
	secret [32]byte
}

// NewRoundKey expands a uniformly random secret into a round key.
func NewRoundKey(secret [32]byte) (RoundKey, error) {
	key, err := xwing.Scheme().UnmarshalBinaryPrivateKey(secret[:])
	if err != nil {
		return RoundKey{}, err
	}
	return RoundKey{key.(*xwing.PrivateKey), secret}, nil
}

// Public returns the public key, of PublicKeySize bytes.
func (k RoundKey) Public() []byte {
	encoded := make([]byte, PublicKeySize)
	k.key.Public().(*xwing.PublicKey).Pack(encoded)
	return encoded
}

// DeriveNoiseSeed returns the seed of the keeper's top-up noise for an included set. The keeper's nodes and retries thus
// agree, and no second proposal of that set obtains a second sample.
func (k RoundKey) DeriveNoiseSeed(set codec.Digest) [32]byte {
	return k.deriveSecret(topUpLabel, set)
}

func (k RoundKey) deriveSecret(label string, subject codec.Digest) [32]byte {
	mac := hmac.New(sha256.New, k.secret[:])
	mac.Write(append([]byte(label), subject[:]...))
	return [32]byte(mac.Sum(nil))
}

// Encapsulate draws a seed that only the holder of the round key with the given public half can recover.
func Encapsulate(publicKey []byte, context Context, keeperIndex int) ([]byte, Seed, error) {
	recipient, err := xwing.Scheme().UnmarshalBinaryPublicKey(publicKey)
	if err != nil {
		return nil, Seed{}, fmt.Errorf("round key of keeper %d: %w", keeperIndex, err)
	}
	encapsulatedKey, sharedSecret, err := xwing.Scheme().Encapsulate(recipient)
	if err != nil {
		return nil, Seed{}, fmt.Errorf("encapsulate to keeper %d: %w", keeperIndex, err)
	}
	confirmation, seed := runKeySchedule([keySize]byte(sharedSecret), context.encodeInfo(keeperIndex))
	return append(encapsulatedKey, confirmation...), seed, nil
}

// Decapsulate recovers the seed of an encapsulation that was made for this key, context and keeperIndex.
func (k RoundKey) Decapsulate(encapsulation []byte, context Context, keeperIndex int) (Seed, error) {
	if len(encapsulation) != EncapsulationSize {
		return Seed{}, fmt.Errorf("encapsulation has %d bytes, expected %d", len(encapsulation), EncapsulationSize)
	}
	var sharedSecret [xwing.SharedKeySize]byte
	k.key.DecapsulateTo(sharedSecret[:], encapsulation[:encapsulatedKeySize])
	confirmation, seed := runKeySchedule(sharedSecret, context.encodeInfo(keeperIndex))
	if !hmac.Equal(confirmation, encapsulation[encapsulatedKeySize:]) {
		return Seed{}, errors.New("key confirmation failed")
	}
	return seed, nil
}

// Expand overwrites output with the AES-256-CTR key stream of the seed, from counter block zero.
func (s *Seed) Expand(output vector.Vector) {
	output.Clear()
	s.NewKeyStream().XORKeyStream(output.Bytes(), output.Bytes())
}

// NewKeyStream returns the stream that Expand writes.
func (s *Seed) NewKeyStream() cipher.Stream {
	block, err := aes.NewCipher(s[:])
	if err != nil {
		panic(err) // Only a wrong key length fails.
	}
	return cipher.NewCTR(block, make([]byte, aes.BlockSize))
}
