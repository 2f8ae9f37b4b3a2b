package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
)

// The tally sends its draft sets in every poll, and the other nodes return them in every answer. Each keeps the first of a
// round, or one with more conflicts, in memory only. See journal/bugs/restored-tally-drafts-another-set.md.

// AnnounceDraftSet signs the set of a draft, unless the round has one already, and adds conflicts to it. It sends a change to
// the other nodes at once, and returns all of the set's conflicts.
func (l *Ledger) AnnounceDraftSet(round *protocol.Round, inclusions []protocol.Inclusion, conflicts []int) []int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	set := findDraftSet(l.draftSets, round)
	if set == nil {
		set = round.NewDraftSet(inclusions)
	}
	conflicts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(conflicts, set.Conflicts))))
	if set.Signature != nil && len(conflicts) == len(set.Conflicts) {
		return conflicts
	}
	set.Conflicts = conflicts
	round.SignDraftSet(l.env.Key, set)
	l.storeDraftSet(set)
	for _, p := range l.peers {
		p.isSyncRequested = true
	}
	l.env.Wake()
	return conflicts
}

func (l *Ledger) storeDraftSet(set *protocol.DraftSet) {
	l.draftSets = append(slices.DeleteFunc(l.draftSets, func(other protocol.DraftSet) bool { return other.Descriptor == set.Descriptor }), *set)
}

// GetDraftSet returns the set for which any run of the tally has asked for consent, or nil if none is known.
func (l *Ledger) GetDraftSet(round *protocol.Round) *protocol.DraftSet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// An answer can precede the descriptor that verifies its set.
	for _, p := range l.peers {
		if !l.adoptDraftSet(round, p.draftSets) {
			p.draftSets = nil
		}
	}
	return findDraftSet(l.draftSets, round)
}

// findDraftSet returns a copy of the first set for round, or nil.
func findDraftSet(sets []protocol.DraftSet, round *protocol.Round) *protocol.DraftSet {
	if index := slices.IndexFunc(sets, func(set protocol.DraftSet) bool { return set.Descriptor == round.Digest }); index >= 0 {
		return new(sets[index])
	}
	return nil
}

// adoptDraftSet keeps the set that offered has for round, if the ledger lacks one with as many conflicts. It returns false
// if that set is invalid. The caller holds mutex.
func (l *Ledger) adoptDraftSet(round *protocol.Round, offered []protocol.DraftSet) (isValid bool) {
	set, known := findDraftSet(offered, round), findDraftSet(l.draftSets, round)
	if set == nil || known != nil && len(set.Conflicts) <= len(known.Conflicts) {
		return true
	}
	if isValid = round.VerifyDraftSet(set) == nil; isValid {
		l.storeDraftSet(set)
	}
	return isValid
}

// updateDraftSets adopts the offered sets, and drops those of rounds that have expired or need no masks. It returns all
// others, and those of this collector's tally. The caller holds mutex.
func (l *Ledger) updateDraftSets(offered []protocol.DraftSet) (all, own []protocol.DraftSet) {
	if len(offered)+len(l.draftSets) == 0 {
		return nil, nil
	}
	for _, entry := range l.open {
		if entry.Round == nil || !entry.NeedsMasks() || !l.env.Now().Before(entry.Times.GetExpiryTime()) {
			continue
		}
		l.adoptDraftSet(entry.Round, offered)
		if set := findDraftSet(l.draftSets, entry.Round); set != nil {
			if all = append(all, *set); entry.Network.Tally.PublicKey == l.env.Key.Public() {
				own = append(own, *set)
			}
		}
	}
	l.draftSets = slices.Clone(all)
	return all, own
}
