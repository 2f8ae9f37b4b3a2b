package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
)

// GetEndorsedGenerations returns the generation list in force for relays. A generation whose addresses an operator has changed has those
// that its endorsements cover.
func (l *Ledger) GetEndorsedGenerations() network.Generations {
	if state := l.generationState.Load(); state.refusal == nil && state.checked.EndorsedGenerations != nil {
		return state.checked.EndorsedGenerations
	}
	return l.GetGenerations()
}

// GetNetworkUpdate returns what a relay with the first network file lacks, or nil.
func (l *Ledger) GetNetworkUpdate() *protocol.NetworkUpdate {
	update := &protocol.NetworkUpdate{Successors: slices.Clip(l.GetEndorsedGenerations()[1:]), Memberships: l.ListTallyMemberships()}
	if len(update.Successors)+len(update.Memberships) == 0 {
		return nil
	}
	return update
}

// GetProgress is ReadProgress for the running node.
func (l *Ledger) GetProgress() succession.Progress {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return computeProgress(l.entries)
}

func computeProgress(entries []*Entry) (progress succession.Progress) {
	for _, entry := range slices.Backward(entries) {
		if entry.addToProgress(&progress) {
			break
		}
	}
	return progress
}

// ListNodesWithOtherGenerations returns the reachable nodes whose generations or endorsements differ from this node's, and a
// digest of theirs.
func (l *Ledger) ListNodesWithOtherGenerations() (nodes []network.Collector, digest codec.Digest) {
	own := hashEndorsements(l.GetEndorsedGenerations())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, p := range l.peers {
		if len(p.Keeper.Generations) > 0 && p.Keeper.Endorsements != own && p.isReachable(l.env.Now(), l.computeTiming()) {
			nodes = append(nodes, p.Collector)
			digest = codec.HashValue([]any{digest, p.Address, p.Keeper.Endorsements})
		}
	}
	return nodes, digest
}

// hashEndorsements returns protocol.KeeperStatus.Endorsements. It covers each successor whole, because another address voids its endorsements.
func hashEndorsements(generations network.Generations) codec.Digest {
	return codec.HashValue([]any{generations[0].ComputeDigest(), generations[1:]})
}
