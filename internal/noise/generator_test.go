package noise

import (
	"crypto/aes"
	"crypto/cipher"
	"testing"
)

// BenchmarkRandomSource compares the generator with AES-CTR over the 20,000 words that about 2,000
// Gaussian samples consume. See journal/exact-noise-sampler.md.
func BenchmarkRandomSource(b *testing.B) {
	const wordCount = 20_000
	b.Run("chacha8", func(b *testing.B) {
		for b.Loop() {
			generator := NewGenerator([32]byte{})
			for range wordCount {
				generator.source.Uint64()
			}
		}
	})
	b.Run("aes-ctr", func(b *testing.B) {
		buffer := make([]byte, 4000)
		for b.Loop() {
			block, err := aes.NewCipher(buffer[:32])
			if err != nil {
				b.Fatal(err)
			}
			stream := cipher.NewCTR(block, buffer[:aes.BlockSize])
			for range wordCount * 8 / len(buffer) {
				stream.XORKeyStream(buffer, buffer)
			}
		}
	})
}
