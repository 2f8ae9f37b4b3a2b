package keystore

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestForwardSecureKeyDecryptsExactlyFromItsFirstRound(t *testing.T) {
	const base = 0x6b49d200
	rounds := []protocol.RoundID{0, base - 1, base, base + 1, base + 0xff, base + 0x100, base + 86400*1000, 1<<36 - 1}
	publicKey, key := generateForwardSecureKey()
	plaintext := []byte("sealed share")
	ciphertexts := make([][]byte, len(rounds))
	for index, round := range rounds {
		var err error
		ciphertexts[index], err = encryptForRound(publicKey, round, plaintext)
		assert.RequireNoError(t, err)
	}
	for firstIndex, firstRound := range rounds {
		if firstIndex > 0 {
			var err error
			key, err = key.dropRoundsBefore(firstRound)
			assert.RequireNoError(t, err)
		}
		for index, round := range rounds {
			if actual, err := key.decryptForRound(round, ciphertexts[index]); bytes.Equal(actual, plaintext) != (index >= firstIndex) {
				t.Errorf("the key from round %d decrypts for round %d to %q, with the error %v", firstRound, round, actual, err)
			}
		}
	}
}

// A thief is not bound by decryptForRound, and tries each subtree. The previous round shares all digits but the last.
func TestNoSubtreeDecryptsForADroppedRound(t *testing.T) {
	const round = 0x6b49d2ed
	publicKey, key := generateForwardSecureKey()
	ciphertext, err := encryptForRound(publicKey, round, nil)
	assert.RequireNoError(t, err)
	key, err = key.dropRoundsBefore(round + 1)
	assert.RequireNoError(t, err)
	for _, subtree := range key {
		if _, err := subtree.decrypt(ciphertext); err == nil {
			t.Errorf("the subtree %x decrypts for round %x", subtree.Prefix, round)
		}
	}
}

func TestForwardSecureEncryptionRefusesInvalidInput(t *testing.T) {
	publicKey, key := generateForwardSecureKey()
	for _, round := range []protocol.RoundID{-1, 1 << 36} {
		_, err := encryptForRound(publicKey, round, nil)
		assert.ExpectError(t, err, "outside the range")
	}
	ciphertext, err := encryptForRound(publicKey, 1, nil)
	assert.RequireNoError(t, err)
	for _, index := range []int{0, forwardSecureHeaderSize - 1, len(ciphertext) - 1} {
		damaged := bytes.Clone(ciphertext)
		damaged[index] ^= 1
		_, damagedErr := key.decryptForRound(1, damaged)
		if _, truncatedErr := key.decryptForRound(1, ciphertext[:index]); damagedErr == nil || truncatedErr == nil {
			t.Errorf("a change and a cut at byte %d give the errors %v and %v, expected two", index, damagedErr, truncatedErr)
		}
	}
}
