package keeper

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// advanceEscrowKeyCount is the number of rounds after the next one that have an escrow key of their own. A node that is
	// cut off erases one key per expiry, which holds against a quantum computer too, and only advances the last ones.
	advanceEscrowKeyCount = 8
	// advancingEscrowKeyCount is the number of those. The siblings may not have heard of the very last.
	advancingEscrowKeyCount = 2
	// maxNeededEscrowKeyCount exceeds the number of keys that listNeededEscrowKeys returns for MaxRoundsAhead rounds.
	maxNeededEscrowKeyCount = 2 * (protocol.MaxRoundsAhead + 2)
	// maxEscrowKeyCount bounds the escrow keys of a node that discards no share.
	maxEscrowKeyCount = maxNeededEscrowKeyCount + 2*advanceEscrowKeyCount
)

// escrowState is what a node stores beside its escrow keys.
type escrowState struct {
	Slot int `cbor:"slot"`
	// KeySets holds the latest known keys of each slot. The node's own may list keys that it has erased since.
	KeySets [keyshare.NodeCount]*protocol.EscrowKeySet `cbor:"key_sets"`
	// Escrows holds those of the rounds that have a replica. They outlive the node's share, because a sibling may need
	// its own to complete this node's ballot.
	Escrows      []protocol.Escrow `cbor:"escrows"`
	Reservations []reservation     `cbor:"reservations"`
	// FirstReservedRound follows every round whose reservation has been deleted.
	FirstReservedRound protocol.RoundID `cbor:"first_reserved_round"`
	// Schedule is as of the creation of the node's latest key.
	Schedule EscrowSchedule `cbor:"schedule"`
}

// escrowStore holds a node's escrow keys and state.
type escrowStore struct {
	// state, isModified, nextAttempt, which is an uptime, and statusKeys require decisionMutex.
	state escrowState
	// isModified is set while state has a change that must be stored before the next message to a sibling.
	isModified  bool
	nextAttempt time.Duration
	// statusKeys holds the set in the latest status of each sibling that has been recorded.
	statusKeys [keyshare.NodeCount]*protocol.EscrowKeySet
	// So do the next four. expiryDeadline is the uptime at which expireEscrowKeys acts, or zero. It has erased the keys
	// before firstUnexpiredRound, and need not check the rounds before firstUnsignedRound again.
	expiryDeadline                          time.Duration
	firstUnexpiredRound, firstUnsignedRound protocol.RoundID
	// readableUntil is the time, in Unix seconds, before which no round starts that the ledger lacks.
	readableUntil int64
	// isChecked is the result of HasCheckedEscrowKeys.
	isChecked atomic.Bool
	forecast  atomic.Pointer[escrowForecast]
	// keyMutex serializes the creation and erasure of keys. ownKeys points to an immutable set of those on disk.
	keyMutex sync.Mutex
	ownKeys  atomic.Pointer[protocol.EscrowKeySet]
}

// restoreEscrowState begins anew if the state is lost, or is that of another slot. It erases the keys that it does not list.
func (k *Keeper) restoreEscrowState() {
	data, readErr := k.keys.ReadEscrowState()
	firstRounds, listErr := k.keys.ListEscrowKeys()
	k.env.ExitOnError(errors.Join(readErr, listErr))
	state := &k.escrow.state
	slot := k.env.NodeIndex
	if data != nil {
		k.env.ExitOnError(codec.Decode(data, state))
	}
	own := &protocol.EscrowKeySet{Incarnation: k.drawIncarnation(0)}
	if data != nil && state.Slot == slot {
		own = state.KeySets[slot]
	} else {
		*state = escrowState{Slot: slot}
	}
	own.Keys = slices.DeleteFunc(own.Keys, func(key protocol.EscrowKey) bool { return !slices.Contains(firstRounds, key.FirstRound) })
	for _, firstRound := range firstRounds {
		if !hasEscrowKey(own, firstRound) {
			k.env.ExitOnError(k.keys.EraseEscrowKey(firstRound))
		}
	}
	k.escrow.ownKeys.Store(own)
}

