package protocol

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// VerifyParts checks one keeper's parts and returns each enrollment's digest or error. The wider rule of
// identity.VerifyBatch is harmless: nobody verifies a stored part again, and no digest covers the signature.
func (r *Round) VerifyParts(parts []Enrollment, keeperIndex int) ([]codec.Digest, []error) {
	digests := make([]codec.Digest, len(parts))
	errs := make([]error, len(parts))
	messages := make([]identity.SignedMessage, 0, len(parts))
	indexes := make([]int, 0, len(parts))
	for index := range parts {
		errs[index] = r.checkPart(&parts[index], keeperIndex)
		if errs[index] == nil {
			digests[index] = parts[index].Header.ComputeDigest()
			message := r.encodeSignedMessage(purposeEnrollment, digests[index])
			messages = append(messages, identity.SignedMessage{Signer: parts[index].Header.Relay, Message: message, Signature: parts[index].Signature})
			indexes = append(indexes, index)
		}
	}
	for messageIndex, isValid := range identity.VerifyBatch(messages) {
		if !isValid {
			errs[indexes[messageIndex]] = r.newSignatureError("the relay", purposeEnrollment)
		}
	}
	return digests, errs
}
