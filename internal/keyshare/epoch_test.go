package keyshare_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/keyshare"
)

func TestRefreshKeepsTheKeyAndExcludesOneSlot(t *testing.T) {
	publicKey, shares := createShares(t)
	expected, err := keyshare.Rebuild(shares[:]...)
	assert.RequireNoError(t, err)
	for excludedSlot := range keyshare.NodeCount {
		next := keyshare.FirstEpoch.ComputeNext(excludedSlot)
		var refreshed [][]byte
		for slot, share := range shares {
			advanced, err := loadHolder(t, publicKey, share).Refresh(slot, next)
			if (slot == excludedSlot) != errors.Is(err, keyshare.ErrLost) {
				t.Fatalf("refreshing slot %d without slot %d returns %v", slot, excludedSlot, err)
			} else if err == nil {
				refreshed = append(refreshed, advanced)
			}
		}
		if actual, err := keyshare.Rebuild(refreshed...); err != nil || actual != expected {
			t.Errorf("the refreshed shares give another key, with error %v", err)
		}
		for _, share := range refreshed {
			// The former share is also tried under the new epoch's label.
			relabelled := slices.Concat(shares[excludedSlot][:keyshare.ShareSize], next.Encode())
			for _, pair := range [][][]byte{{shares[excludedSlot], share}, {relabelled, share}, {share, relabelled}} {
				if actual, _ := keyshare.Rebuild(pair...); actual == expected {
					t.Errorf("the former share of slot %d and a refreshed one give the key", excludedSlot)
				}
			}
		}
	}
}

func TestSharesOfReleasedVersionGiveTheirKey(t *testing.T) {
	piece := func(value byte) []byte { return bytes.Repeat([]byte{value}, keyshare.SecretSize) }
	expected := sha256.Sum256(slices.Concat([]byte("kalcount/v2/round key\x00"), piece(1), piece(2), piece(3)))
	epoch := keyshare.Epoch{}.Encode()
	if actual, err := keyshare.Rebuild(slices.Concat(piece(0), piece(2), piece(3), epoch), slices.Concat(piece(1), piece(0), piece(3), epoch)); err != nil || actual != expected {
		t.Errorf("the shares give another key, with error %v", err)
	}
}
