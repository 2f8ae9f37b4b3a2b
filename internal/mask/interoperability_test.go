package mask

import (
	"bytes"
	"crypto/hpke"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// Stored round keys and other implementations depend on a layer having the bytes of the standard.
func TestLayersMatchTheStandardLibrary(t *testing.T) {
	for keyIndex := range 50 {
		secret := [32]byte{byte(keyIndex)}
		context := Context{Preceding: [32]byte{1, byte(keyIndex)}}
		info := context.encodeInfo(keyIndex)
		key, err := NewRoundKey(secret)
		assert.RequireNoError(t, err)
		standardKey, err := hpke.MLKEM768X25519().NewPrivateKey(secret[:])
		assert.RequireNoError(t, err)
		if !bytes.Equal(key.Public(), standardKey.PublicKey().Bytes()) {
			t.Fatalf("secret %d expands to another public key than in crypto/hpke", keyIndex)
		}

		encapsulation, seed, err := Encapsulate(key.Public(), context, keyIndex)
		assert.RequireNoError(t, err)
		recipient, err := hpke.NewRecipient(encapsulation[:encapsulatedKeySize], standardKey, hpke.HKDFSHA256(), hpke.AES256GCM(), info)
		assert.RequireNoError(t, err)
		_, err = recipient.Open(nil, encapsulation[encapsulatedKeySize:])
		assert.RequireNoError(t, err)
		requireExport(t, recipient.Export, seed)

		encapsulatedKey, sender, err := hpke.NewSender(standardKey.PublicKey(), hpke.HKDFSHA256(), hpke.AES256GCM(), info)
		assert.RequireNoError(t, err)
		confirmation, err := sender.Seal(nil, nil)
		assert.RequireNoError(t, err)
		seed, err = key.Decapsulate(slices.Concat(encapsulatedKey, confirmation), context, keyIndex)
		assert.RequireNoError(t, err)
		requireExport(t, sender.Export, seed)
	}
}

func requireExport(t *testing.T, export func(string, int) ([]byte, error), seed Seed) {
	t.Helper()
	expected, err := export(exporterContext, len(seed))
	assert.RequireNoError(t, err)
	if Seed(expected) != seed {
		t.Fatalf("seed is %x, but crypto/hpke exports %x", seed, expected)
	}
}
