package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// GetEndorsedChain returns the chain in force for relays. A generation whose addresses an operator has changed has those
// that its endorsements cover.
func (l *Ledger) GetEndorsedChain() network.Chain {
	if state := l.chainState.Load(); state.refusal == nil && state.checked.EndorsedChain != nil {
		return state.checked.EndorsedChain
	}
	return l.GetChain()
}

// GetNetworkUpdate returns what a relay with the first network file lacks, or nil.
func (l *Ledger) GetNetworkUpdate() *protocol.NetworkUpdate {
	update := &protocol.NetworkUpdate{Successors: slices.Clip(l.GetEndorsedChain()[1:]), Memberships: l.ListTallyMemberships()}
	if len(update.Successors)+len(update.Memberships) == 0 {
		return nil
	}
	return update
}
