package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// findRoster returns the roster with the given digest from memory, the approved files or the store, or nil.
func (l *Ledger) findRoster(digest codec.Digest) *node.Roster {
	if known := cmp.Or(l.findLoadedRoster(digest), node.FindApproved(l.env.GetSettings().Rosters, digest)); known != nil {
		return known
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

// fetchRosterInUse asks one peer at a time for the roster in use, if this collector has signed it and this node lacks it.
// No evidence supplies it while every round that has used it is aborted.
func (l *Ledger) fetchRosterInUse(alarm *node.Alarm, timing Timing) {
	usage := l.usages[approval.Roster]
	if l.rosterInUse != nil || !usage.IsSigned {
		return
	}
	holders := slices.DeleteFunc(slices.Clone(l.peers), func(p *peer) bool {
		return !p.isResponsive() || !p.hasFetchedBacklog() || !slices.Contains(p.Keeper.Rosters, usage.Digest)
	})
	if len(holders) == 0 || !l.rosterFetch.Begin(alarm) {
		return
	}
	holder := holders[l.env.DrawRandom()%uint64(len(holders))]
	request := &protocol.FetchRequest{Roster: usage.Digest}
	node.Request(l.env, holder.Collector, request, timing.RequestTimeout, func(evidence *protocol.Evidence, err error) {
		var fetched node.Approved[*node.Roster]
		if err == nil && evidence.Roster != nil {
			fetched = node.ApproveRoster(evidence.Roster)
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if fetched.Digest == l.usages[approval.Roster].Digest {
			l.rosterInUse = fetched.Content
		} else if err == nil {
			err = fmt.Errorf("%s has not supplied roster %.16s", holder.Name, usage.Digest)
		}
		l.rosterFetch.End(l.env, err, timing.SyncInterval)
	})
}