// flushEscrowState stores the changes of the state in one write. A crash before it is like one before the messages that
// have caused them. The caller holds decisionMutex.
func (k *Keeper) flushEscrowState() {
	if k.escrow.isModified {
		k.writeEscrowState(k.escrow.ownKeys.Load())
	}
}

func (k *Keeper) writeEscrowState(own *protocol.EscrowKeySet) {
	if slot := k.env.NodeIndex; slot < keyshare.NodeCount {
		k.escrow.state.KeySets[slot] = own
		k.escrow.isModified = false
		k.env.ExitOnError(k.keys.WriteEscrowState(codec.Encode(&k.escrow.state)))
	}
}

func hasEscrowKey(set *protocol.EscrowKeySet, firstRound protocol.RoundID) bool {
	key := set.FindKey(firstRound)
	return key != nil && key.FirstRound == firstRound
}

// eraseEscrowKeys erases the keys that may open a share of the round lastRound. No message shows before then that the node
// has discarded such a share.
func (k *Keeper) eraseEscrowKeys(lastRound protocol.RoundID) {
	k.escrow.keyMutex.Lock()
	defer k.escrow.keyMutex.Unlock()
	for own := *k.escrow.ownKeys.Load(); len(own.Keys) > 0 && own.Keys[0].FirstRound <= lastRound; k.escrow.ownKeys.Store(new(own)) {
		k.env.ExitOnError(k.keys.EraseEscrowKey(own.Keys[0].FirstRound))
		own.Keys = own.Keys[1:]
	}
}

// listNeededEscrowKeys returns the first rounds of the keys that the node lacks. It needs one that outlives its share
// of each round that can be the last before an outage, and one for a revision of each round that has not started.
func (k *Keeper) listNeededEscrowKeys() (firstRounds []protocol.RoundID) {
	own := k.escrow.ownKeys.Load()
	for index := max(len(k.replicas)-protocol.MaxRoundsAhead-1, 0); index < len(k.replicas); index++ {
		r := k.replicas[index]
		isRevisable := r.record == nil && k.env.Now().Before(r.times.ID.Time())
		if isRevisable && own.FindKey(r.times.ID) == nil && len(firstRounds) == 0 {
			firstRounds = append(firstRounds, r.times.ID)
		}
		if (isRevisable || index == len(k.replicas)-1) && r.times.ID >= k.escrow.firstUnexpiredRound && !hasEscrowKey(own, r.times.ID+1) {
			firstRounds = append(firstRounds, r.times.ID+1)
		}
	}
	if len(firstRounds) == 0 && len(own.Keys) == 0 {
		return []protocol.RoundID{max(protocol.RoundID(k.env.Now().Unix()), k.escrow.firstUnexpiredRound)}
	}
	return firstRounds
}

// ensureEscrowKeys returns the node's keys, after it has created those that it needs. The caller holds decisionMutex.
func (k *Keeper) ensureEscrowKeys() *protocol.EscrowKeySet {
	if !k.splitsKeys() || k.env.GetUptime() < k.escrow.nextAttempt {
		return k.escrow.ownKeys.Load()
	}
	for _, firstRound := range k.listNeededEscrowKeys() {
		if own := k.escrow.ownKeys.Load(); len(own.Keys) >= maxEscrowKeyCount {
			k.eraseEscrowKeys(own.Keys[0].FirstRound)
		}
		if !k.tryCreateEscrowKey(firstRound) {
			break
		}
	}
	return k.escrow.ownKeys.Load()
}

// createAdvanceEscrowKey creates at most one key, so that no request waits for all. The caller holds decisionMutex.
func (k *Keeper) createAdvanceEscrowKey() {
	own := k.escrow.ownKeys.Load()
	if len(k.replicas) == 0 || len(own.Keys) >= maxEscrowKeyCount-maxNeededEscrowKeyCount || k.env.GetUptime() < k.escrow.nextAttempt {
		return
	}
	last := k.replicas[len(k.replicas)-1].times
	for index := range protocol.RoundID(advanceEscrowKeyCount) {
		firstRound := last.ID + (index+1)*(protocol.RoundID(last.End)-last.ID) + 1
		if firstRound >= k.escrow.firstUnexpiredRound && !hasEscrowKey(own, firstRound) {
			k.tryCreateEscrowKey(firstRound)
			k.env.Wake()
			return
		}
	}
}

