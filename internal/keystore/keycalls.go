package keystore

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// The methods in this file change no file, and run concurrently in the key's worker.

// GetRecipient implements node.RoundKeys.
func (k *RoundKeys) GetRecipient(id node.KeyID) ([]byte, error) {
	return getBytes(k.callWorker(id, keyRequest{Operation: operationGetRecipient}))
}

// SealShare implements node.RoundKeys.
func (k *RoundKeys) SealShare(id node.KeyID, recipient []byte) ([]byte, error) {
	return getBytes(k.callWorker(id, keyRequest{Operation: operationSeal, PublicKey: recipient}))
}

func getBytes(response keyResponse, err error) ([]byte, error) { return response.Bytes, err }

// DeriveSumKey implements node.RoundKeys.
func (k *RoundKeys) DeriveSumKey(id node.KeyID, slot int, proposal codec.Digest) (*keyshare.SumKey, error) {
	response, err := k.callWorker(id, keyRequest{Operation: operationDeriveSumKey, Placement: &protocol.Placement{Slot: slot}, Proposal: proposal})
	return response.SumKey, err
}

// DeriveSuccessorPieces implements node.RoundKeys.
func (k *RoundKeys) DeriveSuccessorPieces(id node.KeyID, slot int, proposal codec.Digest) (*keyshare.SuccessorPieces, error) {
	response, err := k.callWorker(id, keyRequest{Operation: operationDeriveSuccessorPieces, Placement: &protocol.Placement{Slot: slot}, Proposal: proposal})
	return response.Successors, err
}

// Add implements node.RoundKeys.
func (k *RoundKeys) Add(id node.KeyID, scope mask.Scope, parts []mask.Part) ([]mask.Tag, error) {
	response, err := k.callWorker(id, keyRequest{Operation: operationAdd, Scope: scope, Parts: parts})
	for index, share := range response.AuditShares {
		if len(share) > 0 {
			parts[index].AuditShare = vector.DecodeWords(share)
		}
	}
	return response.Tags, err
}

// DeriveAuditPadKey implements node.RoundKeys.
func (k *RoundKeys) DeriveAuditPadKey(id node.KeyID) ([]byte, error) {
	return getBytes(k.callWorker(id, keyRequest{Operation: operationDeriveAuditPadKey}))
}

// Sum implements node.RoundKeys.
func (k *RoundKeys) Sum(id node.KeyID, scope mask.Scope, proposal codec.Digest, enrollments []codec.Digest, topUp *mask.TopUp) (mask.Sum, error) {
	response, err := k.callWorker(id, keyRequest{Operation: operationSum, Scope: scope, Proposal: proposal, TopUp: topUp, enrollments: enrollments})
	return response.Sum, err
}

// PrepareSum implements node.RoundKeys.
func (k *RoundKeys) PrepareSum(id node.KeyID, scope mask.Scope, enrollments []codec.Digest) error {
	_, err := k.callWorker(id, keyRequest{Operation: operationPrepareSum, Scope: scope, enrollments: enrollments})
	return err
}
