package worker

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The methods in this file change no file, and run concurrently in the key's worker.

// GetRecipient implements node.RoundKeys.
func (k *RoundKeys) GetRecipient(times protocol.Times) ([]byte, error) {
	return getBytes(k.callWorker(times, keyRequest{Operation: operationGetRecipient}))
}

// SealShare implements node.RoundKeys.
func (k *RoundKeys) SealShare(times protocol.Times, recipient []byte) ([]byte, error) {
	return getBytes(k.callWorker(times, keyRequest{Operation: operationSeal, PublicKey: recipient}))
}

func getBytes(response *keyResponse, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return response.Bytes, nil
}

// DeriveSumKey implements node.RoundKeys.
func (k *RoundKeys) DeriveSumKey(times protocol.Times, slot int, proposal codec.Digest) (*keyshare.SumKey, error) {
	response, err := k.callWorker(times, keyRequest{Operation: operationDeriveSumKey, Placement: &protocol.Placement{Slot: slot}, Proposal: proposal})
	if err != nil {
		return nil, err
	}
	return response.SumKey, nil
}

// Add implements node.RoundKeys.
func (k *RoundKeys) Add(times protocol.Times, scope mask.Scope, parts []mask.Part) ([]mask.Tag, error) {
	response, err := k.callWorker(times, keyRequest{Operation: operationAdd, Scope: scope, Parts: parts})
	if err != nil {
		return nil, err
	}
	return response.Tags, nil
}

// Sum implements node.RoundKeys.
func (k *RoundKeys) Sum(times protocol.Times, scope mask.Scope, proposal codec.Digest, enrollments []codec.Digest, topUp *mask.TopUp) (mask.Sum, error) {
	response, err := k.callWorker(times, keyRequest{Operation: operationSum, Scope: scope, Proposal: proposal, TopUp: topUp, enrollments: enrollments})
	if err != nil {
		return mask.Sum{}, err
	}
	return response.Sum, nil
}

// PrepareSum implements node.RoundKeys.
func (k *RoundKeys) PrepareSum(times protocol.Times, scope mask.Scope, enrollments []codec.Digest) error {
	_, err := k.callWorker(times, keyRequest{Operation: operationPrepareSum, Scope: scope, enrollments: enrollments})
	return err
}