// tryCreateEscrowKey delays the next attempt after a failure.
func (k *Keeper) tryCreateEscrowKey(firstRound protocol.RoundID) (isCreated bool) {
	err := k.createEscrowKey(firstRound)
	if err != nil {
		k.recordKeyError(node.KeyID{Times: protocol.Times{ID: firstRound}}, err)
		k.escrow.nextAttempt = k.env.GetUptime() + k.ledger.GetTiming().SyncInterval
	}
	return err == nil
}

// createEscrowKey stores the state before any message can show the key.
func (k *Keeper) createEscrowKey(firstRound protocol.RoundID) error {
	k.escrow.keyMutex.Lock()
	defer k.escrow.keyMutex.Unlock()
	publicKey, err := k.keys.CreateEscrowKey(firstRound)
	if err != nil {
		return err
	}
	own := *k.escrow.ownKeys.Load()
	own.Keys = append(slices.Clone(own.Keys), protocol.EscrowKey{FirstRound: firstRound, PublicKey: publicKey})
	k.storeOwnEscrowKeys(own)
	return nil
}

// storeOwnEscrowKeys sorts the keys of own, and makes it the next version. The caller holds keyMutex and decisionMutex.
func (k *Keeper) storeOwnEscrowKeys(own protocol.EscrowKeySet) {
	own.Version++
	slices.SortFunc(own.Keys, func(a, b protocol.EscrowKey) int { return cmp.Compare(a.FirstRound, b.FirstRound) })
	k.escrow.state.Schedule = k.getEscrowSchedule()
	k.writeEscrowState(&own)
	k.escrow.ownKeys.Store(&own)
}

// recordEscrowKeys adopts the keys that the node in slot has announced, which may be nil. The caller holds decisionMutex.
func (k *Keeper) recordEscrowKeys(slot int, set *protocol.EscrowKeySet) {
	known := &k.escrow.state.KeySets[slot]
	previous := *known
	if *known = previous.Merge(set); *known == previous {
		return
	}
	// Keys in advance wait for the next write, which precedes their use.
	lastRound := protocol.RoundID(protocol.EndOfTime - 1)
	if len(k.replicas) > 0 {
		lastRound = k.replicas[len(k.replicas)-1].times.ID
	}
	if previous.Merge((*known).SelectForRound(lastRound)) != previous {
		k.escrow.isModified = true
	}
}

// updateEscrowState follows the replicas and the siblings' statuses. The caller holds decisionMutex.
func (k *Keeper) updateEscrowState(alarm *node.Alarm) {
	k.expireEscrowKeys(alarm)
	for _, status := range k.listSiblings() {
		if set := status.Keeper.EscrowKeys; status.IsReachable && set != k.escrow.statusKeys[status.Slot] {
			k.escrow.statusKeys[status.Slot] = set
			k.recordEscrowKeys(status.Slot, set)
		}
	}
	k.updateGrowth()
	if !k.splitsKeys() {
		return
	}
	// Keys that no sibling hears of would displace the one that they use.
	if slices.ContainsFunc(k.listSiblings(), func(status ledger.PeerStatus) bool { return status.IsReachable }) {
		k.ensureEscrowKeys()
		k.createAdvanceEscrowKey()
	} else if len(k.escrow.ownKeys.Load().Keys) == 0 {
		k.ensureEscrowKeys()
	}
	// Without a round, the node may send no message for a long time.
	if len(k.replicas) == 0 {
		k.flushEscrowState()
	}
	// The next write stores these deletions.
	state := &k.escrow.state
	state.Escrows = slices.DeleteFunc(state.Escrows, func(escrow protocol.Escrow) bool { return k.findReplica(escrow.Times.ID) == nil })
	state.Reservations = slices.DeleteFunc(state.Reservations, func(stored reservation) bool {
		isOver := k.findReplica(stored.Times.ID) == nil && k.hasPassed(stored.Times.GetExpiryTime())
		if isOver {
			state.FirstReservedRound = max(state.FirstReservedRound, stored.Times.ID+1)
		}
		return isOver
	})
}
