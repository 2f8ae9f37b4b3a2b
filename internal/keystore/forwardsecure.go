package keystore

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/ecc/bls12381"

	"github.com/kalvane/kalcount/internal/protocol"
)

// This is the forward-secure encryption of Canetti, Halevi and Katz, on the hierarchical scheme of Gentry and Silverberg.
// A round is a leaf of a tree, and the secret has the keys of the subtrees from some round on. It wraps a share that is
// sealed already, so only the erasure of past rounds rests on it. See journal/bugs/long-partition-erases-escrow-key.md.

const (
	treeDepth = 9
	digitBits = 4
	treeLabel = "kalcount/v5/escrow tree"

	forwardSecurePublicKeySize = bls12381.G2SizeCompressed
	forwardSecureHeaderSize    = bls12381.G2SizeCompressed + treeDepth*bls12381.G1SizeCompressed
)

// subtreeKey decrypts for the rounds whose digits begin with Prefix.
type subtreeKey struct {
	_      struct{} `cbor:",toarray"`
	Prefix []byte
	// Point is the sum of the hashed prefixes, each multiplied by a scalar that is erased.
	Point []byte
	// Commitments has the generator of G2 multiplied by the scalar of each prefix that is not empty.
	Commitments [][]byte
}

// forwardSecureKey is a secret. Its subtrees are disjoint.
type forwardSecureKey []subtreeKey

func splitDigits(round protocol.RoundID) ([]byte, error) {
	if round < 0 || round>>(treeDepth*digitBits) != 0 {
		return nil, fmt.Errorf("round %d is outside the range of an escrow key", int64(round))
	}
	digits := make([]byte, treeDepth)
	for index := range digits {
		digits[index] = byte(round>>((treeDepth-1-index)*digitBits)) % (1 << digitBits)
	}
	return digits, nil
}

// drawScalar returns a random scalar, and the encoded generator of G2 multiplied by it.
func drawScalar() (scalar *bls12381.Scalar, commitment []byte) {
	scalar = new(bls12381.Scalar)
	_ = scalar.Random(rand.Reader) // The reader never fails.
	var point bls12381.G2
	point.ScalarMult(scalar, bls12381.G2Generator())
	return scalar, point.BytesCompressed()
}

func multiplyPrefix(scalar *bls12381.Scalar, prefix []byte) *bls12381.G1 {
	point := new(bls12381.G1)
	point.Hash(prefix, []byte(treeLabel))
	point.ScalarMult(scalar, point)
	return point
}

func generateForwardSecureKey() (publicKey []byte, secret forwardSecureKey) {
	scalar, publicKey := drawScalar()
	return publicKey, forwardSecureKey{{Point: multiplyPrefix(scalar, nil).BytesCompressed()}}
}

// dropRoundsBefore returns a key that decrypts for no round before firstRound, and for the same later ones as key.
func (key forwardSecureKey) dropRoundsBefore(firstRound protocol.RoundID) (remaining forwardSecureKey, _ error) {
	digits, err := splitDigits(firstRound)
	if err != nil {
		return nil, err
	}
	for pending := slices.Clone(key); len(pending) > 0; pending = pending[1:] {
		subtree := pending[0]
		depth := len(subtree.Prefix)
		if order := bytes.Compare(subtree.Prefix, digits[:depth]); order > 0 || order == 0 && depth == treeDepth {
			remaining = append(remaining, subtree)
		} else if order == 0 {
			children, err := subtree.deriveChildren(digits[depth])
			if err != nil {
				return nil, err
			}
			pending = append(pending, children...)
		}
	}
	return remaining, nil
}

func (key subtreeKey) deriveChildren(firstDigit byte) (children []subtreeKey, _ error) {
	var parent bls12381.G1
	if err := parent.SetBytes(key.Point); err != nil {
		return nil, err
	}
	scalar, commitment := drawScalar()
	commitments := append(slices.Clone(key.Commitments), commitment)
	for digit := firstDigit; digit < 1<<digitBits; digit++ {
		prefix := append(slices.Clone(key.Prefix), digit)
		point := multiplyPrefix(scalar, prefix)
		point.Add(point, &parent)
		children = append(children, subtreeKey{Prefix: prefix, Point: point.BytesCompressed(), Commitments: commitments})
	}
	return children, nil
}

func newForwardSecureCipher(shared *bls12381.Gt, header []byte) (cipher.AEAD, error) {
	encoded, err := shared.MarshalBinary()
	if err != nil {
		return nil, err
	}
	key := sha256.Sum256(slices.Concat([]byte(treeLabel), encoded, header))
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

func encryptForRound(publicKey []byte, round protocol.RoundID, plaintext []byte) ([]byte, error) {
	var root bls12381.G2
	digits, err := splitDigits(round)
	if err := errors.Join(err, root.SetBytes(publicKey)); err != nil {
		return nil, err
	}
	scalar, header := drawScalar()
	for index := range digits {
		header = append(header, multiplyPrefix(scalar, digits[:index+1]).BytesCompressed()...)
	}
	aead, err := newForwardSecureCipher(bls12381.Pair(multiplyPrefix(scalar, nil), &root), header)
	if err != nil {
		return nil, err
	}
	return aead.Seal(header, nil, plaintext, nil), nil
}

func (key forwardSecureKey) decryptForRound(round protocol.RoundID, ciphertext []byte) ([]byte, error) {
	digits, err := splitDigits(round)
	index := slices.IndexFunc(key, func(subtree subtreeKey) bool { return bytes.HasPrefix(digits, subtree.Prefix) })
	if err != nil || index < 0 {
		return nil, fmt.Errorf("the escrow key does not cover round %d", int64(round))
	}
	return key[index].decrypt(ciphertext)
}

func (key subtreeKey) decrypt(ciphertext []byte) ([]byte, error) {
	if len(ciphertext) < forwardSecureHeaderSize {
		return nil, fmt.Errorf("the escrowed share has %d bytes, expected at least %d", len(ciphertext), forwardSecureHeaderSize)
	}
	header := ciphertext[:forwardSecureHeaderSize]
	prefixPoints := slices.Collect(slices.Chunk(header[bls12381.G2SizeCompressed:], bls12381.G1SizeCompressed))
	left, right, signs := []*bls12381.G1{{}}, []*bls12381.G2{{}}, []int{1}
	err := errors.Join(left[0].SetBytes(key.Point), right[0].SetBytes(header[:bls12381.G2SizeCompressed]))
	for index, commitment := range key.Commitments {
		left, right, signs = append(left, new(bls12381.G1)), append(right, new(bls12381.G2)), append(signs, -1)
		err = errors.Join(err, left[index+1].SetBytes(prefixPoints[index]), right[index+1].SetBytes(commitment))
	}
	if err != nil {
		return nil, err
	}
	aead, err := newForwardSecureCipher(bls12381.ProdPairFrac(left, right, signs), header)
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, nil, ciphertext[forwardSecureHeaderSize:], nil)
}
