// Package keyshare splits a round key between the three nodes of a keeper, so that any two of them can rebuild it.
//
// A split key's secret is the hash of three random pieces, and the share of slot i holds every piece but piece i.
// Like package mask, this one erases nothing: the daemon runs it only in a worker process.
// See journal/keeper-replication.md.
package keyshare

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/mask"
)

const (
	// NodeCount is the number of shares of a split key.
	NodeCount = 3
	// SecretSize is the stored size of a key that is not split.
	SecretSize = 32
	// ShareSize is the stored size of a share.
	ShareSize = NodeCount * SecretSize

	secretLabel = "kalcount/v2/round key\x00"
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

// merge adds the pieces of an encoded share that p lacks.
func (p *pieces) merge(share []byte) error {
	if len(share) != ShareSize {
		return fmt.Errorf("share has %d bytes, expected %d", len(share), ShareSize)
	}
	for index := range p {
		if p[index] == [SecretSize]byte{} {
			copy(p[index][:], share[index*SecretSize:])
		}
	}
	return nil
}

func (p *pieces) isComplete() bool { return !slices.Contains(p[:], [SecretSize]byte{}) }

func (p *pieces) encodeShare(slot int) []byte {
	share := *p
	clear(share[slot][:])
	return share.encode()
}

func (p *pieces) deriveSecret() [SecretSize]byte {
	return sha256.Sum256(append([]byte(secretLabel), p.encode()...))
}

// Rebuild returns the secret of a round key from what nodes store for it: one secret, or shares of two slots.
// It returns ErrIncomplete for fewer.
func Rebuild(stored ...[]byte) ([SecretSize]byte, error) {
	var known pieces
	for _, value := range stored {
		if len(value) == SecretSize {
			return [SecretSize]byte(value), nil
		}
		if err := known.merge(value); err != nil {
			return [SecretSize]byte{}, err
		}
	}
	if !known.isComplete() {
		return [SecretSize]byte{}, ErrIncomplete
	}
	return known.deriveSecret(), nil
}

func rebuildKey(stored []byte) (mask.RoundKey, error) {
	secret, err := Rebuild(stored)
	if err != nil {
		return mask.RoundKey{}, err
	}
	return mask.NewRoundKey(secret)
}
