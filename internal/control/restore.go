package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/succession"
)

// A backup cannot show whether a withdrawal has followed it, so a restore drops whatever the collector could still withdraw. That
// spreads to the siblings, because a surviving one may be the minority that a withdrawal was allowed to miss.

// DropPending is the effect of a restore of the node in slot at the time now, and returns the digests of the dropped files.
// A collector that has signed no round keeps the file that was in use at its approval or, in a new network, its first valid one.
func (a *Approvals) DropPending(slot int, now time.Time, isNewNetwork bool, isValid func(codec.Digest) bool) (dropped []codec.Digest) {
	var kept codec.Digest
	pending := a.Log.ListPending(a.InUse)
	for _, entry := range slices.Backward(pending) {
		wasInUse := entry.KnownDigest == entry.Digest || entry.KnownDigest == codec.Digest{} && isNewNetwork
		if a.InUse == (approval.Version{}) && wasInUse && (kept == codec.Digest{} || isValid(entry.Digest)) {
			kept = entry.Digest
		}
	}
	for _, entry := range pending {
		if entry.Digest != kept {
			dropped = append(dropped, entry.Digest)
		}
	}
	a.Log = a.Log.DropPending(a.InUse, func(entry approval.Entry) bool { return entry.Digest != kept })
	a.RestoredAt = now.UnixNano()
	a.UncopiedSlots = ^uint32(1 << slot)
	return dropped
}

// MergeLog adds the log of the sibling in slot. What this node learns from its first copy after a restore may be withdrawn too.
func (a *Approvals) MergeLog(received approval.Log, slot int) {
	known := a.Log
	a.Log = known.Merge(received)
	if a.UncopiedSlots>>slot&1 != 0 {
		a.UncopiedSlots &^= 1 << slot
		a.Log = a.Log.DropPending(a.InUse, func(entry approval.Entry) bool { return !known.Contains(entry) })
	}
}

// ClearUncopiedSlots is for the node in sourceSlot and for the one that change has created from its files. Neither is stale for the
// other, and no slot beyond those of change has a node from before the restore.
func (n *Node) ClearUncopiedSlots(sourceSlot int, change NodeChange) (err error) {
	otherSlots := uint32(1<<len(change.Collector.ListAddresses())-1) &^ (1<<sourceSlot | 1<<change.Slot)
	for _, kind := range approval.Kinds {
		err = cmp.Or(err, n.updateApprovals(kind, nil, func(approvals *Approvals) { approvals.UncopiedSlots &= otherSlots }))
	}
	return err
}

// MayBeWithdrawn reports whether a restore may have lost a person's withdrawal of the roster with the given digest and date, in
// Unix nanoseconds.
func (a Approvals) MayBeWithdrawn(digest codec.Digest, signedAt int64) bool {
	return (signedAt <= a.RestoredAt || a.Log.HasDroppedSince(signedAt)) && !slices.Contains(a.ListSignable(), digest)
}

// DropPendingEndorsement is the effect of a restore. It reports whether the collector had an endorsement that is not committed.
func (f *NetworkFiles) DropPendingEndorsement() (isDropped bool) {
	if f.Generations == nil || f.Decision.FindPending(f.Generations) == nil {
		return false
	}
	// With the backup's version, a sibling's equal decision merges to a withdrawal, and its later one prevails.
	f.Decision = succession.Decision{Version: f.Decision.Version, Generations: f.Decision.Generations}
	return true
}
