package keyshare_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/vector"
)

func sealFor(t *testing.T, sender, receiver *keyshare.Holder) []byte {
	recipient, err := receiver.GetRecipient()
	assert.RequireNoError(t, err)
	sealed, err := sender.Seal(recipient)
	assert.RequireNoError(t, err)
	return sealed
}

// createShares returns a public key and the share of each slot.
func createShares(t *testing.T) (publicKey []byte, shares [keyshare.NodeCount][]byte) {
	creator := new(keyshare.Holder)
	publicKey, share, err := creator.GenerateSplit(0)
	assert.RequireNoError(t, err)
	shares[0] = share
	for slot := 1; slot < keyshare.NodeCount; slot++ {
		holder := new(keyshare.Holder)
		shares[slot], err = holder.Combine(publicKey, slot, [][]byte{sealFor(t, creator, holder)})
		assert.RequireNoError(t, err)
	}
	return publicKey, shares
}

func loadHolder(t *testing.T, publicKey, share []byte) *keyshare.Holder {
	holder := new(keyshare.Holder)
	assert.RequireNoError(t, holder.Load(publicKey, share))
	return holder
}

func TestOnlySharesOfTwoSlotsGiveTheKey(t *testing.T) {
	publicKey, shares := createShares(t)
	for first := range shares {
		for second := range shares {
			secret, err := keyshare.Rebuild(shares[first], shares[second])
			if first == second {
				assert.RequireError(t, err, "share of another node")
				continue
			}
			key, _ := mask.NewRoundKey(secret)
			if err != nil || !bytes.Equal(key.Public(), publicKey) || bytes.Contains(shares[first], secret[:]) {
				t.Errorf("shares %d and %d do not give the key, or one contains its secret; error %v", first, second, err)
			}
		}
	}
}

func TestRestartedHoldersRebuildKeyAndLostShare(t *testing.T) {
	publicKey, shares := createShares(t)
	first := loadHolder(t, publicKey, shares[0])
	second := loadHolder(t, publicKey, shares[1])
	joiner := new(keyshare.Holder)
	if _, err := joiner.Combine(publicKey, 2, [][]byte{sealFor(t, first, joiner)}); !errors.Is(err, keyshare.ErrIncomplete) {
		t.Errorf("Combine with one share returned %v, expected ErrIncomplete", err)
	}
	if share, err := joiner.Combine(publicKey, 2, [][]byte{sealFor(t, first, joiner), sealFor(t, second, joiner)}); !bytes.Equal(share, shares[2]) {
		t.Errorf("the new share differs from the lost one; error %v", err)
	}
	if _, err := first.GetAccumulator(); !errors.Is(err, keyshare.ErrIncomplete) {
		t.Errorf("GetAccumulator with one share returned %v, expected ErrIncomplete", err)
	}
	share, combineErr := first.Combine(publicKey, 0, [][]byte{sealFor(t, second, first)})
	if _, err := first.GetAccumulator(); share != nil || errors.Join(combineErr, err) != nil {
		t.Errorf("rebuilding returned a share of %d bytes and errors %v, %v", len(share), combineErr, err)
	}
}

func TestSealedShareOpensOnlyForItsHolderAndKey(t *testing.T) {
	publicKey, shares := createShares(t)
	otherKey, _ := createShares(t)
	sender := loadHolder(t, publicKey, shares[0])
	receiver := loadHolder(t, publicKey, shares[1])
	successor := loadHolder(t, publicKey, shares[1])
	sealed := [][]byte{sealFor(t, sender, receiver)}
	_, err := receiver.Combine(otherKey, 1, sealed)
	assert.RequireError(t, err, "open a sealed share")
	_, err = successor.Combine(publicKey, 1, sealed)
	assert.RequireError(t, err, "earlier worker")
	sealFor(t, sender, successor)
	_, err = successor.Combine(publicKey, 1, sealed)
	assert.RequireError(t, err, "open a sealed share")
}

func TestWholeKeyIsNeverSealed(t *testing.T) {
	holder := new(keyshare.Holder)
	_, _, err := holder.Generate()
	assert.RequireNoError(t, err)
	recipient, err := holder.GetRecipient()
	assert.RequireNoError(t, err)
	_, err = holder.Seal(recipient)
	assert.RequireError(t, err, "no share")
}

func TestSumNeedsTheSharesOfTwoSlotsForItsProposal(t *testing.T) {
	holder := new(keyshare.Holder)
	proposal := codec.Digest{1}
	_, _, err := holder.GenerateSplit(0)
	assert.RequireNoError(t, err)
	scope := mask.Scope{Shape: vector.Shape{CounterCount: 4}}
	sum, err := holder.Sum(scope, proposal, nil, nil)
	assert.RequireNoError(t, err)
	expected := vector.New(scope.Shape).Bytes()
	if bytes.Contains(sum.Vector, expected[:8]) {
		t.Error("the sum of a split key is not encrypted")
	}
	for first := range keyshare.NodeCount {
		for second := range keyshare.NodeCount {
			for _, secondProposal := range []codec.Digest{proposal, {2}} {
				own, ownErr := holder.DeriveSumKey(first, proposal)
				other, otherErr := holder.DeriveSumKey(second, secondProposal)
				assert.RequireNoError(t, errors.Join(ownErr, otherErr))
				actual, err := own.Merge(other).Decrypt(sum.Vector)
				if isExpected := first != second && secondProposal == proposal; bytes.Equal(actual, expected) != isExpected {
					t.Errorf("slots %d and %d, second proposal %.2s: error is %v, expected the sum: %t", first, second, secondProposal, err, isExpected)
				}
			}
		}
	}
}
