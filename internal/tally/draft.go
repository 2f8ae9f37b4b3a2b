package tally

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
)

// A shard's replicas divide the load of its first node if that fails, so a node gets a shard per relaysPerShard relays,
// each with different replicas, and a second one from minRelaysPerShard each. More than maxShardsPerNode would only make the group commits smaller.
const (
	relaysPerShard    = 1000
	minRelaysPerShard = 100
	maxShardsPerNode  = 4
)

// draftCache spares each Step the decoding of the drafts' register.
type draftCache struct {
	head   []byte
	drafts []protocol.Descriptor
}

// chooseShardCount returns the ShardCount of a descriptor.
func chooseShardCount(nodeCount, relayCount int) int {
	shardsPerNode := max(relayCount/nodeCount/relaysPerShard, min(relayCount/nodeCount/minRelaysPerShard, 2))
	return nodeCount * max(min(shardsPerNode, nodeCount-1, maxShardsPerNode), 1)
}

// countUsableNodes returns the TallyNodeCount of a new descriptor.
func (t *Tally) countUsableNodes() int { return network.CountUsableNodes(len(t.ledger.ListOwnNodes())) }

// stepDrafts keeps open the register of the drafts, which a tally has one of for each number of replicas.
func (t *Tally) stepDrafts(alarm *node.Alarm) *register.Register {
	slots := listCoordinatorSlots(t.countUsableNodes())
	drafts := t.drafts.Load()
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

func (t *Tally) decodeDrafts(value register.Value) (drafts []protocol.Descriptor) {
	if len(value.Head) > 0 {
		t.env.ExitOnError(codec.Decode(value.Head, &drafts))
	}
	return drafts
}

// listUnfinishedDrafts returns this node's drafts for rounds from earliest on that the ledger lacks, or has an earlier revision
// of. The node that registered one may have completed it and failed, and its relays or its disk may have the descriptor.
func (t *Tally) listUnfinishedDrafts(drafts *register.Register, earliest time.Time) []protocol.Descriptor {
	if head := drafts.GetValue().Head; !bytes.Equal(head, t.draftCache.head) {
		t.draftCache.head, t.draftCache.drafts = head, t.decodeDrafts(register.Value{Head: head})
	}
	return slices.DeleteFunc(slices.Clone(t.draftCache.drafts), func(draft protocol.Descriptor) bool {
		entry := t.ledger.Get(draft.Round)
		return draft.Round.Time().Before(earliest) || entry != nil && (entry.Round == nil || entry.Round.Revision >= draft.Revision)
	})
}

// registerDraft calls done with the draft that the tally signs for the round of candidate. That is an earlier draft of any node
// if it differs only in its salts, runs and noise targets, or in keys that no keeper has refused: two nodes that describe at once can get different
// keys, and a needless revision costs the round if it spreads late. Otherwise it is candidate, with a revision above every earlier one.
func (t *Tally) registerDraft(drafts *register.Register, candidate *protocol.Descriptor, refusedDraft codec.Digest, done func(*protocol.Descriptor, error)) {
	var chosen protocol.Descriptor
	drafts.Update(func(current register.Value) (register.Value, bool) {
		known := t.decodeDrafts(current)
		chosen = *candidate
		if index := slices.IndexFunc(known, func(draft protocol.Descriptor) bool { return draft.Round == candidate.Round }); index >= 0 {
			earlier := known[index]
			chosen.Revision = max(candidate.Revision, earlier.Revision)
			chosen.Sketches = earlier.Sketches
			chosen.TallyRuns = earlier.TallyRuns
			chosen.Noise = earlier.Noise
			chosen.NoiseRounds = earlier.NoiseRounds
			earlierDigest := codec.HashValue(&earlier)
			if earlierDigest != refusedDraft && len(earlier.RoundKeys) == len(candidate.RoundKeys) {
				chosen.RoundKeys = earlier.RoundKeys
				chosen.Audit = earlier.Audit
			}
			if codec.HashValue(&chosen) == earlierDigest {
				return current, false
			}
			chosen = *candidate
			chosen.Revision = max(candidate.Revision, earlier.Revision+1)
		}
		now := t.env.Now()
		known = slices.DeleteFunc(known, func(draft protocol.Descriptor) bool {
			return draft.Round == candidate.Round || draft.Round.Time().Before(now)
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
