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
}

func newBlockEdit(relays []identity.PublicKey) blockEdit { return blockEdit{relays, relays != nil} }

func (e blockEdit) isEqual(other blockEdit) bool {
	return e.IsSet == other.IsSet && slices.Equal(e.Relays, other.Relays)
}

// blocklist publishes this node's blocked_relays through the ledger. Its mutex follows every other one.
type blocklist struct {
	mutex sync.Mutex
	edit  blockEdit
	// isKnown is set once this run has the latest list that the keepers hold.
	isKnown bool
	// isPublished is set once the ledger has edit, and isBusy while a task publishes it.
	isPublished, isBusy bool
}

// openBlocklist precedes the first Step.
func (t *Tally) openBlocklist() {
	b := &t.blocks
	if b.isPublished = t.env.LoadOrExit(blockEditName, &b.edit); !b.isPublished {
		b.edit = newBlockEdit(t.env.GetSettings().BlockedRelays)
	}
}

// stepBlocklist publishes an edit of blocked_relays. The list with which the node's state began may be an old one, so it only adds
// to the published list.
func (t *Tally) stepBlocklist() {
	edit := newBlockEdit(t.env.GetSettings().BlockedRelays)
	latestID := protocol.RoundID(t.ledger.GetProgress().Result)
	// A round's reports wait only for the keepers of its own generation, which it needs anyway.
	isCaughtUp := slices.ContainsFunc(*t.collections.Load(), func(c *collection) bool {
		return t.ledger.IsCaughtUp(min(max(latestID, protocol.RoundID(c.round.Network.Start)), c.round.ID))
	})
	b := &t.blocks
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isKnown = b.isKnown || isCaughtUp
	isEdited := !edit.isEqual(b.edit)
	if b.isBusy || !isEdited && (b.isPublished || !b.isKnown) {
		return
	}
	b.isBusy = true
	t.env.Go(func() {
		published := t.ledger.ListBlockedRelays()
		if isEdited {
			t.ledger.PublishBlockedRelays(edit.Relays)
		} else if joined := joinKeys(published, joinKeys(edit.Relays, t.ledger.LoadUnpublishedBlocks())); len(joined) > len(published) {
			t.ledger.PublishBlockedRelays(joined)
		}
		t.env.SaveOrExit(blockEditName, edit)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.edit, b.isPublished, b.isBusy = edit, true, false
		t.env.Wake()
	})
}

func joinKeys(keys, others []identity.PublicKey) []identity.PublicKey {
	return slices.Concat(keys, listMissingKeys(others, keys))
}

// listMissingKeys returns the elements of keys that known lacks. It runs for each report, usually with known beginning with keys.
func listMissingKeys(keys, known []identity.PublicKey) []identity.PublicKey {
	if slices.Equal(keys, known[:min(len(keys), len(known))]) {
		return nil
	}
	isKnown := make(map[identity.PublicKey]bool, len(known))
	for _, key := range known {
		isKnown[key] = true
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key identity.PublicKey) bool { return isKnown[key] })
}

// blockedSet is the relays that a node blocks at one moment.
type blockedSet struct {
	// listed are in the blocked_relays of this node or of a sibling that answers, and inherited only in the published list.
	listed, inherited []identity.PublicKey
	isKnown           bool
}

func (s blockedSet) listRelays() []identity.PublicKey { return slices.Concat(s.listed, s.inherited) }

// computeBlockedSet joins the lists of the nodes that answer, because a relay chooses the node that gets its report, and the latest
// edit at any node, because that node may be lost.
func (t *Tally) computeBlockedSet() blockedSet {
	edit := newBlockEdit(t.env.GetSettings().BlockedRelays)
	t.blocks.mutex.Lock()
	set := blockedSet{listed: slices.Clone(edit.Relays), isKnown: t.blocks.isKnown && t.blocks.isPublished}
	isEdited := !edit.isEqual(t.blocks.edit)
	t.blocks.mutex.Unlock()
	for _, sibling := range t.listSiblings() {
		if sibling.LastError == nil {
			set.listed = append(set.listed, sibling.Keeper.BlockedRelays...)
		}
	}
	// An edit that this node has yet to publish is the latest.
	if !isEdited {
		set.inherited = listMissingKeys(t.ledger.ListBlockedRelays(), set.listed)
	}
	return set
}
