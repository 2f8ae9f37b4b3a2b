package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
)

// The tally sends its draft sets in every poll, and the other nodes return them in every answer. Each keeps the first of a
// round, in memory only. No invariant depends on them. See journal/bugs/restored-tally-drafts-another-set.md.

// AnnounceDraftSet signs the set of a draft and sends it to the other nodes at once, unless the round has one already.
func (l *Ledger) AnnounceDraftSet(round *protocol.Round, inclusions []protocol.Inclusion) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if findDraftSet(l.draftSets, round) != nil {
		return
	}
	l.draftSets = append(l.draftSets, round.SignDraftSet(l.env.Key, inclusions))
	for _, p := range l.peers {
		p.isSyncRequested = true
	}
	l.env.Wake()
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

// adoptDraftSet keeps the set that offered has for round, if the ledger lacks one. It returns false if that set is invalid.
// The caller holds mutex.
func (l *Ledger) adoptDraftSet(round *protocol.Round, offered []protocol.DraftSet) (isValid bool) {
	set := findDraftSet(offered, round)
	if set == nil || findDraftSet(l.draftSets, round) != nil {
		return true
	}
	if isValid = round.VerifyDraftSet(set) == nil; isValid {
		l.draftSets = append(l.draftSets, *set)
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
