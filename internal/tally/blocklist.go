package tally

import (
	"slices"
	"sync"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

// blockEditName is the file with a blockEdit. A backup omits it, so a restored node has seen no edit.
const blockEditName = "blocked-relays"

// blockEdit is the blocked_relays that this node has seen last.
type blockEdit struct {
	Relays []identity.PublicKey `cbor:"relays,omitempty"`
	// IsSet tells an empty list from an absent key, so that an operator can replace inherited blocks by none.
	IsSet bool `cbor:"is_set,omitempty"`
	// Time is when the list changed, in Unix milliseconds. It is 0 for the list with which the node's state began.
	Time int64 `cbor:"time,omitempty"`
}

// blocklist holds what decides, beside the nodes' present lists, which relays are blocked. Its mutex follows every other one.
type blocklist struct {
	mutex sync.Mutex
	edit  blockEdit
	// resultRelays are the blocked relays of round resultID, the latest with a result that this node has read.
	resultID     protocol.RoundID
	resultRelays []identity.PublicKey
	// isKnown is set once this run has read the latest result that the keepers hold, or has learned that there is none.
	isKnown bool
	// isStored is set while the file has edit, and isBusy while a task writes that file or reads a result.
	isStored, isBusy bool
}

// openBlocklist precedes the first Step.
func (t *Tally) openBlocklist() {
	b := &t.blocks
	if b.isStored = t.env.LoadOrExit(blockEditName, &b.edit); !b.isStored {
		relays := t.env.GetSettings().BlockedRelays
		b.edit = blockEdit{Relays: relays, IsSet: relays != nil}
	}
}

// stepBlocklist records an edit of blocked_relays, and reads the blocks of a new result.
func (t *Tally) stepBlocklist() {
	relays, now := t.env.GetSettings().BlockedRelays, t.env.Now()
	latestID := protocol.RoundID(t.ledger.GetProgress().Result)
	// A round's reports wait only for the keepers of its own generation, which it needs anyway.
	isLatest := slices.ContainsFunc(*t.collections.Load(), func(c *collection) bool {
		return t.ledger.IsCaughtUp(min(max(latestID, protocol.RoundID(c.round.Network.Start)), c.round.ID))
	})
	b := &t.blocks
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Equal(relays, b.edit.Relays) || (relays != nil) != b.edit.IsSet {
		b.edit = blockEdit{Relays: relays, IsSet: relays != nil, Time: max(now.UnixMilli(), b.edit.Time+1)}
		b.isStored = false
	}
	b.isKnown = b.isKnown || isLatest && latestID == b.resultID
	edit, needsSave, needsResult := b.edit, !b.isStored, latestID != b.resultID
	if b.isBusy || !needsSave && !needsResult {
		return
	}
	b.isBusy, b.isStored = true, true
	t.env.Go(func() {
		if needsSave {
			t.env.SaveOrExit(blockEditName, edit)
		}
		resultRelays, isRead := []identity.PublicKey(nil), latestID == 0
		if needsResult && !isRead {
			resultRelays, isRead = t.ledger.LoadBlockedRelays(latestID)
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.isBusy = false; needsResult && isRead {
			b.resultID, b.resultRelays = latestID, resultRelays
			t.env.Wake()
		}
	})
}

func (b *blocklist) getEditTime() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.edit.Time
}

// blockedSet is the relays that a node blocks at one moment.
type blockedSet struct {
	// listed are in some node's blocked_relays, and inherited only in the result of round resultID.
	listed, inherited []identity.PublicKey
	resultID          protocol.RoundID
	isKnown           bool
}

func (s blockedSet) listRelays() []identity.PublicKey { return slices.Concat(s.listed, s.inherited) }

// computeBlockedSet joins the lists of all nodes, because a relay chooses the node that gets its report, and the blocks of the
// latest result, because a new or restored tally has lost its list. The latest edit at any node replaces the older sources that
// its operator cannot edit: the lists of unreachable nodes, and the result of a round that had started.
func (t *Tally) computeBlockedSet() blockedSet {
	siblings := t.listSiblings()
	listed := slices.Clone(t.env.GetSettings().BlockedRelays)
	b := &t.blocks
	b.mutex.Lock()
	defer b.mutex.Unlock()
	editTime := b.edit.Time
	for _, sibling := range siblings {
		editTime = max(editTime, sibling.Keeper.BlockEditTime)
	}
	for _, sibling := range siblings {
		if sibling.LastError == nil || sibling.Keeper.BlockEditTime == editTime {
			listed = append(listed, sibling.Keeper.BlockedRelays...)
		}
	}
	set := blockedSet{listed: listed, resultID: b.resultID, isKnown: b.isKnown}
	if editTime < b.resultID.Time().UnixMilli() {
		set.inherited = slices.DeleteFunc(slices.Clone(b.resultRelays), func(key identity.PublicKey) bool { return slices.Contains(listed, key) })
	}
	return set
}
