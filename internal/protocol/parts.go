package protocol

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// VerifyParts is VerifyPart for each of parts, with the signatures checked by identity.VerifyBatch. Its wider rule
// is harmless here: nobody verifies a stored part again, and the digest does not cover the signature.
func (r *Round) VerifyParts(parts []Enrollment, keeperIndex int) ([]codec.Digest, []error) {
	digests, errs := make([]codec.Digest, len(parts)), make([]error, len(parts))
	messages, indexes := make([]identity.SignedMessage, 0, len(parts)), make([]int, 0, len(parts))
	for index := range parts {
		// VerifyPart fails at once on an empty signature, and returns a digest only if all other checks have passed.
		unsigned := Enrollment{Header: parts[index].Header, Encapsulations: parts[index].Encapsulations}
		digests[index], errs[index] = r.VerifyPart(&unsigned, keeperIndex)
		if digests[index] != (codec.Digest{}) {
			message := r.encodeSignedMessage(purposeEnrollment, digests[index])
			messages = append(messages, identity.SignedMessage{Signer: unsigned.Header.Relay, Message: message, Signature: parts[index].Signature})
			indexes = append(indexes, index)
		}
	}
	for messageIndex, isValid := range identity.VerifyBatch(messages) {
		if isValid {
			errs[indexes[messageIndex]] = nil
		}
	}
	return digests, errs
}
