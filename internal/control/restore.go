package control

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/succession"
)

// A backup cannot show whether a withdrawal has followed it, so a restore drops whatever the collector could still withdraw. It
// records no withdrawal, which would spread to the siblings that have the present state.

// DropPending is the effect of a restore at the time now, and returns the digests of the dropped files. Before the first round, the
// first file for which isValid holds counts as the one in use.
func (a *Approvals) DropPending(now time.Time, isValid func(codec.Digest) bool) (dropped []codec.Digest) {
	kept := a.InUse
	signable := a.ListSignable()
	if kept.Digest == (codec.Digest{}) && len(signable) > 0 {
		kept.Digest = signable[max(slices.IndexFunc(signable, isValid), 0)]
	}
	a.Log = a.Log.DropPending(kept)
	a.RestoredAt = now.UnixNano()
	return slices.DeleteFunc(signable, func(digest codec.Digest) bool { return digest == kept.Digest })
}

// MayBeWithdrawn reports whether a restore may have lost a person's withdrawal of the roster with the given digest and date, in
// Unix nanoseconds.
func (a Approvals) MayBeWithdrawn(digest codec.Digest, signedAt int64) bool {
	return signedAt <= a.RestoredAt && !slices.Contains(a.ListSignable(), digest)
}

// DropPendingEndorsement is the effect of a restore. It reports whether the collector had an endorsement that is not committed.
func (f *NetworkFiles) DropPendingEndorsement() (isDropped bool) {
	if f.Generations == nil || f.Decision.FindPending(f.Generations) == nil {
		return false
	}
	// The zero value precedes each sibling's decision. With an equal version, the two would merge to a withdrawal.
	f.Decision = succession.Decision{}
	return true
}
