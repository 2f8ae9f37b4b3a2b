package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// RangesName is the file of the store that holds the ranges. A backup copies it before the records.
const RangesName = "ranges"

// storedHistory is the content of RangesName. The file calls no period of a stored round complete, and none of a closed one
// searched. Their records say that, so the period of a lost or corrupt record is unknown.
type storedHistory struct {
	protocol.History
	// IsRestored is set if the state directory stems from a backup.
	IsRestored bool `cbor:"is_restored,omitempty"`
}

// MarkRestored records that store holds a backup, and so lacks what its node has stored since.
func MarkRestored(store node.Store) error {
	var stored storedHistory
	if err := readStored(store, RangesName, &stored); err != nil {
		return err
	}
	stored.CreatedAt = 0
	stored.IsRestored = true
	return store.Write(RangesName, codec.Encode(stored))
}

// restoreRanges follows restoreEntries.
func (l *Ledger) restoreRanges() {
	l.env.LoadOrExit(RangesName, &l.history)
	l.addRanges(listPeriods(l.entries, true), nil)
	l.history.StartedAt = 0
	// The node may have stored their results after the backup, or the old disk, that it has started from.
	open := listPeriods(l.entries, false)
	l.history.Complete = l.history.Complete.Subtract(open)
	if l.history.CreatedAt == 0 {
		l.removeRanges(open)
	}
	l.savedHistory = l.history.History
}

// saveRangesIfDue writes the file about once per round, and without mutex, which the caller holds. A file of any age is valid.
func (l *Ledger) saveRangesIfDue() {
	if l.isSavingRanges || l.history.CreatedAt == 0 || !l.hasUnsavedRanges() {
		return
	}
	l.isSavingRanges = true
	l.savedHistory = l.history.History
	stored := l.history
	closed := listPeriods(l.entries, true)
	stored.Complete = stored.Complete.Subtract(closed).Subtract(listPeriods(l.entries, false))
	stored.Searched = stored.Searched.Subtract(closed)
	l.env.Go(func() {
		if err := l.env.Store.Write(RangesName, codec.Encode(stored)); err != nil {
			l.env.Logger.Warn("cannot write the complete ranges", "file", RangesName, "error", err)
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isSavingRanges = false
	})
}

// hasUnsavedRanges ignores the time after the latest start of a round, of a generation or of this run.
func (l *Ledger) hasUnsavedRanges() bool {
	now := l.env.Now().Unix()
	end := max(l.convertUptime(l.openedAt), l.GetGenerations().FindByRoundStart(now).Start)
	for _, entry := range slices.Backward(l.entries) {
		if int64(entry.ID) <= now {
			end = max(end, int64(entry.ID))
			break
		}
	}
	saved := &l.savedHistory
	return l.history.CreatedAt != saved.CreatedAt ||
		l.history.Complete.Subtract(saved.Complete).Overlaps(0, end) || l.history.Searched.Subtract(saved.Searched).Overlaps(0, end)
}
