package mask

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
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
	// inputCapacity holds the longest input of a hash, so that its buffer stays on the stack.
	inputCapacity = 256
)

var (
	innerPad, outerPad = bytes.Repeat([]byte{0x36}, sha256.BlockSize), bytes.Repeat([]byte{0x5c}, sha256.BlockSize)
	emptyPSKIDHash     = extractLabeled([keySize]byte{}, "psk_id_hash", nil)
)

// runKeySchedule returns the context's first Seal of an empty message, and its Export of exporterContext.
func runKeySchedule(sharedSecret [keySize]byte, info []byte) (confirmation []byte, _ Seed) {
	clearUpperHalves()
	infoHash := extractLabeled([keySize]byte{}, "info_hash", info)
	context := append(append(append(make([]byte, 0, inputCapacity), baseMode), emptyPSKIDHash[:]...), infoHash[:]...)
	secret := extractLabeled(sharedSecret, "secret", nil)
	key := expandLabeled(secret, "key", context, keySize)
	nonce := expandLabeled(secret, "base_nonce", context, nonceSize)
	confirmation = requireValue(cipher.NewGCM(requireValue(aes.NewCipher(key[:])))).Seal(nil, nonce[:nonceSize], nil, nil)
	return confirmation, expandLabeled(expandLabeled(secret, "exp", context, keySize), "sec", []byte(exporterContext), byte(len(Seed{})))
}

// extractLabeled is LabeledExtract. HKDF replaces an empty salt with one of zeros.
func extractLabeled(salt [keySize]byte, label string, material []byte) [keySize]byte {
	return computeHMAC(salt, []byte(labelPrefix), []byte(label), material)
}

// expandLabeled returns HKDF's first block, whose first size bytes are the result of LabeledExpand.
func expandLabeled(key [keySize]byte, label string, info []byte, size byte) [keySize]byte {
	return computeHMAC(key, []byte{0, size}, []byte(labelPrefix), []byte(label), info, []byte{1})
}

// computeHMAC returns HMAC-SHA256 of the concatenated parts. Unlike crypto/hmac it allocates nothing, which saves a
// keeper a sixteenth of its time. See journal/keeper-cpu.md.
func computeHMAC(key [keySize]byte, parts ...[]byte) [keySize]byte {
	hashPadded := func(pad []byte, parts ...[]byte) [keySize]byte {
		input := append(make([]byte, 0, inputCapacity), pad...)
		subtle.XORBytes(input, input, key[:])
		for _, part := range parts {
			input = append(input, part...)
		}
		return sha256.Sum256(input)
	}
	inner := hashPadded(innerPad, parts...)
	return hashPadded(outerPad, inner[:])
}

// requireValue is for calls that fail only on a wrong length, which is a constant here.
func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
