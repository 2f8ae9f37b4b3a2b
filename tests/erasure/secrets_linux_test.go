package erasure

import (
	"bytes"
	"crypto/sha3"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/cloudflare/circl/kem/mlkem/mlkem768"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/harness"
)

type roundKeySecret [32]byte

// waitForKeyFile returns the path and the contents of the file with a node's described key, or its share of that.
func (f *fixture) waitForKeyFile(t *testing.T, node *harness.Node) (path string, content []byte) {
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, node.Name+" has stored its key or share", func() bool {
		f.requireUnexpiredRound(t)
		paths, _ := filepath.Glob(filepath.Join(node.GetRoundKeyDirectory(), fmt.Sprint(int64(f.round.ID), "-*.key")))
		return slices.ContainsFunc(paths, func(candidate string) bool {
			path = candidate
			content, _ = os.ReadFile(path)
			return slices.ContainsFunc(f.round.RoundKeys, func(publicKey []byte) bool { return bytes.Contains(content, publicKey) })
		})
	}))
	return path, content
}

// readKeySecrets returns the second record of the key file of each node of a keeper: the secret, or a share.
func (f *fixture) readKeySecrets(t *testing.T, keeper *harness.Node) (stored [][]byte) {
	const offset = 2*storage.RecordHeaderSize + 3*wordSize + mask.PublicKeySize
	size := keyshare.SecretSize
	if len(keeper.Siblings) > 1 {
		size = keyshare.ShareSize
	}
	for _, node := range keeper.Siblings {
		_, content := f.waitForKeyFile(t, node)
		value := content[offset:][:size:size]
		if size == keyshare.ShareSize {
			value = append(value, content[offset+size+storage.RecordHeaderSize:][:keyshare.EpochSize]...)
		}
		stored = append(stored, value)
	}
	return stored
}

func (f *fixture) readRoundKeys(t *testing.T) (keys []roundKeySecret) {
	for _, keeper := range f.Keepers {
		key, err := keyshare.Rebuild(f.readKeySecrets(t, keeper)...)
		assert.RequireNoError(t, err)
		keys = append(keys, key)
	}
	return keys
}

// listPieceSecrets returns the three pieces of a split key. The share of slot i lacks piece i.
func (f *fixture) listPieceSecrets(t *testing.T, keeper *harness.Node) (pieces []secret) {
	stored := f.readKeySecrets(t, keeper)
	for index := range stored {
		piece := stored[(index+1)%len(stored)][index*keyshare.SecretSize:][:keyshare.SecretSize]
		pieces = append(pieces, newRandomSecret(fmt.Sprint("piece ", index, " of the round key"), piece))
	}
	return pieces
}

// transientFormName names the form that a key does not retain. A worker may hold it, and nothing else may.
const transientFormName = "the ML-KEM seed d"

// listForms returns the secret and what key generation derives from it.
func (k roundKeySecret) listForms() []secret {
	expanded := sha3.SumSHAKE256(k[:], 96)
	return []secret{
		newRandomSecret("the round key", k[:]),
		newRandomSecret(transientFormName, expanded[:32]),
		newRandomSecret("the ML-KEM seed z", expanded[32:64]),
		newRandomSecret("the X25519 key", expanded[64:]),
		newSecret("the ML-KEM secret polynomial", 2*wordSize, wordSize, computeSecretPolynomial(expanded[:64])),
	}
}

// computeSecretPolynomial returns the first polynomial of an ML-KEM-768 decryption key in the NTT domain, as little-endian
// 16-bit coefficients. It reads them from a key of the library, whose order depends on the processor.
func computeSecretPolynomial(seed []byte) (encoding []byte) {
	_, key := mlkem768.NewKeyFromSeed(seed)
	for _, coefficient := range reflect.ValueOf(key).Elem().FieldByName("sk").Elem().FieldByName("sh").Index(0).Seq2() {
		encoding = binary.LittleEndian.AppendUint16(encoding, uint16(coefficient.Int()))
	}
	return encoding
}

// share is one keeper's part of one layer.
type share struct {
	keeperIndex, layerIndex int
	seed                    mask.Seed
	mask                    vector.Vector
}

// recoverShares decapsulates every layer of an enrollment. Key confirmation shows that the seeds are the relay's.
func (f *fixture) recoverShares(t *testing.T, keys []roundKeySecret, enrollment *protocol.Enrollment) (shares []share) {
	for keeperIndex, keySecret := range keys {
		key, err := mask.NewRoundKey(keySecret)
		assert.RequireNoError(t, err)
		part := enrollment.ExtractPart(keeperIndex)
		for layerIndex, encapsulation := range slices.Collect(slices.Chunk(part.Encapsulations, mask.EncapsulationSize)) {
			seed, err := key.Decapsulate(encapsulation, enrollment.Header.ComputeContext(layerIndex), keeperIndex)
			assert.RequireNoError(t, err)
			expanded := vector.New(f.round.Shape)
			seed.Expand(expanded)
			shares = append(shares, share{keeperIndex, layerIndex, seed, expanded})
		}
	}
	return shares
}

// sumMasks returns the sum of the masks of the layers from firstLayer up to, but excluding, endLayer.
func (f *fixture) sumMasks(shares []share, firstLayer, endLayer int) vector.Vector {
	sum := vector.New(f.round.Shape)
	for _, s := range shares {
		if firstLayer <= s.layerIndex && s.layerIndex < endLayer {
			sum.Add(s.mask)
		}
	}
	return sum
}

// listShareSecrets returns the seeds and the masks of shares.
func listShareSecrets(shares []share) (seeds, masks secret) {
	var seedValues, maskValues [][]byte
	for _, s := range shares {
		seedValues, maskValues = append(seedValues, s.seed[:]), append(maskValues, s.mask.Bytes())
	}
	return newRandomSecret("a seed", seedValues...), newRandomSecret("a keeper's mask", maskValues...)
}

// buildMaskSumSecret returns the sum over the keepers of each run of consecutive layers.
//
// A masked vector equals that sum in each word whose noise and counts are zero, as happens to single sketch words.
// One word is therefore evidence among the ports' counters, whose noise is wide, and two words elsewhere.
func (f *fixture) buildMaskSumSecret(shares []share) secret {
	result := secret{name: "a sum of masks"}
	layerCount := len(shares) / len(f.Keepers)
	for firstLayer := range layerCount {
		for endLayer := firstLayer + 1; endLayer <= layerCount; endLayer++ {
			sum := f.sumMasks(shares, firstLayer, endLayer).Bytes()
			result.fragments = slices.Concat(result.fragments,
				newRandomSecret("", sum[:portCount*wordSize]).fragments, newSecret("", 2*wordSize, wordSize, sum).fragments)
		}
	}
	return result
}
