package tally

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
)

// A shard's replicas divide the load of its first node if that fails, so a node gets a shard per relaysPerShard relays,
// each with different replicas. More than maxShardsPerNode would only make the group commits smaller.
const (
	relaysPerShard   = 1000
	maxShardsPerNode = 4
)

// chooseShardCount returns the ShardCount of a descriptor.
func chooseShardCount(nodeCount, relayCount int) int {
	return nodeCount * max(min(relayCount/nodeCount/relaysPerShard, nodeCount-1, maxShardsPerNode), 1)
}

// countUsableNodes returns the TallyNodeCount of a new descriptor.
func (t *Tally) countUsableNodes() int { return network.CountUsableNodes(len(t.ledger.ListOwnNodes())) }

// stepDrafts keeps open the register of the drafts, which a tally has one of for each number of replicas.
func (t *Tally) stepDrafts(alarm *node.Alarm) *register.Register {
	slots, drafts := listCoordinatorSlots(t.countUsableNodes()), t.drafts.Load()
	if !slices.Contains(slots, t.env.NodeIndex) {
		return nil
	}
	if drafts == nil || len(drafts.Slots) != len(slots) && !t.describer.retry.IsRunning() {
		if drafts != nil {
			drafts.Delete()
		}
		// A forgotten draft costs at most a second descriptor of one revision, of which every node chooses the same.
		drafts = t.openRegister(fmt.Sprintf("%s-%d", draftsName, len(slots)), slots, func(bool) bool { return true })
		t.drafts.Store(drafts)
	}
	drafts.Step(alarm)
	return drafts
}

// registerDraft calls done with the draft that the tally signs for the round of offered. That is an earlier draft of
// any node if it differs only in its random salts. Otherwise it is offered, with a revision above every earlier one.
func (t *Tally) registerDraft(drafts *register.Register, offered *protocol.Descriptor, done func(*protocol.Descriptor, error)) {
	var chosen protocol.Descriptor
	drafts.Update(func(current register.Value) (register.Value, bool) {
		var known []protocol.Descriptor
		if len(current.Head) > 0 {
			t.env.ExitOnError(codec.Decode(current.Head, &known))
		}
		chosen = *offered
		if index := slices.IndexFunc(known, func(draft protocol.Descriptor) bool { return draft.Round == offered.Round }); index >= 0 {
			earlier := known[index]
			chosen.Revision, chosen.Sketches = max(offered.Revision, earlier.Revision), earlier.Sketches
			if codec.HashValue(&chosen) == codec.HashValue(&earlier) {
				return current, false
			}
			chosen.Revision, chosen.Sketches = max(offered.Revision, earlier.Revision+1), offered.Sketches
		}
		now := t.env.Now()
		known = slices.DeleteFunc(known, func(draft protocol.Descriptor) bool {
			return draft.Round == offered.Round || draft.Round.Time().Before(now)
		})
		return register.Value{Head: codec.Encode(append(known, chosen))}, true
	}, func(_ register.Value, err error) {
		if err != nil {
			done(nil, fmt.Errorf("store the draft on a majority of the tally's nodes: %w", err))
		} else {
			done(&chosen, nil)
		}
	})
}
