package keeper

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// attachAuditInput returns respond for the tally's RoundKeyRequest.
func (k *Keeper) attachAuditInput(id protocol.RoundID, respond func(protocol.Message)) func(protocol.Message) {
	return func(answer protocol.Message) {
		if response, isKey := answer.(*protocol.RoundKeyResponse); isKey {
			response.Audit = protocol.NewScope(k.ledger.GetGenerations(), id).DeriveAuditInput(k.env.Key)
		}
		respond(answer)
	}
}

// addMasks is node.RoundKeys.Add, and passes the encrypted shares of the audit to the recorder.
func (k *Keeper) addMasks(id node.KeyID, round *protocol.Round, keeperIndex int, parts []mask.Part) ([]mask.Tag, error) {
	scope := newMaskScope(round, keeperIndex)
	if k.audits.IsRecording(round) {
		scope.Audit = new(round.DeriveProjection(k.env.Key))
	}
	tags, err := k.keys.Add(id, scope, parts)
	for index := range parts {
		k.audits.AddShare(round, protocol.AuditShare{Enrollment: parts[index].Enrollment, Words: parts[index].AuditShare})
	}
	return tags, err
}

// unlockAuditShares precedes the erasure of the key for a ballot. An error costs only this node's audit record.
func (k *Keeper) unlockAuditShares(id node.KeyID, proposal codec.Digest) {
	entry := k.ledger.Get(id.Times.ID)
	if entry == nil || entry.Round == nil || !k.audits.IsRecording(entry.Round) {
		return
	}
	if padKey, err := k.keys.DeriveAuditPadKey(id); err == nil {
		k.audits.UnlockShares(entry.Round, proposal, padKey)
	}
}
