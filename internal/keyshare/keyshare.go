// Package keyshare splits a round key between the three nodes of a keeper, so that any two of them can rebuild it.
//
// A split key's secret is the hash of the XOR of three random pieces, and the share of slot i holds every piece but piece i.
// Like package mask, this one erases nothing: the daemon runs it only in a worker process.
// See journal/keeper-replication.md.
package keyshare

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/mask"
)

const (
	// NodeCount is the number of shares of a split key.
	NodeCount = 3
	// SecretSize is the stored size of a key that is not split.
	SecretSize = 32
	// ShareSize is the stored size of a share, without its Epoch.
	ShareSize = NodeCount * SecretSize

	secretLabel = "kalcount/v3/round key\x00"
	// legacySecretLabel is that of a key of v0.2.0, whose secret is the hash of the concatenated pieces.
	legacySecretLabel = "kalcount/v2/round key\x00"
)

// pieces holds the known pieces of a split key. An unknown piece is zero.
type pieces [NodeCount][SecretSize]byte

func generatePieces() (generated pieces) {
	for index := range generated {
		rand.Read(generated[index][:])
	}
	return generated
}

func (p *pieces) encode() []byte { return slices.Concat(p[0][:], p[1][:], p[2][:]) }

// merge adds the pieces of other that p lacks.
func (p *pieces) merge(other *pieces) {
	for index := range p {
		if p[index] == [SecretSize]byte{} {
			p[index] = other[index]
		}
	}
}

func (p *pieces) isComplete() bool { return !slices.Contains(p[:], [SecretSize]byte{}) }

// sharing holds the known pieces of one epoch. The zero value has none.
type sharing struct {
	pieces pieces
	epoch  Epoch
}

func (s sharing) encode() []byte { return append(s.pieces.encode(), s.epoch.Encode()...) }

func (s sharing) encodeShare(slot int) []byte {
	clear(s.pieces[slot][:])
	return s.encode()
}

func decodeSharing(share []byte) (s sharing, err error) {
	if len(share) < ShareSize {
		return s, fmt.Errorf("share has %d bytes, expected at least %d", len(share), ShareSize)
	}
	for index := range s.pieces {
		copy(s.pieces[index][:], share[index*SecretSize:])
	}
	s.epoch, err = DecodeEpoch(share[ShareSize:])
	return s, err
}

// merge adds the pieces of an encoded share that s lacks. It returns ErrIncomplete for a share of another epoch.
func (s *sharing) merge(share []byte) error {
	other, err := decodeSharing(share)
	if err != nil {
		return err
	}
	if *s != (sharing{}) && s.epoch != other.epoch {
		return fmt.Errorf("%w: a share has epoch %d, expected %d", ErrIncomplete, other.epoch.Number, s.epoch.Number)
	}
	s.pieces.merge(&other.pieces)
	s.epoch = other.epoch
	return nil
}

func (s sharing) deriveSecret() [SecretSize]byte {
	if s.epoch.Number == 0 {
		return sha256.Sum256(append([]byte(legacySecretLabel), s.pieces.encode()...))
	}
	var sum [SecretSize]byte
	for _, piece := range s.pieces {
		subtle.XORBytes(sum[:], sum[:], piece[:])
	}
	return sha256.Sum256(append([]byte(secretLabel), sum[:]...))
}

// Rebuild returns the secret of a round key from what nodes store for it: one secret, or shares of two slots of which
// one is in the other's epoch, or can advance to it. It returns ErrIncomplete for fewer.
func Rebuild(stored ...[]byte) ([SecretSize]byte, error) {
	for _, first := range stored {
		if len(first) == SecretSize {
			return [SecretSize]byte(first), nil
		}
		for _, second := range stored {
			known, err := decodeSharing(first)
			if other, _ := decodeSharing(second); known.canAdvanceTo(other.epoch) {
				known = known.refresh(int(other.epoch.ExcludedSlot))
			}
			if err == nil && len(second) != SecretSize {
				err = known.merge(second)
			}
			if err != nil && !errors.Is(err, ErrIncomplete) {
				return [SecretSize]byte{}, err
			} else if known.pieces.isComplete() {
				return known.deriveSecret(), nil
			}
		}
	}
	return [SecretSize]byte{}, ErrIncomplete
}

// canAdvanceTo reports whether refresh gives the pieces of next.
func (s sharing) canAdvanceTo(next Epoch) bool {
	return s.epoch.CanAdvanceTo(next, slices.Index(s.pieces[:], [SecretSize]byte{}))
}

func rebuildKey(stored []byte) (mask.RoundKey, error) {
	secret, err := Rebuild(stored)
	if err != nil {
		return mask.RoundKey{}, err
	}
	return mask.NewRoundKey(secret)
}
