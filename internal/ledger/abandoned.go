package ledger

import (
	"slices"
	"time"
)

// IsAbandoned reports whether a round has expired with both a certificate and an abort vote, and without a result.
// The keeper that has aborted never releases, and the others never abort, because a result may exist already. No
// collector can therefore advance the round. It stays unconfirmed, and is published only if such a result appears.
func (e *Entry) IsAbandoned(now time.Time) bool {
	return e.NeedsMasks() && e.IsCertified() && e.Inventory.Aborts != 0 && !now.Before(e.Times.GetExpiryTime())
}

// dropAbandonedEntries removes the abandoned entries from the open ones. putEntry returns one that gains a result.
func (l *Ledger) dropAbandonedEntries(now time.Time) {
	isAbandoned := func(entry *Entry) bool { return entry.IsAbandoned(now) }
	if slices.ContainsFunc(l.open, isAbandoned) {
		// Callers of ListOpen keep the old slice.
		l.open = slices.DeleteFunc(slices.Clone(l.open), isAbandoned)
	}
}
