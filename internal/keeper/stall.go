package keeper

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A hung volume returns no error, and its write may hold any lock of the keeper or its ledger.

// refuseIfStalled returns the answer of a node whose disk has stalled, or nil. Such a node fails its polls like one that
// is down, so that collectors name it and do not rely on its outdated status.
func (k *Keeper) refuseIfStalled() *protocol.Refusal {
	if duration, isStalled := k.disk.FindStall(); isStalled {
		return protocol.Refuse(protocol.Unavailable, "a write to this node's disk has not returned for %s", duration)
	}
	return nil
}

func (k *Keeper) findStalledHealth() (_ node.Health, isStalled bool) {
	duration, isStalled := k.disk.FindStall()
	return node.Health{Headline: "This node takes no part in rounds.", Problems: []node.Problem{{
		Kind:        node.StorageFailing,
		Description: fmt.Sprintf("A write to state_directory or round_key_directory has not returned for %s.", duration),
		Action:      "Repair the disk, or replace this node.",
	}}}, isStalled
}

// EraseExpiredKeys does so without the state directory and the locks of its writes, which can block Step for ever. The
// runtime calls it periodically, concurrently with Step.
func (k *Keeper) EraseExpiredKeys() {
	now := k.readKeyTime()
	deadlines := *k.deadlines.Load()
	k.eraseKeys(func(times protocol.Times) bool {
		deadline, found := deadlines[times]
		return now.HasPassed(times.GetExpiryTime()) || found && k.readRawClock() >= deadline
	})
	k.expireEscrowKeysIfStalled(now)
}

// monitoredKeys is a node.RoundKeys whose writes disk measures.
type monitoredKeys struct {
	node.RoundKeys
	disk *node.MonitoredStore
}

// Create implements node.RoundKeys.
func (m monitoredKeys) Create(id node.KeyID, placement *protocol.Placement) (node.RoundKeyInfo, error) {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.Create(id, placement)
}

// BindProposal implements node.RoundKeys.
func (m monitoredKeys) BindProposal(id node.KeyID, proposal codec.Digest) error {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.BindProposal(id, proposal)
}

// Erase implements node.RoundKeys.
func (m monitoredKeys) Erase(id node.KeyID) error {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.Erase(id)
}

// OpenPartLog implements node.RoundKeys.
func (m monitoredKeys) OpenPartLog(times protocol.Times, visit func(position int64, record []byte)) (node.Log, error) {
	return m.disk.MonitorLog(func() (node.Log, error) { return m.RoundKeys.OpenPartLog(times, visit) })
}

// RemovePartLog implements node.RoundKeys.
func (m monitoredKeys) RemovePartLog(times protocol.Times) error {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.RemovePartLog(times)
}

// CombineShares implements node.RoundKeys.
func (m monitoredKeys) CombineShares(info node.RoundKeyInfo, sealed [][]byte) error {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.CombineShares(info, sealed)
}

// RefreshShare implements node.RoundKeys.
func (m monitoredKeys) RefreshShare(info node.RoundKeyInfo) error {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.RefreshShare(info)
}

// SavePlacement implements node.RoundKeys.
func (m monitoredKeys) SavePlacement(id node.KeyID, placement protocol.Placement, grants protocol.Grants) error {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.SavePlacement(id, placement, grants)
}

// CreateEscrowKey implements node.RoundKeys.
func (m monitoredKeys) CreateEscrowKey(firstRound protocol.RoundID) ([]byte, error) {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.CreateEscrowKey(firstRound)
}

// AdvanceEscrowKey implements node.RoundKeys.
func (m monitoredKeys) AdvanceEscrowKey(firstRound, newFirstRound protocol.RoundID) error {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.AdvanceEscrowKey(firstRound, newFirstRound)
}

// EraseEscrowKey implements node.RoundKeys.
func (m monitoredKeys) EraseEscrowKey(firstRound protocol.RoundID) error {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.EraseEscrowKey(firstRound)
}

// OpenEscrow implements node.RoundKeys.
func (m monitoredKeys) OpenEscrow(info node.RoundKeyInfo, firstRound protocol.RoundID, sealed []byte) error {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.OpenEscrow(info, firstRound, sealed)
}

// WriteEscrowState implements node.RoundKeys.
func (m monitoredKeys) WriteEscrowState(data []byte) error {
	defer m.disk.BeginWrite()()
	return m.RoundKeys.WriteEscrowState(data)
}
