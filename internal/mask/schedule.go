package mask

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"
)

// A layer uses HPKE in base mode with MLKEM768-X25519 (X-Wing), HKDF-SHA256 and AES-256-GCM. The KEM is CIRCL's, which
// takes half the time of the standard library's. The key schedule is written out, because neither library's HPKE lets
// clearUpperHalves run between the two. See journal/layer-cryptography.md.
const (
	// labelPrefix is the version and the suite's identifier (RFC 9180, sections 4 and 5.1).
	labelPrefix = "HPKE-v1" + "HPKE\x64\x7a\x00\x01\x00\x02"
	baseMode    = 0
	keySize     = 32
	nonceSize   = 12
)

var emptyPSKIDHash = extractLabeled(nil, "psk_id_hash", nil)

// runKeySchedule returns the context's first Seal of an empty message, and its Export of exporterContext.
func runKeySchedule(sharedSecret, info []byte) (confirmation []byte, _ Seed) {
	clearUpperHalves()
	context := slices.Concat([]byte{baseMode}, emptyPSKIDHash, extractLabeled(nil, "info_hash", info))
	secret := extractLabeled(sharedSecret, "secret", nil)
	aead := requireValue(cipher.NewGCM(requireValue(aes.NewCipher(expandLabeled(secret, "key", context, keySize)))))
	confirmation = aead.Seal(nil, expandLabeled(secret, "base_nonce", context, nonceSize), nil, nil)
	exporterSecret := expandLabeled(secret, "exp", context, sha256.Size)
	return confirmation, Seed(expandLabeled(exporterSecret, "sec", []byte(exporterContext), byte(len(Seed{}))))
}

func extractLabeled(salt []byte, label string, material []byte) []byte {
	return requireValue(hkdf.Extract(sha256.New, append([]byte(labelPrefix+label), material...), salt))
}

func expandLabeled(key []byte, label string, info []byte, size byte) []byte {
	return requireValue(hkdf.Expand(sha256.New, key, string([]byte{0, size})+labelPrefix+label+string(info), int(size)))
}

// requireValue is for calls that fail only on a wrong length, which is a constant here.
func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
