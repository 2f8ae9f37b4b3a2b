package keyshare

import (
	"crypto/hpke"
	"fmt"
)

const escrowLabel = "kalcount/v3/escrowed share\x00"

// GenerateEscrowKey returns a key pair to which the creator of a round key can seal the share of a node that is down.
// Unlike the key of Holder.GetRecipient it is stored, and must be erased like every share that it opens.
func GenerateEscrowKey() (publicKey, secret []byte, err error) {
	key, err := hpke.MLKEM768X25519().GenerateKey()
	if err != nil {
		return nil, nil, err
	}
	secret, err = key.Bytes()
	return key.PublicKey().Bytes(), secret, err
}

func encodeEscrowInfo(roundKey []byte, slot int) []byte {
	return append(append([]byte(escrowLabel), byte(slot)), roundKey...)
}

// SealEscrow encrypts the share of slot, and no other piece, to a public escrow key. It needs the whole key in FirstEpoch.
func (h *Holder) SealEscrow(slot int, escrowKey []byte) ([]byte, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.known.pieces.isComplete() || h.known.epoch != FirstEpoch {
		return nil, ErrIncomplete
	}
	key, err := hpke.MLKEM768X25519().NewPublicKey(escrowKey)
	if err != nil {
		return nil, fmt.Errorf("escrow key of slot %d: %w", slot, err)
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), encodeEscrowInfo(h.publicKey, slot), h.known.encodeShare(slot))
}

// OpenEscrow returns the share in a result of SealEscrow for the round key with the given public half.
func OpenEscrow(secret, roundKey []byte, slot int, sealed []byte) (share []byte, err error) {
	key, err := hpke.MLKEM768X25519().NewPrivateKey(secret)
	if err == nil {
		share, err = hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), encodeEscrowInfo(roundKey, slot), sealed)
	}
	if err != nil {
		return nil, fmt.Errorf("open the escrowed share of slot %d: %w", slot, err)
	}
	return share, nil
}
