package oracle

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// checkErasure requires that no keeper's disks hold a usable round key after its vote: neither the key file of a
// single node, nor the shares of two nodes.
func (o *oracle) checkErasure(summary *RoundSummary, id protocol.RoundID, outcome *record.Round) {
	holders := slices.Clone(outcome.KeyHolders)
	for _, file := range o.record.KeyFiles {
		if file.Round == id && file.Time.After(outcome.ClosedAt) {
			holders = append(holders, file.Node)
		}
	}
	var names []string
	for _, node := range holders {
		if o.plan.Network.KeeperNodeCount == 1 || containSiblings([]workload.Node{node}, holders) {
			names = append(names, node.GetName())
		}
	}
	if len(names) > 0 {
		o.addViolation(summary, "%q hold a usable round key after their vote", names)
	}
}

// checkDecisions requires that each keeper has voted for one proposal and released one sum. A rollback restores round
// keys, which lets a keeper vote again.
func (o *oracle) checkDecisions(summary *RoundSummary, id protocol.RoundID, unmaskedFaults []firedFault) {
	hasRestoredKeys := slices.ContainsFunc(unmaskedFaults, func(fault firedFault) bool {
		return fault.Target == workload.Keeper && fault.Action == workload.Rollback
	})
	votes, sums := map[int]codec.Digest{}, map[int]codec.Digest{}
	for _, decision := range o.record.Decisions {
		digests := votes
		predicate := "has voted for two proposals"
		if decision.IsRelease {
			digests = sums
			predicate = "has released two sums"
		}
		if decision.Round != id || hasRestoredKeys && !decision.IsRelease {
			continue
		}
		if previous, isKnown := digests[decision.Keeper]; isKnown && previous != decision.Digest {
			o.addViolation(summary, "keeper-%d %s, %s and %s", decision.Keeper, predicate, previous, decision.Digest)
		}
		digests[decision.Keeper] = decision.Digest
	}
}
