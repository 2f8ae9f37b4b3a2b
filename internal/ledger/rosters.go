package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/roster"
)

// findRoster returns the roster with the given digest from memory, the approved files or the store, or nil.
func (l *Ledger) findRoster(digest codec.Digest) *node.Roster {
	if known := l.findLoadedRoster(digest); known != nil {
		return known
	}
	if approved := node.FindApproved(l.env.GetSettings().Rosters, digest); approved != nil {
		return approved
	}
	stored := new(roster.Roster)
	if !l.env.LoadOrExit(rosterDirectory+"/"+digest.String(), stored) {
		return nil
	}
	return &node.Roster{Roster: stored, Indexes: stored.IndexByKey()}
}

// findLoadedRoster returns the roster with the given digest if it is in use or an open round has it.
func (l *Ledger) findLoadedRoster(digest codec.Digest) *node.Roster {
	if l.rosterInUse != nil && l.usages[approval.Roster].Digest == digest {
		return l.rosterInUse
	}
	for _, entry := range slices.Concat(l.open, l.saving) {
		if entry.Roster != nil && entry.Round.Roster == digest {
			return entry.Roster
		}
	}
	return nil
}

// saveRoster keeps a copy of the roster of entry, since the operator may replace the approved file while the
// round is open. It deletes the copies that no round needs any more.
func (l *Ledger) saveRoster(entry *Entry) {
	hasSameRoster := func(other *Entry) bool { return other.Roster != nil && other.Round.Roster == entry.Round.Roster }
	if entry.Roster == nil || slices.ContainsFunc(slices.Concat(l.open, l.saving), hasSameRoster) {
		return
	}
	needed := []string{entry.Round.Roster.String(), l.usages[approval.Roster].Digest.String()}
	l.env.SaveOrExit(rosterDirectory+"/"+needed[0], entry.Roster.Roster)
	for _, other := range slices.Concat(l.open, l.saving) {
		if other.Round != nil {
			needed = append(needed, other.Round.Roster.String())
		}
	}
	for _, name := range l.env.ListFilesOrExit(rosterDirectory) {
		if !slices.Contains(needed, name) {
			l.env.DeleteOrExit(rosterDirectory + "/" + name)
		}
	}
}
