package identity_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
)

func signMessages(count int) (messages []identity.SignedMessage) {
	for index := range count {
		key := identity.NewPrivateKey([32]byte{byte(index)})
		message := fmt.Appendf(nil, "%095d", index)
		messages = append(messages, identity.SignedMessage{Signer: key.Public(), Message: message, Signature: ed25519.Sign(key.Ed25519(), message)})
	}
	return messages
}

func requireInvalidIndexes(t *testing.T, messages []identity.SignedMessage, expected ...int) {
	t.Helper()
	isValid := identity.VerifyBatch(messages)
	for index := range messages {
		if isValid[index] == slices.Contains(expected, index) {
			t.Fatalf("isValid[%d] is %t in a batch of %d, expected invalid indexes %v", index, isValid[index], len(messages), expected)
		}
	}
}

func TestVerifyBatchFindsInvalidSignature(t *testing.T) {
	for name, corrupt := range map[string]func(*identity.SignedMessage){
		"message":         func(m *identity.SignedMessage) { m.Message[0]++ },
		"signer":          func(m *identity.SignedMessage) { m.Signer = identity.NewPrivateKey([32]byte{1, 1}).Public() },
		"invalid point":   func(m *identity.SignedMessage) { m.Signer = identity.PublicKey{2} },
		"commitment":      func(m *identity.SignedMessage) { m.Signature[0]++ },
		"scalar":          func(m *identity.SignedMessage) { m.Signature[32]++ },
		"scalar range":    func(m *identity.SignedMessage) { m.Signature[63] |= 0x80 },
		"empty signature": func(m *identity.SignedMessage) { m.Signature = nil },
		"long signature":  func(m *identity.SignedMessage) { m.Signature = append(m.Signature, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, count := range []int{1, 2, 65, 70} {
				for _, index := range []int{0, count - 1} {
					messages := signMessages(count)
					requireInvalidIndexes(t, messages)
					corrupt(&messages[index])
					requireInvalidIndexes(t, messages, index)
				}
			}
		})
	}
	requireInvalidIndexes(t, nil)
}

// The errors of the two signatures cancel in a sum without random coefficients.
func TestVerifyBatchRejectsSwappedScalars(t *testing.T) {
	messages := signMessages(3)
	first, second := messages[0].Signature, messages[1].Signature
	messages[0].Signature, messages[1].Signature = slices.Concat(first[:32], second[32:]), slices.Concat(second[:32], first[32:])
	requireInvalidIndexes(t, messages, 0, 1)
}

// signWithTorsion returns a signature whose commitment has a component of order 4.
func signWithTorsion(t *testing.T) identity.SignedMessage {
	hashToScalar := func(data ...[]byte) *edwards25519.Scalar {
		digest := sha512.Sum512(slices.Concat(data...))
		scalar, err := edwards25519.NewScalar().SetUniformBytes(digest[:])
		assert.RequireNoError(t, err)
		return scalar
	}
	torsion, err := new(edwards25519.Point).SetBytes(make([]byte, 32))
	assert.RequireNoError(t, err)
	secret := hashToScalar([]byte("secret"))
	nonce := hashToScalar([]byte("nonce"))
	message := []byte("message")
	signer := new(edwards25519.Point).ScalarBaseMult(secret).Bytes()
	commitment := new(edwards25519.Point).Add(new(edwards25519.Point).ScalarBaseMult(nonce), torsion).Bytes()
	scalar := edwards25519.NewScalar().MultiplyAdd(hashToScalar(commitment, signer, message), secret, nonce)
	return identity.SignedMessage{Signer: identity.PublicKey(signer), Message: message, Signature: slices.Concat(commitment, scalar.Bytes())}
}

func TestVerdictDoesNotDependOnBatch(t *testing.T) {
	signed := signWithTorsion(t)
	if ed25519.Verify(signed.Signer[:], signed.Message, signed.Signature) {
		t.Fatal("the cofactorless equation accepts the signature, expected a difference from the cofactored one")
	}
	messages := append(signMessages(3), signed)
	requireInvalidIndexes(t, messages[3:])
	requireInvalidIndexes(t, messages)
	messages[0].Message[0]++
	requireInvalidIndexes(t, messages, 0)
}

func BenchmarkVerify(b *testing.B) {
	messages := signMessages(256)
	b.Run("standard_library", func(b *testing.B) {
		for b.Loop() {
			ed25519.Verify(messages[0].Signer[:], messages[0].Message, messages[0].Signature)
		}
	})
	for _, count := range []int{1, 2, 4, 8, 16, 32, 256} {
		b.Run(fmt.Sprint("batch_of_", count), func(b *testing.B) {
			for b.Loop() {
				identity.VerifyBatch(messages[:count])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/op")
		})
	}
}
