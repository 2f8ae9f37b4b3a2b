package keeper

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// reloadBatchLength bounds the memory for parts that are read back from the log.
const reloadBatchLength = 1024

func newMaskScope(round *protocol.Round, keeperIndex int) mask.Scope {
	return mask.Scope{Descriptor: round.Digest, KeeperIndex: keeperIndex, Shape: round.Shape}
}

// computeTags adds the masks of the parts that are not refused to the round's accumulator.
func (k *Keeper) computeTags(id node.KeyID, round *protocol.Round, keeperIndex int, parts []checkedPart) ([]mask.Tag, error) {
	accepted := make([]mask.Part, 0, len(parts))
	for _, part := range parts {
		if part.err == nil {
			contexts := make([]mask.Context, len(part.Header.Layers))
			for layerIndex := range contexts {
				contexts[layerIndex] = part.Header.ComputeContext(layerIndex)
			}
			accepted = append(accepted, mask.Part{Enrollment: part.digest, Contexts: contexts, Encapsulations: part.Encapsulations})
		}
	}
	computed, err := k.addMasks(id, round, keeperIndex, accepted)
	if err != nil {
		return nil, err
	}
	tags := make([]mask.Tag, len(parts))
	for index, part := range parts {
		if part.err != nil {
			tags[index] = newRefusalTag(part.err)
		} else {
			tags[index] = computed[0]
			computed = computed[1:]
		}
	}
	return tags, nil
}

// reloadParts adds the masks of stored parts to the accumulator. It skips those of other descriptors.
func (k *Keeper) reloadParts(id node.KeyID, log *partLog, round *protocol.Round, keeperIndex int, digests []codec.Digest) error {
	for batch := range slices.Chunk(digests, reloadBatchLength) {
		parts := slices.DeleteFunc(log.load(batch), func(part checkedPart) bool { return part.Header.Descriptor != round.Digest })
		if _, err := k.computeTags(id, round, keeperIndex, parts); err != nil {
			return err
		}
	}
	return nil
}

// recoverSeeds starts to add the masks of the parts that have come from a sibling or precede a restart, so that any
// node can vote without delay. The vote repeats whatever fails here.
func (k *Keeper) recoverSeeds(entry *ledger.Entry) {
	keeperIndex := k.findOwnIndex(entry)
	key := k.findRoundKey(entry.Round, keeperIndex)
	if !key.isStored() || key.isIncomplete || !entry.Round.IsCurrentVersion() {
		return
	}
	log := k.openPartLog(entry.ID)
	// Step does not wait for an append. The next poll causes another Step.
	if log == nil || !log.mutex.TryLock() {
		return
	}
	defer log.mutex.Unlock()
	if log.isRecovering || len(log.unrecovered) == 0 {
		return
	}
	digests := log.unrecovered
	log.unrecovered = nil
	log.isRecovering = true
	k.env.Go(func() {
		if err := k.reloadParts(key.KeyID, log, entry.Round, keeperIndex, digests); err != nil {
			k.recordKeyError(key.KeyID, err)
		}
		log.mutex.Lock()
		log.isRecovering = false
		log.mutex.Unlock()
		k.env.Wake()
	})
}

// requeueParts has the seeds of all parts recovered again, for a new worker or descriptor. p may be nil.
func (p *partLog) requeueParts() {
	if p != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.unrecovered = slices.Clip(p.order)
	}
}

// sumMasks returns the sum of this keeper's masks over the enrollments of proposal, all of which are in log.
func (k *Keeper) sumMasks(id node.KeyID, log *partLog, round *protocol.Round, keeperIndex int, proposal codec.Digest, enrollments []codec.Digest, topUp *mask.TopUp) ([]byte, error) {
	sum, err := k.keys.Sum(id, newMaskScope(round, keeperIndex), proposal, enrollments, topUp)
	if err != nil || len(sum.Missing) == 0 {
		return sum.Vector, err
	}
	if err := k.reloadParts(id, log, round, keeperIndex, sum.Missing); err != nil {
		return nil, err
	}
	sum, err = k.keys.Sum(id, newMaskScope(round, keeperIndex), proposal, enrollments, topUp)
	if err == nil && len(sum.Missing) > 0 {
		err = fmt.Errorf("the masks of enrollment %s cannot be recovered", sum.Missing[0])
	}
	return sum.Vector, err
}
