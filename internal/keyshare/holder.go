package keyshare

import (
	"bytes"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
)

const sealLabel = "kalcount/v2/key share\x00"

var (
	// ErrLost reports a round key that is missing, erased or corrupt.
	ErrLost = errors.New("round key is lost")
	// ErrIncomplete reports that a node has its share, and needs that of another node to rebuild the key.
	ErrIncomplete = errors.New("round key needs the share of another node")

	errNoShare = errors.New("this node holds no share of the round key")
)

// Holder is the memory of one node for one round's key. Its methods return the bytes that the node must store, which
// are never the whole of a split key. The zero value holds nothing. It is safe for concurrent use.
type Holder struct {
	mutex     sync.Mutex
	publicKey []byte
	// known is zero unless the key is split. accumulator is nil until the key is whole.
	known       sharing
	accumulator *mask.Accumulator
	// recipient is never stored, so a share that was sealed to it is useless once the Holder is gone.
	recipient hpke.PrivateKey
}

// setKey makes value, a secret or pieces, the key. It verifies a whole key unless publicKey is nil.
func (h *Holder) setKey(publicKey, value []byte) error {
	key, err := rebuildKey(value)
	var accumulator *mask.Accumulator
	switch {
	case errors.Is(err, ErrIncomplete):
	case err != nil:
		return err
	case publicKey != nil && !bytes.Equal(key.Public(), publicKey):
		return errors.New("the secret does not match the public key")
	default:
		publicKey = key.Public()
		accumulator = mask.NewAccumulator(key)
	}
	h.publicKey = publicKey
	h.accumulator = accumulator
	h.known = sharing{}
	if len(value) != SecretSize {
		return h.known.merge(value)
	}
	return nil
}

// Load adopts what an earlier Holder has stored.
func (h *Holder) Load(publicKey, stored []byte) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.setKey(publicKey, stored); err != nil {
		return fmt.Errorf("%w: %w", ErrLost, err)
	}
	return nil
}

// Generate replaces the key with a fresh one that is not split.
func (h *Holder) Generate() (publicKey, secret []byte, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	secret = make([]byte, SecretSize)
	rand.Read(secret)
	err = h.setKey(nil, secret)
	return h.publicKey, secret, err
}

// GenerateSplit replaces the key with a fresh one, and returns the share of slot.
func (h *Holder) GenerateSplit(slot int) (publicKey, share []byte, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	generated := sharing{generatePieces(), FirstEpoch}
	err = h.setKey(nil, generated.encode())
	return h.publicKey, generated.encodeShare(slot), err
}

// GetRecipient returns the public key to which other nodes seal their pieces for this Holder.
func (h *Holder) GetRecipient() (_ []byte, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.recipient == nil {
		if h.recipient, err = hpke.MLKEM768X25519().GenerateKey(); err != nil {
			return nil, err
		}
	}
	return h.recipient.PublicKey().Bytes(), nil
}

func encodeSealInfo(publicKey []byte) []byte { return append([]byte(sealLabel), publicKey...) }

// Seal encrypts the pieces that the Holder knows to the result of another Holder's GetRecipient.
func (h *Holder) Seal(recipient []byte) ([]byte, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.known == (sharing{}) {
		return nil, errNoShare
	}
	key, err := hpke.MLKEM768X25519().NewPublicKey(recipient)
	if err != nil {
		return nil, fmt.Errorf("recipient of a share: %w", err)
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), encodeSealInfo(h.publicKey), h.known.encode())
}

// Combine rebuilds the key with the given public half from results of Seal, and from the Holder's own share if that
// is of the same key. It returns the share of slot if it is new, and changes nothing after an error.
func (h *Holder) Combine(publicKey []byte, slot int, sealed [][]byte) (share []byte, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var known sharing
	hasShare := bytes.Equal(h.publicKey, publicKey)
	switch {
	case hasShare && h.accumulator != nil:
		return nil, nil
	case h.recipient == nil:
		return nil, errors.New("the shares are sealed to an earlier worker")
	case hasShare:
		known = h.known
	}
	for _, ciphertext := range sealed {
		opened, err := hpke.Open(h.recipient, hpke.HKDFSHA256(), hpke.AES256GCM(), encodeSealInfo(publicKey), ciphertext)
		if err == nil {
			err = known.merge(opened)
		}
		if err != nil {
			return nil, fmt.Errorf("open a sealed share: %w", err)
		}
	}
	if !known.pieces.isComplete() {
		return nil, ErrIncomplete
	}
	if err := h.setKey(publicKey, known.encode()); err != nil || hasShare {
		return nil, err
	}
	return known.encodeShare(slot), nil
}

// Refresh advances the Holder to epoch, unless it is there, and returns the share of slot in it.
func (h *Holder) Refresh(slot int, epoch Epoch) (share []byte, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.known == (sharing{}):
		return nil, fmt.Errorf("%w: %w", ErrLost, errNoShare)
	case h.known.epoch.CanAdvanceTo(epoch, slot):
		h.known = h.known.refresh(int(epoch.ExcludedSlot))
	case h.known.epoch != epoch:
		return nil, fmt.Errorf("%w: the share of slot %d cannot advance from epoch %d to %d", ErrLost, slot, h.known.epoch.Number, epoch.Number)
	}
	return h.known.encodeShare(slot), nil
}

// GetAccumulator returns the accumulator of the whole key, ErrIncomplete or ErrLost.
func (h *Holder) GetAccumulator() (*mask.Accumulator, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case h.publicKey == nil:
		return nil, ErrLost
	case h.accumulator == nil:
		return nil, ErrIncomplete
	}
	return h.accumulator, nil
}

// Sum is mask.Accumulator.Sum for the enrollments of proposal. With a split key, the vector is encrypted to the SumKey
// of proposal.
func (h *Holder) Sum(scope mask.Scope, proposal codec.Digest, enrollments []codec.Digest, topUp *mask.TopUp) (mask.Sum, error) {
	accumulator, err := h.GetAccumulator()
	if err != nil {
		return mask.Sum{}, err
	}
	sum := accumulator.Sum(scope, enrollments, topUp)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.known != (sharing{}) && len(sum.Missing) == 0 {
		sum.Vector = new(h.known.pieces.deriveSumKey(proposal)).encrypt(sum.Vector)
	}
	return sum, nil
}

// DeriveSumKey returns the pieces of the SumKey of proposal that the share of slot gives, also if the key is whole.
func (h *Holder) DeriveSumKey(slot int, proposal codec.Digest) (*SumKey, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.known == (sharing{}) {
		return nil, errNoShare
	}
	return DeriveSumKey(h.known.encodeShare(slot), proposal)
}

// DeriveSuccessorPieces returns the SuccessorPieces of the ballot of slot for proposal. It needs the whole key.
func (h *Holder) DeriveSuccessorPieces(slot int, proposal codec.Digest) (*SuccessorPieces, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.known.pieces.isComplete() {
		return nil, ErrIncomplete
	}
	return h.known.deriveSuccessorPieces(slot, proposal), nil
}
