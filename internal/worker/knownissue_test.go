package worker

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestStartThatKeepsFailingErasesTheShareOfAMissedRound(t *testing.T) {
	creator, absent := openTemporaryRoundKeys(t), openTemporaryRoundKeys(t)
	escrowKey, escrowErr := absent.CreateEscrowKey(testKeyID.Times.ID)
	info, createErr := creator.Create(testKeyID, &protocol.Placement{})
	sealed, sealErr := creator.SealEscrow(testKeyID, 2, escrowKey)
	assert.RequireNoError(t, errors.Join(escrowErr, createErr, sealErr, absent.Close()))
	assert.RequireNoError(t, EraseExpiredKeys(absent.path, testKeyID.Times.GetExpiryTime()))
	reopened, err := OpenRoundKeys(absent.path)
	assert.RequireNoError(t, err)
	defer reopened.Close()
	var violation error
	if info.Placement = (&protocol.Placement{Slot: 2}); reopened.OpenEscrow(info, testKeyID.Times.ID, sealed) == nil {
		violation = errors.New("the disk opens its share after the round's expiry")
	}
	knownissue.ExpectFailure(t, "escrow-key-outlives-expiry", violation)
}
