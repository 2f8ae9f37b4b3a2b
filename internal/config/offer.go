package config

import (
	"slices"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Offer is what a node tells its siblings about an ApprovalLog.
type Offer struct {
	Entries approval.Log `cbor:"entries"`
	// Texts holds the versions whose text the node can supply.
	Texts []int64 `cbor:"texts"`
	// Pending holds the versions that count at the node, which has applied the rounds up to Round.
	Pending []int64          `cbor:"pending"`
	Round   protocol.RoundID `cbor:"round"`
}

// GetOffer omits the first approval if it is the only imported one, so that an edit of that file stays local.
func (l *ApprovalLog) GetOffer() (Offer, error) {
	record, err := l.loadUsage()
	offer, isRetired := Offer{Entries: l.Entries, Round: record.Round}, l.findRetired(record)
	for _, stored := range l.listPending(record) {
		for _, entry := range stored.file.Latest {
			if !isRetired[entry.Version] {
				offer.Pending = append(offer.Pending, entry.Version)
			}
		}
	}
	if len(l.Imported) == 1 && !l.stored.Contains(l.Imported[0].Entry.Version) {
		offer.Entries = slices.DeleteFunc(slices.Clone(l.Entries), func(entry approval.Entry) bool { return entry.Version == l.Imported[0].Entry.Version })
	}
	for _, stored := range l.Files {
		if stored.Err == nil && stored.Digest == stored.Entry.Digest && offer.Entries.Contains(stored.Entry.Version) {
			offer.Texts = append(offer.Texts, stored.Entry.Version)
		}
	}
	return offer, err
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

// ConfirmPending returns the file that makes the offer's pending approvals count here, or none if nothing changes. A node
// that has missed an approval retires whatever may precede it, and a sibling that has applied the same round may know better.
func (l *ApprovalLog) ConfirmPending(offer Offer) ([]File, error) {
	record, _, err := l.config.loadUsage(l.kind)
	if err != nil || record.Missed == nil || offer.Round <= record.Missed.PreviousRound {
		return nil, err
	}
	isLater := newVersionSet(record.Missed.Later)
	confirmed := slices.DeleteFunc(slices.Clone(offer.Pending), func(version int64) bool { return isLater[version] })
	if len(confirmed) == 0 {
		return nil, nil
	}
	record.Missed.Later = append(record.Missed.Later, confirmed...)
	record.Retired = slices.DeleteFunc(record.Retired, func(version int64) bool { return slices.Contains(confirmed, version) })
	return []File{formatRecord(l.config.GetUsagePath(l.kind), record)}, nil
}

// ListVersions returns the version of each entry.
func (l *ApprovalLog) ListVersions() (versions []int64) {
	for _, entry := range l.Entries {
		versions = append(versions, entry.Version)
	}
	return versions
}
