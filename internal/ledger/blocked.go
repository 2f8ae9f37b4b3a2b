package ledger

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// BlockListsName is the file of the store that holds the latest protocol.BlockList of each tally.
const BlockListsName = "block-lists"

// blockLists is the content of that file. sequence is the ledger's as of its latest change.
type blockLists struct {
	lists    []protocol.BlockList
	sequence uint64
}

// listChangedSince returns the lists for a peer with the given cursor, or nil if it has them.
func (b blockLists) listChangedSince(cursor protocol.SyncCursor, incarnation uint64) []protocol.BlockList {
	if cursor.Incarnation == incarnation && cursor.Sequence >= b.sequence {
		return nil
	}
	return b.lists
}

func compareBlockLists(a, b protocol.BlockList) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), bytes.Compare(a.Signature, b.Signature))
}

// adoptBlockLists durably adopts the valid lists of tallies that supersede the known ones.
func (l *Ledger) adoptBlockLists(received ...protocol.BlockList) {
	for _, list := range received {
		hasSameTally := func(known protocol.BlockList) bool { return known.Tally == list.Tally }
		index := slices.IndexFunc(l.blockLists.lists, hasSameTally)
		isNew := index < 0 || compareBlockLists(list, l.blockLists.lists[index]) > 0
		isOfTally := slices.ContainsFunc(l.GetGenerations(), func(generation *network.Generation) bool { return generation.Tally.PublicKey == list.Tally })
		if isNew && isOfTally && list.IsValid() {
			// Responses share the slice.
			lists := append(slices.DeleteFunc(slices.Clone(l.blockLists.lists), hasSameTally), list)
			l.env.SaveOrExit(BlockListsName, lists)
			l.sequence++
			l.blockLists = blockLists{lists, l.sequence}
			l.env.Wake()
		}
	}
}

// findBlockList returns the latest list of this tally or of a predecessor, or the zero value. A predecessor's is no later than the
// end of its generation, so that its key, which may be stolen, overrides no later edit.
func (l *Ledger) findBlockList() (latest protocol.BlockList) {
	generations := l.GetGenerations()
	isOwn := func(generation *network.Generation) bool { return generation.Tally.PublicKey == l.key }
	for _, list := range l.blockLists.lists {
		endTime := int64(math.MinInt64)
		for index, generation := range generations {
			if generation.Tally.PublicKey == list.Tally && slices.ContainsFunc(generations[index+1:], isOwn) {
				endTime = time.Unix(generations[index+1].Start, 0).UnixMilli()
			}
		}
		if list.Tally != l.key {
			list.Time = min(list.Time, endTime)
		}
		if compareBlockLists(list, latest) > 0 {
			latest = list
		}
	}
	return latest
}

// ListBlockedRelays returns the latest blocked_relays of this tally or of a predecessor that any collector has supplied.
func (l *Ledger) ListBlockedRelays() []identity.PublicKey {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findBlockList().Relays
}

// PublishBlockedRelays durably makes relays the result of ListBlockedRelays, for this node and for those that poll it.
func (l *Ledger) PublishBlockedRelays(relays []identity.PublicKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.adoptBlockLists(protocol.SignBlockList(l.env.Key, max(l.env.Now().UnixMilli(), l.findBlockList().Time+1), relays))
}

// LoadUnpublishedBlocks returns the relays that the latest result lists as blocked, if this node was created or restored after that
// round's start, and no tally has published a list. The result is then the only trace of an edit that has followed the backup,
// as under v0.4.0.
func (l *Ledger) LoadUnpublishedBlocks() (keys []identity.PublicKey) {
	latestID := protocol.RoundID(l.GetProgress().Result)
	l.mutex.Lock()
	hasNewState := cmp.Or(l.history.CreatedAt, protocol.EndOfTime) > int64(latestID)
	isNeeded := hasNewState && len(l.blockLists.lists) == 0
	l.mutex.Unlock()
	if !isNeeded || latestID == 0 {
		return nil
	}
	if result := l.loadResult(latestID); result != nil {
		for index, inclusion := range result.Proposal.Inclusions {
			if inclusion == protocol.Blocked {
				keys = append(keys, result.Roster.Relays[index].PublicKey)
			}
		}
	}
	return keys
}
