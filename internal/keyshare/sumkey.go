package keyshare

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
)

const sumKeyLabel = "kalcount/v2/sum key\x00"

// SumKey holds the known pieces of the key that encrypts the sum of masks for one proposal. Each derives from the
// round key's piece with the same index, so a share gives two of the three. The sum thus stays unreadable unless two
// slots have discarded their shares for that proposal. The sums of two proposals would differ by single relays' masks.
type SumKey pieces

func (p *pieces) deriveSumKey(proposal codec.Digest) (key SumKey) {
	for index, piece := range p {
		if piece != [SecretSize]byte{} {
			mac := hmac.New(sha256.New, piece[:])
			mac.Write(append([]byte(sumKeyLabel), proposal[:]...))
			key[index] = [SecretSize]byte(mac.Sum(nil))
		}
	}
	return key
}

// DeriveSumKey returns the pieces of the sum key for proposal that a stored share gives.
func DeriveSumKey(share []byte, proposal codec.Digest) (*SumKey, error) {
	known, err := decodeSharing(share)
	return new(known.pieces.deriveSumKey(proposal)), err
}

// SuccessorPieces lets a sibling that has just advanced to the next epoch complete a ballot. Element i is the piece that
// the ballot's SumKey lacks, XORed with the same piece of the SumKey in the epoch that excludes slot i.
type SuccessorPieces pieces

func (s sharing) deriveSuccessorPieces(slot int, proposal codec.Digest) *SuccessorPieces {
	var successors SuccessorPieces
	present := s.pieces.deriveSumKey(proposal)
	for excludedSlot := range successors {
		if s.epoch.CanAdvanceTo(s.epoch.ComputeNext(excludedSlot), slot) {
			next := s.refresh(excludedSlot)
			nextKey := next.pieces.deriveSumKey(proposal)
			subtle.XORBytes(successors[excludedSlot][:], present[slot][:], nextKey[slot][:])
		}
	}
	return &successors
}

// MergeSuccessor is Merge for the pieces of another slot in the next epoch.
func (k *SumKey) MergeSuccessor(successors *SuccessorPieces, next Epoch, other *SumKey) *SumKey {
	merged := *k
	slot := slices.Index(k[:], [SecretSize]byte{})
	if slot >= 0 && other[slot] != [SecretSize]byte{} && next.ExcludedSlot < NodeCount {
		subtle.XORBytes(merged[slot][:], successors[next.ExcludedSlot][:], other[slot][:])
	}
	return &merged
}

// IsComplete reports whether k, which may be nil, has every piece.
func (k *SumKey) IsComplete() bool { return k != nil && (*pieces)(k).isComplete() }

// Merge returns the pieces of k and other together.
func (k *SumKey) Merge(other *SumKey) *SumKey {
	merged := pieces(*k)
	merged.merge((*pieces)(other))
	return new(SumKey(merged))
}

// newCipher returns the cipher of k and its nonce. That is constant, because a proposal has one sum.
func (k *SumKey) newCipher() (_ cipher.AEAD, nonce []byte) {
	secret := sha256.Sum256(append([]byte(sumKeyLabel), (*pieces)(k).encode()...))
	// Neither call fails with a key of 32 bytes.
	block, _ := aes.NewCipher(secret[:])
	aead, _ := cipher.NewGCM(block)
	return aead, make([]byte, aead.NonceSize())
}

func (k *SumKey) encrypt(sum []byte) []byte {
	aead, nonce := k.newCipher()
	return aead.Seal(nil, nonce, sum, nil)
}

// Decrypt returns the sum in a result of Holder.Sum. It fails unless k is complete.
func (k *SumKey) Decrypt(ciphertext []byte) ([]byte, error) {
	aead, nonce := k.newCipher()
	sum, err := aead.Open(nil, nonce, ciphertext, nil)
	if err != nil {
		return nil, fmt.Errorf("decrypt the sum of masks: %w", err)
	}
	return sum, nil
}
