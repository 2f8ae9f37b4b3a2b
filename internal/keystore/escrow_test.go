package keystore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

func openTemporaryRoundKeys(t *testing.T) *RoundKeys {
	keys, err := OpenRoundKeys(t.TempDir())
	assert.RequireNoError(t, err)
	t.Cleanup(func() { _ = keys.Close() })
	return keys
}

func TestEscrowGivesOneShareUntilItsKeyIsErased(t *testing.T) {
	creator, absent := openTemporaryRoundKeys(t), openTemporaryRoundKeys(t)
	escrowKey, err := absent.CreateEscrowKey(7)
	assert.RequireNoError(t, err)
	info, err := creator.Create(testKeyID, &protocol.Placement{Slot: 0})
	assert.RequireNoError(t, err)
	sealed, err := creator.SealEscrow(testKeyID, 2, escrowKey)
	assert.RequireNoError(t, err)
	info.Placement = (&protocol.Placement{Slot: 1})
	if absent.OpenEscrow(info, 7, sealed) == nil {
		t.Error("slot 1 opens the share of slot 2")
	}
	info.Placement = &protocol.Placement{Slot: 2}
	assert.RequireNoError(t, absent.OpenEscrow(info, 7, sealed))
	if len(absent.workers) > 0 {
		t.Error("a worker that has read the escrow key is still running")
	}
	if _, err := absent.Add(testKeyID, smallScope, nil); !errors.Is(err, node.ErrRoundKeyIncomplete) {
		t.Errorf("the share alone gives the error %v, expected %v", err, node.ErrRoundKeyIncomplete)
	}
	recipient, err := absent.GetRecipient(testKeyID)
	assert.RequireNoError(t, err)
	pieces, err := creator.SealShare(testKeyID, recipient)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, absent.CombineShares(info, [][]byte{pieces}))

	link := filepath.Join(t.TempDir(), "link")
	assert.RequireNoError(t, os.Link(filepath.Join(absent.path, formatEscrowKeyName(7)), link))
	assert.RequireNoError(t, errors.Join(absent.Erase(testKeyID), absent.EraseEscrowKey(7)))
	if content, err := os.ReadFile(link); err != nil || len(bytes.Trim(content, "\x00")) > 0 || absent.OpenEscrow(info, 7, sealed) == nil {
		t.Errorf("the escrow key is not overwritten, or still opens the share; read error: %v", err)
	}
}

func TestAdvancedEscrowKeyOpensOnlyLaterRounds(t *testing.T) {
	creator, absent := openTemporaryRoundKeys(t), openTemporaryRoundKeys(t)
	escrowKey, err := absent.CreateEscrowKey(7)
	assert.RequireNoError(t, err)
	info, err := creator.Create(testKeyID, &protocol.Placement{Slot: 0})
	assert.RequireNoError(t, err)
	sealed, err := creator.SealEscrow(testKeyID, 2, escrowKey)
	assert.RequireNoError(t, err)
	info.Placement = &protocol.Placement{Slot: 2}
	id := testKeyID.Times.ID
	assert.RequireNoError(t, errors.Join(absent.AdvanceEscrowKey(7, id), absent.AdvanceEscrowKey(id, id+1)))
	assert.ExpectError(t, absent.OpenEscrow(info, id+1, sealed), "does not cover")
	assert.RequireNoError(t, absent.OpenEscrow(info, id, sealed))
}

func TestEscrowKeyOfAnEarlierReleaseOpensAndDoesNotAdvance(t *testing.T) {
	creator, absent := openTemporaryRoundKeys(t), openTemporaryRoundKeys(t)
	escrowKey, secret, err := keyshare.GenerateEscrowKey()
	assert.RequireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(absent.path, formatEscrowKeyName(7)), storage.AppendRecord(nil, secret), 0o600)))
	info, err := creator.Create(testKeyID, &protocol.Placement{Slot: 0})
	assert.RequireNoError(t, err)
	sealed, err := creator.SealEscrow(testKeyID, 2, escrowKey)
	assert.RequireNoError(t, err)
	info.Placement = &protocol.Placement{Slot: 2}
	assert.ExpectError(t, absent.AdvanceEscrowKey(7, 8), "earlier release")
	assert.RequireNoError(t, absent.OpenEscrow(info, 7, sealed))
}

func TestFailedStartErasesTheEscrowKeysOfExpiredRounds(t *testing.T) {
	keys := openTemporaryRoundKeys(t)
	_, err := keys.Create(testKeyID, &protocol.Placement{})
	_, usedErr := keys.CreateEscrowKey(testKeyID.Times.ID)
	_, laterErr := keys.CreateEscrowKey(testKeyID.Times.ID + 1)
	assert.RequireNoError(t, errors.Join(err, usedErr, laterErr, keys.Close()))
	assert.RequireNoError(t, EraseExpiredKeys(keys.path, expireAt(testKeyID.Times.GetExpiryTime())))
	if firstRounds, err := keys.ListEscrowKeys(); err != nil || len(firstRounds) != 1 || firstRounds[0] != testKeyID.Times.ID+1 {
		t.Errorf("the escrow keys are %v with the error %v, expected only the later one", firstRounds, err)
	}
}
