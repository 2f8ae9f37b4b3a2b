package keyshare

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
)

const (
	// EpochSize is the size of an encoded Epoch.
	EpochSize = 5

	refreshLabel = "kalcount/v3/refresh\x00"
)

// Epoch names one sharing of a key. Only shares of the same epoch combine. The zero value is the only epoch of a key of
// v0.2.0. See journal/bugs/replaced-disk-gives-round-key.md.
type Epoch struct {
	_      struct{} `cbor:",toarray"`
	Number uint32
	// ExcludedSlot is the slot whose share of the previous epoch does not give its share of this one.
	ExcludedSlot uint8
}

// FirstEpoch is that of a new key.
var FirstEpoch = Epoch{Number: 1}

// ComputeNext returns the epoch that follows e and excludes a slot.
func (e Epoch) ComputeNext(excludedSlot int) Epoch {
	return Epoch{Number: e.Number + 1, ExcludedSlot: uint8(excludedSlot)}
}

// CanAdvanceTo reports whether the share of slot in e gives its share in next.
func (e Epoch) CanAdvanceTo(next Epoch, slot int) bool {
	return e.Number > 0 && next.Number == e.Number+1 && next.ExcludedSlot < NodeCount && int(next.ExcludedSlot) != slot
}

// Encode returns the EpochSize bytes that follow a stored share.
func (e Epoch) Encode() []byte {
	return append(binary.LittleEndian.AppendUint32(nil, e.Number), e.ExcludedSlot)
}

// DecodeEpoch is the inverse of Epoch.Encode.
func DecodeEpoch(data []byte) (Epoch, error) {
	if len(data) != EpochSize {
		return Epoch{}, fmt.Errorf("epoch has %d bytes, expected %d", len(data), EpochSize)
	}
	return Epoch{Number: binary.LittleEndian.Uint32(data), ExcludedSlot: data[4]}, nil
}

// refresh returns the known pieces in the next epoch, which have the same XOR. The changes derive from the piece that
// the excluded slot lacks, so the other two slots compute them without a message, and nobody can undo them.
func (s sharing) refresh(excludedSlot int) sharing {
	next := sharing{s.pieces, s.epoch.ComputeNext(excludedSlot)}
	for index := range next.pieces {
		if index == excludedSlot {
			continue
		}
		mac := hmac.New(sha256.New, s.pieces[excludedSlot][:])
		mac.Write(append([]byte(refreshLabel), byte(index)))
		change := mac.Sum(nil)
		for _, piece := range []*[SecretSize]byte{&next.pieces[index], &next.pieces[excludedSlot]} {
			if *piece != [SecretSize]byte{} {
				subtle.XORBytes(piece[:], piece[:], change)
			}
		}
	}
	return next
}
