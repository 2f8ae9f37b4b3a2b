package identity

import (
	"slices"

	"github.com/hdevalence/ed25519consensus"
)

// maxBatchLength keeps the tables of one batch, 4 KB per signature, in the cache. Longer batches are no faster.
const maxBatchLength = 64

// SignedMessage is a message with its alleged signer and Ed25519 signature.
type SignedMessage struct {
	Signer    PublicKey
	Message   []byte
	Signature []byte
}

// VerifyBatch reports for each message whether its signature is valid. From about 16 messages on, it costs half as
// much as ed25519.Verify if all are valid. An invalid signature causes single verification of its batch.
//
// It applies the cofactored equation of RFC 8032 with the rules of ZIP 215, to batches and single signatures alike,
// so a verdict does not depend on the other messages. It accepts every signature that ed25519.Verify accepts, and
// also some that only the key's owner can construct. Do not use it for evidence that others verify again.
func VerifyBatch(messages []SignedMessage) []bool {
	isValid := make([]bool, 0, len(messages))
	for batch := range slices.Chunk(messages, maxBatchLength) {
		isBatchValid := len(batch) > 1 && verifyAll(batch)
		for _, signed := range batch {
			isValid = append(isValid, isBatchValid || ed25519consensus.Verify(signed.Signer[:], signed.Message, signed.Signature))
		}
	}
	return isValid
}

func verifyAll(batch []SignedMessage) bool {
	verifier := ed25519consensus.NewPreallocatedBatchVerifier(len(batch))
	for index := range batch {
		verifier.Add(batch[index].Signer[:], batch[index].Message, batch[index].Signature)
	}
	return verifier.Verify()
}
