package config

import (
	"slices"

	"github.com/kalvane/kalcount/internal/approval"
)

// Offer is what a node tells its siblings about an ApprovalLog.
type Offer struct {
	Entries approval.Log `cbor:"entries"`
	// Texts holds the versions whose text the node can supply.
	Texts []int64 `cbor:"texts"`
}

// GetOffer omits the first approval if it is the only imported one, so that an edit of that file stays local.
func (l *ApprovalLog) GetOffer() Offer {
	offer := Offer{Entries: l.Entries}
	if len(l.Imported) == 1 && !l.stored.Contains(l.Imported[0].Entry.Version) {
		offer.Entries = slices.DeleteFunc(slices.Clone(l.Entries), func(entry approval.Entry) bool { return entry.Version == l.Imported[0].Entry.Version })
	}
	for _, stored := range l.Files {
		if stored.Err == nil && stored.Digest == stored.Entry.Digest && offer.Entries.Contains(stored.Entry.Version) {
			offer.Texts = append(offer.Texts, stored.Entry.Version)
		}
	}
	return offer
}

// ListMissingTexts returns the entries whose text this node needs after merging offer, and the offering node can supply.
func (l *ApprovalLog) ListMissingTexts(offer Offer) (missing []approval.Entry) {
	for _, file := range l.Entries.Merge(offer.Entries...).ListFiles() {
		index := slices.IndexFunc(file.Latest, func(entry approval.Entry) bool {
			return l.paths[entry.Version] != "" || slices.Contains(offer.Texts, entry.Version)
		})
		if index >= 0 && l.paths[file.Latest[index].Version] == "" {
			missing = append(missing, file.Latest[index])
		}
	}
	return missing
}
